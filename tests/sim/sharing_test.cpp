// Battles on mixers that are short. Their bitrate is the limit, which admission treats like CPU and which
// costs the test none.
#include <gmock/gmock.h>

#include "sim/cluster.h"
#include "support/known_bug.h"

namespace duelcast::test {
namespace {

using testing::Each;
using testing::IsEmpty;

constexpr Size kAutomatic = protocol::kAutoSize | 3;

class Sharing : public testing::Test {
 protected:
  using People = std::vector<SimViewer*>;

  void start(size_t mixers, uint32_t mbit_per_s = 1, uint64_t seed = 1) {
    cluster.emplace(Shape{.edges = 1,
                          .mixers = mixers,
                          .stage_cells = 1,
                          .tally_cells = 1,
                          .settings = {.mixer_mbit_per_s = mbit_per_s}},
                    seed);
  }

  // Its rungs take 2, 4, 8 and 16% of 1 Mbit/s.
  BattleId create(uint8_t sizes = 0xff) {
    BattleSpec spec = thin_battle(6);
    spec.media.rung_bits_per_s = {20'000, 40'000, 80'000, 160'000};
    spec.sizes = sizes;
    return cluster->create(spec);
  }

  People crowd(const BattleId& battle, size_t viewers, size_t focuses, Size size) {
    People people;
    for (size_t i = 0; i < viewers; ++i) {
      people.push_back(&cluster->add_viewer());
      people.back()->join(battle, {static_cast<Focus>(i % focuses), size});
      cluster->run_for(30ms);
    }
    return people;
  }

  static std::vector<size_t> rungs(const People& people) {
    std::vector<size_t> shown;
    for (const SimViewer* viewer : people)
      shown.push_back(viewer->segments.at(viewer->segments.size() - 1).layout.rung());
    return shown;
  }

  double total(Role role, const std::string& metric) {
    double sum = 0;
    for (const NodeId id : cluster->with_role(role)) sum += cluster->sim().node(id).metrics().value(metric);
    return sum;
  }
  double refusals() {
    return total(Role::edge, R"(joins_total{outcome="refused"})") +
           total(Role::edge, R"(switches_total{outcome="refused"})");
  }

  void expect_other_battles_to_notice_nothing() {
    const double before = refusals();
    People people;
    for (int i = 0; i < 6; ++i) people.push_back(&cluster->join(create(), {kGridFocus, 2}));
    for (Focus tap = 1; tap <= 14; ++tap) EXPECT_EQ(cluster->switch_to(*people[tap % 6], {tap, 2}), Code::ok);
    EXPECT_EQ(refusals(), before);
  }

  void TearDown() override { EXPECT_EQ(cluster->finish().scores.examples(), ""); }

