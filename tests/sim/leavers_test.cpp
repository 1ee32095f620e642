// Voters who are cut off together are awaited, however their pings fall and whoever leaves meanwhile.
#include <fmt/format.h>

#include "sim/contest.h"
#include "support/known_bug.h"

namespace duelcast::test {
namespace {

// Its voters are quiet but for the taps that a story asks for. Times count from zero.
class QuietBattle {
 public:
  using Group = std::vector<SimViewer*>;
  enum class Cut : uint8_t { silently, by_reset };

  // Those without a picture vote once as they come.
  Group add(size_t count, bool watching, client::EdgeNumber edge = 0) {
    Group group;
    while (group.size() < count) {
      SimViewer& viewer = *group.emplace_back(&contest.cluster.add_viewer(edge, {.battle = contest.battle}));
      watching ? viewer.join(contest.battle, {}) : tap(viewer);
    }
    return group;
  }

  void tap(SimViewer& viewer) { viewer.resend({.battle = contest.battle, .vote = {{++taps_, 1}, 0}}); }

  void at(Duration when, std::function<void()> action) {
    contest.cluster.sim().after(contest.created + kZero + when - contest.cluster.now(), std::move(action));
  }

  // They tap just before zero, and are back 12 s after it.
  void cut_off(const Group& group, Duration when, Cut how) {
    for (SimViewer* viewer : group) {
      at(when, [=] {
        viewer->line().offline = true;
        if (how == Cut::by_reset) viewer->line().reset_at_edges();
      });
      at(-200ms, [=, this] { tap(*viewer); });
      at(12s, [=] { viewer->go_offline(false); });
    }
  }

  void vanish(const Group& group, Duration when) {
    for (SimViewer* viewer : group) {
      at(when, [=] {
        viewer->line().offline = true;
        viewer->line().reset_at_edges();
      });
    }
  }

  void leave(const Group& group, Duration when) {
    for (SimViewer* viewer : group) at(when, [=] { viewer->close(); });
  }

  void expect_every_vote() {
    contest.run_to(kZero + 20s);
    const BattlePtr final = *contest.cluster.command(contest.battle, command::Read{});
    ASSERT_EQ(final->outcome, Outcome::exact);
    EXPECT_EQ(final->points.at(0).total(), taps_);
  }

  static constexpr Duration kZero = 30s;
  Contest contest{1, 0s, kSmallCluster, kZero, 0};

