#include <gmock/gmock.h>

#include "contracts/protocol/frame.h"
#include "front/peer.h"
#include "front/refusal.h"

namespace duelcast::test {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using testing::Pair;
using From = FrameReader::From;

auto read_in_pieces(std::string bytes, size_t piece, From from = From::client, size_t limit = 100'000) {
  FrameReader reader(from);
  std::vector<std::pair<Opcode, std::string>> messages;
  for (size_t at = 0; at < bytes.size(); at += piece) {
    std::span<char> input(&bytes[at], std::min(piece, bytes.size() - at));
    while (const auto message = reader.next(input, limit))
      messages.emplace_back(message->opcode, message->payload);
    EXPECT_TRUE(input.empty());
  }
  return messages;
}

TEST(FrameReader, ReadsTheMaskedExampleOfTheRfc) {
  EXPECT_THAT(read_in_pieces("\x81\x85\x37\xfa\x21\x3d\x7f\x9f\x4d\x51\x58", 100),
              ElementsAre(Pair(Opcode::text, "Hello")));
}

TEST(FrameReader, GivesTheSameMessagesHoweverTheBytesAreCut) {
  for (const size_t size : {0, 1, 125, 126, 65'535, 65'536}) {
    std::string payload(size, 0);
    for (size_t at = 0; at < size; ++at) payload[at] = static_cast<char>(at * 7);
    std::string unmasked;
    protocol::append_frame(unmasked, payload);
    protocol::append_frame(unmasked, "next");
    const auto expected = ElementsAre(Pair(Opcode::binary, payload), Pair(Opcode::binary, "next"));
    for (const size_t piece : {1, 2, 3, 13, 1000, 100'000}) {
      EXPECT_THAT(read_in_pieces(client_frame(payload) + client_frame("next"), piece), expected);
      EXPECT_THAT(read_in_pieces(unmasked, piece, From::server), expected);
    }
  }
}

TEST(FrameReader, JoinsFragmentsAroundControlFrames) {
  const std::string bytes = client_frame("du", 0x02) + client_frame("a", 0x89) + client_frame("", 0x00) +
                            client_frame("b", 0x89) + client_frame("el", 0x80) + client_frame("cast");
  for (size_t piece = 1; piece <= bytes.size(); ++piece) {
    EXPECT_THAT(read_in_pieces(bytes, piece),
                ElementsAre(Pair(Opcode::ping, "a"), Pair(Opcode::ping, "b"), Pair(Opcode::binary, "duel"),
                            Pair(Opcode::binary, "cast")));
  }
}

TEST(FrameReader, NamesWhatIsWrongWithAFrame) {
  const std::vector<std::pair<std::string, std::string>> cases = {
      {client_frame("x", 0xc2), "reserved bit"},
      {client_frame("x", 0x83), "unknown opcode"},
      {client_frame("x", 0x8b), "unknown opcode"},
      {"\x82\x01x", "must mask"},
      {client_frame("x", 0x09), "control frame"},
      {client_frame(std::string(126, 'x'), 0x89), "control frame"},
      {client_frame("x", 0x80), "out of order"},
      {client_frame("x", 0x02) + client_frame("y"), "out of order"},
      {client_frame(std::string(201, 'x')).substr(0, 8), "too_large: a message may have at most 200"},
      {client_frame(std::string(150, 'x'), 0x02) + client_frame(std::string(51, 'x'), 0x80), "too_large"},
      {client_frame("x", 0x02) + "\x80" + std::string(13, '\xff'), "too_large"},
  };
  for (const auto& [bytes, cause] : cases) {
    for (const size_t piece : {1, 1000}) {
      EXPECT_THAT(refusal_of([&, &bytes = bytes] { read_in_pieces(bytes, piece, From::client, 200); }),
                  HasSubstr(cause));
    }
  }
}

}  // namespace
}  // namespace duelcast::test
