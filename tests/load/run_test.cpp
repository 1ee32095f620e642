// Short runs on real processes. They assert the promises, and nothing about speed.
#include <absl/strings/str_replace.h>
#include <fmt/format.h>
#include <gmock/gmock.h>

#include <boost/json.hpp>
#include <future>

#include "base/files.h"
#include "base/json_text.h"
#include "fleet/local_cluster.h"
#include "jury.h"
#include "load/battle_ids.h"
#include "load/report.h"
#include "scenarios.h"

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
    return expect_promises_kept(load(options + " --report report.json"));
  }

  json::value expect_promises_kept(const test::Ran& ran) {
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

  // Runs shell commands, in which $duelcast is the program.
  test::Ran in_folder(const std::string& commands) const {
    return test::shell(
        fmt::format("cd '{}'; duelcast='{}'; {{ {}; }}", folder_.path().string(), DUELCAST_BINARY, commands));
  }

  json::value expect_breakdown(const test::Ran& ran, const std::string& reason) const {
    EXPECT_EQ(ran.status, 1);
    EXPECT_THAT(ran.output, testing::HasSubstr("FAILED"));
    json::value report = json::parse(read_whole_file(folder_ / "report.json"));
    EXPECT_EQ(report.at("passed"), false);
    EXPECT_EQ(report.at("broke_down"), true);
    EXPECT_THAT(serialize(report.at_pointer("/failures/0")), testing::HasSubstr(reason));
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

TEST_F(LoadRun, TapsAndVotesWaitForAPicture) {
  std::ofstream(folder_ / "test.toml") << R"(
    duration_s = 6
    battles = {count = 1, timed_share = 0}
    viewers = {count = 20, switches_per_s = 0, stay_s = 1e9}
    votes = {per_s = 0}
    event = [{kind = "drop_viewers", at_s = 0, count = 20, for_s = 1}, {kind = "storm", at_s = 0.5, count = 20, to = "any"},
             {kind = "burst", at_s = 0.5, battles = [1, 1], count = 150}])";
  const json::value report = expect_promises_kept("--local");
  EXPECT_EQ(report.at("votes_counted"), 150);
  EXPECT_EQ(report.at_pointer("/incidents/taps held until there was a run"), 20);
  const json::value& taps = report.at_pointer("/promises/switch");
  EXPECT_GE(taps.at("checked").as_int64() + taps.at("excused").as_int64(), 20);
}

TEST_F(LoadRun, RealVideoKeepsThePromises) {
  std::ofstream(folder_ / "test.toml") << R"(
    duration_s = 8
    media = {codec = "h264", rungs_kbit = [100, 200, 300, 400]}
    battles = {count = 1, top_hosts = 2}
    viewers = {count = 6, switches_per_s = 1, focus_skew = 4, size_skew = 20, slow_share = 0, stall_share = 0}
    votes = {per_s = 30}
  )";
  EXPECT_EQ(expect_promises_kept("--local").at_pointer("/media/codec"), "h264");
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

TEST_F(LoadRun, TheLossOfAZoneKeepsThePromises) {
  write_scenario(R"({kind = "restart", at_s = 1, battles = [1, 1], role = "zone", for_s = 3})");
  const json::value report = expect_promises_kept("--local --edges 6");
  EXPECT_EQ(report.at_pointer("/faults/0/nodes").as_array().size(), 6);
}

TEST_F(LoadRun, ARegionThatIsCutOffKeepsThePromises) {
  write_scenario(R"({kind = "cut", at_s = 2, battles = [1, 1], role = "region", for_s = 2})");
  std::ofstream(folder_ / "test.toml", std::ios::app)
      << "\nregions = {count = 2, round_trip_ms = 60, abroad_share = 0.5}";
  const json::value report = expect_promises_kept("--local");
  EXPECT_GE(report.at_pointer("/regions/abroad/vote_ack/p50_s").to_number<double>(), 0.06);
  EXPECT_GE(report.at("crossings_per_segment").to_number<double>(), 1);
  EXPECT_GT(report.at_pointer("/excuses/service_bar/outage").as_int64(), 0);
}

TEST_F(LoadRun, ALagAndABlackoutKeepThePromises) {
  write_scenario(R"({kind = "lag", at_s = 1, for_s = 1}, {kind = "blackout", at_s = 3, for_s = 1.5})");
  const json::value report = expect_promises_kept("--local");
  EXPECT_EQ(report.at("hiccups").as_array().size(), 2);
  EXPECT_GT(report.at("recovery_packet_ratio").to_number<double>(), 0);
}

TEST_F(LoadRun, APartThatRunsOutOfDescriptorsPlaysOnAndFailsTheRun) {
  write_scenario(R"({kind = "join", at_s = 5, count = 300})");
  const test::Ran ran = in_folder("ulimit -n 300; $duelcast load test.toml --local --parts 1 --edges 4");
  EXPECT_EQ(ran.status, 1);
  EXPECT_THAT(ran.output, testing::HasSubstr("votes counted"));
  EXPECT_THAT(ran.output, testing::HasSubstr("a part ran out of descriptors"));
}

// The nodes run a program of their own, and the parts are forks.
TEST_F(LoadRun, APartThatDiesOrHangsEndsTheRunWithAReport) {
  write_scenario("");
  for (const auto& [signal, reason] :
       {std::pair("KILL", "part 1 died of signal 9"), {"STOP", "part 1 hangs"}}) {
    expect_breakdown(
        in_folder(fmt::format(
            "$duelcast load test.toml --local --parts 1 --patience-s 3 --report report.json >log 2>&1 & "
            "until grep -qs 'parts are connecting' log; do sleep 0.1; done; "
            "kill -{} $(pgrep -P $! -f test.toml); wait $!; status=$?; cat log; rm log; exit $status",
            signal)),
        reason);
  }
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

TEST_F(LoadRun, AnOutageFailsTheRunUnlessTheScenarioAsksForIt) {
  for (const std::string pick : {"one", "all"}) {
    std::ofstream(folder_ / "test.toml") << fmt::format(R"(
      duration_s = 2
      battles = {{count = 1, timed_share = 0}}
      viewers = {{count = 20}}
      votes = {{per_s = 10}}
      event = [{{kind = "pause", at_s = 0, role = "mixer", pick = "{}", for_s = 0.5}}])",
                                                        pick);
    const test::Ran ran = load("--local --mixers 1 --scale 0.001");
    EXPECT_THAT(ran.output, testing::HasSubstr("votes counted"));
    EXPECT_EQ(ran.output.find("did not ask for") != std::string::npos, pick == "one") << ran.output;
  }
}

TEST_F(LoadRun, ASlowEdgeAndASlowMachineKeepThePromises) {
  write_scenario(
      R"({kind = "slow", at_s = 1, for_s = 1}, {kind = "slow", at_s = 3, role = "machine", ratio = 20, for_s = 2})");
  const test::Ran ran = load("--local --report report.json");
  EXPECT_THAT(ran.output, testing::HasSubstr("and now get"));
  const json::value report = expect_promises_kept(ran);
  EXPECT_EQ(report.at_pointer("/faults/1/nodes").as_array().size(), 5);
}

// The second battle is shorter than its grace, so it is created 4 s before it begins.
TEST_F(LoadRun, ALateCloseOfABattleThatWasCreatedAheadIsSeen) {
  std::ofstream(folder_ / "test.toml") << R"(
    duration_s = 6
    battles = {count = 1, timed_share = 1}
    viewers = {count = 20, switches_per_s = 0}
    votes = {per_s = 0}
    event = [{kind = "end", at_s = 4.5}])";
  in_folder(
      "$duelcast load test.toml --local --report report.json >log 2>&1 & "
      "until grep -qs 'time 0: playing\\|FAILED' log; do sleep 0.05; done; sleep 5.2; stages=$(pgrep -P $! "
      "-f 'node stage'); "
      "kill -STOP $stages; sleep 2.5; kill -CONT $stages; wait");
  const json::value report = json::parse(read_whole_file(folder_ / "report.json"));
  EXPECT_GT(report.at("close_delay_excess_s").to_number<double>(), 0);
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
                         testing::Values("all-die", "no-tally-majority", "lost-disks"), [](const auto& info) {
                           return absl::StrReplaceAll(info.param, {{"-", "_"}});
                         });

