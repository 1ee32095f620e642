// The count of a roster whose edges number their voters.
#include <gtest/gtest.h>

#include "stage/state/roster.h"

namespace duelcast::stage {
namespace {

using roster::Entry;
using roster::Numbers;

NumberSet range(roster::Number first, roster::Number last) {
  NumberSet numbers;
  numbers.add(first, last);
  return numbers;
}

class NumberedRoster : public testing::Test {
 protected:
  // It follows the life's last report, which was answered.
  roster::Report next(uint64_t life, Numbers numbers) {
    const uint64_t last = reports[life]++;
    return {.life = life,
            .number = last + 1,
            .now = {0},
            .summary = {.overtime = list.overtime, .past_taps = true},
            .after = last,
            .saved = last,
            .numbers = std::move(numbers)};
  }
  void report(uint64_t life, Numbers numbers, std::vector<std::pair<roster::Name, Entry>> entries = {},
              uint8_t sample = 0) {
    roster::Report report = next(life, std::move(numbers));
    report.entries = std::move(entries);
    report.sample = sample;
    list.take(report, 0ms, false);
  }
  static Entry run(roster::Number number, roster::Visit::State state, uint16_t flags = Entry::kSingled) {
    return {.state = Entry::State::here,
            .flags = flags,
            .runs = 1,
            .cleared = state == roster::Visit::State::open ? 0U : 1U,
            .came = {0},
            .visits = {{.id = 77, .state = state, .counted = true, .number = number}}};
  }
  VoterCount count() const { return list.count(0ms).value(); }

