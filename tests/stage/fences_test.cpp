#include "stage/rig.h"

namespace duelcast::test {
namespace {

class Fenced : public StageTest {
 protected:
  void cut_first_edge(bool cut) {
    for (const NodeId member : sim.fleet().with_role(Role::stage)) sim.block(node_id("edge0"), member, cut);
  }

  // The first edge sees the caller wait, and then its links hold the command up. The caller gives up.
  void abandon(const BattleId& id, const command::Command& command) {
    bool seen = false;
    edges[0]->client.run(
        id, command, [this](const Result<BattlePtr>& answer) { late_answer = answer; },
        [this, &seen, waits = true](bool /*anew*/) mutable {
          if (!std::exchange(waits, false)) return Presence::gone;
          cut_first_edge(true);
          seen = true;
          return Presence::waiting;
        });
    wait_for([&] { return seen; });
  }

  void let_it_through() {
    cut_first_edge(false);
    wait_for([&] { return late_answer.has_value(); });
  }

  std::optional<Result<BattlePtr>> late_answer;
};

TEST_F(Fenced, AHeldUpCommandLosesEvenToOneThatChangedNothing) {
  const BattleId id = create();
  must(id, command::BlankHost{"host0", true});
  abandon(id, command::BlankHost{"host0", false});
  ASSERT_TRUE(run(id, command::BlankHost{"host0", true}, 1));
  let_it_through();
  EXPECT_FALSE(*late_answer);
  EXPECT_TRUE(must(id, command::Read{}).hosts[0].blanked);
}

TEST_F(Fenced, AHeldUpCommandLosesUnderANewLeader) {
  const BattleId id = create();
  abandon(id, command::UnseatHost{"host1"});
  ASSERT_TRUE(run(id, command::SeatHost{small_spec().hosts[1]}, 1));
  kill_leader(id);
  ASSERT_TRUE(run(id, command::Read{}, 1));
  let_it_through();
  EXPECT_TRUE(must(id, command::Read{}).hosts[1].seat);
}

TEST_F(Fenced, ManyCallersWhoWaitAllGetThrough) {
  const BattleId id = create();
  size_t done = 0;
  for (size_t call = 0; call < 400; ++call) {
    sim.after(call * 100us, [&, call] {
      edges[call % 2]->client.run(id, command::MuteHost{"host0", call % 3 == 0},
                                  [&](const Result<BattlePtr>& answer) { done += answer ? 1 : 0; });
    });
  }
  sim.run_for(1s);
  EXPECT_EQ(done, 400);
}

TEST_F(Fenced, ACallerThatGivesNoSignIsNotActedFor) {
  const BattleId id = create();
  edges[0]->client.run(
      id, command::BlankHost{"host0"}, [this](const Result<BattlePtr>& answer) { late_answer = answer; },
      [](bool /*anew*/) { return Presence::unsure; });
  wait_for([&] { return late_answer.has_value(); });
  EXPECT_EQ(late_answer->error().code, Code::unavailable);
  EXPECT_FALSE(must(id, command::Read{}).hosts[0].blanked);
}

}  // namespace
}  // namespace duelcast::test
