// An encoder's own stream on its way through an ingest node and a stage. DUELCAST_PASSING_SEEDS=N plays that
// many random battles.
#include "common/media/tracks.h"
#include "stage/studio.h"

namespace duelcast::test {
namespace {

class Passing : public Studio {
 protected:
  explicit Passing(uint64_t seed = 1, Format format = kFormat) : Studio(seed, 1, format) { obs.group = 8; }

  bool is_passed() {
    if (cuts(battle).empty()) return false;
    const Tile& tile = newest(battle).tiles[0];
    return tile.state == TileState::live && showing_of(tile.chunk.view());
  }
  bool passes_within(Duration limit) {
    sim.run_for(1s);
    return sim.run_until([this] { return is_passed(); }, limit);
  }
  double transcoded(const std::string& why) {
    return sim.node(ingests[0]).metrics().value("ingest_chunks_transcoded_total{why=\"" + why + "\"}");
  }

  void blank_for(Duration time) {
    must(battle, command::BlankHost{"host0"});
    const Time from = sim.now();
    sim.run_for(time);
    blanked.emplace_back(from, sim.now());
    must(battle, command::BlankHost{"host0", false});
  }

  // Every tile can be decoded from what its cut has, and needs nothing of a private time.
  void check_cuts() {
    for (const Frame& frame : frames(battle)) {
      for (const auto& [from, until] : blanked) ASSERT_FALSE(frame.made() > from && frame.made() < until);
    }
    for (const auto& seen : cuts(battle)) {
      const Tile& tile = seen.cut->tiles[0];
      if (tile.chunk.empty() || !link_of(seen.cut->media, tile.chunk.view()).follows) continue;
      ASSERT_FALSE(tile.earlier.empty());
      ASSERT_TRUE(link_of(seen.cut->media, tile.earlier[0].view()).has_key);
      const Frame shown = frame_in(tile.chunk);
      uint64_t beat = shown.beat - tile.earlier.size();
      for (const Bytes& chunk : tile.earlier) ASSERT_EQ(frame_in(chunk).beat, beat++);
      const Time oldest = frame_in(tile.earlier[0]).made();
      ASSERT_GE(oldest, created);
      for (const auto& [from, until] : blanked)
        ASSERT_FALSE(oldest < until && shown.made() > until) << seen.cut->header.index;
    }
  }

  SimEncoder& obs = encoder("obs");
  const Time created = sim.now();
  const BattleId battle = open_battle(true);
  std::vector<std::pair<Time, Time>> blanked;
};

TEST_F(Passing, BeginsAtHerNextKeyframeAndOutlastsTheStagesLeader) {
  ASSERT_TRUE(passes_within(4s));
  const double before = transcoded("keyframe");
  kill_leader(battle);
  sim.run_for(5s);
  EXPECT_TRUE(is_passed());
  EXPECT_EQ(transcoded("keyframe"), before);
  check_cuts();
}

TEST_F(Passing, StopsWhileSheIsBlanked) {
  ASSERT_TRUE(passes_within(4s));
  blank_for(5s);
  EXPECT_GE(transcoded("blanked"), 18);
  EXPECT_TRUE(comes_on(battle, "obs", 2s));
  EXPECT_TRUE(passes_within(3s));
  check_cuts();
}

TEST_F(Passing, ShowsNoChunkOfABlankedTimeThatIsOnItsWayAtTheUnblanking) {
  ASSERT_TRUE(passes_within(4s));
  for (Duration time = 1s; time < 1250ms; time += 10ms) {
    blank_for(time);
    ASSERT_TRUE(comes_on(battle, "obs", 2s));
  }
  check_cuts();
}

TEST_F(Passing, NeedsShortGroupsForASecondMixer) {
  obs.group = 33;
  ASSERT_TRUE(passes_within(10s));
  mixers[1]->source.follow(battle);
  sim.run_for(2s);
  EXPECT_FALSE(passes_within(20s));
  obs.group = 8;
  EXPECT_TRUE(passes_within(3s));
}

TEST_F(Passing, IsTriedEverMoreRarelyIfAMixerCannotDecodeIt) {
  size_t tries = 0;
  for (const Time end = sim.now() + 200s; sim.run_until([this] { return is_passed(); }, end - sim.now());
       ++tries) {
    mixers[0]->source.wish({.battle = battle, .damaged = 1});
    ASSERT_TRUE(sim.run_until([this] { return !is_passed(); }, 1500ms));
    mixers[0]->source.wish({.battle = battle});
  }
  EXPECT_EQ(tries, 3);
  EXPECT_GT(transcoded("undecodable"), 700);
}

TEST(TranscodedShare, FallsAtHerFirstPassedChunkAndRisesAgainIfSheIsTranscoded) {
  ingest::TranscodedShare share;
  for (int chunk = 0; chunk < 10; ++chunk) share.note(false);
  EXPECT_EQ(share.value(), 1);
  share.note(true);
  EXPECT_EQ(share.value(), 0);
  for (int chunk = 0; chunk < 100; ++chunk) share.note(false);
  EXPECT_GT(share.value(), 0.9);
}

class PassingInAnUpgrade : public Passing {
 protected:
  PassingInAnUpgrade() : Passing(1, 10) {}
};

TEST_F(PassingInAnUpgrade, IsNotForABattleOfTheLastFormat) {
  ASSERT_TRUE(comes_on(battle, "obs", 5s));
  for (const auto& [id, member] : sim.fleet().members()) sim.node(id).raise_format(11);
  EXPECT_FALSE(passes_within(10s));
  EXPECT_GT(transcoded("old_battle"), 40);
}

class PassingUnderFaults : public Passing, public testing::WithParamInterface<uint64_t> {
 protected:
  PassingUnderFaults() : Passing(GetParam()) {}

  void hold_up(NodeId id, Duration time) {
    sim.pause(id, true);
    sim.run_for(time);
    sim.pause(id, false);
  }

  void strike() {
    const Duration time = sim.between(1ms, sim.rng()() % 2 == 0 ? 300ms : 4s);
    switch (sim.rng()() % 6) {
      case 0:
        return blank_for(time);
      case 1:
        return hold_up(leader(battle), time);
      case 2:
        return hold_up(ingests[0], time);
      case 3:
        return hold_up(mixers[0]->node.id(), time);
      case 4:
        return obs.break_connection();
      default:
        const NodeId dead = kill_leader(battle);
        sim.run_for(time);
        start_stage(dead);
    }
  }
};

TEST_P(PassingUnderFaults, ShowsNothingPrivateOrBrokenAndComesBack) {
  for (int turn = 0; turn < 12; ++turn) {
    ASSERT_TRUE(passes_within(10s)) << turn;
    sim.run_for(sim.between(0s, 2s));
    strike();
    wait_for([&] { return settled(sim, kStageCell); });
  }
  check_cuts();
}

uint64_t seeds() {
  const char* given = std::getenv("DUELCAST_PASSING_SEEDS");
  return given != nullptr ? std::stoul(given) : 8;
}

INSTANTIATE_TEST_SUITE_P(Seeds, PassingUnderFaults, testing::Range<uint64_t>(1, 1 + seeds()));

}  // namespace
}  // namespace duelcast::test
