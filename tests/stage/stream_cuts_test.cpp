// How the chunks of a stream reach the mixers.
#include "base/wire.h"
#include "common/battles/known_chunks.h"
#include "common/media/h264/test_stream.h"
#include "common/media/tracks.h"
#include "stage/rig.h"

namespace duelcast::test {
namespace {

class StreamCuts : public StageTest {
 protected:
  StreamCuts() {
    sim.tap = [this](NodeId /*from*/, NodeId to, const Bytes& message) {
      for (const Bytes& chunk : host.sent)
        copies[to] += message.view().find(chunk.view()) != message.view().npos;
    };
  }

  // Every sixth has a keyframe.
  void send(size_t count, bool at_once = false) {
    for (; count > 0; --count) {
      const ChunkLink link{.follows = !host.sent.empty(), .has_key = host.sent.size() % 6 == 0};
      host.send_chunk([&](std::string& bytes) {
        auto tracks = wire::decode<std::vector<Track>>(Bytes::copy(bytes));
        tracks.push_back({TrackKind::showing, Bytes(wire::encode(Showing{link, {0}}))});
        bytes = wire::encode(tracks);
      });
      if (!at_once) sim.run_for(host.started->media.segment());
    }
  }

  // Gives the number of its chunk.
  size_t expect_whole(const Cut& cut) {
    const size_t number = std::ranges::find(host.sent, cut.tiles[0].chunk) - host.sent.begin();
    EXPECT_EQ(cut.tiles[0].earlier, h264::tile_of_stream(cut.media, host.sent, number).earlier) << number;
    return number;
  }

  const BattleId id = create();
  TestHost& host = connect(id, "host0");
  // By node, the chunks that have reached it.
  std::map<NodeId, size_t> copies;
};

TEST_F(StreamCuts, BringEachChunkOnceThoughItIsSkippedHeldOrFetched) {
  send(8);
  send(4, true);
  sim.run_for(4 * host.started->media.segment());
  for (int round = 0; round < 8; ++round) {
    send(1);
    mixers[0]->source.fetch(id, newest(id).header.index - 1);
  }
  sim.run_for(1s);
  EXPECT_THAT(states(id, 0), testing::HasSubstr("LH"));
  EXPECT_LT(live_chunks(id, 0).size(), host.sent.size());
  for (const auto& seen : cuts(id)) {
    if (seen.cut->tiles[0].state != TileState::placeholder) expect_whole(*seen.cut);
  }
  ASSERT_EQ(mixers[0]->fetched.size(), 8);
  for (const CutPtr& cut : mixers[0]->fetched) expect_whole(*cut);
  EXPECT_EQ(copies[mixers[0]->node.id()], host.sent.size());
}

TEST_F(StreamCuts, BringAllFromTheAnchorOnToANewFollowerAndFromANewLeader) {
  send(10);
  mixers[1]->source.follow(id);
  wait_for([&] { return !mixers[1]->live[id].empty(); });
  EXPECT_GE(expect_whole(*mixers[1]->live[id][0].cut), 8);
  kill_leader(id);
  send(12);
  EXPECT_GE(expect_whole(newest(id)), 20);
  for (const auto& seen : mixers[1]->live[id]) {
    if (seen.cut->tiles[0].state != TileState::placeholder) expect_whole(*seen.cut);
  }
}

TEST_F(StreamCuts, HaveNoChunkOfABlankedHost) {
  send(4);
  must(id, command::BlankHost{"host0"});
  sim.run_for(1s);
  const Tile& tile = newest(id).tiles[0];
  EXPECT_EQ(tile.state, TileState::blanked);
  EXPECT_TRUE(tile.chunk.empty() && tile.earlier.empty());
}

TEST(KnownChunks, AMixerThatLacksOneSaysSo) {
  Cut whole;
  whole.tiles[2] = {.chunk = Bytes::copy("b"), .earlier = {Bytes::copy("a")}, .numbers = {4, 7}};
  stage::SentChunks sent;
  stage::ReceivedChunks received;
  const auto next = [&] {
    Cut cut = whole;
    sent.leave_out_known(cut);
    return cut;
  };
  Cut missed = next();
  Cut bare = next();
  EXPECT_FALSE(received.complete(bare));
  EXPECT_TRUE(received.complete(missed));
  EXPECT_TRUE(received.complete(bare));
  EXPECT_EQ(bare.tiles[2].earlier, whole.tiles[2].earlier);
}

}  // namespace
}  // namespace duelcast::test
