// Reports of made-up records: what the jurors decide, and that each limit can fail a run.
#include "load/report.h"

#include <fmt/format.h>
#include <gmock/gmock.h>

#include <boost/json.hpp>

#include "jury.h"
#include "load/slow_ends.h"
#include "scenarios.h"

namespace duelcast::load {
namespace {

using testing::HasSubstr;

constexpr uint64_t kSecond = 1'000'000;

class Report : public testing::Test {
 protected:
  // A passing run of two parts, each on a machine of its own. The battles' homes take turns.
  Report() {
    Docket& docket = evidence_.docket;
    docket = {{.parts = 2,
               .edge_names = {"edge0", "edge1"},
               .nodes = {{Role::mixer, 2}},
               .edge_machines = {"m0", "m1"}},
              plan_battles(scenario_)};
    for (uint64_t battle = 0; battle < docket.plan.size(); ++battle) {
      docket.ids.push_back({{1, 1, static_cast<LogNumber>(battle)}, battle + 1});
      docket.home_edges.push_back(battle % 2);
    }
    for (uint32_t part = 1; part <= 2; ++part) {
      PartRecord& record = parts_.emplace_back();
      record.part = part;
      for (const check::Promise promise : check::kPromises) record.record.scores[promise].checked = 1;
    }
    first().record.battles[id(0)].indexes[0].copies.push_back({});
    check::Timings& timings = first().record.timings;
    for (check::Histogram* waits : {&timings.all.to_display, &timings.join, &timings.camera_to_screen,
                                    &timings.vote_ack, &timings.final_on_screen})
      waits->add(0us);
    timings.watched_us = 1;
    evidence_.usage = FleetUsage{.segments_mixed = 1};
  }

  PartRecord& first() { return parts_[0]; }
  PartRecord& second() { return parts_[1]; }
  const BattleId& id(BattleNumber battle) const { return evidence_.docket.ids[battle]; }
  // Every report is also held against that of one juror who has all the records.
  boost::json::object report() const {
    std::map<std::string, std::vector<PartRecord>> machines;
    std::vector<PartRecord> all = parts_;
    for (PartRecord& part : all) {
      part.run = evidence_.docket.run;
      machines[fmt::format("m{}", machines.size())] = {part};
    }
    Evidence shared = evidence_;
    Evidence alone = evidence_;
    shared.judgement = judge_on(machines, evidence_.docket, evidence_.notices);
    alone.judgement = judge_alone(all, evidence_.docket, evidence_.notices);
    boost::json::object report = make_report(scenario_, shared);
    EXPECT_EQ(report, make_report(scenario_, alone));
    return report;
  }
  boost::json::value at(std::string_view pointer) const {
    return boost::json::value(report()).at_pointer(pointer);
  }
  double at_number(std::string_view pointer) const { return at(pointer).to_number<double>(); }
  void tap(uint16_t edge, uint64_t battle, uint64_t at_s, uint64_t wait_us = kSecond / 2) {
    first().taps.taps.push_back({{edge, battle, {}}, at_s * kSecond, wait_us, wait_us});
  }

