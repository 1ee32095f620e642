// Two teams go from a lobby through added time into overtime, on the whole cluster.
#include <spdlog/spdlog.h>

#include "sim/live_battle.h"
#include "sim/mischief.h"

namespace duelcast::test {
namespace {

// Host 0 has the most points, and the teams are level until the viewers tap for the other one in overtime.
class TeamMatch : public testing::TestWithParam<uint64_t> {
 protected:
  TeamMatch() {
    spdlog::set_level(spdlog::level::critical);
    BattleSpec spec = thin_battle(4, 4s, 600s);
    spec.manual_start = true;
    spec.overtime_ms = 6000;
    spec.teams = {{"red"}, {"blue"}};
    for (size_t host = 0; host < 4; ++host) spec.hosts[host].team = spec.teams[host / 2].id;
    battle = cluster.create(spec);
    while (viewers.size() < 9) add_viewer();
  }

  static Shape shape_of(uint64_t seed) {
    Shape shape = kSmallCluster;
    shape.settings.log_snapshot_bytes = 4000;
    if (seed % 4 == 0) {
      shape.tally_cells = 3;
      shape.settings.tally_votes_per_s = 10;
    } else if (seed % 4 == 1) {
      shape.edges = shape.mixers = shape.relays = shape.machines = 10;
    }
    return shape;
  }
  static bool sees_overtime(const SimViewer& viewer) {
    return viewer.segments.back().header.has(CutHeader::kOvertime);
  }

  SimViewer& add_viewer() {
    const uint64_t number = viewers.size() + 1;
    SimViewer& viewer = cluster.add_viewer(number % shape_of(GetParam()).edges,
                                           {.room = "host0", .token = number, .subject = number});
    viewer.join(battle, {});
    cluster.await("a first segment", [&] { return !viewer.segments.empty(); });
    keep_tapping(viewer);
    return *viewers.emplace_back(&viewer);
  }
  void keep_tapping(SimViewer& viewer) {
    if (sees_overtime(viewer) && viewer.client().countdown(cluster.now()) > 0s)
      taps.emplace_back(&viewer, viewer.vote(3));
    cluster.sim().after(cluster.sim().between(200ms, 400ms), [this, &viewer] { keep_tapping(viewer); });
  }
  void start_level() {
    const std::array gifts{cluster.gift(battle, 0, 1000), cluster.gift(battle, 2, 500),
                           cluster.gift(battle, 3, 500)};
    EXPECT_EQ(cluster.vote(*viewers[0], 0).verdict, Verdict::forbidden);
    cluster.run_for(2s);
    const auto answered = [this](const VoteId& gift) { return cluster.gift_answers.contains(gift); };
    EXPECT_TRUE(std::ranges::none_of(gifts, answered));
    EXPECT_EQ(viewers[0]->client().countdown(cluster.now()), 0s);
    cluster.command(battle, command::Start{});
    cluster.command(battle, command::Extend{{"glove", 2000}});
    cluster.await("the gifts", [&] { return std::ranges::all_of(gifts, answered); });
  }
  // Gives the number of unheard voters.
  uint64_t judge() {
    cluster.await(
        "the result", [this] { return viewers[0]->segments.back().header.phase == Phase::result; }, 160s);
    cluster.run_for(5s);
    const BattlePtr final = *cluster.command(battle, command::Read{});
    std::set<const SimViewer*> lacking;
    uint64_t saved = 0;
    for (const auto& [viewer, vote] : taps)
      viewer->answers.contains(vote) && viewer->answers.at(vote).saved() ? void(++saved)
                                                                         : void(lacking.insert(viewer));
    EXPECT_EQ(final->added_ms(), 8000);
    EXPECT_EQ(final->outcome, Outcome::exact) << cluster.story();
    EXPECT_EQ(final->points.at(3).free, saved) << cluster.story();
    EXPECT_EQ(final->winners(), 0b1100) << cluster.story();
    EXPECT_EQ(lacking.size(), offline) << cluster.story();
    return final->voter_count.value().unheard;
  }
  void cut_off_in_overtime(SimViewer& viewer) {
    ++offline;
    viewer.after_segment = [this, &viewer] {
      if (sees_overtime(viewer)) cluster.sim().after(0s, [&viewer] { viewer.go_offline(true); });
    };
  }

  Cluster cluster{shape_of(GetParam()), GetParam()};
  BattleId battle;
  std::vector<SimViewer*> viewers;
  std::vector<std::pair<const SimViewer*, VoteId>> taps;
  size_t offline = 0;
};
INSTANTIATE_TEST_SUITE_P(Seed, TeamMatch, testing::Range<uint64_t>(0, 8));

TEST_P(TeamMatch, HearsEverybodyToTheEndOfACalmOvertime) {
  start_level();
  EXPECT_EQ(judge(), 0);
}

TEST_P(TeamMatch, CountsThoseWhoAreCutOffInOvertimeThoughTheFirstCloseHadClearedOrMissedThem) {
  start_level();
  cut_off_in_overtime(*viewers[1]);
  cluster.await("zero", [this] { return viewers[0]->segments.back().header.countdown == 0; });
  cluster.run_for(4200ms);
  cut_off_in_overtime(add_viewer());
  EXPECT_EQ(judge(), 2);
}

TEST_P(TeamMatch, HasEveryTimelyVoteOfItsOvertimeThroughFaults) {
  Crowd crowd(cluster);
  crowd.calm_down();
  Mischief mischief(cluster, crowd, false);
  mischief.run_wild();
  cluster.await("the cells to settle", [this] { return cluster.cells_settled(); });
  start_level();
  for (const Time end = cluster.now() + 25s; cluster.now() < end;)
    GetParam() % 3 == 0 ? mischief.cause_outage() : mischief.run_wild();
  judge();
}

}  // namespace
}  // namespace duelcast::test
