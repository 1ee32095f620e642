#include "fleet/cell_view.h"

#include <gmock/gmock.h>

#include <boost/json.hpp>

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

TEST(CellView, MembersOfOneMachineStopTogether) {
  EXPECT_THAT(text_with({}, {{"a", "m1"}, {"b", "m2"}, {"c", "m3"}}), Not(HasSubstr("UNSAFE")));
  EXPECT_THAT(text_with({}, {{"a", "m1"}, {"b", "m2"}, {"c", "m2"}}),
              HasSubstr("UNSAFE to stop or restart b, c:"));
}

}  // namespace
}  // namespace duelcast
