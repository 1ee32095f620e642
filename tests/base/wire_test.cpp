#include "base/wire.h"

#include <gtest/gtest.h>

#include <map>

#include "contracts/model/cut.h"
#include "contracts/protocol/frame.h"

namespace duelcast {
namespace {

using namespace std::string_literals;

struct Sample {
  uint16_t fixed = 0;
  uint64_t varint = 0;
  std::optional<std::string> text;
  std::variant<uint8_t, Bytes> choice;
  std::map<uint8_t, bool> flags;

  bool operator==(const Sample&) const = default;
};

Sample sample() { return {0x0102, 300, "hi", Bytes("x"), {{7, true}}}; }

TEST(Wire, EncodesAsDocumented) {
  const std::string expected = "\x02\x01\xac\x02\x01\x02hi\x01\x01x\x01\x07\x01"s;
  EXPECT_EQ(wire::encode(sample()), expected);
  EXPECT_EQ(wire::decode<Sample>(expected + "a later field"), sample());
}

struct Grown {
  uint8_t first = 0;
  wire::Until<9, uint8_t> retired;
  wire::Since<9> since9;
  uint8_t added = 7;
};

TEST(Wire, AStructGainsAndLosesFieldsWithItsFormat) {
  const std::vector<Grown> two{{.first = 1, .retired = {2}, .added = 3}, {.first = 4, .retired = {5}}};
  EXPECT_EQ(wire::encode_in(9, two), "\x02\x01\x03\x04\x07");
  const std::string old = wire::encode_in(8, two);
  EXPECT_EQ(old, "\x02\x01\x02\x04\x05");
  const auto read = wire::Reader(old).in_format(8).get<std::vector<Grown>>();
  EXPECT_EQ(read.at(0).retired.value, 2);
  EXPECT_EQ(read.at(0).added, 7);
  EXPECT_EQ(read.at(1).first, 4);
}

struct Later {
  static constexpr Format kSince = 9;
};

TEST(Wire, AFormatLacksLaterAlternatives) {
  using Choice = std::variant<uint8_t, Later>;
  const std::string later = wire::encode(Choice{Later{}});
  EXPECT_EQ(wire::decode<Choice>(later).index(), 1);
  EXPECT_THROW(wire::Reader(later).in_format(8).get<Choice>(), Refusal);
}

TEST(Wire, CarriesAStructOfManyFields) {
  struct Wide {
    uint8_t a, b, c, d, e, f, g, h, i, j, k, l, m, n, o, p, q, r, s, t, u, v, w, x, y, z;
  };
  const std::string letters = "abcdefghijklmnopqrstuvwxyz";
  EXPECT_EQ(wire::decode<Wide>(letters).z, 'z');
  EXPECT_EQ(wire::encode(wire::decode<Wide>(letters)), letters);
}

TEST(Wire, RefusesEveryTruncation) {
  const std::string whole = wire::encode(sample());
  for (size_t size = 0; size < whole.size(); ++size) {
    EXPECT_THROW(wire::decode<Sample>(whole.substr(0, size)), Refusal) << size;
  }
}

TEST(Wire, RefusesACountLargerThanTheMessage) {
  EXPECT_THROW(wire::decode<std::vector<VoteId>>(wire::encode(uint64_t{1} << 60U)), Refusal);
}

TEST(Wire, CarriesABattleAndACut) {
  Battle battle{
      .spec = {.hosts = {{"ana", "Ana", "room"}}}, .hosts = {{{"ana"}, 3}}, .next = BattleId{{1, 2, 3}, 4}};
  const auto copy = wire::decode<Battle>(wire::encode(battle));
  EXPECT_EQ(copy.spec, battle.spec);
  EXPECT_EQ(copy.next, battle.next);
  EXPECT_EQ(copy.hosts[0].seat, 3);

  Cut cut{.header = {.index = 9, .counts = {1, 2}}};
  cut.tiles[5].chunk = Bytes("frames");
  EXPECT_EQ(wire::decode<Cut>(wire::encode(cut)).tiles[5].chunk.view(), "frames");
}

TEST(Wire, AVoteAnswerTakesEightBytesFramed) {
  EXPECT_EQ(protocol::framed(protocol::VoteAnswers{{{5, {Verdict::counted, 1}}}}),
            "\x82\x06\x17\x01\x05\0\0\x01"s);
}

}  // namespace
}  // namespace duelcast