 private:
  uint64_t taps_ = 0;
};

TEST(CutOffVoters, AreNotOutnumberedByThoseWhoLeaveJustAfterThem) {
  for (const bool watching : {false, true}) {
    for (const auto how : {QuietBattle::Cut::silently, QuietBattle::Cut::by_reset}) {
      for (const Duration left : {-1s, 1s, 3s}) {
        SCOPED_TRACE(fmt::format("{} {} {} s", watching, static_cast<int>(how), left / 1s));
        QuietBattle battle;
        battle.cut_off(battle.add(6, watching), -2s, how);
        battle.leave(battle.add(10, true, 1), left);
        battle.expect_every_vote();
      }
    }
  }
}

TEST(CutOffVoters, AreOneGroupThoughAPingFallsBetweenThem) {
  for (Duration first = -14s; first <= -5s; first += 1s) {
    SCOPED_TRACE(first / 1s);
    QuietBattle battle;
    battle.cut_off(battle.add(6, false), first, QuietBattle::Cut::silently);
    battle.cut_off(battle.add(6, false), first + 4s, QuietBattle::Cut::silently);
    battle.add(8, false, 1);
    battle.expect_every_vote();
  }
}

TEST(CutOffVoters, CountAsTheirEdgesIfItIsLostJustAfterThem) {
  QuietBattle battle;
  battle.cut_off(battle.add(5, true), -9s, QuietBattle::Cut::by_reset);
  battle.add(10, true, 1);
  battle.at(-5s, [&] { battle.contest.cluster.crash(node_id("edge0")); });
  battle.expect_every_vote();
}

TEST(CutOffVoters, CountAsALostEdgesIfTheyVanishJustAfterMovingFromIt) {
  QuietBattle battle;
  battle.cut_off(battle.add(6, true), -3s, QuietBattle::Cut::silently);
  battle.add(10, true, 1);
  battle.at(-3500ms, [&] { battle.contest.cluster.crash(node_id("edge0")); });
  battle.expect_every_vote();
}

TEST(CutOffVoters, AreAwaitedThoughFewIfTheirEdgeIsLostJustAfterThem) {
  QuietBattle battle;
  battle.cut_off(battle.add(3, true), -10s, QuietBattle::Cut::by_reset);
  battle.at(-7s, [&] { battle.contest.cluster.crash(node_id("edge0")); });
  battle.expect_every_vote();
}

TEST(CutOffVoters, AreNotOutnumberedByThoseWhoLeaveJustAfterTheirLast) {
  QuietBattle battle;
  for (Duration when = -11s; when <= -5s; when += 1s)
    battle.cut_off(battle.add(1, true), when, QuietBattle::Cut::by_reset);
  battle.leave(battle.add(10, true, 1), 1s);
  battle.expect_every_vote();
}

TEST(VotersWhoVanishOneByOne, DoNotHoldTheCloseAmidOthersWhoSayGoodbye) {
  QuietBattle battle;
  for (Duration when = -20s; when <= -5s; when += 5s) {
    const QuietBattle::Group one = battle.add(1, true);
    battle.at(when - 500ms, [&, one] { battle.tap(*one[0]); });
    battle.at(when, [=] { one[0]->line().offline = true; });
    battle.leave(battle.add(2, true), when - 1s);
  }
  battle.expect_every_vote();
}

TEST(VotersWhoVanishOneByOne, DoNotHoldTheCloseIfTheirEdgeRestartsJustAfterThem) {
  QuietBattle battle;
  for (Duration when = -19s; when <= -15s; when += 1s) battle.vanish(battle.add(1, true), when);
  battle.add(12, true, 1);
  battle.at(-14s, [&] { battle.contest.cluster.crash(node_id("edge0")); });
  battle.at(-13s, [&] { battle.contest.cluster.restart(node_id("edge0")); });
  battle.expect_every_vote();
}

TEST(VotersWhoVanishOneByOne, DoNotOutnumberTwiceAsManyAsGoTogether) {
  QuietBattle battle;
  for (Duration when = -26s; when < -2s; when += 1s) battle.vanish(battle.add(1, true), when);
  battle.add(12, true, 1);
  battle.expect_every_vote();
}

void expect_no_wait_for_four_of(size_t others) {
  QuietBattle battle;
  battle.vanish(battle.add(4, true), -10s);
  battle.leave(battle.add(others, true, 1), 1s);
  battle.expect_every_vote();
}

TEST(AnEarlyMinority, DoesNotHoldTheCloseIfTheRestLeaveAtZero) { expect_no_wait_for_four_of(40); }

TEST(AnEarlyMinority, DoesNotHoldASmallBattlesCloseEither) {
  EXPECT_KNOWN_BUG(expect_no_wait_for_four_of(20), "Outcome::exact");
}

// Until the close is due, every node gets the same packets as in the last story.
TEST(AnEarlyMinority, OfASmallBattleIsAwaitedIfItIsCutOff) {
  QuietBattle battle;
  battle.cut_off(battle.add(4, true), -10s, QuietBattle::Cut::by_reset);
  battle.leave(battle.add(20, true, 1), 1s);
  battle.expect_every_vote();
}

// No four of them go within 6.5 s.
TEST(VotersWhoVanishOneByOne, DoNotHoldTheCloseIfTheRestLeaveAtZero) {
  QuietBattle battle;
  for (Duration when = -24s; when <= 0s; when += 3s)
    battle.at(when, [viewer = battle.add(1, true)[0]] { viewer->line().offline = true; });
  battle.leave(battle.add(20, true, 1), 1s);
  battle.expect_every_vote();
}

}  // namespace
}  // namespace duelcast::test
