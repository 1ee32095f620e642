#include "fleet/edit_checks.h"

#include <gmock/gmock.h>

#include <boost/json.hpp>

namespace duelcast::test {
namespace {

TEST(EditChecks, NoTallyCellIsIdleUnlessEveryStageSaysSo) {
  FleetFile file{.cells = {{1, Role::stage, 1}, {2, Role::tally, 1}, {3, Role::tally, 1}}};
  file.cells[1].draining = true;
  file.nodes = {{.member = {.name = "stage0", .role = Role::stage, .cell = 1}},
                {.member = {.name = "tally0", .role = Role::tally, .cell = 2}},
                {.member = {.name = "tally1", .role = Role::tally, .cell = 3}}};
  const auto led_by = [](const std::string& leader) {
    const boost::json::object log{
        {"leader", leader}, {"term", 1}, {"voter", true}, {"lag", 0}, {"waits_for", boost::json::array()}};
    return boost::json::object{{"version", DUELCAST_VERSION},
                               {"epoch", 1},
                               {"ready", true},
                               {"logs", boost::json::array(1, log)},
                               {"holds", boost::json::array()},
                               {"unreachable", boost::json::array()}};
  };
  const auto verdict_with = [&](const std::string& stage_leader) {
    const boost::json::array reports{led_by(stage_leader), led_by("tally0"), led_by("tally1")};
    return why_not_remove(file, reports, view_cells(file, reports).at(1));
  };
  EXPECT_EQ(verdict_with("stage0"), "");
  EXPECT_THAT(verdict_with(""), testing::HasSubstr("stage cell 1 has no leader"));

  // The tally cell holds nothing, and may be cut off from the stage.
  boost::json::array reports{led_by("stage0"), led_by("tally0"), led_by("tally1")};
  reports[0].as_object()["needs_cells"] = boost::json::array(1, 2);
  EXPECT_THAT(why_not_remove(file, reports, view_cells(file, reports).at(1)),
              testing::HasSubstr("count there"));
}

}  // namespace
}  // namespace duelcast::test
