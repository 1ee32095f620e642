#include "edge/load/level.h"

#include <gtest/gtest.h>

namespace duelcast::test {
namespace {

Level from_calm(const Signs& signs) { return level_of(signs, Level::calm); }

TEST(Levels, RiseWithTheLoopsLoad) {
  EXPECT_EQ(from_calm({.busy_share = 0.3}), Level::calm);
  EXPECT_EQ(from_calm({.busy_share = 0.79, .need = 0.99}), Level::busy);
  EXPECT_EQ(from_calm({.busy_share = 0.5, .need = 1}), Level::full);
  EXPECT_EQ(from_calm({.busy_share = 0.9}), Level::overfull);
  EXPECT_EQ(from_calm({.lateness = 25ms}), Level::late);
  EXPECT_EQ(from_calm({.lateness = 50ms, .neighbours_have_room = true}), Level::behind);
  EXPECT_EQ(from_calm({.lateness = 50ms}), Level::swamped);
}

TEST(Levels, StayLateUntilTheEdgeHasCaughtUp) {
  EXPECT_EQ(from_calm({.lateness = 10ms}), Level::calm);
  EXPECT_EQ(level_of({.lateness = 10ms}, Level::behind), Level::late);
  EXPECT_EQ(level_of({.lateness = 5ms}, Level::late), Level::calm);
}

TEST(Levels, TurnNobodyAwayForAJamOrStallsAlone) {
  EXPECT_FALSE(gives_up(from_calm({.jammed = true}), Comfort::newcomers));
  EXPECT_FALSE(gives_up(from_calm({.stalls = true}), Comfort::newcomers));
  const Level both = from_calm({.need = 1, .jammed = true});
  EXPECT_TRUE(gives_up(both, Comfort::newcomers) && gives_up(both, Comfort::lone_votes));
}

TEST(Levels, TurnNobodyAwayForPausesOfALoopThatHasTimeLeft) {
  EXPECT_EQ(level_of({.lateness = 30ms, .idles = true}, Level::late), Level::stalling);
}

TEST(Levels, TakeThoseWhoResumeInARush) {
  const Level level = from_calm({.lateness = 100ms, .rush = true, .neighbours_have_room = true});
  EXPECT_TRUE(gives_up(level, Comfort::single_writes));
  EXPECT_FALSE(gives_up(level, Comfort::resumes));
}

TEST(Levels, EndRunsOnlyAsTheLastResort) {
  const Signs over{.lateness = 100ms, .last_lateness = 100ms, .behind_for = 3s, .sinking = true};
  const auto ends_runs_unless = [&](auto change) {
    Signs signs = over;
    change(signs);
    return gives_up(level_of(signs, Level::swamped), Comfort::runs);
  };
  EXPECT_TRUE(ends_runs_unless([](Signs&) {}));
  EXPECT_FALSE(ends_runs_unless([](Signs& signs) { signs.behind_for = 2900ms; }));
  EXPECT_FALSE(ends_runs_unless([](Signs& signs) { signs.last_lateness = 0ms; }));
  EXPECT_FALSE(ends_runs_unless([](Signs& signs) { signs.sinking = false; }));
  EXPECT_FALSE(ends_runs_unless([](Signs& signs) { signs.neighbours_have_room = true; }));
}

TEST(Levels, EndNoRunForTenSecondsIfAllFitInTheWholeLoop) {
  Signs signs{
      .lateness = 100ms, .last_lateness = 100ms, .behind_for = 9900ms, .sinking = true, .all_fit = true};
  EXPECT_EQ(level_of(signs, Level::swamped), Level::swamped);
  signs.behind_for = 10s;
  EXPECT_EQ(level_of(signs, Level::swamped), Level::over);
}

TEST(Levels, EndRunsForAShortLinkOnlyOnceItIsProvenAndNobodyHasRoom) {
  const auto ends_runs = [](const Signs& signs) { return gives_up(from_calm(signs), Comfort::runs); };
  EXPECT_TRUE(ends_runs({.resting = true, .link_is_short = true}));
  EXPECT_FALSE(ends_runs({.resting = true}));
  EXPECT_FALSE(ends_runs({.neighbours_have_room = true, .resting = true, .link_is_short = true}));
}

}  // namespace
}  // namespace duelcast::test
