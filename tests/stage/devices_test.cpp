// Which of a host's devices is live. DUELCAST_DEVICE_SEEDS=N plays that many random evenings.
#include "common/feeds/devices.h"

#include <fmt/format.h>

#include "stage/studio.h"

namespace duelcast::test {
namespace {

class HerDevices : public Studio {
 protected:
  // Her encoder has been on air, and she has gone live on her phone.
  void turn_to_phone() {
    ASSERT_TRUE(comes_on(battle, "obs"));
    phone = &app("phone", battle);
    ASSERT_TRUE(comes_on(battle, "phone"));
  }

  void restart_ingests() {
    for (const NodeId id : ingests) sim.crash(id);
    for (const NodeId id : ingests) start_ingest(id);
  }

  const BattleId battle = open_battle(false, 0);
  const std::string token = new_token();
  SimEncoder& obs = encoder("obs", token);
  SimApp* phone = nullptr;
};

TEST_F(HerDevices, AnEncoderThatSheHasLeftIsDisconnectedOnceAndStaysOffTheAirWhenSheStops) {
  turn_to_phone();
  sim.run_for(10s);
  phone->stop();
  sim.run_for(60s);
  EXPECT_EQ(shown_since(battle), "obs phone");
  EXPECT_TRUE(obs.connected());
  EXPECT_EQ(obs.dials, 2);
}

TEST_F(HerDevices, NoBreakOfItsConnectionAndNoRestartGivesItTheSeatBack) {
  ASSERT_TRUE(comes_on(battle, "obs"));
  obs.switch_off();
  app("phone", battle);
  sim.run_for(100s);
  obs.dial();
  sim.run_for(5s);
  restart_ingests();
  start_stage(kill_leader(battle));
  sim.run_for(10s);
  EXPECT_TRUE(obs.connected());
  EXPECT_EQ(shown_since(battle), "obs phone");
  EXPECT_EQ(showing(battle), "phone");
}

TEST_F(HerDevices, ItStaysOffInALaterBattleOfAnotherShardThoughEveryIngestNodeRestartsInTheBreak) {
  turn_to_phone();
  end_battle(battle);
  obs.switch_off();
  sim.run_for(20min);
  const BattleId later = open_battle(false, 1);
  restart_ingests();
  obs.dial();
  sim.run_for(10s);
  EXPECT_EQ(shown_since(later), "");
  EXPECT_EQ(pick(later, &obs), Code::ok);
  EXPECT_TRUE(comes_on(later, "obs"));
}

TEST_F(HerDevices, AnEncoderThatSheTookOffTheAirInItsNodesOutageIsInNoVotingThatStartsLater) {
  for (const bool is_frozen : {false, true}) {
    const BattleId first = open_battle();
    const BattleId lobby = open_battle(true);
    must(first, command::NameNext{lobby});
    obs.switch_off();
    SimEncoder& camera = encoder("camera");
    ASSERT_TRUE(comes_on(lobby, "camera"));
    const NodeId node = camera.node;
    is_frozen ? sim.pause(node, true) : sim.isolate(node, true);
    sim.run_for(2s);
    ASSERT_EQ(pick(first, nullptr), Code::ok);
    const Time left = sim.now();
    sim.run_for(2s);
    must(first, command::TakeDown{});
    must(lobby, command::Start{});
    const BattleId other = open_battle();
    sim.run_for(1s);
    is_frozen ? sim.pause(node, false) : sim.isolate(node, false);
    sim.run_for(10s);
    EXPECT_EQ(shown_since(lobby, left) + shown_since(other, left), "") << is_frozen;
    camera.switch_off();
    for (const BattleId& id : {lobby, other}) must(id, command::TakeDown{});
  }
}

TEST_F(HerDevices, ABattleWhoseShardStaysSilentKeepsHerOutOfNoOtherForLong) {
  const BattleId lobby = open_battle(true, battle.shard.log);
  ASSERT_TRUE(comes_on(lobby, "obs"));
  BattleId other = open_battle(true);
  while (leader(other) == leader(battle)) other = open_battle(true, other.shard.log + 1);
  ASSERT_TRUE(comes_on(other, "obs"));
  for (const NodeId node : ingests) sim.block(node, leader(battle), true);
  sim.run_for(8s);
  EXPECT_TRUE(comes_on(other, "obs", 500ms));
  for (int later = 0; later < 2; ++later) {
    must(other, command::TakeDown{});
    sim.run_for(3s);
    other = open_battle(true, other.shard.log);
    EXPECT_TRUE(comes_on(other, "obs", 2s));
  }
}

TEST_F(HerDevices, ItIsStillLeftOnAnotherEveningAndOnlyANewTokenGoesOnAirByItself) {
  turn_to_phone();
  end_battle(battle);
  obs.switch_off();
  sim.run_for(2 * devices::kRemembered + 1min);
  restart_ingests();
  obs.dial();
  const BattleId later = open_battle(false, 1);
  sim.run_for(10s);
  EXPECT_EQ(shown_since(later), "");
  encoder("new");
  EXPECT_TRUE(comes_on(later, "new"));
}

TEST_F(HerDevices, OneThatWasAwayWhileSheFirstUsedAnAppIsStillLeftAfterBothDesksHaveRestarted) {
  ASSERT_TRUE(comes_on(battle, "obs"));
  obs.switch_off();
  end_battle(battle);
  sim.run_for(5s);
  restart_ingests();
  const BattleId second = open_battle(false, 1);
  app("phone", second);
  sim.run_for(5s);
  end_battle(second);
  restart_ingests();
  obs.dial();
  const BattleId third = open_battle(false, 0);
  sim.run_for(10s);
  EXPECT_EQ(shown_since(third), "");
}

TEST_F(HerDevices, OneThatWasAwayWhileSheWentLiveElsewhereHasBeenLeftToo) {
  ASSERT_TRUE(comes_on(battle, "obs"));
  obs.switch_off();
  end_battle(battle);
  const BattleId second = open_battle(false, 1);
  app("phone", second);
  sim.run_for(3s);
  end_battle(second);
  obs.dial();
  const BattleId third = open_battle(false, 0);
  sim.run_for(10s);
  EXPECT_EQ(shown_since(third), "");
}

TEST_F(HerDevices, ANewEncoderTakesOverBetweenTwoBattles) {
  ASSERT_TRUE(comes_on(battle, "obs"));
  end_battle(battle);
  encoder("larix");
  sim.run_for(10s);
  EXPECT_EQ(obs.dials, 2);
  const BattleId later = open_battle();
  sim.run_for(5s);
  EXPECT_EQ(shown_since(later), "larix");
}

TEST_F(HerDevices, APersonGivesTheSeatBackAndTheEncoderKeepsItThroughARedial) {
  turn_to_phone();
  sim.run_for(5s);
  ASSERT_EQ(pick(battle, &obs), Code::ok);
  EXPECT_TRUE(comes_on(battle, "obs", 2s));
  EXPECT_TRUE(phone->is_off());
  obs.break_connection();
  sim.run_for(2500ms);
  EXPECT_TRUE(comes_on(battle, "obs", 2s));
  end_battle(battle);
  EXPECT_TRUE(comes_on(open_battle(false, 1), "obs", 1s));
}

TEST_F(HerDevices, ALateCallUndoesNoLaterChoice) {
  turn_to_phone();
  sim.run_for(5s);
  const Reading seen = read_devices(battle);
  app("tablet", battle);
  ASSERT_TRUE(comes_on(battle, "tablet"));
  EXPECT_EQ(pick(battle, &obs, seen), Code::precondition_failed);
  EXPECT_EQ(pick(battle, nullptr, seen), Code::precondition_failed);

  const Reading again = read_devices(battle);
  EXPECT_EQ(pick(battle, &obs, again), Code::ok);
  EXPECT_EQ(pick(battle, &obs, again), Code::ok) << "a repeat";
  ASSERT_TRUE(comes_on(battle, "obs"));
  const Reading on_air = read_devices(battle);
  EXPECT_EQ(pick(battle, &obs, on_air), Code::ok);
  EXPECT_EQ(pick(battle, nullptr, on_air), Code::precondition_failed);
}

TEST_F(HerDevices, APersonTakesAllOffTheAirAtOnce) {
  ASSERT_TRUE(comes_on(battle, "obs"));
  ASSERT_EQ(pick(battle, nullptr), Code::ok);
  const Time off = sim.now();
  sim.run_for(300ms);
  EXPECT_EQ(showing(battle), "");
  sim.run_for(20s);
  EXPECT_EQ(shown_since(battle, off), "");
}

TEST_F(HerDevices, ASecondEncoderWithTheSameTokenIsASpareAlsoInTheNextBattle) {
  ASSERT_TRUE(comes_on(battle, "obs"));
  encoder("spare", token);
  sim.run_for(5s);
  end_battle(battle);
  EXPECT_EQ(shown_since(battle), "obs");
  const BattleId later = open_battle();
  sim.run_for(5s);
  obs.switch_off();
  EXPECT_TRUE(comes_on(later, "spare", 2s));
  EXPECT_EQ(shown_since(later), "obs spare");
}

TEST_F(HerDevices, OnceSheHasPickedOneOfTwoWithOneTokenTheOtherIsNoSpare) {
  ASSERT_TRUE(comes_on(battle, "obs"));
  SimEncoder& twin = encoder("twin", token);
  sim.run_for(3s);
  ASSERT_EQ(pick(battle, &twin), Code::ok);
  sim.run_for(10s);
  twin.switch_off();
  sim.run_for(10s);
  EXPECT_EQ(shown_since(battle), "obs twin");
}

TEST_F(HerDevices, ARedialTakesOverFromItsOwnSilentConnection) {
  ASSERT_TRUE(comes_on(battle, "obs"));
  obs.break_connection(/*silently=*/true);
  sim.run_for(2100ms);
  EXPECT_TRUE(comes_on(battle, "obs", 2s));
  end_battle(battle);
  EXPECT_TRUE(comes_on(open_battle(), "obs", 1s));
}

TEST_F(HerDevices, AStallOfHerEncoderGivesTheSeatToNoneThatSheHasLeft) {
  ASSERT_TRUE(comes_on(battle, "obs"));
  SimEncoder& chosen = encoder("srt", token, SenderProtocol::srt);
  sim.run_for(5s);
  chosen.stalled = true;
  sim.run_for(10s);
  chosen.stalled = false;
  EXPECT_TRUE(comes_on(battle, "srt"));
  EXPECT_EQ(shown_since(battle), "obs srt");
}

TEST_F(HerDevices, ADeviceThatSheTriesInALobbyLetsHerEncoderFinishOnlyTheVoting) {
  const BattleId tried = open_battle(true, 1);
  const BattleId other = open_battle(true, 0);
  ASSERT_TRUE(comes_on(tried, "obs"));
  app("phone", tried);
  sim.run_for(5s);
  EXPECT_EQ(showing(battle), "obs");
  EXPECT_EQ(showing(other), "");
  must(battle, command::Close{});
  sim.run_for(4s);
  EXPECT_EQ(showing(battle), "");
}

TEST_F(HerDevices, ANewEncoderTakesOverThoughTheLastBattlesClockWasAhead) {
  sim.step_wall_clock(leader(battle), 10min);
  turn_to_phone();
  sim.step_wall_clock(leader(battle), -10min);
  end_battle(battle);
  const BattleId later = open_battle(false, 1);
  encoder("larix");
  EXPECT_TRUE(comes_on(later, "larix"));
  app("tablet", later);
  sim.run_for(10s);
  EXPECT_EQ(shown_since(later), "larix tablet");
}

TEST_F(HerDevices, SoundAloneEndsWithTheOneBattleOfItsToken) {
  SimEncoder& radio = encoder("radio", new_token(battle));
  radio.has_camera = false;
  sim.run_for(5s);
  EXPECT_TRUE(radio.connected());
  must(battle, command::TakeDown{});
  EXPECT_TRUE(sim.run_until([&] { return !radio.connected(); }, 1500ms));
}

TEST_F(HerDevices, HerPictureGoesAtOnceWhenSheStopsOrIsBlankedAndAlsoFromTheRematch) {
  obs.switch_off();
  const BattleId next = open_battle(true, 1);
  must(battle, command::NameNext{next});
  phone = &app("phone", battle);
  must(battle, command::Close{});
  ASSERT_TRUE(comes_on(next, "phone"));
  must(battle, command::BlankHost{"host0"});
  sim.run_for(600ms);
  EXPECT_EQ(showing(next), "");

  must(battle, command::BlankHost{"host0", false});
  ASSERT_TRUE(comes_on(next, "phone"));
  phone->stop();
  sim.run_for(300ms);
  EXPECT_EQ(showing(battle), "");
  EXPECT_EQ(showing(next), "");
}

// After `displaced`, an app that has given up a slow start dials again with no `since`.
TEST_F(HerDevices, AnAppThatDialsAgainByItselfTakesTheSeatOnlyFromItself) {
  ASSERT_TRUE(comes_on(battle, "obs"));
  const auto dial = [&](uint64_t choice) -> TestHost& {
    return connect(battle, "host0", 0, {}, 0, 0, choice);
  };
  const uint64_t since = dial(7).started.value().since;
  EXPECT_EQ(dial(7).started.value().since, since);
  wait_for([&] { return obs.dials == 2 && !read_devices(battle).seat.offers.empty(); });
  sim.run_for(3s);
  ASSERT_EQ(pick(battle, &obs), Code::ok);
  EXPECT_FALSE(dial(7).started);
  EXPECT_TRUE(comes_on(battle, "obs"));

  EXPECT_TRUE(dial(8).started);
  EXPECT_TRUE(dial(9).started);
  EXPECT_FALSE(dial(8).started);
}

TEST_F(HerDevices, AnEncoderThatIsPickedRightAfterARedialKeepsTheSeatThroughTheNext) {
  turn_to_phone();
  sim.run_for(5s);
  obs.break_connection();
  obs.dial();
  sim.run_for(1500ms);
  ASSERT_EQ(pick(battle, &obs), Code::ok);
  ASSERT_TRUE(comes_on(battle, "obs"));
  obs.break_connection();
  sim.run_for(10s);
  EXPECT_EQ(showing(battle), "obs");
}

TEST_F(HerDevices, ASpareTakesOverInAStallAndTheFirstBecomesItsSpare) {
  ASSERT_TRUE(comes_on(battle, "obs"));
  SimEncoder& spare = encoder("spare", token);
  sim.run_for(5s);
  obs.stalled = true;
  EXPECT_TRUE(comes_on(battle, "spare", 5s));
  obs.stalled = false;
  sim.run_for(10s);
  spare.stalled = true;
  EXPECT_TRUE(comes_on(battle, "obs", 5s));
  EXPECT_EQ(shown_since(battle), "obs spare obs");
}

TEST(MergedDevices, AreTheSameInAnyOrderAndAfterAnyRepeat) {
  std::mt19937_64 rng(1);
  for (int round = 0; round < 1000; ++round) {
    std::array<Devices, 4> copies;
    for (Devices& copy : copies) {
      for (int news = 0; news < 3; ++news) {
        const KnownEncoder encoder{.id = rng() % 3,
                                   .picks = rng() % 2,
                                   .since = rng() % 4,
                                   .left = rng() % 2 == 0,
                                   .only_connection = rng() % 3};
        devices::merge(copy, {rng() % 4, {encoder}});
      }
    }
    Devices first;
    for (const Devices& copy : copies) devices::merge(first, copy);
    std::ranges::shuffle(copies, rng);
    Devices second = copies[1];
    for (const Devices& copy : copies) devices::merge(second, copy);
    ASSERT_EQ(first, second);
  }
}

// A host turns from device to device through a series of battles, while nodes and connections fail.
class Evening : public Studio, public testing::WithParamInterface<uint64_t> {
 protected:
  Evening() : Studio(GetParam(), 1 + GetParam() % 3) {}