  std::optional<Cluster> cluster;
};

TEST_F(Sharing, WithMixersToSpareNoPictureGetsSmaller) {
  start(4);
  const BattleId battle = create();
  // They fill two mixers as far as those have room to spare.
  const People people = crowd(battle, 6, 6, kAutomatic);
  cluster->run_for(3s);
  for (Focus focus = 6; focus < 30; ++focus) {
    EXPECT_THAT(rungs(people), Each(3));
    EXPECT_EQ(cluster->switch_to(*people[focus % 6], {focus, kAutomatic}), Code::ok);
  }
  EXPECT_EQ(total(Role::mixer, "mixer_short"), 0);
  EXPECT_THAT(cluster->host(battle, "host0").sizes, IsEmpty());
}

// The parameter is the seed, which decides how the battles are split over the mixers.
class SharingTwoMixers : public Sharing, public testing::WithParamInterface<uint64_t> {};
INSTANTIATE_TEST_SUITE_P(Seed, SharingTwoMixers, testing::Values(1, 10, 15),
                         testing::PrintToStringParamName());

TEST_P(SharingTwoMixers, SmallAudiencesShrinkFirstAndGrowAgainAndNobodyIsRefused) {
  // The top rung takes as much of one as H.264's does of four threads.
  start(2, 2, GetParam());
  std::vector<BattleId> battles;
  People few;
  for (int i = 0; i < 24; ++i) {
    battles.push_back(create());
    std::ranges::copy(crowd(battles.back(), 2, 2, kAutomatic), std::back_inserter(few));
    cluster->run_for(500ms);
  }
  const People many = crowd(create(), 100, 2, kAutomatic);
  for (size_t tap = 0; tap < 80; ++tap, cluster->run_for(500ms))
    few[tap % few.size()]->switch_to({static_cast<Focus>(2 + tap % 35), kAutomatic});
  EXPECT_EQ(refusals(), 0);
  EXPECT_THAT(rungs(many), Each(3));
  EXPECT_THAT(rungs(few), Each(testing::Lt(3)));
  EXPECT_GT(total(Role::mixer, "mixer_limited_battles"), 0);
  const auto& sizes = cluster->host(battles[0], "host0").sizes;
  ASSERT_THAT(sizes, testing::Not(IsEmpty()));
  EXPECT_LT(sizes.back().short_side, 720);
  // The room that is left lifts a few of these equal battles by a rung.
  const auto sends_little = [&](const BattleId& battle) {
    const auto& told = cluster->host(battle, "host0").sizes;
    return !told.empty() && told.back().short_side <= 360;
  };
  EXPECT_GT(std::ranges::count_if(battles, sends_little), 12);

  for (size_t i = 2; i < few.size(); ++i) few[i]->close();
  cluster->run_for(25s);
  EXPECT_THAT(rungs({few[0], few[1], many[0], many[1]}), Each(3));
  EXPECT_EQ(sizes.back().short_side, 720);
  EXPECT_EQ(total(Role::mixer, "mixer_limited_battles"), 0);
  EXPECT_EQ(total(Role::edge, "segments_late_total"), 0);
}

TEST_F(Sharing, ALargeAudienceGetsTheTopRungThoughItsRenditionsEachTakeASixthOfAMixer) {
  size_t lowest_rung = 3;
  for (uint64_t seed = 1; seed <= plays_to_show(6, 1) && lowest_rung == 3; ++seed) {
    start(2, 1, seed);
    People few;
    for (int i = 0; i < 20; ++i, cluster->run_for(500ms))
      std::ranges::copy(crowd(create(), 2, 2, kAutomatic), std::back_inserter(few));
    const People many = crowd(create(), 100, 2, kAutomatic);
    for (size_t tap = 0; tap < 80; ++tap, cluster->run_for(500ms))
      few[tap % few.size()]->switch_to({static_cast<Focus>(2 + tap % 35), kAutomatic});
    lowest_rung = std::ranges::min(rungs(many));
  }
  EXPECT_KNOWN_BUG(EXPECT_EQ(lowest_rung, 3), "lowest_rung");
}

TEST_F(Sharing, AnAutomaticSizeMovesOntoOneThatIsMixedAnyway) {
  start(1);
  const BattleId battle = create();
  const People automatic = crowd(battle, 2, 2, kAutomatic);
  cluster->join(battle, {kGridFocus, 2});
  cluster->run_for(3s);
  EXPECT_THAT(rungs(automatic), Each(3));
  for (int i = 0; i < 7; ++i, cluster->run_for(2s)) cluster->join(create(), {kGridFocus, 2});
  EXPECT_THAT(rungs(automatic), testing::ElementsAre(2, 0));
  EXPECT_EQ(refusals(), 0);
}

TEST_F(Sharing, FieldCaseAnAutomaticSizeTakesTheRungThatFits) {
  start(1);
  // No rung 0 is offered.
  const BattleId battle = create(0b1110);
  SimViewer& viewer = cluster->join(battle, {kGridFocus, kAutomatic});
  cluster->run_for(2s);
  for (int i = 0; i < 3; ++i) cluster->join(create(), {kGridFocus, 3});
  EXPECT_EQ(rungs({&viewer})[0], 3);
  // Neither the tap nor the join on a proven path has room at rung 3.
  EXPECT_EQ(cluster->switch_to(viewer, {seat_focus(0), kAutomatic}), Code::ok);
  EXPECT_EQ(rungs({&viewer})[0], 1);
  viewer.join(create(), {kGridFocus, kAutomatic});
  cluster->run_for(3s);
  EXPECT_EQ(refusals(), 0);
  EXPECT_GT(total(Role::edge, "renditions_refused_total"), 0);
  EXPECT_EQ(total(Role::edge, "mixer_short"), 1);
}

TEST_F(Sharing, FieldCaseThirtySixViewersPickThirtySixLayouts) {
  start(4);
  const People people = crowd(create(), 36, 1, 3);
  for (Focus focus = 1; focus < 36; ++focus) cluster->switch_to(*people[focus], {focus, 3});
  EXPECT_GE(total(Role::mixer, "renditions"), 12);
  expect_other_battles_to_notice_nothing();
  for (const SimViewer* viewer : people) EXPECT_THAT(viewer->run_ends, IsEmpty());
}

TEST_F(Sharing, FieldCaseOneConnectionFetchesRandomLayouts) {
  start(4);
  const BattleId battle = create();
  const NodeId edge = cluster->with_role(Role::edge)[0];
  const auto fetched = std::make_shared<size_t>();
  for (int i = 0; i < 14 * 20; ++i) {
    const Layout layout{static_cast<Focus>(cluster->draw(kFocuses)),
                        static_cast<Size>(cluster->draw(kSizes))};
    cluster->sim().after(Duration(1s) * i / 14, edge, [=, this] {
      cluster->edge(edge)->edge.fetch({battle, layout}, {},
                                      [=](const auto& segment) { *fetched += segment ? 1 : 0; });
    });
  }
  cluster->run_for(5s);
  expect_other_battles_to_notice_nothing();
  EXPECT_GT(*fetched, 50);
}

TEST_F(Sharing, ATapWastesLessThanHalfASegment) {
  start(2);
  const BattleId battle = create();
  const People people = crowd(battle, 1, 1, 0);
  constexpr Focus kTaps = 36;
  for (Focus focus = 1; focus <= kTaps; ++focus) {
    people[0]->switch_to({focus, 0});
    cluster->run_for(3s + Duration(500ms) / kTaps);
  }
  const double mixed = total(Role::mixer, R"(segments_mixed_total{for="viewers"})");
  EXPECT_LT(mixed - static_cast<double>(people[0]->segments.size()), kTaps / 2);
  EXPECT_EQ(total(Role::edge, "segments_late_total"), 0);
}

}  // namespace
}  // namespace duelcast::test