class FleetRun : public LoadRun {
 protected:
  static constexpr std::string_view kShape = "--edges 3 --relays 3 --mixers 3 --cell-size 3";

  // Three machines, whose addresses are on loopback.
  void write_fleet(const std::string& file) {
    const test::Ran ran =
        test::shell(fmt::format("'{0}' fleet '{1}' --machines a={2}.1,b={2}.2,c={2}.3 {3}", DUELCAST_BINARY,
                                (folder_ / file).string(), network_, kShape));
    ASSERT_EQ(ran.status, 0) << ran.output;
  }
  std::string first_machine() const { return FleetFile::load(folder_ / "fleet.toml").nodes.front().machine; }
  std::future<test::Ran> start(const std::string& machine, const std::string& options) const {
    return std::async(std::launch::async, [=, this] { return load("--machine " + machine + " " + options); });
  }

  json::value rehearse(const std::string& shape, const std::string& program = DUELCAST_BINARY) {
    return expect_promises_kept(play_in_namespaces(shape, program));
  }
  test::Ran play_in_namespaces(const std::string& shape, const std::string& program) const {
    return test::shell(fmt::format(
        "unshare --net --pid --fork --kill-child --mount-proc {0}/bench/machines/play '{1}' '{2}' {3} "
        "'{2}/test.toml' --report '{2}/report.json'",
        DUELCAST_SOURCE_DIR, program, folder_.path().string(), shape));
  }

