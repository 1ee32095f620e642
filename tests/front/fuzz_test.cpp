// Mutated requests and messages, sent to a working edge.
#include "common/media/synthetic/frames.h"
#include "contracts/protocol/messages.h"
#include "front/door.h"
#include "support/fuzzer.h"

namespace duelcast::test {
namespace {

using protocol::encode;

class DoorFuzz : public Door {
 protected:
  // The pong shows that the edge has taken the message. A Goodbye throws.
  void deliver(Peer& peer, const std::string& message) {
    peer.send(client_frame(message) + client_frame("", 0x89));
    for (Received received = peer.message(); received.opcode != Opcode::pong; received = peer.message()) {
      if (received.payload.starts_with(protocol::Goodbye::kType)) throw Refusal(Code::malformed, "Goodbye");
    }
    sim.run_for(100ms);
  }

  // Each mutant follows the opening message, on a connection of its own.
  void fuzz_socket(const std::string& path, const std::string& credential, const std::string& opening,
                   std::vector<std::string> samples) {
    fuzz(std::move(samples), 300, [&](const std::string& input) {
      Peer peer = open_socket(path, credential);
      deliver(peer, opening);
      deliver(peer, input);
    });
  }

  void TearDown() override {
    EXPECT_EQ(ok("GET", create()).at("phase"), "voting") << "the fleet still works";
  }

  const std::string battle =
      create(R"("voting_s": 86400, "media": {"rungs_kbit": [10, 10, 10, 10], "fps": 6, "mix_cpu_ms": 0})");
  const BattleId id = id_of(battle);
};

TEST_F(DoorFuzz, HttpRequests) {
  const std::string vote = R"({"id": "00112233445566778899aabbccddeeff", "host": "bo", "points": 5})";
  const std::vector<std::string> samples = {
      request_text("POST", battle + "/votes", kKey, vote),
      request_text("PUT", battle + "/hosts/c%C3%A9", kKey, R"({"name": "C", "room": "c"})"),
      request_text("GET", battle + "/segments/seat1.portrait2/newest", kKey),
      request_text("GET", std::string("/v1/battles?limit=2&cursor=&token=") + kKey),
      "POST /v1/battle-ids?token=" + std::string(kKey) +
          " HTTP/1.1\r\nTransfer-Encoding: chunked\r\n\r\n2\r\n{}\r\n0\r\n\r\n",
  };
  fuzz(samples, 1500, [&](const std::string& input) {
    Peer peer(loop, door->endpoint());
    peer.send(input);
    peer.stop_sending();
    const std::string response = peer.rest();
    if (response.empty()) throw Refusal(Code::malformed, "the request never ended");
    EXPECT_THAT(response, testing::StartsWith("HTTP/1.1 "));
    if (!response.starts_with("HTTP/1.1 200")) throw Refusal(Code::malformed, response);
  });
}

TEST_F(DoorFuzz, ViewerMessages) {
  const std::string join = encode(protocol::Join{1, id, {1, 2}});
  fuzz_socket("/v1/watch", token({.room = "ana"}), join,
              {join, encode(protocol::Join{2, id, {2, protocol::kAutoSize}, 1, 5}),
               encode(protocol::Switch{3, {7, 1}, 4}), encode(protocol::CastVote{5, id, {6, 7}, 1}),
               encode(protocol::Leave{})});
}

TEST_F(DoorFuzz, HostMessages) {
  const Media media{.fps = 6, .rung_bits_per_s = {10'000, 10'000, 10'000, 10'000}};
  fuzz_socket("/v1/feed", token({id, "", "ana"}), encode(protocol::StartFeed{id}),
              {encode(protocol::Chunk{1, synthetic::make_chunk(media, 0, 0, 3, 1).chunk})});
}

TEST_F(DoorFuzz, BulkVotes) {
  const std::string batch =
      encode(protocol::BulkVotes{1, {{id, {{1, 2}, {3, 4}}, {0, 1}, {5, 0}}, {id, {{5, 6}}, {1}}}});
  fuzz_socket("/v1/votes", kKey, batch, {batch});
}

}  // namespace
}  // namespace duelcast::test
