// A machine whose cores are taken by other tenants. Its nodes stall again and again, and so does its link,
// which needs those cores too. No fault excuses a bridge.
#include <gtest/gtest.h>

#include "contracts/placement/homes.h"
#include "sim/cluster.h"
#include "support/known_bug.h"

namespace duelcast::test {
namespace {

struct Theft {
  // Of the time, in stalls of up to `longest`.
  double share = 0.55;
  Duration longest{};
  // What the link carries while it runs, in times its usual traffic.
  double link = 0;
};

class StolenCores : public testing::TestWithParam<uint16_t> {
 protected:
  static constexpr size_t kMachines = 10;
  static constexpr size_t kEdges = 2 * kMachines;
  static constexpr size_t kHosts = 4;
  static constexpr double kUsuallyBusy = 0.2;

  // `watching` are further viewers on its edges, at a high bitrate.
  void start(size_t battles, size_t watching = 0) {
    viewers.clear();
    tapping_ = true;
    cluster.emplace(Shape{.edges = kEdges,
                          .relays = kMachines,
                          .mixers = 2 * kMachines,
                          .stage_cells = 2,
                          .tally_cells = 1,
                          .cell_size = 5,
                          .logs = 5,
                          .machines = kMachines},
                    ++plays_);
    const Homes& homes = cluster->sim().fleet().homes();
    victims = cluster->beside(node_id("relay3"));
    const MachineNumber slow = homes.machine_of(victims.front());
    // Its own battles have as many bytes of cuts as at the peak.
    for (size_t i = 0; i < battles; ++i) seat(create_at(slow, 1'000'000), i == 0 ? kEdges : 6);
    for (MachineNumber home = 0; home < kMachines; ++home) seat(create_at(home, 40'000), kEdges);
    const BattleId wide = create_at(homes.machine_of(node_id("relay5")), 1'000'000);
    for (size_t i = 0; i < watching; ++i, cluster->run_for(5ms))
      add_viewer(6 + i % 2).join(wide, {kGridFocus, 3});
    cluster->run_for(3s);
    const uint64_t before = link().bytes;
    for (const NodeId id : victims) cluster->sim().hardware(id).work_s = 0;
    cluster->run_for(1s);
    for (const NodeId id : victims) {
      Hardware& hardware = cluster->sim().hardware(id);
      if (hardware.work_s > 0) hardware.slowness = kUsuallyBusy / hardware.work_s;
    }
    usual_bytes_per_s_ = static_cast<double>(link().bytes - before);
    keep_tapping();
  }

  BattleId create_at(MachineNumber home, uint32_t top_bits_per_s, Duration voting = 300s) {
    BattleSpec spec = thin_battle(kHosts, voting);
    spec.media.segment_ms = GetParam();
    spec.media.rung_bits_per_s.back() = top_bits_per_s;
    for (;;) {
      const BattleId battle = cluster->create(spec);
      if (cluster->sim().fleet().homes().home_of(battle.nonce) == home) return battle;
      EXPECT_TRUE(cluster->command(battle, command::TakeDown{}));
    }
  }

  SimViewer& add_viewer(client::EdgeNumber edge) {
    SimViewer& viewer = cluster->add_viewer(edge);
    viewer.after_segment = [&viewer] { viewer.segments.clear(); };
    return viewer;
  }

  // Two layouts on each of the battle's first edges.
  void seat(const BattleId& battle, size_t edges) {
    const std::vector<NodeId> all = cluster->with_role(Role::edge);
    for (const NodeId edge : cluster->sim().fleet().homes().ranked(battle, Role::edge, edges)) {
      for (int i = 0; i < 2; ++i) {
        viewers.push_back(&add_viewer(std::ranges::find(all, edge) - all.begin()));
        viewers.back()->join(battle, any_layout());
      }
    }
  }

  void steal(const Theft& theft, Duration span) {
    const Time end = cluster->now() + span;
    link().budget = {.bytes_per_s = theft.link * usual_bytes_per_s_};
    stall_until(end, theft, [this](Duration stall) {
      link().free_at = std::max(link().free_at, cluster->now()) + stall;
    });
    for (const NodeId id : victims)
      stall_until(end, theft, [this, id](Duration stall) { cluster->sim().stall(id, stall); });
    cluster->run_for(end - cluster->now());
  }

  double bridges() { return cluster->total(Role::edge, "bridges_sent_total"); }

  void expect_no_bridge(const Theft& theft) {
    start(24);
    steal(theft, 10s);
    link().budget.reset();
    cluster->run_for(3s);
    EXPECT_EQ(bridges(), 0);
    tapping_ = false;
    EXPECT_EQ(cluster->finish().scores.examples(), "");
  }

  // Those after the first 4 s.
  double late_bridges_on_a_narrowed_link() {
    start(4, 200);
    const Theft theft{.share = 0.02, .longest = 10ms, .link = 0.7};
    steal(theft, 4s);
    EXPECT_GT(cluster->total(Role::edge, "viewers_shed_total"), 30);
    const double early = bridges();
    steal(theft, 6s);
    return bridges() - early;
  }

  void skip_plays(uint64_t count) { plays_ += count; }

  std::optional<Cluster> cluster;
  std::vector<NodeId> victims;
  std::vector<SimViewer*> viewers;

 private:
  SimNetwork::Machine& link() { return *cluster->sim().network().machine_of(victims.front()); }
  Layout any_layout() {
    return {static_cast<Focus>(cluster->draw(1 + kHosts)), static_cast<Size>(cluster->draw(2))};
  }

  void keep_tapping() {
    if (!tapping_) return;
    viewers[cluster->draw(viewers.size())]->switch_to(any_layout());
    cluster->sim().after(100ms, [this] { keep_tapping(); });
  }

  void stall_until(Time end, const Theft& theft, const std::function<void(Duration)>& stall) {
    if (cluster->now() >= end) return;
    Sim& sim = cluster->sim();
    const Duration stalled = sim.between(0us, theft.longest);
    const Duration runs = from_seconds(to_seconds(sim.between(0us, theft.longest)) * (1 / theft.share - 1));
    stall(stalled);
    sim.after(stalled + runs, [=, this] { stall_until(end, theft, stall); });
  }

  double usual_bytes_per_s_ = 0;
  uint64_t plays_ = 0;
  bool tapping_ = true;
};

TEST_P(StolenCores, CostNoPicture) { expect_no_bridge({.longest = 200ms, .link = 20}); }

TEST_P(StolenCores, CostNoPictureThoughTheLinkIsLeftTooNarrow) {
  const auto play = [this] {
    for (uint64_t i = 0; i < plays_to_show(10, 1) && (i == 0 || bridges() == 0); ++i)
      expect_no_bridge({.longest = 200ms, .link = 2});
  };
  EXPECT_KNOWN_BUG(play(), "bridges");
}

TEST_P(StolenCores, MakeIdleEdgesHandOnTheViewersThatTheLinkCannotCarry) {
  const double late_bridges = late_bridges_on_a_narrowed_link();
  if (GetParam() == 250) {
    EXPECT_EQ(late_bridges, 0);
    return;
  }
  // The proof of the full link comes late in this play.
  EXPECT_LE(late_bridges, 4);
  EXPECT_KNOWN_BUG(EXPECT_EQ(late_bridges, 0), "late_bridges");
}

// The queue can make both of the machine's edges deaf, and for 10 s neither then believes that its link is
// full.
TEST_P(StolenCores, MakeIdleEdgesHandOnThoseViewersInEveryPlay) {
  const auto play = [this] {
    double late_bridges = 0;
    skip_plays(6);
    for (uint64_t i = 0; i < plays_to_show(12, 1) && late_bridges == 0; ++i)
      late_bridges = late_bridges_on_a_narrowed_link();
    EXPECT_EQ(late_bridges, 0);
  };
  EXPECT_KNOWN_BUG(play(), "late_bridges");
}

TEST_P(StolenCores, CostNoPictureThoughTheLinkSuddenlyCarriesAThirdOfItsTraffic) {
  start(4, 200);
  steal({.share = 0.02, .longest = 10ms, .link = 0.33}, 6s);
  EXPECT_KNOWN_BUG(EXPECT_EQ(bridges(), 0), "bridges");
}

TEST_P(StolenCores, CostNoPictureThoughThreeQuartersAreTaken) {
  for (uint64_t i = 0; i < plays_to_show(3, 1) && (i == 0 || bridges() == 0); ++i) {
    start(24);
    steal({.share = 0.75, .longest = 600ms, .link = 2}, 6s);
  }
  EXPECT_KNOWN_BUG(EXPECT_EQ(bridges(), 0), "bridges");
}

INSTANTIATE_TEST_SUITE_P(SegmentMs, StolenCores, testing::Values(250, 500),
                         testing::PrintToStringParamName());

class StolenCoresAtAClose : public StolenCores {};

TEST_P(StolenCoresAtAClose, DelayItByNoMoreThanASecond) {
  std::string late;
  for (uint64_t i = 0; i < plays_to_show(5, 1) && late.empty(); ++i) {
    start(0);
    const MachineNumber slow = cluster->sim().fleet().homes().machine_of(victims.front());
    for (int battle = 0; battle < 3; ++battle) seat(create_at(slow, 1'000'000, 2s), 6);
    steal({.share = 0.75, .longest = 800ms, .link = 20}, 10s);
    late = check::judge(cluster->recorder().record()).close_delay.example;
  }
  EXPECT_KNOWN_BUG(EXPECT_EQ(late, ""), "where its spells allow");
}

// These viewers know no edge elsewhere.
TEST_P(StolenCoresAtAClose, LeaveNoStaleBarInALinksQueue) {
  skip_plays(4);
  start(2);
  const BattleId battle =
      create_at(cluster->sim().fleet().homes().machine_of(node_id("relay5")), 200'000, 6s);
  for (int i = 0; i < 60; ++i, cluster->run_for(3ms)) {
    SimViewer& viewer = add_viewer(6 + i % 3);
    viewer.use_edges({cluster->member(node_id("edge6")).url, cluster->member(node_id("edge7")).url});
    viewer.join(battle, {kGridFocus, 3});
  }
  for (Duration after = 0s; after < 6s; after += 50ms)
    cluster->sim().after(after, [this, battle] { cluster->gift(battle, 0, 1); });
  cluster->run_for(1s);
  steal({.share = 0.1, .longest = 10ms, .link = 0.3}, 6s);
  const auto stale = check::judge(cluster->recorder().record()).scores[check::Promise::bar_fresh].violations;
  EXPECT_EQ(stale, 0);
}

INSTANTIATE_TEST_SUITE_P(SegmentMs, StolenCoresAtAClose, testing::Values(250),
                         testing::PrintToStringParamName());

// Edges notice its start and its end one after another. At the shortest lag, only some ways count as slow.
TEST(LagForAll, PassesForNoMachinesFullLink) {
  constexpr size_t kEdges = 6;
  for (const size_t machines : {0, 3}) {
    Cluster cluster(Shape{.edges = kEdges,
                          .relays = 3,
                          .mixers = 3,
                          .stage_cells = 1,
                          .tally_cells = 1,
                          .cell_size = 3,
                          .machines = machines});
    const BattleId battle = cluster.create();
    for (size_t i = 0; i < 20 * kEdges; ++i) cluster.add_viewer(i % kEdges).join(battle, {});
    for (const Duration lag : {45ms, 60ms, 100ms, 150ms}) {
      cluster.run_for(14330ms);
      cluster.lag(lag);
      for (int i = 0; i < 200; ++i, cluster.run_for(30ms))
        cluster.sim().network().lag = cluster.sim().between(lag, lag + 9ms);
      cluster.lag(0us);
    }
    cluster.run_for(5s);
    EXPECT_EQ(cluster.total(Role::edge, "viewers_shed_total"), 0) << machines;
  }
}

}  // namespace
}  // namespace duelcast::test