  Roster list{.whole = true, .by_visits = true, .numbered = true};
  std::map<uint64_t, uint64_t> reports;
};

TEST(NumberSet, HasEveryRangeExactly) {
  for (const uint64_t first : {0, 1, 63, 64, 65}) {
    for (const uint64_t last : {0, 62, 63, 64, 127, 128, 200}) {
      const auto set = wire::decode<NumberSet>(wire::encode(range(first, last)));
      for (uint64_t number = 0; number < 260; ++number)
        ASSERT_EQ(set.has(number), first <= number && number <= last)
            << first << ' ' << last << ' ' << number;
    }
  }
}

TEST_F(NumberedRoster, CountsAMillionVotersExactlyInUnderAByteEach) {
  constexpr uint64_t kEach = 4600;
  for (uint64_t life = 1; life <= 240; ++life) {
    report(life, {.given = kEach});
    report(life, {.given = kEach, .heard = range(1, kEach - 103), .left = range(kEach - 99, kEach)});
  }
  EXPECT_EQ(count(), (VoterCount{240 * kEach, 720, 720}));
  EXPECT_LT(wire::encode(list).size(), 240 * kEach / 2);
}

TEST_F(NumberedRoster, TakesAPassOnceHoweverOftenItIsShown) {
  report(1, {.given = 2});
  report(2, {.given = 1, .moves = {{1, {1, 2}}}});
  report(2, {.given = 1, .moves = {{1, {1, 2}}}});
  EXPECT_EQ(count(), (VoterCount{2, 2, 2}));
  report(1, {.given = 2, .reopened = range(2, 2)});
  report(2, {.given = 1, .heard = range(1, 1)});
  EXPECT_EQ(count(), (VoterCount{2, 1, 1}));
}

TEST_F(NumberedRoster, CountsAMoverAtALifeThatBeganTooLateForNewVoters) {
  report(1, {.given = 1});
  list.take(next(2, {.given = 2, .moves = {{2, {1, 1}}}}), 0ms, true);
  EXPECT_EQ(count(), (VoterCount{1, 1, 1}));
}

TEST_F(NumberedRoster, TiesTheNumbersOfAVisitWithOrWithoutAPass) {
  using enum roster::Visit::State;
  report(1, {.given = 9}, {{7, run(9, open)}});
  report(2, {.given = 1, .moves = {{1, {1, 9}}}}, {{7, run(1, open)}});
  report(3, {.given = 1}, {{7, run(1, open)}});
  EXPECT_EQ(count(), (VoterCount{9, 9, 9}));
  report(3, {.given = 1, .heard = range(1, 1)}, {{7, run(1, signed_off)}});
  EXPECT_EQ(count(), (VoterCount{9, 8, 8}));
}

TEST_F(NumberedRoster, TiesAMoverWithoutAPassToANumberThatHasNoEntry) {
  using enum roster::Visit::State;
  report(1, {.given = 3, .passless = {{2, 76}, {3, 77}}}, {}, 8);
  report(2, {.given = 1, .passless = {{1, 77}}}, {{7, run(1, open)}});
  EXPECT_EQ(count(), (VoterCount{3, 3, 3}));
  report(1, {.given = 3, .heard = range(3, 3)}, {}, 8);
  EXPECT_EQ(count(), (VoterCount{3, 3, 3}));
  report(1, {.given = 3, .reopened = range(3, 3)}, {}, 8);
  report(2, {.given = 1, .heard = range(1, 1)}, {{7, run(1, signed_off)}});
  EXPECT_EQ(count(), (VoterCount{3, 2, 2}));
}

TEST_F(NumberedRoster, HearsAPlainVoterByItsNumberAlone) {
  using enum roster::Visit::State;
  report(1, {.given = 1}, {{7, run(1, open, 0)}});
  report(2, {.given = 1}, {{7, run(1, open)}});
  EXPECT_EQ(count(), (VoterCount{1, 1, 1}));
  report(1, {.given = 1, .heard = range(1, 1)});
  EXPECT_EQ(count(), (VoterCount{1, 0, 0}));
}

TEST_F(NumberedRoster, WritesAPlainEntryInAFewBytesAndReadsAnyBack) {
  Entry entry = run(300, roster::Visit::State::open, Entry::kTraceable);
  EXPECT_LE(wire::encode(entry).size(), 15);
  entry.voted = {-5};
  entry.signed_off = UINT32_MAX;
  entry.person = UINT64_MAX;
  entry.visits.push_back({.id = 1, .state = roster::Visit::State::left, .used = {9}, .glance = true});
  const auto read = wire::decode<Entry>(wire::encode(entry));
  EXPECT_EQ(wire::encode_in(10, read), wire::encode_in(10, entry));
  EXPECT_EQ(read.visits, entry.visits);
  EXPECT_EQ(read.person, entry.person);
}

TEST_F(NumberedRoster, HasNoVoterForAWithdrawnNumber) {
  report(1, {.given = 3, .withdrawn = range(2, 2)});
  EXPECT_EQ(count(), (VoterCount{2, 2, 2}));
}

TEST_F(NumberedRoster, VoidsWhatWasHeardBeforeOvertimeAlsoIfItIsReportedLater) {
  report(1, {.given = 3, .heard = range(1, 1)});
  const roster::Report late = next(1, {.given = 3, .heard = range(2, 2), .left = range(3, 3)});
  list.begin_overtime();
  list.take(late, 0ms, false);
  EXPECT_EQ(count(), (VoterCount{3, 2, 2}));
}

TEST_F(NumberedRoster, TakesNoReportThatBuildsOnOneWhichItLacks) {
  report(1, {.given = 2, .heard = range(1, 1)});
  const roster::Report lost = next(1, {.given = 2, .reopened = range(1, 1)});
  roster::Report later = next(1, {.given = 2, .heard = range(2, 2)});
  later.saved = 1;
  EXPECT_EQ(list.take(later, 0ms, false), 1);
  EXPECT_EQ(list.take(lost, 0ms, false), 2);
  EXPECT_EQ(count().unheard, 2);
  EXPECT_EQ(list.take(later, 0ms, false), 3);
  EXPECT_EQ(count().unheard, 1);
}

TEST_F(NumberedRoster, StatesNoCountOnceAReportShowsThatTheLogWentBack) {
  const Roster backup = list;
  report(1, {.given = 2});
  list = backup;
  report(1, {.given = 2});
  EXPECT_EQ(list.count(0ms), std::nullopt);
}

TEST_F(NumberedRoster, StatesNoCountOnceAPassShowsThat) {
  report(1, {.given = 2});
  report(2, {.given = 1, .moves = {{1, {1, 3}}}});
  EXPECT_EQ(list.count(0ms), std::nullopt);
}

TEST_F(NumberedRoster, DropsTheNamesThatAnEdgesSampleHasLost) {
  using enum roster::Visit::State;
  report(1, {.given = 3},
         {{1, run(1, open, 0)}, {UINT64_MAX - 1, run(2, open, 0)}, {UINT64_MAX, run(3, open)}});
  report(2, {.given = 1}, {{UINT64_MAX - 2, run(1, open, 0)}});
  report(1, {.given = 3}, {}, 1);
  EXPECT_EQ(list.names, 3);
  EXPECT_FALSE(list.entries.contains({UINT64_MAX - 1, 1}));
}

TEST_F(NumberedRoster, DatesUnlistedVotersByTheirEdgesLastReport) {
  report(1, {.given = 500}, {{1, run(1, roster::Visit::State::open, 0)}}, 3);
  list.take(next(2, {.given = 20}), 100s, false);
  EXPECT_EQ(list.count(95s), (VoterCount{520, 520, 20}));
}

}  // namespace
}  // namespace duelcast::stage
