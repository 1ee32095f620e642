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