  uint64_t draw(uint64_t below) { return sim.rng()() % below; }

  void note(const std::string& event) {
    story_ += fmt::format("{:.2f} {}\n", to_seconds(sim.now().time_since_epoch()), event);
  }

  // It begins within 2 s, and lasts up to 4 s.
  void plan_a_fault() {
    const Duration lasts = sim.between(0s, 4s);
    const NodeId node = ingests[draw(ingests.size())];
    const uint64_t kind = draw(6);
    const bool silently = draw(2) == 0;
    sim.after(sim.between(0s, 2s), [=, this] {
      note(fmt::format("fault {} of {} for {} ms, silently: {}", kind, sim.fleet().find(node)->name,
                       lasts / 1ms, silently));
      if (kind == 0) {
        for (SimEncoder* each : running_) each->break_connection(silently);
      } else if (kind <= 2) {
        for (const NodeId id : kind == 1 ? std::vector{node} : ingests) sim.crash(id, silently);
        sim.after(lasts, [=, this] {
          for (const NodeId id : kind == 1 ? std::vector{node} : ingests) start_ingest(id);
        });
      } else if (kind == 3) {
        sim.pause(node, true);
        sim.after(lasts, [=, this] { sim.pause(node, false); });
      } else if (kind == 4) {
        sim.isolate(node, true);
        sim.after(lasts, [=, this] { sim.isolate(node, false); });
      } else {
        sim.after(lasts, [this, dead = kill_leader(battles_.back())] { start_stage(dead); });
      }
    });
  }

