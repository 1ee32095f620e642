// Short runs on real processes. They assert the promises, and nothing about speed.
#include <absl/strings/str_replace.h>
#include <fmt/format.h>
#include <gmock/gmock.h>

#include <boost/json.hpp>
#include <future>

#include "client/net/network.h"
#include "scenarios.h"
#include "server/files.h"
#include "server/local_cluster.h"

namespace duelcast::load {
namespace {

namespace json = boost::json;

const std::string kSmall = R"(
  duration_s = 6
  battles = {count = 3, top_hosts = 3}
  viewers = {count = 60, switches_per_s = 10, stay_s = 20, slow_share = 0.05, stall_share = 0.05}
  votes = {per_s = 50, gift_share = 0.1, duplicate_share = 0.2}
)";

class LoadRun : public testing::Test {
 protected:
  void write_scenario(const std::string& events) {
    std::ofstream(folder_ / "test.toml") << kSmall << "event = [" << events << "]";
  }
  test::Ran load(const std::string& options) const {
    return test::shell(
        fmt::format("cd '{}' && '{}' load test.toml {}", folder_.path().string(), DUELCAST_BINARY, options));
  }

  json::value expect_promises_kept(const std::string& options) {
    const test::Ran ran = load(options + " --report report.json");
    SCOPED_TRACE(ran.output);
    json::value report = json::parse(read_whole_file(folder_ / "report.json"));
    for (const auto& [promise, score] : report.at("promises").as_object()) {
      EXPECT_GT(score.at("checked").as_int64(), 0) << promise;
      EXPECT_EQ(score.at("violations"), 0) << promise;
    }
    EXPECT_GT(report.at("votes_counted").as_int64(), 100);
    EXPECT_EQ(report.at("votes_unanswered"), 0);
    EXPECT_EQ(report.at("broken_runs"), 0);
    EXPECT_GT(report.at_pointer("/cpu_s/edge").to_number<double>(), 0);
    EXPECT_EQ(ran.status, report.at("passed").as_bool() ? 0 : 1);
    return report;
  }

  TempFolder folder_;
};

TEST_F(LoadRun, EveryEventOfHostsAndViewersKeepsThePromisesOverTls) {
  write_scenario(R"(
    {kind = "burst", at_s = 0.5, battles = [1, 1], count = 200, over_s = 3}, {kind = "flip", at_s = 1},
    {kind = "storm", at_s = 1, count = 40, over_s = 0.5, to = "any"}, {kind = "join", at_s = 1, count = 10},
    {kind = "drop_viewers", at_s = 2, count = 5, for_s = 1}, {kind = "drop_hosts", at_s = 2, for_s = 1},
    {kind = "end", at_s = 3, battles = [1, 1]})");
  const json::value report = expect_promises_kept("--local --tls --parts 2 --edges 3");
  EXPECT_EQ(report.at_pointer("/nodes/edge"), 3);
  EXPECT_GT(report.at_pointer("/switches/storm/count").as_int64(), 0);
}

TEST_F(LoadRun, EveryKindOfFaultKeepsThePromises) {
  write_scenario(R"(
    {kind = "kill", at_s = 1, role = "mixer"}, {kind = "restart", at_s = 1, role = "tally", for_s = 1, disk = "old"},
    {kind = "pause", at_s = 2, role = "other", for_s = 1}, {kind = "cut", at_s = 3, role = "edge", for_s = 2})");
  const json::value report = expect_promises_kept("--local");
  EXPECT_EQ(report.at("faults").as_array().size(), 3);
  EXPECT_TRUE(report.at("incidents").as_object().contains("viewer lost its connection: the edge is silent"));
}

TEST_F(LoadRun, AHalfCutEdgeAndALostMachineKeepThePromises) {
  write_scenario(R"(
    {kind = "apart", at_s = 0.5, battles = [1, 1], from = ["relay", "mixer"], for_s = 3},
    {kind = "restart", at_s = 4, battles = [1, 1], role = "machine", for_s = 1})");
  const json::value report = expect_promises_kept("--local");
  EXPECT_EQ(report.at_pointer("/faults/0/nodes").as_array().size(), 1);
  EXPECT_EQ(report.at_pointer("/faults/1/nodes").as_array().size(), 5);
  EXPECT_THAT(serialize(report.at("incidents")), testing::HasSubstr("viewer lost its connection"));
}

TEST_F(LoadRun, AFaultThatCannotBeCarriedOutFailsTheRun) {
  std::ofstream(folder_ / "test.toml") << R"(
    duration_s = 1
    battles = {count = 1, timed_share = 0}
    viewers = {count = 20, switches_per_s = 0}
    votes = {per_s = 10}
    event = [{kind = "apart", at_s = 0, role = "relay", from = ["relay"], for_s = 0.5}])";
  const test::Ran ran = load("--local --relays 1");
  EXPECT_EQ(ran.status, 1);
  EXPECT_THAT(ran.output, testing::HasSubstr("has no node to be apart from"));
}

TEST_F(LoadRun, PhonesKeepThePromisesAcrossTimedClosesOverTls) {
  std::ofstream(folder_ / "test.toml") << R"(
    duration_s = 10
    media = {profile = "full"}
    battles = {count = 1, top_hosts = 2, timed_share = 1}
    viewers = {count = 20, switches_per_s = 4, round_trip_ms = 60, loss_share = 0.005, link_ratio = 3, auto_share = 0.5}
    votes = {per_s = 50, timeout_ms = 150}
    event = [{kind = "burst", at_s = 0, count = 300, over_s = 5}, {kind = "end", at_s = 3}])";
  const json::value report = expect_promises_kept("--local --tls");
  EXPECT_GE(report.at_pointer("/waits/vote_ack/p50_s").to_number<double>(), 0.06);
  EXPECT_GT(report.at_pointer("/waits/join_after_end/count").as_int64(), 0);
}

class ShippedFaults : public LoadRun, public testing::WithParamInterface<const char*> {};

TEST_P(ShippedFaults, KeepThePromises) {
  std::filesystem::copy(fmt::format("{}/scenarios/faults/{}.toml", DUELCAST_SOURCE_DIR, GetParam()),
                        folder_ / "test.toml");
  EXPECT_FALSE(expect_promises_kept("--local").at("faults").as_array().empty());
}

INSTANTIATE_TEST_SUITE_P(Scenario, ShippedFaults,
                         testing::Values("blackout", "no-tally-majority", "lost-disks"),
                         [](const auto& info) {
                           return absl::StrReplaceAll(info.param, {{"-", "_"}});
                         });

TEST_F(LoadRun, PartsThatNeverTalkMergeIntoOneReport) {
  write_scenario(R"({kind = "end", at_s = 3})");
  const LocalCluster cluster({.folder = folder_ / "cluster", .binary = DUELCAST_BINARY});
  const auto play = [this, start = client::wall_now() + 12'000](int part) {
    return load(
        fmt::format("--fleet cluster/fleet.toml --part {0}/2 --start {1} --record {0}.record", part, start));
  };
  auto other = std::async(std::launch::async, play, 1);
  for (const test::Ran& ran : {play(2), other.get()}) ASSERT_EQ(ran.status, 0) << ran.output;

  expect_promises_kept("--merge 1.record 2.record");
  EXPECT_THAT(load("--merge 2.record").output, testing::HasSubstr("part 1 of 2 is missing"));
  EXPECT_THAT(load("--merge test.toml").output, testing::HasSubstr("it is no record of this version"));
}

}  // namespace
}  // namespace duelcast::load
