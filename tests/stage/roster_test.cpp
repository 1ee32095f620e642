// The count of a battle's roster, from its reports.
#include "stage/state/roster.h"

#include <gtest/gtest.h>

#include "base/hash.h"

namespace duelcast::stage {
namespace {

using roster::Entry;

class RosterCount : public testing::Test {
 protected:
  void report(uint64_t life, roster::Summary summary, std::vector<std::pair<roster::Name, Entry>> entries,
              bool late = false) {
    for (auto& [name, entry] : entries) entry.came = {0};
    list.take(
        {.life = life, .number = ++number, .now = {0}, .summary = summary, .entries = std::move(entries)},
        0ms, late);
  }
  void halve() {
    std::vector<std::pair<roster::Name, Entry>> idle(Roster::kMostNames + 1 -
                                                     (list.by_visits ? 1 : list.entries.size()));
    for (roster::Name name = 0; name < idle.size(); ++name) idle[name].first = name;
    report(99, {}, std::move(idle));
    ASSERT_EQ(list.halvings, 1);
  }
  uint64_t unheard() const { return list.count(0ms).value().unheard; }

  static inline const Entry kJoined{.state = Entry::State::here, .runs = 1};
  static inline const Entry kMoved{.state = Entry::State::here, .pictured = {0}};
  static inline const Entry kMovedAndHeard{.state = Entry::State::answered,
                                           .flags = Entry::kSignedOffAfterMove | Entry::kThrough,
                                           .pictured = {0}};

