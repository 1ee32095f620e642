// What a stage does with chunks that need earlier ones.
#include "base/wire.h"
#include "common/media/tracks.h"
#include "stage/rig.h"
#include "stage/state/timeline.h"

namespace duelcast::test {
namespace {

constexpr ChunkLink kKey{.has_key = true};
constexpr ChunkLink kFollows{.follows = true};
constexpr ChunkLink kFollowsWithKey{.follows = true, .has_key = true};

class Streams : public StageTest {
 protected:
  void send_now(ChunkLink link) {
    host.send_chunk([&](std::string& bytes) {
      auto tracks = wire::decode<std::vector<Track>>(Bytes::copy(bytes));
      if (link.in_stream()) tracks.push_back({TrackKind::showing, Bytes(wire::encode(Showing{link, {0}}))});
      bytes = wire::encode(tracks);
    });
  }

  // Gives the answer to the last.
  Code send(ChunkLink link, size_t count = 1) {
    for (; count > 0; --count) {
      send_now(link);
      sim.run_for(host.started->media.segment());
    }
    wait_for([&] { return !host.answers.empty() && host.answers.back().number + 1 == host.sent.size(); });
    return host.answers.back().code;
  }

  // The numbers of her newest chunk and of those that it needs, as a still gets them.
  std::vector<size_t> newest_with_earlier() {
    std::optional<StageClient::Ruling> ruling;
    edges[0]->client.run(id, command::Read{.chunk_of = "host0"}, {}, [&](const auto& got) { ruling = got; });
    wait_for([&] { return ruling.has_value(); });
    ruling->earlier.push_back(ruling->chunk);
    std::vector<size_t> numbers;
    for (const Bytes& chunk : ruling->earlier)
      numbers.push_back(std::ranges::find(host.sent, chunk) - host.sent.begin());
    return numbers;
  }

