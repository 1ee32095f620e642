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
        [this, &seen, waits = std::make_shared<bool>(true)](bool /*anew*/) {
          if (!std::exchange(*waits, false)) return Presence::gone;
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

  // As for a proxy. Gives the fence that is offered in place of an answer.
  std::optional<stage::Fence> ask(const BattleId& id, const command::Command& command,
                                  stage::Fence fence = {}) {
    std::optional<stage::Fence> offered;
    bool answered = false;
    edges[0]->client.run(
        id, command, [&](const Result<BattlePtr>& answer) { EXPECT_TRUE(answered = bool(answer)); }, fence,
        [&](const stage::Fence& other) { offered = other; });
    wait_for([&] { return answered || offered; });
    return offered;
  }

  stage::Fence dated_back(const BattleId& id, Duration age) {
    stage::Fence fence = ask(id, command::MuteHost{"host0"}).value();
    fence.number -= std::min<uint64_t>(fence.number, age / 1us);
    return fence;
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

TEST_F(Fenced, AHeldUpRemovalLosesToASeating) {
  const BattleId id = create();
  abandon(id, command::UnseatHost{"host1", true});
  ASSERT_TRUE(run(id, command::SeatHost{small_spec().hosts[1]}, 1));
  let_it_through();
  EXPECT_TRUE(must(id, command::Read{}).hosts[1].seat);
}

TEST_F(Fenced, AFenceThatIsDatedBackLosesOnlyToWhatCameSince) {
  const BattleId id = create();
  const command::BlankHost unblank{"host0", false};
  sim.run_for(5s);
  must(id, command::BlankHost{"host0", true});
  sim.run_for(1s);
  EXPECT_TRUE(ask(id, unblank, dated_back(id, 2s)));
  EXPECT_TRUE(must(id, command::Read{}).hosts[0].blanked);
  EXPECT_FALSE(ask(id, command::BlankHost{"host1", true}, dated_back(id, 2s)));

  const stage::Fence fence = dated_back(id, 500ms);
  EXPECT_FALSE(ask(id, unblank, fence));
  EXPECT_FALSE(ask(id, unblank, fence));
  must(id, command::BlankHost{"host0", true});
  EXPECT_TRUE(ask(id, unblank, fence));
  EXPECT_TRUE(must(id, command::Read{}).hosts[0].blanked);
}

TEST_F(Fenced, AFenceThatIsDatedBackBeforeItsTermLoses) {
  const BattleId id = create();
  sim.run_for(20s);
  must(id, command::BlankHost{"host0", true});
  kill_leader(id);
  must(id, command::Read{});
  EXPECT_TRUE(ask(id, command::BlankHost{"host0", false}, dated_back(id, 10s)));
}

TEST_F(Fenced, CallsOnAnOldConnectionPassInTheOrderInWhichTheyWereSent) {
  const BattleId id = create();
  sim.run_for(5s);
  const auto passes = [&](uint64_t connection, uint64_t place, Duration age = 2s) {
    stage::Fence fence = dated_back(id, age);
    std::tie(fence.connection, fence.place) = std::pair(connection, place);
    return !ask(id, command::BlankHost{"host0", place % 2 == 0}, fence);
  };
  EXPECT_TRUE(passes(7, 1));
  EXPECT_TRUE(passes(7, 4));
  EXPECT_FALSE(passes(7, 3));
  EXPECT_FALSE(passes(8, 5));
  EXPECT_TRUE(passes(9, 2, 0s));
  EXPECT_FALSE(passes(7, 5));
}

TEST_F(Fenced, ANewLeaderServesACallerWhoCameJustAfterTheLastAnswer) {
  const BattleId id = create();
  sim.run_for(5s);
  ASSERT_FALSE(ask(id, command::BlankHost{"host0", true}, dated_back(id, 0s)));
  const Time connected = sim.now();
  kill_leader(id);
  must(id, command::Read{});
  stage::Fence fence = dated_back(id, 0s);
  fence.number -= (sim.now() - connected + 10ms) / 1us;
  EXPECT_FALSE(ask(id, command::BlankHost{"host0", false}, fence));
  EXPECT_FALSE(must(id, command::Read{}).hosts[0].blanked);
}

TEST_F(Fenced, AGuestsTenureIsNeverOverstated) {
  const BattleId id = create();
  const auto tenure = [&] {
    std::optional<Duration> told;
    edges[1]->client.tenure(id, "cy", [&](const Result<Duration>& answer) { told = *answer; });
    wait_for([&] { return told.has_value(); });
    return *told;
  };
  sim.run_for(5s);
  EXPECT_EQ(tenure(), 0s);
  const Time before = sim.now();
  must(id, command::SeatHost{{.id = "cy"}});
  sim.run_for(5s);
  for (int leader = 0; leader < 2; ++leader) {
    if (leader > 0) kill_leader(id);
    const Duration told = tenure();
    EXPECT_GT(told, 4900ms);
    EXPECT_LT(told, (sim.now() - before) * 1.001);
  }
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
