#include <gmock/gmock.h>

#include <set>

#include "base/error.h"
#include "contracts/model/battle.h"

namespace duelcast {
namespace {

using testing::ElementsAre;

TEST(Layouts, SixHostsHave296AndTheLeaderFocusAddsEight) {
  std::set<std::string> names;
  for (Focus focus = 0; focus < kFocuses; ++focus) {
    for (Size size = 0; size < kSizes; ++size) {
      const Layout layout{focus, size};
      EXPECT_EQ(parse_layout(to_string(layout)), layout);
      names.insert(to_string(layout));
    }
  }
  EXPECT_EQ(names.size(), 296 + 8);
  EXPECT_EQ(focus_name(pair_focus(5, 4)), "pair5-4");
  EXPECT_THROW(parse_layout("pair2-2.portrait0"), Refusal);
}

TEST(Layouts, BigTilesComeFirstEvenIfTheirSeatsAreEmpty) {
  const Seating seating{0, kNoHost, 2, 4, kNoHost, kNoHost};
  const std::vector<uint64_t> counts{5, 99, 7, 0, 7};
  EXPECT_THAT(tile_seats(kGridFocus, seating, counts), ElementsAre(0, 2, 3));
  EXPECT_THAT(tile_seats(pair_focus(3, 1), seating, counts), ElementsAre(3, 1, 0, 2));
  EXPECT_THAT(tile_seats(kLeaderFocus, seating, counts), ElementsAre(2, 0, 3));
}

TEST(Layouts, ABattleOffersOnlyUsedSeatsAndAllowedSizes) {
  const Battle battle{.spec = {.sizes = 0b0110}, .seats_used = 0b011};
  EXPECT_TRUE(offers(battle, {pair_focus(1, 0), 2}));
  EXPECT_FALSE(offers(battle, {seat_focus(2), 2}));
  EXPECT_FALSE(offers(battle, {kGridFocus, 3}));
  EXPECT_FALSE(offers(battle, {200, 2}));
}

TEST(Ids, AVoteIdReadsTheSameAsHexAndAsAUuidInEitherCase) {
  const VoteId id = parse_vote_id("00112233445566778899aabbccddeeff");
  EXPECT_EQ(parse_vote_id("00112233-4455-6677-8899-AABBCCDDEEFF"), id);
  EXPECT_EQ(to_string(id), "00112233445566778899aabbccddeeff");
  for (const char* bad :
       {"", "0011", "00112233445566778899aabbccddeeff00", "g0112233445566778899aabbccddeeff"}) {
    EXPECT_THROW(parse_vote_id(bad), Refusal) << bad;
  }
}

}  // namespace
}  // namespace duelcast