  // The records that a rehearsal has left give one juror the report that all machines came to together.
  void expect_the_same_of_one_juror(const json::value& report) const {
    std::vector<PartRecord> parts;
    for (const auto& file : std::filesystem::recursive_directory_iterator(folder_.path())) {
      if (file.path().extension() == ".record") parts.push_back(PartRecord::unpack(read_whole_file(file)));
    }
    const Scenario scenario = read_scenario(folder_ / "test.toml", 1);
    Evidence evidence{{parts.at(0).run, plan_battles(scenario)}};
    std::map<CellNumber, Epoch> epochs;
    for (const PartRecord& part : parts) {
      for (const auto& [id, battle] : part.record.battles) epochs[id.shard.cell] = id.shard.epoch;
    }
    Docket& docket = evidence.docket;
    docket.ids = BattleIds(*FleetFile::load(folder_ / "m1/fleet.toml").fleet(), docket.plan,
                           first_key(scenario), epochs)
                     .all();
    docket.home_edges.resize(docket.ids.size());
    evidence.notices = NoticeReader(folder_ / "m1/faults.jsonl").read();
    evidence.judgement = judge_alone(parts, docket, evidence.notices);
    const json::value alone = json::parse(json_text(make_report(scenario, evidence)));
    for (const char* key : {"/promises", "/excuses", "/switches", "/switches_by_fault", "/waits",
                            "/votes_by_second", "/votes_counted", "/segments/watched",
                            "/back_to_live_excess_s", "/close_delay_excess_s", "/incidents"})
      EXPECT_EQ(alone.at_pointer(key), report.at_pointer(key)) << key;
  }

  std::string network_ = fmt::format("127.252.{}", getpid() % 256);
};

TEST_F(FleetRun, NamespacesRehearseALostMachineACutAndAHalfCut) {
  if (geteuid() != 0) GTEST_SKIP() << "nodes that share an address are told apart only by root";
  write_scenario(R"(
    {kind = "restart", at_s = 0.5, battles = [1, 1], role = "machine", for_s = 1},
    {kind = "apart", at_s = 3, role = "tally", from = ["tally"], for_s = 1.5},
    {kind = "cut", at_s = 3, role = "edge", for_s = 2})");
  const json::value report = rehearse("--machines 5");
  expect_the_same_of_one_juror(report);
  EXPECT_EQ(report.at("phases").as_array().size(), kRunPhaseNames.size());
  EXPECT_GT(report.at_pointer("/machines/busy_shares/relay0/mean").to_number<double>(), 0);
  EXPECT_EQ(report.at_pointer("/faults/0/nodes").as_array().size(), 5);
  EXPECT_EQ(report.at_pointer("/faults/1/nodes").as_array().size(), 2);
  const std::string incidents = serialize(report.at("incidents"));
  EXPECT_THAT(incidents, testing::HasSubstr("viewer lost its connection: the edge is silent"));
  EXPECT_THAT(incidents, testing::Not(testing::HasSubstr("reset")));
  EXPECT_GT(report.at("across_network_share").to_number<double>(), 0);
  EXPECT_EQ(report.at_pointer("/machines/count"), 5);
  EXPECT_TRUE(report.at_pointer("/machines/each/m1").as_object().contains("vote_ack_p99_s"));
  for (const std::string key : {"links", "packets_per_s"}) {
    EXPECT_GT(report.at_pointer("/machines/mean/" + key).to_number<double>(), 0) << key;
  }
}