  Scenario scenario_ = scenario_of("battles = {count = 2}");
  Evidence evidence_;
  std::vector<PartRecord> parts_;
};

TEST_F(Report, ATapIsColdUnlessAnyPartWasReceivingItsRenditionFromItsEdge) {
  second().taps.receptions = {{{0, 0, {}}, 0, 5 * kSecond}, {{0, 0, {}}, kSecond, 2 * kSecond}};
  tap(0, 0, 3);
  EXPECT_EQ(at("/switches/cold/count"), 0);
  tap(0, 0, 6);
  tap(1, 0, 3);
  tap(0, 1, 3);
  EXPECT_EQ(at("/switches/cold/count"), 3);
  EXPECT_EQ(at("/passed"), true);
}

TEST_F(Report, AFaultHitsTheViewersOfItsEdgesAndBattlesForFiveSeconds) {
  evidence_.notices = {Fault{10s, {"edge0"}}, Fault{30s, {"mixer0"}, {{2}}}};
  tap(0, 0, 9, 3 * kSecond / 2);
  tap(1, 0, 14);
  first().taps.taps.back().lost = {0, 11 * kSecond};
  tap(1, 1, 31);
  tap(0, 0, 9);
  tap(1, 0, 11);
  tap(0, 0, 16);
  tap(1, 0, 31);
  EXPECT_EQ(at("/switches_by_fault/0/count"), 2);
  EXPECT_EQ(at("/switches_by_fault/1/count"), 1);
  EXPECT_EQ(at("/switches/all/count"), 4);
  EXPECT_EQ(at("/passed"), true);
}

TEST_F(Report, ATapThatAnOutageOvertookBeforeThePartsHeardOfItIsNotJudged) {
  evidence_.notices = {Fault{10s, {"edge0", "edge1"}}, OutageChange{10020ms, check::Fault::Kind::role, true}};
  tap(0, 0, 9, 3 * kSecond);
  tap(0, 0, 9);
  EXPECT_EQ(at("/switches/in_outage/count"), 1);
  EXPECT_EQ(at("/switches/fault_hit/count"), 0);
  EXPECT_EQ(at("/switches/all/count"), 1);
}

TEST_F(Report, AnOutageHidesNoTapOfABattleThatItSpared) {
  evidence_.notices = {Fault{10s, {"edge0"}}, OutageChange{10020ms, check::Fault::Kind::lanes, true, {{2}}}};
  tap(0, 0, 9, 3 * kSecond);
  tap(0, 1, 9, 3 * kSecond);
  EXPECT_EQ(at("/switches/in_outage/count"), 1);
  EXPECT_EQ(at("/switches/fault_hit/count"), 1);
}

TEST_F(Report, ASlowNodeHitsItsViewersUntilFiveSecondsAfterItsEnd) {
  evidence_.notices = {
      Fault{.at = 10s, .nodes = {"edge0"}, .ranks = std::vector<Rank>(), .until = 30s, .slow = true}};
  for (const uint64_t at_s : {9, 10, 25, 35, 36}) tap(0, 0, at_s);
  tap(1, 0, 25);
  EXPECT_EQ(at("/switches/fault_hit/count"), 3);
  EXPECT_EQ(at("/switches/all/count"), 3);
}

TEST_F(Report, ARefusedTapIsAnInfiniteWaitWrittenAsNull) {
  tap(0, 0, 1);
  first().taps.taps.back().code = Code::overloaded;
  EXPECT_TRUE(at("/tap_to_display_p99_s").is_null());
  EXPECT_EQ(at("/passed"), false);
}

TEST_F(Report, GivesTheCausesAndPlacesOfRefusedTaps) {
  evidence_.notices = {Fault{10s, {"edge0"}}};
  tap(0, 1, 11, 1'900'000);
  first().taps.taps.back().code = Code::timeout;
  tap(1, 0, 3);
  first().taps.taps.back().code = Code::overloaded;
  EXPECT_EQ(at("/refused_taps/timeout at its client's deadline, at the fault of 10 s/battles/rank 2"), 1);
  EXPECT_EQ(at("/refused_taps/overloaded from an edge, without a fault/machines/m1"), 1);
}

TEST_F(Report, NamesTheBattlesWhoseFinalsWereSlow) {
  for (const BattleNumber battle : {0, 1}) {
    check::BattleRecord& record = first().record.battles[id(battle)];
    record.created = record.close.confirmed = 1000;
    record.close.timed = 20'000;
    record.close.stated = battle == 0 ? 20'000 : 22'500;
    record.finals_shown.add(record.close.stated + 990, 0, 50);
  }
  EXPECT_EQ(at("/slow_ends/finals").as_array().size(), 1);
  EXPECT_EQ(at("/slow_ends/finals/0/rank"), 2);
  EXPECT_EQ(at("/slow_ends/finals/0/slow_viewers"), 50);
  EXPECT_EQ(at("/slow_ends/finals/0/close_s"), 2.5);
  EXPECT_EQ(at("/slow_ends/finals/0/max_s"), 3.5);
  EXPECT_EQ(at("/slow_ends/closes/0/allowed_s"), 1.0);
  EXPECT_THAT(summarize(report()), HasSubstr("Slow final: rank 2, with 50 slow viewers of 50"));
}

TEST(LateCloses, AreReadFromAStagesLog) {
  std::istringstream log("12:00 stage0 info ready\n12:01 stage0 info 5e1c closes 2500 ms late.\n");
  LateCloses closes;
  read_late_closes(log, "stage0", closes);
  EXPECT_EQ(closes, (LateCloses{{"5e1c", {"stage0 closes 2500 ms late."}}}));
}

TEST_F(Report, EachLimitAndPromiseCanFailTheRun) {
  const auto good = std::pair(evidence_, parts_);
  const auto expect_failure = [&](const std::string& cause) {
    EXPECT_THAT(summarize(report()), HasSubstr("Failed: " + cause));
    EXPECT_EQ(at("/passed"), false);
    EXPECT_EQ(at("/failures").as_array().size(), 1) << cause;
    std::tie(evidence_, parts_) = good;
  };
  const auto timings = [&]() -> check::Timings& { return second().record.timings; };
  tap(0, 0, 1, kSecond + kSecond / 50);
  expect_failure("tap_to_display_p99_s");
  evidence_.notices = {Fault{1s, {"edge0"}}};
  tap(0, 0, 1, 2 * kSecond + kSecond / 20);
  expect_failure("fault_hit_tap_to_display_p99_s");
  timings().join.add(100ms, 1000);
  timings().join_after_end.add(1100ms);
  expect_failure("join_p99_s");
  timings().camera_to_screen.add(2600ms);
  expect_failure("camera_to_screen_p99_s");
  timings().watched_us = 1000;
  timings().stalled_us = 2;
  expect_failure("stall_share");
  timings().broken_runs = 1;
  expect_failure("broken_runs");
  timings().vote_ack.add(260ms);
  expect_failure("vote_ack_p99_s");
  second().record.votes_sent = 1;
  expect_failure("votes_unanswered");
  timings().final_on_screen.add(2100ms);
  expect_failure("final_p99_s");
  evidence_.usage.segments_mixed = 2;
  expect_failure("mixed_per_watched");
  second().record.battles[id(0)].pleas[{.kind = check::Plea::Kind::wait_for_picture, .until = 2020}] = 1;
  expect_failure("back_to_live_excess_s");
  second().record.battles[id(0)].close = {.timed = 5000, .stated = 6100};
  expect_failure("close_delay_excess_s");
  second().notes.lateness.add(60ms);
  expect_failure("the generator fell behind");
  second().record.battles[id(0)].indexes[0].copies.push_back({.hash = 1});
  expect_failure("identical was broken");
  first().record.scores[check::Promise::identical] = second().record.scores[check::Promise::identical] = {};
  expect_failure("nothing checked identical");
  using check::Timings;
  for (const auto& [waits, key] : {std::pair(&Timings::join, "join_p99_s"),
                                   {&Timings::camera_to_screen, "camera_to_screen_p99_s"},
                                   {&Timings::vote_ack, "vote_ack_p99_s"},
                                   {&Timings::final_on_screen, "final_p99_s"}}) {
    first().record.timings.*waits = {};
    expect_failure(std::string("nothing measured ") + key);
  }
  first().record.timings.all = {};
  expect_failure("nothing measured tap_to_display_p99_s");
  first().record.timings.watched_us = 0;
  expect_failure("nothing measured stall_share");
}

TEST_F(Report, AFaultExplainsBridgesOnlyForItsEdgesItsBattlesAndItsTime) {
  evidence_.notices = {Fault{10s, {"edge1"}, {}, {}, 12s}, Fault{30s, {"mixer0"}, {{2}}}};
  const auto violations = [&](BattleNumber battle, uint32_t edge, WallMs at) {
    second().record.battles.clear();
    second().record.battles[id(battle)].pleas[{check::Plea::Kind::bridge, at, at, edge, edge}] = 1;
    return at_number("/promises/gapless/violations");
  };
  EXPECT_EQ(violations(0, 1, 16'000), 0);
  EXPECT_EQ(violations(0, 0, 16'000), 1);
  EXPECT_EQ(violations(0, 1, 18'000), 1);
  EXPECT_EQ(violations(1, 0, 34'000), 0);
  EXPECT_EQ(violations(0, 0, 34'000), 1);
  EXPECT_EQ(violations(1, 0, 36'000), 1);
}

TEST_F(Report, AFailedNodeMakesASpellOnlyForTheShardsThatItLed) {
  for (const LogNumber rank : {1, 2}) {
    second().record.battles[id(rank - 1)].close = {.timed = 20'000, .stated = 26'000};
  }
  evidence_.notices = {Fault{.at = 10s, .nodes = {"stage0"}, .led = {1}}};
  EXPECT_EQ(at_number("/close_delay_excess_s"), 5);
  std::get<Fault>(evidence_.notices[0]).led = {1, 2};
  EXPECT_EQ(at_number("/close_delay_excess_s"), 1);
  // Its return earns nothing.
  std::get<Fault>(evidence_.notices[0]).until = 10500ms;
  EXPECT_EQ(at_number("/close_delay_excess_s"), 2.5);
}

TEST_F(Report, AFailedRelayMakesASpellOnlyForTheBattlesThatItWatched) {
  second().record.battles[id(0)].close = {.timed = 20'000, .stated = 28'000};
  evidence_.notices = {Fault{.at = 16s, .nodes = {"relay0"}, .watched = {2}}};
  EXPECT_EQ(at_number("/close_delay_excess_s"), 7);
  std::get<Fault>(evidence_.notices[0]).watched = {1};
  EXPECT_EQ(at_number("/close_delay_excess_s"), 0.5);
}

TEST_F(Report, ALateCloseCountsInTheFinalsWaitWhichIsAlsoGivenWithoutIt) {
  check::BattleRecord& battle = second().record.battles[id(0)];
  battle.close = {.timed = 20'000, .stated = 25'000};
  battle.finals_shown.add(25'995, 0, 1);
  EXPECT_NEAR(at_number("/waits/final/max_s"), 6, 0.05);
  EXPECT_NEAR(at_number("/waits/final_after_close/max_s"), 1, 0.05);
}

TEST_F(Report, AHiccupWhosePacketsNothingMeasuredFails) {
  scenario_.events.push_back({.kind = Event::Kind::lag, .at = 10s});
  EXPECT_EQ(at("/failures/0"), "nothing measured settled_packet_ratio");
}

TEST_F(Report, CountsEachExcuseByItsCause) {
  first().record.scores.excuse(check::Promise::bitrate, check::Excuse::own_link, 2);
  second().record.scores.excuse(check::Promise::bitrate, check::Excuse::blackout);
  second().record.scores.leave_out(check::Excuse::outage, 4);
  EXPECT_EQ(at_number("/promises/bitrate/excused"), 3);
  EXPECT_EQ(at_number("/excuses/service_bar/outage"), 4);
  EXPECT_THAT(summarize(report()), HasSubstr("Excused for bitrate: own_link 2, blackout 1."));
}

TEST_F(Report, SaysWhereEachKindOfViolationHappened) {
  evidence_.docket.run.start_ms = 50'000;
  for (PartRecord& part : parts_) {
    part.record.scores.violate(check::Promise::switching, std::to_string(part.part) + " s late", 2,
                               {id(1), 57'300, 1});
  }
  first().record.scores.violate(check::Promise::switching, "not answered");
  EXPECT_EQ(at("/where").as_array().size(), 2);
  EXPECT_EQ(
      serialize(at("/where/0")),
      R"({"promise":"switch","count":4,"while_stolen":0,"example":"1 s late","machines":{"m1":4},"edges":{"edge1":4},)"
      R"("battles":{"rank 2":4},"seconds":{"7 s":4}})");
  EXPECT_THAT(summarize(report()), HasSubstr("machines: m1: 4"));
}

TEST_F(Report, NamesTheMachinesThatWereShortOfCpuAndStaysSmall) {
  for (int number = 0; number < 256; ++number) {
    MachineUsage& machine = evidence_.machines.emplace_back(MachineUsage{"m" + std::to_string(number)});
    for (int64_t second = -60; second < 90; ++second) {
      const double stolen = number == 7 && second >= 30 && second < 40 ? 3.5 : 0;
      machine.seconds[second] = {{"busy_cores", 4}, {"stolen_cores", stolen}, {"idle_cores", 4 - stolen}};
    }
  }
  EXPECT_EQ(at("/machines/short_of_cpu").as_object().size(), 1);
  EXPECT_THAT(summarize(report()),
              HasSubstr("Short of CPU: m7, for 10 s between 30 and 39 s. Of its 8 cores, 3.5 were stolen"));
  EXPECT_LT(serialize(at("")).size(), 100'000);
}

TEST_F(Report, APhonesPathSetsTheLimits) {
  scenario_.media.segment_ms = 500;
  scenario_.viewers.round_trip = 100ms;
  scenario_.viewers.link_ratio = 2;
  EXPECT_DOUBLE_EQ(at_number("/limits/tap_to_display_p99_s"), 1.35);
  EXPECT_DOUBLE_EQ(at_number("/limits/join_p99_s"), 1.75);
  EXPECT_DOUBLE_EQ(at_number("/limits/stall_share"), 0.001);
  scenario_.viewers.loss_share = 0.01;
  EXPECT_DOUBLE_EQ(at_number("/limits/tap_to_display_p99_s"), 1.5);
  EXPECT_DOUBLE_EQ(at_number("/limits/join_p99_s"), 2);
  EXPECT_DOUBLE_EQ(at_number("/limits/vote_ack_p99_s"), 0.95);
  EXPECT_DOUBLE_EQ(at_number("/limits/final_p99_s"), 3);
  EXPECT_DOUBLE_EQ(at_number("/limits/stall_share"), 0.02);
}

TEST_F(Report, APolicerCountsAsAPathThatLosesPackets) {
  scenario_.viewers.link_ratio = 2;
  scenario_.viewers.bucket_bytes = 16'000;
  EXPECT_DOUBLE_EQ(at_number("/limits/stall_share"), 0.02);
}

TEST_F(Report, AutomaticSizesMustGetNineTenthsOfTheirBitrateOnALinkWithRoom) {
  scenario_.viewers.auto_share = 1;
  second().record.timings.auto_bits_asked = 100;
  second().record.timings.auto_bits_given = 89;
  EXPECT_EQ(at("/passed"), false);
  scenario_.viewers.link_ratio = 1.2;
  EXPECT_EQ(at("/passed"), true);
  EXPECT_DOUBLE_EQ(at_number("/auto_bitrate_share"), 0.89);
}

TEST_F(Report, AStormWhoseTapsNothingCheckedFails) {
  scenario_.events.push_back({.kind = Event::Kind::storm});
  first().record.scores[check::Promise::switching] = second().record.scores[check::Promise::switching] = {};
  EXPECT_EQ(at("/failures/0"), "nothing checked switch");
}

TEST_F(Report, TheVerdictTakesEachPartOfOneRunOnce) {
  const auto refuses = [](const std::string& cause) {
    return testing::ThrowsMessage<Refusal>(HasSubstr(cause));
  };
  second().part = 1;
  EXPECT_THAT([&] { report(); }, refuses("part 1 of 2 is given twice"));
  parts_.pop_back();
  EXPECT_THAT([&] { report(); }, refuses("part 2 of 2 is missing"));
  first().run = evidence_.docket.run;
  ++first().run.start_ms;
  EXPECT_THAT([&] { judge_alone(parts_, evidence_.docket, {}); }, refuses("another run"));
}

// Neither part's record breaks a promise by itself. The parameter is the battle, and so its judge.
class AcrossMachines : public Report, public testing::WithParamInterface<BattleNumber> {
 protected:
  check::BattleRecord& on(PartRecord& part) const { return part.record.battles[id(GetParam())]; }
  check::IndexRecord& show(PartRecord& part, Index index, uint64_t count, WallMs at) const {
    return on(part).indexes[index] = {
               .header = {.index = index, .counts = {count}}, .first_received = at, .fresh_at = at};
  }
  void vote(PartRecord& part, WallMs at) const {
    on(part).sent.add(at, 0, 1);
    on(part).saved.add(at, 0, 1);
  }
  double broken(const std::string& promise) const {
    return at_number("/promises/" + promise + "/violations");
  }
};
INSTANTIATE_TEST_SUITE_P(Judge, AcrossMachines, testing::Values(0, 1));

TEST_P(AcrossMachines, CopiesAndHeadersMustBeIdentical) {
  show(first(), 5, 0, 1000).copies = {{{1, 0}, 7}, {{2, 0}, 8}};
  show(second(), 5, 0, 1000).copies = {{{2, 0}, 8}, {{3, 0}, 9}};
  EXPECT_EQ(broken("identical"), 0);
  EXPECT_EQ(at("/segments/watched"), 4);
  on(second()).indexes[5].copies[0].hash = 6;
  EXPECT_EQ(broken("identical"), 1);
  on(second()).indexes[5].header.version = 2;
  EXPECT_EQ(broken("identical"), 2);
}

TEST_P(AcrossMachines, TheFinalHasTheVotesOfAll) {
  vote(first(), 1000);
  vote(second(), 1000);
  on(first()).finals = {{2}};
  EXPECT_EQ(broken("votes"), 0);
  on(first()).finals = {{1}};
  EXPECT_EQ(broken("votes"), 1);
}

TEST_P(AcrossMachines, TheBarNeverFallsAndHasTheVotesOfAll) {
  vote(first(), 1000);
  show(first(), 5, 1, 2000);
  show(second(), 6, 1, 2500);
  EXPECT_EQ(broken("bar_monotonic"), 0);
  show(second(), 6, 0, 2500);
  EXPECT_EQ(broken("bar_monotonic"), 1);
  vote(second(), 1000);
  EXPECT_EQ(broken("bar_fresh"), 0);
  show(first(), 7, 1, 4500);
  EXPECT_EQ(broken("bar_fresh"), 1);
}

TEST_P(AcrossMachines, AVoteMayBeSentOnOneAndAnsweredOnAnother) {
  first().record.votes_sent = 2;
  second().record.votes_answered = 1;
  EXPECT_EQ(at("/votes_unanswered"), 1);
}

TEST_P(AcrossMachines, ADialThatAnyMachineSawIgnoredMakesASpell) {
  on(first()).close = {.timed = 20'000, .stated = 34'000, .edges = {{0, 1000}, {1, 1000}}};
  evidence_.notices = {Fault{.at = 10s, .nodes = {"relay0"}, .watched = {1, 2}}};
  EXPECT_EQ(at_number("/close_delay_excess_s"), 13);
  first().record.ignored_dials[1].add(18'000, 18'000);
  second().record.ignored_dials[0].add(20'000, 20'000);
  EXPECT_EQ(at_number("/close_delay_excess_s"), 6);
}

TEST_P(AcrossMachines, OneInAHundredOfAllViewersMayStraggleAfterABlackout) {
  for (PartRecord& part : parts_) {
    part.record.faults = {{check::Fault::Kind::blackout, 10'000, 11'000}};
    part.record.runs.add(1000, 0, 100);
  }
  const check::Plea wait{.kind = check::Plea::Kind::wait_for_picture, .from = 10'000, .until = 17'100};
  on(first()).pleas[wait] = 2;
  EXPECT_EQ(at_number("/back_to_live_excess_s"), 0);
  on(second()).pleas[wait] = 1;
  EXPECT_EQ(at_number("/back_to_live_excess_s"), 2);
}

TEST_F(Report, StolenCoresExplainAViolationAndDoNotExcuseIt) {
  evidence_.machines = {{"m0"}, {.name = "m1", .seconds = {{7, {{"stolen_cores", 2}}}}}};
  for (const check::Place& place : std::vector<check::Place>{{id(0), 7300, 1},
                                                             {id(0), 9300, 1},
                                                             {id(1), 7300},
                                                             {id(1), 7300, 0},
                                                             {id(0), 7300},
                                                             {id(0), 6900, 1},
                                                             {id(0), 10'000, 1}})
    first().record.scores.violate(check::Promise::switching, "late", 1, place);
  EXPECT_EQ(at("/where/0/while_stolen"), 3);
  EXPECT_EQ(serialize(at("/promises/switch")), R"({"checked":2,"violations":7,"excused":0})");
  EXPECT_EQ(at("/passed"), false);
}

TEST_F(Report, GivesVotesWaitsBySecondAndVerdictAndEachNodesBusyShare) {
  evidence_.docket.run.start_ms = 50'000;
  first().record.timings.votes_by_second[{57, Verdict::closed}].add(3s);
  second().record.timings.votes_by_second[{57, Verdict::closed}].add(1s);
  second().record.timings.votes_by_second[{58, Verdict::counted}].add(1ms);
  evidence_.machines = {
      {.name = "m1", .seconds = {{7, {{"busy_share_of_edge1", 0.9}}}, {8, {{"busy_share_of_edge1", 0.3}}}}}};
  EXPECT_THAT(summarize(report()), HasSubstr("p99: 3 s for 2 closed at 7 s, 0.001 s for 1 counted at 8 s."));
  EXPECT_THAT(summarize(report()), HasSubstr("edge1 on m1 0.9 at 7 s"));
}

TEST_F(Report, SaysWhenTheMachinesFinishedEachPhaseAndWhatTheirCoresDid) {
  for (WallMs machine = 1; machine <= 10; ++machine) {
    Timeline& timeline = evidence_.timelines[fmt::format("m{}", machine)];
    const WallMs end = machine == 4 ? 31'000 : 1000 + 1000 * machine;
    timeline.ends = {{RunPhase::meet, end}, {RunPhase::start_nodes, 33'000}};
    timeline.spent = {{1000, {}}, {11'000, {.computing = 10, .sending = 30}}};
    timeline.spent[31'000] = {.computing = 10, .sending = 30, .stolen = 40};
    timeline.spent[33'000] = {.computing = 10, .sending = 30, .on_disk = 8, .stolen = 40};
  }
  EXPECT_EQ(at_number("/phases/0/half_s"), 6);
  EXPECT_EQ(at_number("/phases/0/most_s"), 10);
  EXPECT_EQ(at_number("/phases/0/last_s"), 30);
  EXPECT_EQ(at_number("/phases/0/shares/sending"), 0.75);
  EXPECT_EQ(at("/phases/0/last_machine"), "m4");
  EXPECT_EQ(at_number("/phases/0/last_machines_shares/stolen"), 0.5);
  EXPECT_EQ(at_number("/phases/1/last_s"), 2);
  EXPECT_EQ(at_number("/phases/1/shares/on_disk"), 1);
}

// Each of the two edges has a region of its own.
class RegionsReport : public Report {
 protected:
  RegionsReport() {
    scenario_.regions = {2, 200ms};
    evidence_.docket.run.edge_regions = {0, 1};
    abroad().watched_us = 1;
  }

  check::Timings& abroad() { return second().record.abroad[1]; }
  std::string failures() const { return serialize(at("/failures")); }
};

TEST_F(RegionsReport, OnlyATapToWhatItsRegionWasNotReceivingGainsTime) {
  tap(1, 0, 3, 1'250'000);
  first().taps.taps.back().marks = check::kStorm;
  EXPECT_THAT(failures(), HasSubstr("home_cold_tap_p99_s"));
  first().taps.taps.back().abroad = true;
  EXPECT_EQ(failures(), "[]");
  second().taps.receptions = {{{0, 0, {}}, 0, 5 * kSecond}};
  EXPECT_EQ(failures(), "[]");
  second().taps.receptions = {{{1, 0, {}}, 0, 5 * kSecond}};
  EXPECT_THAT(failures(), HasSubstr("abroad_warm_tap_p99_s"));
}

TEST_F(RegionsReport, EachSideIsJudgedByItself) {
  first().record.timings.vote_ack.add(100ms, 1000);
  abroad().vote_ack.add(440ms);
  EXPECT_EQ(failures(), "[]");
  abroad().vote_ack.add(460ms);
  EXPECT_THAT(failures(), HasSubstr("abroad_vote_ack_p99_s"));
  abroad().vote_ack = {};
  first().record.timings.vote_ack.add(260ms, 100);
  EXPECT_THAT(failures(), HasSubstr("home_vote_ack_p99_s"));
  abroad().watched_us = 0;
  EXPECT_THAT(failures(), HasSubstr("nothing measured the viewers abroad"));
}

TEST_F(RegionsReport, AWatchedSegmentCrossesToNodesAndStraightToViewers) {
  first().notes.watched_abroad = {{{1, 7}, 0}, {{1, 8}, 0}};
  EXPECT_THAT(failures(), HasSubstr("only 0 of 2 segments"));
  evidence_.usage.crossings = {{1, 7}, {1, 8}, {1, 9}, {1, 9}, {0, 7}};
  EXPECT_EQ(at_number("/crossings_per_segment"), 1);
  EXPECT_EQ(failures(), "[]");
  evidence_.usage.crossings.emplace_back(1, 7);
  second().notes.watched_abroad = {{{1, 8}, 2}};
  EXPECT_THAT(failures(), HasSubstr("crossings_per_segment is 2.5"));
}

}  // namespace
}  // namespace duelcast::load
