// Who hears whom in the hosts' call, while moderators act and nodes fail.
#include "stage/call_rig.h"

namespace duelcast::test {
namespace {

using call::kPicture;

// Ana and Bo share a node, and Cy has another.
class HostsCall : public CallRig {
 protected:
  const BattleId battle = open_battle(3);
  SimCaller& ana = join("host0", battle);
  SimCaller& bo = join("host1", battle);
  SimCaller& cy = join("host2", battle, ana.node);
};

TEST_F(HostsCall, EachGetsTheOthersFromTheLobbyOnAndNeverHerself) {
  ASSERT_EQ(ana.node, bo.node);
  ASSERT_NE(ana.node, cy.node);
  for (const call::Kind kind : call::kKinds) {
    EXPECT_EQ(gets(ana, kind), "host1 host2");
    EXPECT_EQ(gets(cy, kind), "host0 host1");
  }
  EXPECT_EQ(cy.state.guests,
            (std::vector<call::Guest>{{"host0", "Host 0", 0, true}, {"host1", "Host 1", 1, true}}));
  EXPECT_GT(ana.keyframes_asked, 0);
}

TEST_F(HostsCall, AMutedOrBlankedHostReachesNobodyAndStillHears) {
  must(battle, command::MuteHost{"host0"});
  sim.run_for(50ms);
  for (const SimCaller* listener : {&bo, &cy}) {
    EXPECT_THAT(gets(*listener), testing::Not(testing::HasSubstr("host0")));
    EXPECT_THAT(gets(*listener, kPicture), testing::HasSubstr("host0"));
  }
  must(battle, command::BlankHost{"host0"});
  must(battle, command::MuteHost{"host0", false});
  sim.run_for(50ms);
  EXPECT_EQ(gets(cy) + ", " + gets(cy, kPicture) + ", " + gets(ana), "host1, host1, host1 host2");
  EXPECT_TRUE(cy.state.guests.at(0).blanked);

  const int asked = ana.keyframes_asked;
  must(battle, command::BlankHost{"host0", false});
  EXPECT_EQ(gets(cy, kPicture), "host0 host1");
  EXPECT_GT(ana.keyframes_asked, asked);
}

TEST_F(HostsCall, NothingThatAStallHasKeptIsPassedOnAfterABar) {
  for (const bool is_blank : {false, true}) {
    const auto set = [&](bool on) {
      must(battle,
           is_blank ? command::Command(command::BlankHost{"host0", on}) : command::MuteHost{"host0", on});
    };
    set(true);
    const Time from = sim.now();
    ana.is_stalled = true;
    sim.run_for(2s);
    const Time until = sim.now();
    set(false);
    sim.run_for(500ms);
    ana.is_stalled = false;
    EXPECT_EQ(gets(bo) + ", " + gets(bo, kPicture), "host0 host2, host0 host2");
    for (const auto& [said, kind, slot, run] : bo.heard) {
      if (said.device != "host0" || (!is_blank && kind != call::kSound)) continue;
      ASSERT_FALSE(said.said() > from && said.said() < until);
    }
  }
}

TEST_F(HostsCall, AHostWhoIsRemovedOrUnseatedIsOutAndCannotDialAgain) {
  must(battle, command::UnseatHost{"host0", true});
  must(battle, command::UnseatHost{"host2"});
  sim.run_for(50ms);
  EXPECT_EQ(gets(ana) + gets(bo) + gets(cy), "");
  sim.run_for(1s);
  EXPECT_EQ(ana.ending, Code::forbidden);
  EXPECT_EQ(cy.ending, Code::forbidden);

  must(battle, command::SeatHost{small_spec(3).hosts[2]});
  EXPECT_EQ(gets(join("host2", battle)), "host1");
}

TEST_F(HostsCall, OnlyASeatedHostsTokenOrThePlatformGetsIn) {
  const auto with = [&](const Grant& grant, TokenRole role = TokenRole::host) {
    const auto expires_s = static_cast<int64_t>(sim.wall_ms() / 1000 + 3600);
    return join_with("stranger",
                     {.battle = battle, .token = sign_token(keys.tokens[0], {role, grant, expires_s})})
        .ending;
  };
  EXPECT_EQ(with({.room = "room0"}, TokenRole::viewer), Code::forbidden);
  EXPECT_EQ(with({.room = "room0", .host = "host5"}), Code::forbidden);
  EXPECT_EQ(with({.room = "room1", .host = "host0"}), Code::forbidden);
  EXPECT_EQ(with({.battle = open_battle(2), .host = "host0"}), Code::forbidden);
  EXPECT_EQ(join_with("forger", {.battle = battle, .token = token_of(0) + "x"}).ending, Code::unauthorized);
  EXPECT_EQ(join("host0", mint()).ending, Code::unknown_battle);

  const SimCaller& moderator = join_with("moderator", {.battle = battle});
  EXPECT_EQ(gets(moderator), "host0 host1 host2");
  EXPECT_EQ(gets(bo), "host0 host2");
  for (const SimCaller& caller : callers)
    EXPECT_EQ(caller.heard.empty(), caller.ending.has_value()) << caller.name;
}

TEST_F(HostsCall, TwoBattlesOfTheSameRoomsDoNotMix) {
  const BattleId other = open_battle(2);
  const SimCaller& there = join("host1-elsewhere", other);
  join("host0-elsewhere", other, there.node);
  EXPECT_EQ(gets(there), "host0-elsewhere");
  EXPECT_EQ(gets(cy), "host0 host1");
}

TEST_F(HostsCall, OnlyHerNewestDeviceIsHeardWhateverTheClocksSayAndTheOldOneNeverAgain) {
  ana.heeds_state = false;
  for (const NodeId node : ingests) {
    if (node != ana.node) sim.step_wall_clock(node, -20s);
  }
  SimCaller& phone = join("host0-phone", battle, ana.node);
  EXPECT_EQ(gets(bo), "host0-phone host2");
  EXPECT_TRUE(ana.state.displaced);

  ana.break_line();
  sim.run_for(2s);
  EXPECT_EQ(ana.dials, 2);
  EXPECT_EQ(gets(bo), "host0-phone host2");
  phone.hang_up();
  sim.run_for(1s);
  EXPECT_EQ(gets(bo), "host2");
}

TEST_F(HostsCall, ADeviceThatHasLostHerSeatSendsNothing) {
  connect(battle, "host0");
  SimCaller& live = join("host0-live", battle, NodeId::none, must(battle, command::Read{}).hosts[0].since);
  live.heeds_state = false;
  EXPECT_EQ(gets(cy), "host0-live host1");
  connect(battle, "host0", 1);
  sim.run_for(call::kRepeat + 50ms);
  EXPECT_EQ(gets(cy) + ", " + gets(bo, kPicture), "host1, host2");
  EXPECT_TRUE(live.state.displaced);
}

TEST_F(HostsCall, ItGoesOnIntoTheNextBattleWithThoseWhoAreSeatedThere) {
  const BattleId next = open_battle(4);
  must(next, command::UnseatHost{"host1"});
  must(battle, command::NameNext{next});
  const SimCaller& dee = join("host3", next);
  EXPECT_EQ(gets(dee), "");
  const Time before = sim.now();
  end_battle(battle);
  sim.run_for(1s);
  EXPECT_EQ(gets(ana), "host2 host3");
  EXPECT_LE(longest_silence(ana, "host2", before), 60ms);
  EXPECT_EQ(ana.dials, 1);
  EXPECT_EQ(ana.state.guests.at(0).slot, 1);
  EXPECT_EQ(bo.ending, Code::forbidden);
}

TEST_F(HostsCall, ItWaitsForANextBattleThatIsNotYetCreatedAndEndsWithTheLast) {
  const BattleId next = mint();
  must(battle, command::NameNext{next});
  end_battle(battle);
  sim.run_for(5s);
  EXPECT_EQ(gets(ana), "");
  must(next, command::Create{.spec = small_spec(3), .next = battle});
  sim.run_for(1500ms);
  EXPECT_EQ(gets(ana), "host1 host2");
  end_battle(next);
  sim.run_for(2s);
  EXPECT_EQ(ana.ending, Code::ended);
  for (const NodeId node : ingests) EXPECT_EQ(sim.node(node).metrics().value("call_callers"), 0);
}

TEST_F(HostsCall, ATokenThatHasExpiredOrNamesOneBattleGetsIntoNoOther) {
  const SimCaller& expiring = join_with("host0-late", {.battle = battle, .token = token_of(0, {}, 3s)});
  const SimCaller& once = join_with("host1-once", {.battle = battle, .token = token_of(1, battle)});
  must(battle, command::NameNext{open_battle(3)});
  sim.run_for(90s);
  EXPECT_EQ(gets(cy), "host0-late host1-once");
  end_battle(battle);
  sim.run_for(2s);
  EXPECT_EQ(gets(expiring) + gets(once) + gets(cy), "");
  EXPECT_EQ(expiring.ending, Code::unauthorized);
  EXPECT_EQ(once.ending, Code::ended);
}

TEST_F(HostsCall, SheIsHeardAgainSoonAfterHerNodeFreezesAndTheOthersThroughout) {
  const Time frozen = sim.now();
  const NodeId node = cy.node;
  sim.pause(node, true);
  sim.run_for(5s);
  sim.pause(node, false);
  sim.run_for(5s);
  EXPECT_LE(longest_silence(ana, "host2", frozen), 1200ms);
  EXPECT_LE(longest_silence(ana, "host1", frozen), 40ms);
  EXPECT_EQ(cy.ending, std::nullopt);
}

TEST_F(HostsCall, ANodeThatHasLostTheStagePassesNothingOnAndItsCallersMove) {
  const NodeId node = ana.node;
  part_from_stage(node, true);
  const Time parted = sim.now();
  must(battle, command::MuteHost{"host0"});
  sim.run_for(50ms);
  EXPECT_EQ(gets(cy), "host1");
  sim.run_for(6s);
  EXPECT_NE(bo.node, node);
  EXPECT_EQ(gets(bo), "host2");
  for (const SimCaller::Heard& each : bo.heard) {
    if (each.utterance.device != "host0" || each.kind != call::kSound) continue;
    ASSERT_LE(each.utterance.said(), parted + call::Circle::kTrusted);
  }
}

TEST_F(HostsCall, HostsWhoseNodesLoseOnlyEachOtherGetTogetherAgain) {
  const NodeId one = ana.node;
  const NodeId other = cy.node;
  sim.block(one, other, true);
  sim.block(other, one, true);
  sim.run_for(7s);
  EXPECT_EQ(gets(ana) + ", " + gets(cy), "host1 host2, host0 host1");
  sim.run_for(20s);
  EXPECT_LE(ana.dials + bo.dials + cy.dials, 5);
}

TEST_F(HostsCall, ItOutlivesTheStagesLeaderWithoutAGap) {
  const Time killed = sim.now();
  kill_leader(battle);
  sim.run_for(6s);
  EXPECT_LE(longest_silence(ana, "host2", killed), 40ms);
}

TEST_F(HostsCall, ADrainingNodesCallersMoveWithHardlyAGap) {
  const Time told = sim.now();
  const NodeId node = cy.node;
  sim.after(0s, node, [&] { senders[node]->on_drain(); });
  sim.run_for(3s);
  EXPECT_NE(cy.node, node);
  EXPECT_LE(longest_silence(ana, "host2", told), 200ms);
}

TEST_F(HostsCall, AFloodOfPacketsOrDialsCostsTheOthersNothing) {
  const size_t before = bo.heard.size();
  const Bytes large(wire::encode(Utterance{std::string(1000, 'x')}));
  for (int count = 0; count < 5000; ++count) ana.say({.codec = call::Codec::vp8, .payload = large});
  ana.say({.codec = static_cast<call::Codec>(7), .payload = large});
  sim.run_for(100ms);
  EXPECT_LT(bo.heard.size() - before, 100);
  EXPECT_EQ(gets(bo), "host0 host2");

  for (int count = 0; count < 100; ++count)
    callers.emplace_back(*this, "host0-again", call::Dial{.battle = battle, .token = token_of(0)},
                         NodeId::none);
  sim.run_for(300ms);
  EXPECT_LE(sim.node(bo.node).metrics().value("call_callers"), 5);
  EXPECT_THAT(gets(bo), testing::HasSubstr("host2"));
}

TEST_F(HostsCall, ACallersNodeThatDiesDoesNotDelayTheClose) {
  BattleSpec spec = small_spec(2);
  spec.voting_ms = 5000;
  const auto closes_after = [&](bool loses_node) {
    const BattleId id = must(mint(), command::Create{spec}).id;
    const Time began = sim.now();
    if (loses_node) sim.after(3s, [this, node = join("host0-voting", id).node] { sim.crash(node); });
    wait_for([&] { return must(id, command::Read{}).outcome != Outcome::pending; }, 90s);
    return sim.now() - began;
  };
  const Duration usual = closes_after(false);
  EXPECT_LE(closes_after(true), usual + 500ms);
}

class CallEvening : public CallRig, public testing::WithParamInterface<uint64_t> {
 protected:
  static constexpr size_t kHosts = 4;
  struct Bar {
    std::string host;
    bool is_blank = false;
    Time from;
    Time until = kNever;
  };

