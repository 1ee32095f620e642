// A busy leader copies its chunks on the log's beat.
#include "stage/member_messages.h"
#include "stage/rig.h"

namespace duelcast::test {
namespace {

constexpr Duration kLogBeat = deadline::kStageBatch;

class ChunkBeat : public StageTest {
 protected:
  // Battles of six hosts under one leader. Their chunks come evenly, four a second from each.
  void feed(size_t count) {
    BattleSpec spec = small_spec(6);
    spec.media.segment_ms = 250;
    while (battles.size() < count) {
      const BattleId id = create(spec);
      if (battles.empty() || leader(id) == leader(battles[0])) battles.push_back(id);
    }
    for (const BattleId& id : battles) {
      for (const auto& host : spec.hosts) connect(id, host.id);
    }
    for (TestHost& host : hosts) {
      stream(host);
      sim.run_for(spec.media.segment() / std::ssize(hosts));
    }
    sim.run_for(1s);
    sim.tap = [this, source = leader(battles[0])](NodeId from, NodeId /*to*/, const Bytes& message) {
      const uint16_t type = type_in(message);
      if (from == source && type == stage::ChunkCopies::kType) sendings.insert(sim.now());
    };
    sim.run_for(2s);
  }

  // Of each host's last four chunks that are answered.
  Duration longest_answer() const {
    Duration longest{};
    for (const TestHost& host : hosts) {
      EXPECT_GE(host.answers.size() + 1, host.sent.size());
      for (size_t back = 1; back <= 4; ++back) {
        const size_t chunk = host.answers.size() - back;
        EXPECT_EQ(host.answers[chunk].code, Code::ok);
        longest = std::max(longest, *(host.heard_at.end() - back) - host.sent_at[chunk]);
      }
    }
    return longest;
  }

  std::vector<BattleId> battles;
  std::set<Time> sendings;
};

TEST_F(ChunkBeat, AQuietLeaderCopiesEachChunkAtOnce) {
  feed(2);
  EXPECT_EQ(sendings.size(), 2 * 6 * 8);
  EXPECT_LT(longest_answer(), 2 * kLogBeat);
}

TEST_F(ChunkBeat, ABusyLeaderCopiesOnceABeatAndEveryChunkMakesItsCut) {
  feed(16);
  EXPECT_EQ(sendings.size(), 2s / kLogBeat);
  EXPECT_LT(longest_answer(), 3 * kLogBeat);
  for (const BattleId& id : battles) {
    for (Seat seat = 0; seat < 6; ++seat) EXPECT_THAT(states(id, seat), testing::EndsWith("LLLLLLLL"));
  }
}

TEST_F(ChunkBeat, ChunksThatWaitForTheBeatOutliveTheirLeader) {
  feed(16);
  sim.run_for(kLogBeat - (sim.now() - *sendings.rbegin()) + kLogBeat - 1ms);
  kill_leader(battles[0]);
  for (TestHost& host : hosts) host.streaming = false;
  sim.run_for(3s);
  for (size_t place = 0; const TestHost& host : hosts) {
    ASSERT_EQ(host.answers.size(), host.sent.size());
    EXPECT_EQ(host.answers.back().code, Code::ok);
    EXPECT_TRUE(live_chunks(battles[place / 6], place % 6).back() == host.sent.back()) << place;
    ++place;
  }
}

}  // namespace
}  // namespace duelcast::test
