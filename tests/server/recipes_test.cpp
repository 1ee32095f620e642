// What the shipped settings of other programs must have in common with this one.
#include <gmock/gmock.h>

#include <regex>

#include "base/files.h"
#include "contracts/messages/hosts_call.h"

namespace duelcast::test {
namespace {

using testing::HasSubstr;

std::string shipped(const std::string& name) { return read_whole_file(DUELCAST_SOURCE_DIR "/" + name); }

// The pattern's one group, or 0.
int number_in(const std::string& name, const std::string& pattern) {
  const std::string text = shipped(name);
  std::smatch found;
  return std::regex_search(text, found, std::regex(pattern)) ? std::stoi(found[1]) : 0;
}

TEST(Recipes, OutlastTheWaitForACallsState) {
  // An edge waits 2 s longer for the ingest node.
  const Duration longest = call::Ask::kHeld + 2s;
  EXPECT_GT(
      1s * number_in("examples/proxies/nginx.conf", R"(/v1/connections/ \{[^}]*proxy_read_timeout (\d+)s)"),
      longest);
  EXPECT_GT(1s * number_in("examples/proxies/haproxy.cfg", R"(server (\d+)s if .*/v1/connections/)"),
            longest);
}

TEST(Recipes, JudgeAlertsAsOftenAsTheirShortestWait) {
  const int interval = number_in("packaging/alerts.yml", R"(\n    interval: (\d+)s)");
  EXPECT_GT(interval, 0);
  EXPECT_LE(interval, number_in("packaging/alerts.yml", R"(CellHasNoLeader\n.*\n *for: (\d+)s)"));
}

TEST(Recipes, RestartNoLastingPodByThemselves) {
  EXPECT_THAT(shipped("packaging/chart/templates/machines.yaml"),
              HasSubstr("updateStrategy: {type: OnDelete}"));
}

}  // namespace
}  // namespace duelcast::test
