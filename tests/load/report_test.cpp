// Reports of made-up records: what the merge decides, and that each limit can fail a run.
#include "load/report.h"

#include <gmock/gmock.h>

#include <boost/json.hpp>

#include "scenarios.h"

namespace duelcast::load {
namespace {

using testing::HasSubstr;

constexpr uint64_t kSecond = 1'000'000;

class Report : public testing::Test {
 protected:
  // A passing run of two parts.
  Report() {
    for (uint32_t part = 1; part <= 2; ++part) {
      PartRecord& record = evidence_.parts.emplace_back();
      record.run = {.scenario_hash = scenario_.hash,
                    .parts = 2,
                    .edge_names = {"edge0", "edge1"},
                    .nodes = {{Role::mixer, 2}}};
      record.part = part;
      for (const check::Promise promise : check::kPromises) record.record.scores[promise].checked = 1;
    }
    first().record.battles[{}].indexes[0].copies.push_back({});
    check::Timings& timings = first().record.timings;
    for (check::Histogram* waits : {&timings.all.to_display, &timings.join, &timings.camera_to_screen,
                                    &timings.vote_ack, &timings.final_on_screen})
      waits->add(0us);
    timings.watched_us = 1;
    evidence_.usage = FleetUsage{.segments_mixed = 1};
    for (uint64_t nonce = 1; nonce <= plan_battles(scenario_).size(); ++nonce)
      evidence_.ids.push_back({{}, nonce});
  }

  PartRecord& first() { return evidence_.parts[0]; }
  PartRecord& second() { return evidence_.parts[1]; }
  boost::json::value at(std::string_view pointer) const {
    return boost::json::value(make_report(scenario_, evidence_)).at_pointer(pointer);
  }
  double at_number(std::string_view pointer) const { return at(pointer).to_number<double>(); }
  void tap(uint16_t edge, uint64_t battle, uint64_t at_s, uint64_t wait_us = kSecond / 2) {
    first().taps.taps.push_back({{edge, battle, {}}, at_s * kSecond, wait_us, wait_us});
  }

  Scenario scenario_ = scenario_of("battles = {count = 2}");
  Evidence evidence_;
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

TEST_F(Report, EachLimitAndPromiseCanFailTheRun) {
  const Evidence good = evidence_;
  const auto expect_failure = [&](const std::string& cause) {
    EXPECT_THAT(summarize(make_report(scenario_, evidence_)), HasSubstr("Failed: " + cause));
    EXPECT_EQ(at("/passed"), false);
    EXPECT_EQ(at("/failures").as_array().size(), 1) << cause;
    evidence_ = good;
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
  second().record.battles[{}].pleas[{.kind = check::Plea::Kind::wait_for_picture, .until = 2020}] = 1;
  expect_failure("back_to_live_excess_s");
  second().record.battles[{}].close = {.timed = 5000, .stated = 6100};
  expect_failure("close_delay_excess_s");
  second().lateness.add(60ms);
  expect_failure("the generator fell behind");
  second().record.battles[{}].indexes[0].copies.push_back({.hash = 1});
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
    second().record.battles[{{}, evidence_.ids[battle].nonce}].pleas[{check::Plea::Kind::bridge, at, at, edge,
                                                                      edge}] = 1;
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
    second().record.battles[{{1, 1, rank}, evidence_.ids[rank - 1].nonce}].close = {.timed = 20'000,
                                                                                    .stated = 26'000};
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
  second().record.battles[{{}, evidence_.ids[0].nonce}].close = {.timed = 20'000, .stated = 28'000};
  evidence_.notices = {Fault{.at = 16s, .nodes = {"relay0"}, .watched = {2}}};
  EXPECT_EQ(at_number("/close_delay_excess_s"), 7);
  std::get<Fault>(evidence_.notices[0]).watched = {1};
  EXPECT_EQ(at_number("/close_delay_excess_s"), 0.5);
}

TEST_F(Report, ALateCloseCountsInTheFinalsWaitWhichIsAlsoGivenWithoutIt) {
  check::BattleRecord& battle = second().record.battles[{}];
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
  EXPECT_THAT(summarize(make_report(scenario_, evidence_)),
              HasSubstr("Excused for bitrate: own_link 2, blackout 1."));
}

TEST_F(Report, SaysWhereEachKindOfViolationHappened) {
  for (PartRecord& part : evidence_.parts) {
    part.run.start_ms = 50'000;
    part.run.edge_machines = {"m0", "m1"};
    part.record.scores.violate(check::Promise::switching, std::to_string(part.part) + " s late", 2,
                               {evidence_.ids[1], 57'300, 1});
  }
  first().record.scores.violate(check::Promise::switching, "not answered");
  EXPECT_EQ(at("/where").as_array().size(), 2);
  EXPECT_EQ(serialize(at("/where/0")),
            R"({"promise":"switch","count":4,"example":"1 s late","machines":{"m1":4},"edges":{"edge1":4},)"
            R"("battles":{"rank 2":4},"seconds":{"7 s":4}})");
  EXPECT_THAT(summarize(make_report(scenario_, evidence_)), HasSubstr("machines: m1: 4"));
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
  EXPECT_THAT(summarize(make_report(scenario_, evidence_)),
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

TEST_F(Report, TheMergeTakesEachPartOfOneRunOnce) {
  const Evidence good = evidence_;
  const auto expect_refusal = [&](const std::string& cause) {
    EXPECT_THAT([&] { at(""); }, testing::ThrowsMessage<Refusal>(HasSubstr(cause)));
    evidence_ = good;
  };
  evidence_.parts.pop_back();
  expect_refusal("part 2 of 2 is missing");
  second().part = 1;
  expect_refusal("part 1 is given twice");
  second().run.start_ms = 1;
  expect_refusal("different runs");
  ++scenario_.hash;
  expect_refusal("another scenario file or scale");
}

// Each of the two edges has a region of its own.
class RegionsReport : public Report {
 protected:
  RegionsReport() {
    scenario_.regions = {2, 200ms};
    for (PartRecord& part : evidence_.parts) part.run.edge_regions = {0, 1};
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
  first().watched_abroad = {{{1, 7}, 0}, {{1, 8}, 0}};
  EXPECT_THAT(failures(), HasSubstr("only 0 of 2 segments"));
  evidence_.usage.crossings = {{1, 7}, {1, 8}, {1, 9}, {1, 9}, {0, 7}};
  EXPECT_EQ(at_number("/crossings_per_segment"), 1);
  EXPECT_EQ(failures(), "[]");
  evidence_.usage.crossings.emplace_back(1, 7);
  second().watched_abroad = {{{1, 8}, 2}};
  EXPECT_THAT(failures(), HasSubstr("crossings_per_segment is 2.5"));
}

}  // namespace
}  // namespace duelcast::load
