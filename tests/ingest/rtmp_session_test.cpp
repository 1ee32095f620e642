#include "ingest/ports/rtmp_session.h"

#include <gmock/gmock.h>

#include <random>

namespace duelcast::ingest {
namespace {

using namespace std::string_literals;
using testing::HasSubstr;

std::string number(uint64_t value, size_t bytes) {
  std::string text;
  while (bytes-- > 0) text += static_cast<char>(value >> 8 * bytes);
  return text;
}

std::string text(const std::string& value) { return "\2" + number(value.size(), 2) + value; }

// With a whole header, on chunk stream 3 or 4.
std::string message(uint8_t type, const std::string& body, uint32_t time = 0, size_t chunk_size = 128) {
  const char id = type == 20 ? 3 : 4;
  const std::string long_time = time >= 0xffffff ? number(time, 4) : "";
  std::string bytes = id + number(std::min(time, 0xffffffU), 3) + number(body.size(), 3) + number(type, 1) +
                      number(0, 4) + long_time;
  for (size_t at = 0; at < body.size(); at += chunk_size)
    bytes += (at > 0 ? static_cast<char>(0xc0 | id) + long_time : "") + body.substr(at, chunk_size);
  return bytes;
}

std::string command(const std::string& name, const std::string& rest = "\5") {
  return message(20, text(name) + '\0' + number(0x3ff0'0000'0000'0000, 8) + rest);
}

const std::string kHandshake = "\3" + std::string(3072, 'x');
const std::string kOpening =
    command("connect") + command("createStream") + command("publish", "\5" + text(std::string(200, 'k')));

std::string tag(uint8_t type, const std::string& body, uint32_t time) {
  return number(type, 1) + number(body.size(), 3) + number(time, 3) + number(time >> 24, 1) + number(0, 3) +
         body + number(11 + body.size(), 4);
}

struct Server : RtmpSession::Listener {
  void on_publish(std::string_view given) override { key = given; }
  void on_flv(std::string_view bytes) override { flv += bytes; }
  void on_unpublish() override { key = flv = ""; }
  void on_pong() override { ++pongs; }

  // The refusal's message, or "".
  std::string take(std::string_view bytes, size_t piece = SIZE_MAX) {
    try {
      for (; !bytes.empty(); bytes.remove_prefix(std::min(piece, bytes.size())))
        session.receive(bytes.substr(0, piece));
      return "";
    } catch (const Refusal& refusal) {
      session.refuse(refusal.error());
      return refusal.what();
    }
  }

  RtmpSession session{*this};
  std::string key;
  std::string flv;
  int pongs = 0;
};

const std::string kFrame = "\x17" + std::string(299, 'v');
const std::string kSound = "\xaf" + std::string(9, 's');
// Every form of header, a chunk stream with a long ID, a new chunk size and timestamps beyond 24 bits.
const std::string kMedia = message(9, kFrame, 0x1000000) + message(1, number(4096, 4)) +
                           message(8, kSound, 5) + "\x44\0\0\x15\0\0\x0a\x08"s + kSound + "\x84\0\0\x16"s +
                           kSound + "\xc4" + kSound + "\1\x10\x20" + message(9, kFrame, 7, 4096).substr(1);

TEST(RtmpSession, GivesTheKeyAndTheSameFlvHoweverTheBytesAreCut) {
  const std::string whole = kHandshake + kOpening + kMedia;
  for (const size_t piece : {size_t{1}, size_t{7}, size_t{1500}, SIZE_MAX}) {
    Server server;
    ASSERT_EQ(server.take(whole, piece), "");
    EXPECT_EQ(server.key, std::string(200, 'k'));
    EXPECT_EQ(server.flv.substr(13), tag(9, kFrame, 0x1000000) + tag(8, kSound, 5) + tag(8, kSound, 26) +
                                         tag(8, kSound, 48) + tag(8, kSound, 70) + tag(9, kFrame, 7));
    EXPECT_THAT(server.session.take_output(), HasSubstr("NetStream.Publish.Start"));
  }
}

TEST(RtmpSession, MistakesAreNamed) {
  const std::pair<std::string, std::string> cases[] = {
      {"GET / HTTP/1.1\r\n", "does not speak RTMP"},
      {kHandshake + message(9, kFrame), "before the stream key"},
      {kHandshake + message(18, std::string(20'000, 0)), "too large"},
      {kHandshake + command("play"), "watch at an edge"},
      {kHandshake + message(1, number(0, 4)), "cannot be empty"},
      {kHandshake + kOpening + kOpening, "one stream"},
      {kHandshake + kOpening + message(9, "\x90hvc1"), "the codec hvc1"}};
  for (const auto& [bytes, cause] : cases) EXPECT_THAT(Server().take(bytes), HasSubstr(cause));
}

TEST(RtmpSession, AsksToMoveOnTheConnectionsOwnStream) {
  Server server;
  ASSERT_EQ(server.take(kHandshake + kOpening), "");
  EXPECT_THAT(server.session.take_output(), HasSubstr("capsEx\0\x3f\xf0"s));
  server.session.ask_to_move();
  const std::string request = server.session.take_output();
  EXPECT_THAT(request, HasSubstr(number(20, 1) + number(0, 4) + text("onStatus") + std::string(9, 0) + "\5"));
  EXPECT_THAT(request, HasSubstr("level" + text("status")));
  EXPECT_THAT(request, HasSubstr("code" + text("NetConnection.Connect.ReconnectRequest")));
}

TEST(RtmpSession, FurtherTracksAreLeftOut) {
  Server server;
  ASSERT_EQ(server.take(kHandshake + kOpening + message(8, "\x95\1mp4a\1call") + message(8, kSound)), "");
  EXPECT_EQ(server.flv.substr(13), tag(8, kSound, 0));
}

TEST(RtmpSession, DescriptionsOfSpeakersAndColoursAreLeftOut) {
  Server server;
  const std::string descriptions = message(8, "\x94mp4a\1\6\0\0\0\x3f"s) + message(9, "\xd4" + "avc1"s);
  ASSERT_EQ(server.take(kHandshake + kOpening + descriptions + message(8, kSound)), "");
  EXPECT_EQ(server.flv.substr(13), tag(8, kSound, 0));
}

TEST(RtmpSession, AStreamThatHasEndedMakesWayForAnother) {
  for (const char* ending : {"FCUnpublish", "closeStream", "deleteStream"}) {
    Server server;
    ASSERT_EQ(server.take(kHandshake + kOpening + command(ending) + message(8, kSound)), "");
    EXPECT_EQ(server.key + server.flv, "");
    ASSERT_EQ(server.take(command("publish", "\5" + text("second")) + message(8, kSound)), "");
    EXPECT_EQ(server.key, "second");
    EXPECT_EQ(server.flv.substr(13), tag(8, kSound, 0));
  }
}

TEST(RtmpSession, OnlyAPublishersPongCounts) {
  Server server;
  const std::string pong = message(4, "\0\7time"s);
  ASSERT_EQ(server.take(kHandshake + pong + kOpening + pong), "");
  EXPECT_EQ(server.pongs, 1);
}

// It counts most under the sanitizers. DUELCAST_FUZZ_RUNS sets another number of runs.
TEST(RtmpSession, DamagedBytesGiveWholeTagsOrARefusal) {
  const char* runs = std::getenv("DUELCAST_FUZZ_RUNS");
  const std::string whole = kOpening + kMedia + message(2, number(4, 4)) + message(4, "\0\6abcd"s) + kMedia;
  std::mt19937_64 random(1);
  std::set<std::string> refusals;
  for (int run = runs != nullptr ? std::stoi(runs) : 30'000; run > 0; --run) {
    std::string bytes = whole;
    for (size_t edits = 1 + random() % 6; edits > 0; --edits) {
      const size_t at = random() % bytes.size();
      const size_t length = random() % 20;
      if (random() % 2 == 0) {
        bytes[at] = static_cast<char>(random() % 2 == 0 ? random() : random() % 24);
      } else {
        bytes.replace(at, random() % 2 * length,
                      whole.substr(random() % whole.size(), random() % 2 * length));
      }
    }
    Server server;
    Server piecemeal;
    const std::string refusal = server.take(kHandshake + bytes);
    ASSERT_EQ(piecemeal.take(kHandshake + bytes, 1 + random() % 300), refusal);
    ASSERT_EQ(piecemeal.flv, server.flv);
    size_t at = server.flv.empty() ? 0 : 13;
    while (at < server.flv.size()) {
      const auto byte = [&](size_t offset) { return static_cast<uint8_t>(server.flv.at(at + offset)); };
      at += 15 + (byte(1) << 16 | byte(2) << 8 | byte(3));
    }
    ASSERT_EQ(at, server.flv.size());
    refusals.insert(refusal);
  }
  EXPECT_GT(refusals.size(), 8);
}

}  // namespace
}  // namespace duelcast::ingest