  Roster list{.whole = true};
  uint64_t number = 0;
};

TEST_F(RosterCount, ClearsAMoverOnce) {
  report(1, {.began = 2}, {{7, kJoined}, {8, kJoined}});
  report(2, {}, {{7, kMovedAndHeard}});
  report(3, {}, {{7, kMovedAndHeard}});
  EXPECT_EQ(unheard(), 1);
  report(1, {.began = 2, .signed_off = 1}, {{7, {.runs = 1, .cleared = 1}}});
  EXPECT_EQ(list.count(0ms), (VoterCount{2, 1, 1}));
}

TEST_F(RosterCount, ClearsNoMoverWhoSharesItsName) {
  report(1, {.began = 1}, {{7, kJoined}});
  report(2, {.began = 1}, {{7, kJoined}});
  report(3, {}, {{7, kMovedAndHeard}});
  EXPECT_EQ(unheard(), 2);
}

TEST_F(RosterCount, TakesAnUnknownMoverForAVoter) {
  report(1, {}, {{7, kMoved}});
  EXPECT_EQ(unheard(), 1);
  report(1, {}, {{7, kMovedAndHeard}});
  EXPECT_EQ(list.count(0ms), (VoterCount{1, 0, 0}));
}

TEST_F(RosterCount, HasOneWhoResumesAfterLeaving) {
  report(1, {.began = 1, .left = 1},
         {{7, {.state = Entry::State::left, .runs = 1, .cleared = 1, .heard = {-900}}}});
  EXPECT_EQ(unheard(), 0);
  report(2, {}, {{7, kMoved}});
  EXPECT_EQ(list.count(0ms), (VoterCount{1, 1, 1}));
  report(2, {}, {{7, kMovedAndHeard}});
  EXPECT_EQ(unheard(), 0);
}

TEST_F(RosterCount, IgnoresAReportThatWasOvertakenAndTheRunsOfALateLife) {
  number = 1;
  report(1, {.began = 2}, {{7, kJoined}, {8, kJoined}});
  number = 0;
  report(1, {.began = 1}, {{7, kJoined}});
  report(2, {.began = 1}, {{9, kJoined}}, true);
  EXPECT_EQ(list.count(0ms), (VoterCount{2, 2, 2}));
}

TEST_F(RosterCount, StaysWholeBeyondTheNamesThatItKeeps) {
  constexpr uint64_t kEach = 1000;
  constexpr uint64_t kLives = 300;
  for (uint64_t life = 1; life <= kLives; ++life) {
    std::vector<std::pair<roster::Name, Entry>> entries;
    entries.reserve(kEach);
    for (uint64_t voter = 0; voter < kEach; ++voter)
      entries.emplace_back(mix64(life, voter), life % 2 == 0 ? kJoined : Entry{.flags = Entry::kHttp});
    report(life, {.began = life % 2 == 0 ? kEach : 0}, std::move(entries));
  }
  EXPECT_LE(list.entries.size(), Roster::kMostNames);
  EXPECT_EQ(list.count(0ms), (VoterCount{kLives * kEach, kLives * kEach, kLives * kEach}));
}

// Its edge has yet to hear of the halving, and so begins no run for the resume.
TEST_F(RosterCount, HasOneWhoResumesAfterLeavingUnderADroppedName) {
  list.halvings = 1;
  const Entry back{.state = Entry::State::here, .runs = 1, .cleared = 1, .pictured = {0}};
  list.take(list.thinned({.number = 1, .summary = {.began = 1, .left = 1}, .entries = {{UINT64_MAX, back}}}),
            0ms, false);
  EXPECT_EQ(unheard(), 1);
}

TEST_F(RosterCount, HasOneWhoseLeavingIsReportedAfterItsResumeWasDropped) {
  report(1, {.began = 1}, {{UINT64_MAX, kJoined}});
  report(2, {}, {{UINT64_MAX, kMoved}});
  halve();
  report(1, {.began = 1, .left = 1}, {});
  EXPECT_EQ(unheard(), 1);
}

TEST_F(RosterCount, HasOneWhoCameBackAndWasDroppedBeforeOvertime) {
  report(1, {.began = 1, .left = 1}, {{UINT64_MAX, {.runs = 1, .cleared = 1}}});
  report(2, {}, {{UINT64_MAX, kMovedAndHeard}});
  halve();
  list.begin_overtime();
  EXPECT_EQ(unheard(), 1);
}

TEST_F(RosterCount, IsNotStatedForABattleFromBeforeRosters) { EXPECT_EQ(Roster().count(0ms), std::nullopt); }

TEST_F(RosterCount, ClearsOnlyTheVisitThatHasEnded) {
  using enum roster::Visit::State;
  list.by_visits = true;
  const auto run = [](uint64_t visit, roster::Visit::State state) {
    return Entry{.runs = 1, .cleared = state == open ? 0U : 1U, .visits = {{visit, state, true}}};
  };
  report(1, {.began = 1}, {{7, run(1, open)}});
  report(2, {.began = 1, .left = 1}, {{7, run(2, left)}});
  EXPECT_EQ(list.count(0ms), (VoterCount{2, 1, 1}));
  report(3, {.began = 1}, {{UINT64_MAX, run(1, open)}});
  EXPECT_EQ(list.count(0ms), (VoterCount{2, 1, 1}));
  report(3, {.began = 1, .left = 1}, {{UINT64_MAX, run(1, left)}});
  EXPECT_EQ(list.count(0ms), (VoterCount{2, 0, 0}));
  halve();
  EXPECT_EQ(unheard(), 1);
}

TEST_F(RosterCount, OrdersAVoteAndASignOffThoughTheirEdgesClocksDiffer) {
  using enum roster::Visit::State;
  list.by_visits = true;
  const auto use = [this](uint64_t life, roster::Visit::State state, roster::When at_edge,
                          roster::Stamp age) {
    const uint32_t cleared = state == open ? 0 : 1;
    const Entry entry{.runs = 1, .cleared = cleared, .visits = {{1, state, true, at_edge}}};
    list.take({.life = life,
               .number = ++number,
               .now = at_edge,
               .summary = {.began = 1, .signed_off = cleared},
               .entries = {{7, entry}}},
              age, false);
  };
  use(1, open, {9000}, 9s);
  use(2, signed_off, {0}, 10s);
  EXPECT_EQ(unheard(), 0);
  use(3, open, {0}, 12s);
  EXPECT_EQ(unheard(), 1);
}

TEST_F(RosterCount, KeepsAllItsNamesThoughEachHasBeenAtThreeEdges) {
  list.by_visits = true;
  std::vector<std::pair<roster::Name, Entry>> all;
  for (roster::Name name = 1; name <= Roster::kMostNames; ++name)
    all.emplace_back(mix64(name, 1), Entry{.runs = 1, .visits = {{.id = name, .counted = true}}});
  for (uint64_t life = 1; life <= 3; ++life) report(life, {.began = all.size()}, all);
  EXPECT_EQ(list.count(0ms).value().voters, all.size());
}

TEST(SampledRoster, CountsAThinnedReportAsTheWholeOne) {
  Roster whole;
  whole.halvings = 1;
  Roster thin = whole;
  roster::Entry joined;
  joined.runs = 1;
  roster::Entry moved;
  moved.pictured.set(1ms);
  roster::Entry over_http;
  over_http.flags = roster::Entry::kHttp;
  roster::Report report{.life = 1, .number = 1, .now = {1}};
  report.summary.began = 2;
  report.entries = {{1, joined}, {UINT64_MAX, joined}, {UINT64_MAX - 1, moved}, {UINT64_MAX - 2, over_http}};
  EXPECT_EQ(thin.thinned(report).entries.size(), 3U);
  whole.take(report, 1ms, false);
  thin.take(thin.thinned(report), 1ms, false);
  EXPECT_EQ(wire::encode(thin), wire::encode(whole));
}

}  // namespace
}  // namespace duelcast::stage