TEST_F(FleetRun, ViewersOnLoopbackAreBlackedOutAndStayOnTheirMachine) {
  if (geteuid() != 0) GTEST_SKIP() << "namespaces with links need root";
  // A slow viewer would still read from its buffer.
  std::ofstream(folder_ / "test.toml") << R"(
    duration_s = 6
    battles = {count = 3, top_hosts = 3}
    viewers = {count = 60, switches_per_s = 10, stay_s = 20}
    votes = {per_s = 50}
    event = [{kind = "lag", at_s = 0, for_s = 1}, {kind = "blackout", at_s = 1.5, for_s = 3}])";
  const json::value report = rehearse("--machines 5 --edges 2");
  EXPECT_EQ(report.at("across_network_share").to_number<double>(), 0);
  EXPECT_THAT(serialize(report.at("failures")), testing::Not(testing::HasSubstr("delayed no packet")));
  const json::value& seconds = report.at_pointer("/machines/by_second");
  const auto pictures = [&](int64_t second) {
    return seconds.at("pictures").at(second - seconds.at("from_s").as_int64()).to_number<double>();
  };
  EXPECT_GT(pictures(0), 0);
  EXPECT_EQ(pictures(3), 0);
}

TEST_F(FleetRun, APackedProgramPlaysALostMachineOverTlsAndEachMachineKeepsItsRecord) {
  if (geteuid() != 0) GTEST_SKIP() << "namespaces with links need root";
  write_scenario(R"({kind = "restart", at_s = 1, battles = [1, 1], role = "machine", for_s = 1})");
  const test::Ran packed = in_folder(DUELCAST_SOURCE_DIR "/bench/machines/pack kit $duelcast");
  ASSERT_EQ(packed.status, 0) << packed.output;
  const json::value report =
      rehearse("--machines 5 --players 1 --edges 2 --tls --watch-packets", folder_ / "kit/duelcast");
  EXPECT_EQ(report.at_pointer("/nodes/edge"), 9);
  EXPECT_EQ(report.at_pointer("/faults/0/nodes").as_array().size(), 5);
  EXPECT_EQ(json::parse(in_folder("zcat m1-out/report.json.gz").output).at("votes_counted"),
            report.at("votes_counted"));
  EXPECT_THAT(in_folder("zcat m2-out/seconds.jsonl.gz").output, testing::HasSubstr("out stage link data"));
  EXPECT_THAT(in_folder("zcat m2-out/nodes.log.gz").output, testing::HasSubstr("[relay1]"));
}

TEST_F(FleetRun, ThePackedScriptPlaysItsRunsInTurnWhateverBecomesOfEach) {
  if (geteuid() != 0) GTEST_SKIP() << "namespaces with links need root";
  write_scenario("");
  const test::Ran ran = in_folder(
      DUELCAST_SOURCE_DIR
      "/bench/machines/pack kit $duelcast && cp test.toml kit/scenarios && "
      "unshare --net --pid --fork --kill-child --mount-proc " DUELCAST_SOURCE_DIR
      "/bench/machines/play $duelcast $PWD "
      "--machines 6 --players 1 --kit $PWD/kit --spare 1 'peak --edges-each 1' 'test --edges-each 1'");
  SCOPED_TRACE(ran.output);
  EXPECT_EQ(ran.status, 1);
  EXPECT_THAT(in_folder("cat *-out/verdicts.txt").output,
              testing::MatchesRegex("1-peak on m.: .*does not fit.*\n2-test on m.: (PASSED|FAILED)\n"));
  const json::value report = json::parse(in_folder("zcat *-out/2-test/report.json.gz").output);
  EXPECT_EQ(report.at_pointer("/machines/count"), 6);
  EXPECT_GT(report.at("votes_counted").as_int64(), 100);
  EXPECT_EQ(in_folder("kit/runs --check 68@8 --spare 4 'peak-machines --scale 0.1'").status, 0);
  EXPECT_EQ(in_folder("kit/runs --check 68@8 --spare 4 'peak-machines --scale 0.1' peak-machines").status, 1);
}

