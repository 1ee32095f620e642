#include <gmock/gmock.h>

#include "base/error.h"
#include "load/sizing.h"
#include "scenarios.h"

namespace duelcast::load {
namespace {

using testing::HasSubstr;

const std::filesystem::path kScenarios = DUELCAST_SOURCE_DIR "/scenarios";

TEST(Scenario, AnEmptyFileIsThePeakAndScales) {
  const Scenario scenario = scenario_of("", 0.002);
  EXPECT_EQ(scenario.battles.count, 88);
  EXPECT_EQ(scenario.viewers.count, 16'000);
  EXPECT_DOUBLE_EQ(scenario.votes.per_s, 200);
  EXPECT_EQ(scenario.duration, 60s);
  EXPECT_EQ(scenario.media.fps, 8);
  EXPECT_THAT(scenario.media.rung_bits_per_s, testing::ElementsAre(10'000, 15'000, 20'000, 40'000));
}

TEST(Scenario, FaultsThatComeTogetherStopTheClocksOnce) {
  EXPECT_EQ(read_scenario(kScenarios / "peak-machines.toml", 0.001).calm_from(), 60s + (3s + 5s) + (8s + 5s));
}

TEST(Scenario, ScalingKeepsTheTopRanksAndHasFloors) {
  const Scenario scenario = scenario_of(R"(
    battles = {count = 108}
    viewers = {count = 100}
    event = [{kind = "storm", at_s = 1, battles = [8, 58], count = 3, over_s = 2}])",
                                        0.07);
  EXPECT_EQ(scenario.battles.count, 15);
  EXPECT_EQ(scenario.viewers.count, 20);
  EXPECT_EQ(scenario.events[0].battles, (Ranks{8, 12}));
  EXPECT_EQ(scenario.events[0].count, 1);
  EXPECT_EQ(scenario.events[0].over, 2s);
}

TEST(Scenario, EventsAreInTimeOrderAndThenInFileOrder) {
  const Scenario scenario = scenario_of(R"(event = [
    {kind = "flip", at_s = 2}, {kind = "restart", at_s = 1.5, role = "tally", disk = "old"}, {kind = "end", at_s = 2}])");
  ASSERT_EQ(scenario.events.size(), 3);
  EXPECT_EQ(scenario.events[0].disk, Event::Disk::old);
  EXPECT_EQ(scenario.events[0].outage, 5s);
  EXPECT_EQ(scenario.events[1].kind, Event::Kind::flip);
  EXPECT_EQ(scenario.events[2].kind, Event::Kind::end);
}

TEST(Scenario, AFileSavedOnWindowsReadsTheSame) {
  const Scenario scenario = scenario_of("\xef\xbb\xbfseed = 7\r\n[votes]\r\ntimeout_ms = 250\r\n");
  EXPECT_EQ(scenario.seed, 7);
  EXPECT_EQ(scenario.votes.timeout, 250ms);
  // Or else a merge would refuse the parts that read the other copy.
  EXPECT_EQ(scenario.hash, scenario_of("seed = 7\nvotes = {timeout_ms = 250} # the same").hash);
  EXPECT_NE(scenario.hash, scenario_of("seed = 7\nvotes = {timeout_ms = 251}").hash);
}

TEST(Scenario, ABadFileIsRefusedWithItsLineAndKey) {
  const std::vector<std::pair<std::string, std::string>> cases = {
      {"\n[viewers]\ncuont = 3", ":3: viewers.cuont is not a known key"},
      {"[viewers]\ncount = 1.5", "viewers.count must be a whole number"},
      {"[votes]\ngift_share = 2", "votes.gift_share must be a number from 0 to 1, not 2"},
      {"duration_s = nan", "duration_s must be a number"},
      {"duration_s = true", "duration_s must be a number"},
      {"[media]\nprofile = 'fat'", "media.profile must be one of thin, full"},
      {"[media]\nrungs_kbit = [10, 20]", "media.rungs_kbit must be a list of 4 numbers"},
      {"[media]\nrungs_kbit = [40, 30, 20, 10]", "from the lowest to the highest"},
      {"[media]\ncodec = 'vp9'", "media.codec must be one of synthetic, h264"},
      {"[media]\ncodec = 'h264'", "media.codec needs the full profile"},
      {"[battles]\nhost_mix = [0, 0, 0, 0, 0]", "battles.host_mix needs a weight above 0"},
      {"[battles]\ntop_hosts = 1", "battles.top_hosts must be 0, or from 2 to 6"},
      {"[[event]]\nkind = 'flip'", "event.at_s is missing"},
      {"[[event]]\nkind = 'flip'\nat_s = 1\ncount = 2", ":4: event.count is not a key of \"flip\""},
      {"[[event]]\nkind = 'kill'\nat_s = 1\nfor_s = 2", "event.for_s is not a key of \"kill\""},
      {"[[event]]\nkind = 'kill'\nat_s = 61", "the fault could not be carried out"},
      {"[[event]]\nkind = 'apart'\nat_s = 1", "event.from"},
      {"[[event]]\nkind = 'apart'\nat_s = 1\nfrom = ['machine']", "event.from must list one or more of edge"},
      {"[[event]]\nkind = 'cut'\nat_s = 1\nfrom = ['stage']", "event.from is not a key of \"cut\""},
      {"[[event]]\nkind = 'blackout'\nat_s = 1\nbattles = [1, 1]",
       "event.battles is not a key of \"blackout\""},
      {"[[event]]\nkind = 'blackout'\nat_s = 1\ndelay_ms = 9", "event.delay_ms is not a key of \"blackout\""},
      {"[[event]]\nkind = 'lag'\nat_s = 61", "the fault could not be carried out"},
      {"[[event]]\nkind = 'slow'\nat_s = 1\nratio = 1\ncores = 1", "event.cores takes the place of ratio"},
      {"[live]\nuntil_s = 61", "live.until_s must lie between from_s and duration_s"},
      {"[viewers]\nbucket_kb = 16", "viewers.bucket_kb needs a link_ratio"},
      {"[viewers]\nloss_share = 5", "viewers.loss_share must be a number from 0 to 1"},
      {"[[event]]\nkind = 'end'\nat_s = 1\nbattles = [3, 2]", "the lower one first"},
      {"[[event]]\nkind = 'end'\nat_s = 1\nbattles = [1, 40001]", "from 1 to 40000"},
  };
  for (const auto& bad : cases) {
    EXPECT_THAT([&] { scenario_of(bad.first); }, testing::ThrowsMessage<Refusal>(HasSubstr(bad.second)));
  }
  EXPECT_THROW(scenario_of("", 0), Refusal);
  EXPECT_THROW(scenario_of("", 1.5), Refusal);
}

TEST(Sizing, EveryShippedScenarioGetsAClusterThatHoldsItsConnections) {
  for (const auto& file : std::filesystem::recursive_directory_iterator(kScenarios)) {
    if (file.path().extension() != ".toml") continue;
    for (const size_t cores : {2, 32}) {
      const Scenario scenario = read_scenario(file, 0.02);
      const Sizing sizing = size_for(scenario, cores);
      EXPECT_LT(scenario.viewers.count / sizing.parts, 15'000) << file;
      EXPECT_LT(scenario.viewers.count / (sizing.shape.edges - scenario.has_faults()), 15'000) << file;
      EXPECT_GE(sizing.shape.mixers, 2) << file;
    }
  }
}

TEST(Sizing, ACellThatLosesOneMemberAndRestartsAnotherHasFive) {
  const Scenario scenario = scenario_of(
      R"(event = [{kind = "kill", at_s = 1, role = "tally"}, {kind = "restart", at_s = 9, role = "tally"}])",
      0.001);
  EXPECT_EQ(size_for(scenario, 2).shape.cell_size, 5);
}

TEST(Sizing, MinoritiesThatFailTogetherLeaveAMajorityAndEachMachineHasEveryRole) {
  const Scenario scenario = read_scenario(kScenarios / "peak-machines.toml", 0.001);
  const FleetShape shape = size_for(scenario, 2).shape;
  EXPECT_EQ(shape.cell_size, 5);
  EXPECT_GE(std::min({shape.edges, shape.relays, shape.mixers}), 5);
}

TEST(Sizing, APartHasDescriptorsForTwoSocketsAViewer) {
  const Scenario scenario = scenario_of(
      "viewers = {count = 26000, switches_per_s = 0}\nvotes = {per_s = 0}\nbattles = {count = 1}");
  EXPECT_LT(2 * 26'000 / size_for(scenario, 1).parts, 20'000);
}

}  // namespace
}  // namespace duelcast::load
