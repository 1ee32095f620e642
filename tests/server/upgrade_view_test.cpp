#include "fleet/upgrade_view.h"

#include <gmock/gmock.h>

#include <boost/json.hpp>

namespace duelcast::test {
namespace {

using testing::HasSubstr;

// Three machines with a member each.
class UpgradeStatus : public testing::Test {
 protected:
  UpgradeStatus() {
    for (const std::string number : {"1", "2", "3"}) {
      NodeEntry& node = file.nodes.emplace_back();
      node.member.name = "stage" + number;
      node.member.cell = 1;
      node.machine = "m" + number;
    }
  }
  UpgradeView view(const boost::json::array& reports) const { return {file, reports}; }

  FleetFile file;
  const boost::json::object down{{"error", "refused"}};
  const boost::json::object old{
      {"version", "0.9.0"}, {"format", kOldestFormat}, {"newest_format", kOldestFormat}};
  const boost::json::object patched{
      {"version", "0.9.1"}, {"format", kOldestFormat}, {"newest_format", kOldestFormat}};
  const boost::json::object next{
      {"version", DUELCAST_VERSION}, {"format", kOldestFormat}, {"newest_format", kFormat}};
  const boost::json::object raised{
      {"version", DUELCAST_VERSION}, {"format", kFormat}, {"newest_format", kFormat}};
};

TEST_F(UpgradeStatus, OffersOnlyASafeRestart) {
  const UpgradeView canary = view({next, old, old});
  EXPECT_THAT(canary.text(true, {}),
              HasSubstr("to " DUELCAST_VERSION ". Machines on an earlier release: 2 of 3. m2 may"));
  EXPECT_THAT(canary.text(true, {"stage2"}), HasSubstr("m3 may restart next"));
  EXPECT_THAT(canary.text(true, {"stage2", "stage3"}), HasSubstr("UNSAFE"));
  EXPECT_THAT(canary.text(false, {}), HasSubstr("Restart none"));
}

TEST_F(UpgradeStatus, AReleaseWithTheSameFormatNeedsNoFinalizing) {
  EXPECT_THAT(view({patched, patched, old}).text(true, {}), HasSubstr("m3 may restart next"));
  EXPECT_EQ(view({patched, patched, patched}).text(true, {}),
            "the fleet has format " + std::to_string(kOldestFormat) + "\n");
}

TEST_F(UpgradeStatus, FinalizingBeginsOnlyWithAllNodesAndGoesOnWithoutSome) {
  EXPECT_EQ(view({next, old, next}).obstacle(), "an earlier release still runs on m2");
  EXPECT_THAT(view({old, old, old}).obstacle(), HasSubstr("no node runs this release"));
  EXPECT_EQ(view({next, next, down}).obstacle(), "not all nodes answer on m3");
  EXPECT_EQ(view({next, next, next}).obstacle(), "");
  EXPECT_EQ(view({raised, next, down}).obstacle(), "");
}

TEST_F(UpgradeStatus, ThereIsNoWayBackOnceAnEdgeHasTheNewFormat) {
  file.nodes[2].member.cell = 0;
  EXPECT_THAT(view({next, next, next}).text(true, {}), HasSubstr("can still go back"));
  EXPECT_THAT(view({next, next, raised}).text(true, {}), HasSubstr("CANNOT go back"));
}

TEST_F(UpgradeStatus, AMachineThatWasToStayIsAwaitedAfterAStop) {
  file.join.emplace();
  file.nodes[2].member.cell = 0;
  file.machines["m3"] = {.number = 3, .state = MachineState::leaving};
  EXPECT_EQ(view({next, next, down}).obstacle(), "");
  file.machines["m3"].lasting = true;
  EXPECT_EQ(view({next, next, down}).obstacle(), "not all nodes answer on m3");
  file.nodes[2].member.draining = true;
  EXPECT_EQ(view({next, next, down}).obstacle(), "");
}

TEST_F(UpgradeStatus, FinalizingNeedsTheFileThatTheNodesRunOn) {
  boost::json::object told = next;
  told["fleet_file_digest"] = file.digest();
  EXPECT_EQ(view({told, told, told}).obstacle(), "");
  boost::json::object ahead = next;
  ahead["fleet_file_digest"] = "of a later file";
  EXPECT_THAT(view({told, ahead, told}).obstacle(), HasSubstr("another is in force on m2"));
  ahead["version"] = "99.0.0";
  EXPECT_THAT(view({ahead, ahead, ahead}).obstacle(), HasSubstr("only the nodes' own release, 99.0.0"));
}

}  // namespace
}  // namespace duelcast::test
