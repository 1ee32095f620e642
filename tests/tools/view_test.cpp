#include "demo/view.h"

#include <gmock/gmock.h>

#include <boost/algorithm/string/replace.hpp>

#include "demo/terminal.h"

namespace duelcast::tools {
namespace {

// Each colour becomes a | in front of its text.
std::vector<std::string> uncoloured(std::vector<std::string> lines) {
  for (std::string& line : lines) {
    for (int colour = 41; colour <= 46; ++colour)
      boost::replace_all(line, "\x1b[97;" + std::to_string(colour) + "m", "|");
    boost::replace_all(line, "\x1b[0m", "");
  }
  return lines;
}

View three_hosts(Layout layout) {
  View view{.layout = layout,
            .header = {.index = 9,
                       .countdown = 20,
                       .seating = {0, 1, 2, kNoHost, kNoHost, kNoHost},
                       .counts = {0, 1023, 7}},
            .names = {"Ana", "Bo"}};
  view.media.segment_ms = 500;
  const auto tiles = synthetic::empty_frame(layout, view.header).tiles;
  view.tiles.assign(tiles.begin(), tiles.end());
  view.tiles[0].state = TileState::live;
  return view;
}

TEST(View, OnlyTheBattlesListNamesAWinner) {
  View view = three_hosts({kGridFocus, 1});
  view.header.phase = Phase::result;
  EXPECT_THAT(describe_view(view), testing::Not(testing::HasSubstr("Winner")));
  view.winners = only_host(0);
  EXPECT_THAT(describe_view(view), testing::HasSubstr("Winner: Ana"));
  view.header.seating[0] = kNoHost;
  EXPECT_THAT(describe_view(view), testing::HasSubstr("Winner: Ana"));
  view.winners = only_host(0) | only_host(2);
  EXPECT_THAT(describe_view(view), testing::HasSubstr("a tie"));
}

TEST(View, AnInexactResultHasNoWinner) {
  View view = three_hosts({kGridFocus, 1});
  view.header.phase = Phase::result;
  view.header.flags |= CutHeader::kInexact;
  view.winners = only_host(1);
  EXPECT_THAT(describe_view(view), testing::HasSubstr("Votes missing. Ahead: Bo"));
}

TEST(View, TheBigTileStandsAboveTheSmallOnes) {
  EXPECT_THAT(uncoloured(draw_view(three_hosts({seat_focus(1), 1}), 36, 12)),
              testing::ElementsAre("0:10   seat1.portrait1, segment 9   ",    //
                                   "0 Ana    | 0                         ",   //
                                   "1 Bo     |       1,023               ",   //
                                   "2 host 2 |  7                        ",   //
                                   "|                                    ",   //
                                   "|                                    ",   //
                                   "|                 Bo                 ",   //
                                   "|               live 0               ",   //
                                   "|                                    ",   //
                                   "|                                    ",   //
                                   "|       Ana        |      host 2      ",  //
                                   "|     no video     |     no video     "));
}

TEST(View, ABridgeKeepsTheLayoutAndNamesItself) {
  View view = three_hosts({seat_focus(1), 1});
  view.bridge = true;
  EXPECT_EQ(describe_view(view),
            "9 seat1.portrait1 0:10 | Bo 1,023 (bridge) | Ana 0 (bridge) | host 2 7 (bridge)");
}

TEST(View, ATinyTerminalLosesTheTilesFirst) {
  EXPECT_EQ(draw_view(three_hosts({pair_focus(5, 0), 4}), 3, 2).size(), 4);
}

TEST(Terminal, TextIsFittedByItsWidthAndCannotControlTheTerminal) {
  EXPECT_EQ(fitted("小明小明", 5), "小明 ");
  EXPECT_EQ(fitted("e\u0301", 3, true), " e\u0301 ");
  EXPECT_EQ(printable("a\x1b[2J\r\n\xc2\x9b\xff"
                      "b"),
            "a[2Jb");
}

}  // namespace
}  // namespace duelcast::tools