// The viewers would wait for a late final until 22 s.
TEST_F(FleetRun, TheSlowestMachineSitsOutAndTheRestFinishOnceNoViewerTravels) {
  if (geteuid() != 0) GTEST_SKIP() << "namespaces with links need root";
  write_scenario(R"({kind = "restart", at_s = 1, role = "mixer", for_s = 1})");
  const test::Ran ran = play_in_namespaces("--machines 6 --spare 1", DUELCAST_BINARY);
  EXPECT_THAT(ran.output, testing::HasSubstr("this machine is spare"));
  EXPECT_THAT(ran.output, testing::ContainsRegex("all parts have finished, 1?[0-9]\\."));
  EXPECT_THAT(ran.output, testing::Not(testing::HasSubstr("between its parts")));
  EXPECT_EQ(json::parse(read_whole_file(folder_ / "report.json")).at_pointer("/machines/count"), 5);
}

// The generator seats them all on the home of so small a battle, which has room for 2,800.
TEST_F(FleetRun, ViewersWhomTheirMachineTurnsAwayLeaveIt) {
#ifdef __SANITIZE_ADDRESS__
  GTEST_SKIP() << "these viewers fill a sanitized edge's core before its places. The next test has fewer";
#endif
  if (geteuid() != 0) GTEST_SKIP() << "namespaces with links need root";
  std::ofstream(folder_ / "test.toml") << R"(
    duration_s = 5
    battles = {count = 1, top_hosts = 2, timed_share = 0}
    viewers = {count = 20, switches_per_s = 10}
    votes = {per_s = 50}
    event = [{kind = "join", at_s = 0, count = 3500, over_s = 3}])";
  const json::value report = rehearse("--machines 5 --edges 2 --set edge_viewers=1400 --watch-packets");
  EXPECT_GT(report.at("incidents").at(kWelcomes).to_number<int>(), 400);
  EXPECT_FALSE(
      report.at("incidents").as_object().contains("viewers who took over 10 s to reach another part"));
  // They go on there. Dialling themselves, those 700 would show as 2,800 packets. A few other clients do
  // dial.
  const test::Ran dials = in_folder(
      R"(zcat m*-out/seconds.jsonl.gz | tr , '\n' | awk -F: '/ link /{seen = 1} /client syn/{sum += $NF} )"
      R"(END {print seen ? sum + 0 : -1}')");
  EXPECT_THAT(std::stoi(dials.output), testing::AllOf(testing::Ge(0), testing::Lt(700)));
}

// The home's two edges have the bitrate for about 190 of them.
TEST_F(FleetRun, ViewersWhomTheirMachineTurnsAwayGetNoPictureAcrossTheNetwork) {
  if (geteuid() != 0) GTEST_SKIP() << "namespaces with links need root";
  std::ofstream(folder_ / "test.toml") << R"(
    duration_s = 5
    battles = {count = 1, top_hosts = 2, timed_share = 0}
    viewers = {count = 20, switches_per_s = 10}
    votes = {per_s = 50}
    event = [{kind = "join", at_s = 0, count = 300, over_s = 3}])";
  const json::value report = rehearse("--machines 5 --edges 2 --set edge_mbit_per_s=2");
  EXPECT_GT(report.at("incidents").at(kWelcomes).to_number<int>(), 80);
  EXPECT_EQ(report.at("across_network_share").to_number<double>(), 0);
}

// Each new dial is one journey at most. Going back for the older attempt would make 4,000.
TEST_F(FleetRun, AViewerWhoDialsTwoMachinesDoesNotGoToAndFro) {
  if (geteuid() != 0) GTEST_SKIP() << "namespaces with links need root";
  std::ofstream(folder_ / "test.toml") << R"(
    duration_s = 5
    battles = {count = 1, top_hosts = 2, timed_share = 0}
    viewers = {count = 200, switches_per_s = 10}
    votes = {per_s = 50}
    event = [
      {kind = "kill", at_s = 1, battles = [1, 1], role = "edge"},
      {kind = "pause", at_s = 1, role = "edge", for_s = 3},
      {kind = "pause", at_s = 1, role = "edge", for_s = 3}])";
  SCOPED_TRACE(play_in_namespaces("--machines 5", DUELCAST_BINARY).output);
  const json::value report = json::parse(read_whole_file(folder_ / "report.json"));
  EXPECT_LT(report.at("incidents").at(kWelcomes).to_number<int>(), 1500);
}