  const BattleId id = create();
  TestHost& host = connect(id, "host0");
};

using testing::ElementsAre;

TEST_F(Streams, AChunkNeedsAllFromTheLastEarlierKeyframeOn) {
  EXPECT_EQ(send(kFollows), Code::needs_key);
  ASSERT_EQ(send(kKey), Code::ok);
  ASSERT_EQ(send(kFollows, 2), Code::ok);
  ASSERT_EQ(send(kFollowsWithKey), Code::ok);
  EXPECT_THAT(newest_with_earlier(), ElementsAre(1, 2, 3, 4));
  ASSERT_EQ(send(kFollows), Code::ok);
  EXPECT_THAT(newest_with_earlier(), ElementsAre(4, 5));
  ASSERT_EQ(send({}), Code::ok);
  EXPECT_THAT(newest_with_earlier(), ElementsAre(6));
  EXPECT_EQ(send(kFollows), Code::needs_key);
}

TEST_F(Streams, NoChunkFollowsAGap) {
  ASSERT_EQ(send(kKey), Code::ok);
  host.sent.emplace_back();
  EXPECT_EQ(send(kFollows), Code::needs_key);
  EXPECT_EQ(send(kFollowsWithKey), Code::needs_key);
  EXPECT_EQ(send(kFollows), Code::needs_key);
  EXPECT_EQ(send(kKey), Code::ok);
  EXPECT_EQ(send(kFollows), Code::ok);
}

TEST_F(Streams, ChunksThatNoCutShowsAreKept) {
  ASSERT_EQ(send(kKey), Code::ok);
  for (int burst = 0; burst < 3; ++burst) send_now(kFollows);
  ASSERT_EQ(send(kFollows), Code::ok);
  sim.run_for(1s);
  EXPECT_LT(live_chunks(id, 0).size(), 5);
  EXPECT_THAT(newest_with_earlier(), ElementsAre(0, 1, 2, 3, 4));
}

TEST_F(Streams, NoChunkFollowsOneFromBeforeHerUnblanking) {
  ASSERT_EQ(send(kKey), Code::ok);
  must(id, command::BlankHost{"host0"});
  EXPECT_EQ(send(kFollows), Code::needs_key);
  EXPECT_EQ(send(kKey), Code::ok);
  EXPECT_THAT(newest_with_earlier(), ElementsAre(2));
  // No cut need fall between this chunk and the unblanking.
  send_now(kKey);
  wait_for([&] { return host.answers.size() == 4; });
  must(id, command::BlankHost{"host0", false});
  EXPECT_EQ(send(kFollows), Code::needs_key);
}

TEST_F(Streams, NoChunkNeedsMoreThanTenSeconds) {
  ASSERT_EQ(send(kKey), Code::ok);
  const size_t most = host.started->media.most_earlier();
  ASSERT_EQ(send(kFollows, most), Code::ok);
  EXPECT_EQ(newest_with_earlier().size(), most + 1);
  EXPECT_EQ(send(kFollows), Code::needs_key);
}

TEST_F(Streams, GoOnUnderANewLeader) {
  ASSERT_EQ(send(kKey), Code::ok);
  ASSERT_EQ(send(kFollows), Code::ok);
  kill_leader(id);
  EXPECT_EQ(send(kFollows, 6), Code::ok);
  EXPECT_THAT(newest_with_earlier(), ElementsAre(0, 1, 2, 3, 4, 5, 6, 7));
}

TEST(StreamTimeline, KeepsAStreamBackToTheOldestCutsAnchor) {
  Battle battle{.hosts = {{.seat = 0}}};
  stage::Timeline timeline{.window = 4};
  for (uint64_t chunk = 1; chunk <= 100; ++chunk) {
    const ChunkLink link = chunk > 60 ? ChunkLink() : ChunkLink{chunk > 1, chunk % 8 == 1};
    ASSERT_EQ(timeline.add_chunk(battle.hosts[0], battle.spec.media, chunk, {chunk}, link), Code::ok);
    timeline.cut(battle, {.index = chunk}, 0);
    const uint64_t oldest = timeline.cuts.begin()->second.chunks[0];
    const uint64_t anchor = oldest == 1 || oldest > 60 ? oldest : (oldest - 2) / 8 * 8 + 1;
    ASSERT_EQ(timeline.chunks.begin()->first, anchor) << chunk;
    ASSERT_EQ(timeline.chunks.size(), chunk + 1 - anchor);
    ASSERT_EQ(timeline.earlier(oldest).size(), oldest - anchor);
  }
  EXPECT_TRUE(timeline.streamed.empty());
}

// Its shard saves no snapshot while it keeps a chunk that the snapshot has left out.
TEST(StreamTimeline, KeepsNothingOfAStreamThatHasStopped) {
  Battle battle{.hosts = {{.seat = 0}}};
  stage::Timeline timeline{.window = 4};
  ASSERT_EQ(timeline.add_chunk(battle.hosts[0], battle.spec.media, 1, {1}, kKey), Code::ok);
  ASSERT_EQ(timeline.add_chunk(battle.hosts[0], battle.spec.media, 2, {2}, kFollows), Code::ok);
  for (Index index = 0; index < 20; ++index) timeline.cut(battle, {.index = index}, 0);
  EXPECT_FALSE(timeline.keeps_any_up_to(0, timeline.last_chunk));
  EXPECT_EQ(timeline.add_chunk(battle.hosts[0], battle.spec.media, 3, {3}, kFollows), Code::needs_key);
}

TEST(StreamTimeline, LosesWithAChunkAllThatNeedIt) {
  Battle battle{.hosts = {{.seat = 0}}};
  stage::Timeline timeline{.window = 4};
  const auto add = [&](uint64_t chunk, ChunkLink link) {
    return timeline.add_chunk(battle.hosts[0], battle.spec.media, chunk, {chunk}, link);
  };
  for (uint64_t chunk = 1; chunk <= 4; ++chunk) ASSERT_EQ(add(chunk, chunk == 1 ? kKey : kFollows), Code::ok);
  timeline.cut(battle, {.index = 0}, 0);
  timeline.lose(timeline.loss_of(0, 2));
  timeline.cut(battle, {.index = 1}, 0);
  EXPECT_EQ(timeline.cuts.at(1).states[0], TileState::placeholder);
  EXPECT_EQ(add(5, kFollows), Code::needs_key);
}

}  // namespace
}  // namespace duelcast::test