  // All others have lost the seat once she is seen on that device.
  void turn_to(const std::string& device) {
    note("she turns to " + device);
    turns_.push_back({device, sim.now()});
    chosen_ = device;
    if (!device.empty()) {
      ASSERT_TRUE(comes_on(battles_.back(), device, 20s)) << story_;
    }
    turns_.back().done = sim.now();
  }

  void act() {
    const std::string name = "device" + std::to_string(turns_.size());
    const uint64_t kind = draw(6);
    // She reads her page and taps at a calm moment. A fault that follows may still meet the call's effects.
    SimEncoder* picked = kind == 2 && !running_.empty() ? running_[draw(running_.size())] : nullptr;
    if ((picked != nullptr || kind == 3) && pick(battles_.back(), picked) == Code::ok) {
      plan_a_fault();
      return turn_to(picked != nullptr ? picked->name : "");
    }
    plan_a_fault();
    sim.run_for(sim.between(0s, 2s));
    if (kind == 0) {
      if (running_.size() == 3) std::exchange(running_[draw(3)], nullptr)->switch_off();
      std::erase(running_, nullptr);
      running_.push_back(&encoder(name, {}, draw(2) == 0 ? SenderProtocol::rtmp : SenderProtocol::srt));
      turn_to(name);
    } else if (kind == 1) {
      app_ = &app(name, battles_.back());
      turn_to(name);
    }
  }