TEST_F(FleetRun, AMachineThatNeverCallsIsReported) {
  write_scenario("");
  write_fleet("fleet.toml");
  expect_breakdown(start(first_machine(), "--fleet fleet.toml --patience-s 1 --report report.json").get(),
                   "never called");
}

TEST_F(FleetRun, AMachineThatStopsAnsweringLeavesItsSecondsInTheReport) {
  write_scenario("");
  write_fleet("fleet.toml");
  std::vector<std::string> others = {"a", "b", "c"};
  std::erase(others, first_machine());
  const json::value report = expect_breakdown(
      in_folder(fmt::format(
          "run=\"$duelcast load test.toml --fleet fleet.toml --patience-s 8 --machine\"; "
          "$run {} & $run {} & frozen=$!; $run {} --report report.json >log 2>&1 & first=$!; "
          "until grep -qs 'time 0: playing\\|FAILED' log; do sleep 0.1; done; kill -STOP $frozen; "
          "wait $first; status=$?; kill -CONT $frozen; wait; cat log; exit $status",
          others[0], others[1], first_machine())),
      others[1] + " has left the run: no word came in time");
  const auto seconds = [&](const std::string& machine) {
    return report.at_pointer("/machines/each/" + machine + "/by_second/packets_in").as_array().size();
  };
  EXPECT_GT(seconds(others[1]), 0);
  EXPECT_GT(seconds(others[0]), seconds(others[1]) + 5);
}

TEST_F(FleetRun, ASetupThatMissesItsTimeStartsAgainOnEmptyDisks) {
  std::ofstream(folder_ / "test.toml") << R"(
    duration_s = 5
    battles = {count = 3, top_hosts = 2, timed_share = 1}
    viewers = {count = 60, switches_per_s = 10}
    votes = {per_s = 0}
    event = [{kind = "burst", at_s = 0, count = 200, over_s = 4}])";
  const test::Ran ran = in_folder(
      fmt::format("echo a secret for this test >secret; for index in 0 1 2; do $duelcast load test.toml "
                  "--machines a={0}.1,b={0}.2,c={0}.3 {1} "
                  "--secret secret --index $index --report report$index.json >log$index 2>&1 & "
                  "first=${{first:-$!}}; done; "
                  "until grep -qs 'to seat their viewers\\|FAILED' log0; do sleep 0.05; done; kill -STOP "
                  "$(pgrep -P $first -f test.toml); "
                  "wait $first; status=$?; wait; cat log0; mv report0.json report.json; exit $status",
                  network_, kShape));
  EXPECT_THAT(ran.output, testing::HasSubstr("starting again"));
  expect_promises_kept(ran);
}

TEST_F(FleetRun, AnotherMachinePlaysAllViewersOfNodesThatAlreadyRun) {
  write_scenario(R"({kind = "end", at_s = 3})");
  write_fleet("fleet.toml");
  std::ofstream(folder_ / "unfounded").flush();
  const LocalCluster cluster({.folder = folder_.path(), .binary = DUELCAST_BINARY});
  const std::string options = "--fleet fleet.toml --running --across --players d";
  std::vector<std::future<test::Ran>> others;
  for (const std::string machine : {"a", "b", "c", "d"}) {
    if (machine != first_machine()) others.push_back(start(machine, options));
  }
  const json::value report = expect_promises_kept(options + " --machine " + first_machine());
  EXPECT_EQ(report.at("across_network_share").to_number<double>(), 1);
  for (auto& other : others) EXPECT_EQ(other.get().status, 0);
}

TEST_F(FleetRun, AMachineNeedsTheSecretAndTheSameRun) {
  write_scenario("");
  write_fleet("fleet.toml");
  write_fleet("stranger.toml");
  const std::string other = first_machine() == "a" ? "b" : "a";
  auto first = start(first_machine(), "--fleet fleet.toml");
  EXPECT_THAT(start(other, "--fleet stranger.toml").get().output, testing::HasSubstr("another secret"));
  EXPECT_NE(start(other, "--fleet fleet.toml --scale 0.5").get().status, 0);
  EXPECT_THAT(first.get().output, testing::HasSubstr("has another scenario"));
  EXPECT_THAT(load("--fleet fleet.toml --machine z").output, testing::HasSubstr("nor --players has z"));
}

}  // namespace
}  // namespace duelcast::load
