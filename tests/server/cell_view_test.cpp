#include "fleet/cell_view.h"

#include <gmock/gmock.h>

#include <boost/json.hpp>

#include "fleet/edit_checks.h"
#include "fleet/fleet_plan.h"

namespace duelcast {
namespace {

namespace json = boost::json;
using testing::HasSubstr;

// Of a cell of three that "a" leads, where "b" cannot reach these.
std::string text_with(const json::array& out_of_reach, const CellView::Machines& machines = {}) {
  CellView::Reports reports;
  const json::object log{{"leader", "a"}, {"term", 1}, {"voter", true}, {"lag", 0}};
  for (const std::string name : {"a", "b", "c"}) {
    reports[name] = {{"epoch", 1},
                     {"ready", true},
                     {"logs", json::array(1, log)},
                     {"unreachable", name == "b" ? out_of_reach : json::array()}};
  }
  Cell cell{1, Role::stage, 1};
  cell.members.resize(3);
  return CellView(cell, reports, machines).text();
}

TEST(CellView, AMemberIsUnsafeToStopIfTheOthersCannotReachEachOther) {
  EXPECT_THAT(text_with({"edge0"}), Not(HasSubstr("UNSAFE")));
  EXPECT_THAT(text_with({"edge0", "c"}), HasSubstr("UNSAFE to stop or restart a:"));
}

TEST(CellView, WhileACellWaitsOnlyDisksThatHaveHadAVoteKeepItsData) {
  const auto report = [](int epoch, bool has_served) {
    const json::object log{{"leader", nullptr},
                           {"voter", false},
                           {"lag", 0},
                           {"has_served", has_served},
                           {"waits_for", json::array()}};
    return json::object{{"epoch", epoch}, {"logs", json::array(1, log)}, {"unreachable", json::array()}};
  };
  const Cell cell{1, Role::stage, 1};
  EXPECT_THAT(CellView(cell, {{"a", report(1, true)}, {"b", report(1, false)}}).keepers(),
              testing::ElementsAre("a"));
  EXPECT_THAT(CellView(cell, {{"a", report(1, true)}, {"b", report(2, true)}}).keepers(), testing::IsEmpty());
}

TEST(CellView, ADrainingTallyCellIsNotIdleWhileAStageMayGiveItBattles) {
  FleetFile file{.secrets = Secrets::generate()};
  grow(file, {.tally_cells = 2, .cell_size = 1}, std::vector<FleetMachine>{{"m1", "127.9.0.1", 1}}, "");
  file.cells[1].draining = true;
  const auto why_not = [&](const char* version) {
    json::array reports;
    for (const NodeEntry& node : file.nodes) {
      const json::object log{{"leader", node.member.name}, {"term", 1}, {"voter", true}, {"lag", 0}};
      reports.push_back(json::object{{"version", version},
                                     {"epoch", 1},
                                     {"ready", true},
                                     {"holds", json::array()},
                                     {"logs", json::array(UINT8_MAX, log)},
                                     {"unreachable", json::array()}});
    }
    return why_not_remove(file, reports, view_cells(file, reports)[1]);
  };
  EXPECT_EQ(why_not(DUELCAST_VERSION), "");
  EXPECT_THAT(why_not("0.9.0"), HasSubstr("its fleet file cannot be compared"));
  file.cells[2].draining = true;
  EXPECT_THAT(why_not(DUELCAST_VERSION), HasSubstr("until another tally cell serves"));
}

TEST(CellView, ACellWhoseMountsHaveAllFailedIsNotIdle) {
  const json::object empty{
      {"epoch", 0}, {"holds", json::array()}, {"logs", json::array()}, {"unreachable", json::array()}};
  EXPECT_THAT(CellView({1, Role::stage, 1}, {{"a", empty}}).why_needed(), HasSubstr("check the mounts"));
}

TEST(CellView, MembersOfOneMachineStopTogether) {
  EXPECT_THAT(text_with({}, {{"a", "m1"}, {"b", "m2"}, {"c", "m3"}}), Not(HasSubstr("UNSAFE")));
  EXPECT_THAT(text_with({}, {{"a", "m1"}, {"b", "m2"}, {"c", "m2"}}),
              HasSubstr("UNSAFE to stop or restart b, c:"));
}

}  // namespace
}  // namespace duelcast