  CallEvening() : CallRig(GetParam(), 2 + GetParam() % 3) {}

  uint64_t draw(uint64_t below) { return sim.rng()() % below; }

  void moderate() {
    const std::string host = "host" + std::to_string(draw(kHosts));
    const bool is_blank = draw(2) == 0;
    const auto set = [&](bool on) {
      must(battle, is_blank ? command::Command(command::BlankHost{host, on}) : command::MuteHost{host, on});
    };
    set(true);
    bars.push_back({host, is_blank, sim.now()});
    sim.run_for(sim.between(100ms, 6s));
    bars.back().until = sim.now();
    set(false);
  }

  // Gives what ends the fault.
  std::function<void()> break_something() {
    const NodeId node = ingests[draw(ingests.size())];
    const NodeId other = draw(2) == 0 ? leader(battle) : ingests[draw(ingests.size())];
    switch (draw(6)) {
      case 0:
        sim.crash(node, draw(2) == 0);
        return [=, this] { start_ingest(node); };
      case 1:
        sim.pause(node, true);
        return [=, this] { sim.pause(node, false); };
      case 2:
        sim.isolate(node, true);
        return [=, this] { sim.isolate(node, false); };
      case 3:
        sim.block(other, node, other != node);
        return [=, this] { sim.block(other, node, false); };
      case 4:
        return [this, dead = kill_leader(battle)] { start_stage(dead); };
      default:
        callers[draw(kHosts)].break_line();
        return [] {};
    }
  }