  void change_battle() {
    note("the battle ends");
    end_battle(battles_.back());
    plan_a_fault();
    const Duration pause = sim.between(0s, 6s);
    sim.run_for(pause);
    note("the next begins");
    battles_.push_back(open_battle(draw(2) == 0));
    sim.run_for(sim.between(0s, 3s));
    if (app_ != nullptr) app_->feed(battles_.back());
  }

  void play() {
    battles_.push_back(open_battle());
    for (int round = 0; round < 12 && !HasFailure(); ++round) {
      draw(4) == 0 ? change_battle() : act();
      sim.run_for(12s);
      if (!chosen_.empty()) {
        EXPECT_TRUE(comes_on(battles_.back(), chosen_, 5s)) << story_;
      }
    }
    for (const BattleId& battle : battles_) {
      for (const Frame& frame : frames(battle))
        ASSERT_TRUE(was_hers(frame)) << frame.device << " at " << frame.made_us << "\n" << story_;
    }
  }

 private:
  struct Turn {
    std::string device;
    Time began;
    Time done = kNever;
  };

  bool was_hers(const Frame& frame) const {
    for (size_t turn = 0; turn < turns_.size(); ++turn) {
      const Time until = turn + 1 < turns_.size() ? turns_[turn + 1].done : kNever;
      if (turns_[turn].device == frame.device && turns_[turn].began <= frame.made() && frame.made() <= until)
        return true;
    }
    return false;
  }

  std::vector<BattleId> battles_;
  std::vector<SimEncoder*> running_;
  SimApp* app_ = nullptr;
  std::string chosen_;
  std::vector<Turn> turns_;
  std::string story_;
};

TEST_P(Evening, ShowsOnlyTheDeviceThatSheChoseLastAndShowsThatAgainAfterEachFault) { play(); }

uint64_t evenings() {
  const char* wanted = getenv("DUELCAST_DEVICE_SEEDS");
  return wanted != nullptr ? std::stoull(wanted) : 24;
}

INSTANTIATE_TEST_SUITE_P(HerDevices, Evening, testing::Range<uint64_t>(0, evenings()));

}  // namespace
}  // namespace duelcast::test