  void expect_bars_held() {
    for (const SimCaller& caller : callers) {
      for (const auto& [utterance, kind, slot, run] : caller.heard) {
        ASSERT_NE(utterance.device, caller.name);
        const auto bars_it = [&, kind = kind, &said = utterance](const Bar& bar) {
          return bar.host == said.device && (bar.is_blank || kind == call::kSound) &&
                 said.said() > bar.from + call::Circle::kTrusted && said.said() < bar.until;
        };
        ASSERT_TRUE(std::ranges::none_of(bars, bars_it)) << caller.name << " got " << utterance.device;
      }
    }
  }

  BattleId battle = open_battle(kHosts);
  std::vector<Bar> bars;
};

TEST_P(CallEvening, KeepsEveryBarAndMendsAfterEachFault) {
  for (size_t host = 0; host < kHosts; ++host)
    join("host" + std::to_string(host), battle, ingests[draw(ingests.size())]);
  for (int round = 0; round < 6; ++round) {
    const std::function<void()> mend = break_something();
    sim.run_for(sim.between(0s, 2s));
    moderate();
    mend();
    sim.run_for(8s);
    for (const SimCaller& caller : callers)
      ASSERT_EQ(std::ranges::count(gets(caller), 'h'), kHosts - 1) << caller.name << " in round " << round;
    if (draw(3) != 0) continue;
    const BattleId next = open_battle(kHosts);
    must(std::exchange(battle, next), command::End{next});
    sim.run_for(4s);
  }
  expect_bars_held();
}

uint64_t call_evenings() {
  const char* wanted = getenv("DUELCAST_CALL_SEEDS");
  return wanted != nullptr ? std::stoull(wanted) : 12;
}

INSTANTIATE_TEST_SUITE_P(HostsCall, CallEvening, testing::Range<uint64_t>(0, call_evenings()));

}  // namespace
}  // namespace duelcast::test
