#include <set>

#include "common/media/h264/backdrop.h"
#include "common/media/h264/bridge.h"
#include "common/media/h264/font.h"
#include "common/media/h264/logo.h"
#include "common/media/h264/panel.h"
#include "common/media/h264/scaler.h"
#include "common/media/h264/typeface.h"
#include "common/media/scoreboard.h"
#include "video.h"

namespace duelcast::h264 {
namespace {

Cut roster(size_t hosts) { return cut_of(kVideo, std::vector<Bytes>(hosts)); }

std::string backdrop_of(const Cut& cut, Layout layout = {0, 1}) {
  return pixels_of(draw_backdrop(cut, layout.size, place_tiles(layout, cut.header)));
}

TEST(Geometry, TilesCoverEverythingBelowThePanelOnce) {
  for (size_t hosts = 1; hosts <= kSeats; ++hosts) {
    for (size_t number = 0; number < kFocuses * kSizes; ++number) {
      const Layout layout{static_cast<Focus>(number / kSizes), static_cast<Size>(number % kSizes)};
      std::vector<Rect> rects = {panel_bounds(layout.size)};
      for (const PlacedTile& tile : place_tiles(layout, roster(hosts).header)) {
        rects.push_back(tile.strip);
        if (!tile.inset) rects.push_back(tile.picture);
      }
      int area = 0;
      for (const Rect& a : rects) {
        ASSERT_GE(std::min(a.width, a.height), 16);
        area += a.width * a.height;
        for (const Rect& b : rects) {
          ASSERT_TRUE(&a == &b || a.x >= b.x + b.width || b.x >= a.x + a.width || a.y >= b.y + b.height ||
                      b.y >= a.y + a.height);
        }
      }
      const Rect bounds = picture_bounds(layout.size);
      ASSERT_EQ(area, bounds.width * bounds.height) << to_string(layout);
    }
  }
}

TEST(Geometry, TheExampleInTheDocsHolds) {
  const auto tiles = place_tiles({seat_focus(1), 1}, roster(4).header);
  EXPECT_EQ(tiles[0].picture, (Rect{0, 106, 360, 384}));
  EXPECT_EQ(tiles[2].seat, 2);
  EXPECT_EQ(tiles[2].strip, (Rect{120, 624, 120, 16}));
}

TEST(Geometry, FollowingTheLeadShowsTheBestHostOfTheBestTeam) {
  Cut cut = roster(4);
  cut.teams = {{"Odd", 0b1010}, {"Even", 0b0101}};
  const auto big = [&] { return drawn_tiles(cut, {kLeaderFocus, 1})[0].seat; };
  cut.header.counts = {40, 29, 0, 30};
  EXPECT_EQ(big(), 3);
  cut.header.seating[3] = kNoHost;
  EXPECT_EQ(big(), 1);
  cut.header.counts = {30, 20, 10, 20};
  EXPECT_EQ(big(), 0);
  // Mixers of the last release must make the same bytes.
  cut.header.counts = {40, 29, 0, 30};
  cut.media.codec_version = 6;
  EXPECT_EQ(big(), 0);
}

TEST(Geometry, EveryTileShowsAtLeastHalfOfAnUprightOrATurnedPhone) {
  for (size_t number = 0; number < kSeats * kFocuses * kSizes; ++number) {
    const Layout layout{static_cast<Focus>(number / kSizes % kFocuses), static_cast<Size>(number % kSizes)};
    for (const PlacedTile& tile : place_tiles(layout, roster(1 + number / kSizes / kFocuses).header)) {
      for (const Rect phone : {Rect{0, 0, 720, 1280}, Rect{0, 0, 1280, 720}}) {
        const Rect place = fitted_in(tile.picture, phone);
        const double stretch = 1.0 * place.width * phone.height / (place.height * phone.width);
        ASSERT_GE(std::min(stretch, 1 / stretch), 0.5) << to_string(layout);
      }
    }
  }
}

TEST(Scaler, AnyRatioGivesTheSamePixelsWithAndWithoutSimd) {
  const Picture source = noise(722, 402, 1);
  const auto scaled = [&](int width, int height) {
    const Picture target = Picture::allocate(width, height);
    scale_to_fill(source, target);
    return pixels_of(target) + pixels_of(halved(target));
  };
  for (int width = 16; width < 1000; width += 74) {
    for (const int height : {18, 300, 402, 604}) {
      EXPECT_TRUE(is_alike_on_every_cpu([&] { return scaled(width, height); })) << width << "x" << height;
    }
  }
}

TEST(Scaler, EveryWidthNearItsVectorsLimitsGivesTheSamePixels) {
  for (const int from : {30, 32, 62, 64, 66, 126, 128, 130, 258}) {
    const Picture source = noise(from, 22, from);
    for (int to = 2; to < 3 * from; to += 2) {
      const Picture target = Picture::allocate(to, 2 + to % 30);
      const auto scaled = [&] {
        stretch(source, target);
        return pixels_of(target) + (to >= 4 && target.height() >= 4 ? pixels_of(halved(target)) : "");
      };
      EXPECT_TRUE(is_alike_on_every_cpu(scaled)) << from << " to " << to;
    }
  }
}

TEST(Scaler, ItKeepsTheCentreAndTheShape) {
  const Picture source = Picture::allocate(400, 100);
  source.fill(kBlack);
  source.part({150, 0, 50, 50}).fill(kWhite);
  const Picture target = Picture::allocate(150, 150);
  scale_to_fill(source, target);
  const Plane& luma = target.planes[0];
  EXPECT_EQ(luma.row(0)[0], kWhite[0]);
  EXPECT_EQ(luma.row(73)[73], kWhite[0]);
  EXPECT_EQ(luma.row(73)[76], kBlack[0]);
  EXPECT_EQ(luma.row(76)[73], kBlack[0]);
}

TEST(Font, EveryScriptHasItsOwnGlyphs) {
  std::set<Dots> lines;
  for (const char* name : {"A", "Я", "明", "小", "ก", "अ", "🎤", "🎸", "e", "e\u0301"})
    lines.insert(typeset(name));
  EXPECT_EQ(lines.size(), 10);
}

TEST(Font, HebrewRunsFromTheRightAndArabicJoins) {
  Dots expected = typeset("ב");
  std::ranges::copy(typeset("א"), std::back_inserter(expected));
  EXPECT_EQ(typeset("אב"), expected);
  EXPECT_EQ(typeset("سم"), typeset("\ufeb3\ufee2"));
}

TEST(Font, ControlsAndBrokenBytesAreLeftOut) {
  EXPECT_EQ(typeset("A\n\x1b\xff\u200d\ufe0fz"), typeset("Az"));
  EXPECT_TRUE(typeset("\u0301\u200d").empty());
}

TEST(Typeface, ANameLooksTheSameHoweverAKeyboardSpellsIt) {
  EXPECT_EQ(set_line("Zoe\u0308 Vie\u0323\u0302t", 16), set_line("Zo\u00eb Vi\u1ec7t", 16));
  EXPECT_EQ(set_line("\u1112\u1161\u11ab", 16), set_line("한", 16));
  EXPECT_EQ(set_line("A\n\xff\u200b👍\U0001f3fd\ufe0f", 16), set_line("A👍", 16));
  // Letters join, and a non-joiner parts them.
  EXPECT_LT(set_line("क्ष", 16).width, set_line("क", 16).width + set_line("ष", 16).width);
  EXPECT_NE(set_line("می\u200cخ", 16), set_line("میخ", 16));
}

TEST(Typeface, ALongNameLosesItsEndInEitherDirection) {
  EXPECT_EQ(set_line("Alexandra", 16, set_line("Alex…", 16).width), set_line("Alex…", 16));
  EXPECT_EQ(set_line("אבגדהוזחט", 16, set_line("אבגד…", 16).width), set_line("אבגד…", 16));
}

TEST(Panel, OnlyTheLeadersCardIsLitAndNoBarShrinksWhenHostsCome) {
  for (Size size = 0; size < kSizes; ++size) {
    for (const auto& counts : {std::vector<uint64_t>{51, 49}, {10'000, 100'000}}) {
      Cut cut = roster(2);
      cut.header.counts = counts;
      const Picture picture = size == 0 ? play(cut, {kGridFocus, size}) : draw_backdrop(cut, size, {});
      for (Seat seat = 0; seat < 2; ++seat) {
        const Rect card = panel_parts(size, cut.header.seating).cards[seat];
        EXPECT_EQ(looks_like(picture, card.x + card.width - 16, card.y + 8, kSeatColours[seat]),
                  counts[seat] > counts[1 - seat]);
        EXPECT_EQ(panel_parts(size, roster(6).header.seating).cards[seat].width, card.width);
      }
    }
  }
}

TEST(Logo, IsDecodedOnceAndCharged) {
  Cut cut = cut_of(kVideo, std::vector<Bytes>(2));
  const Duration without = find_codec(kVideo)->decode_cost(cut);
  cut.style.logo = small_logo();
  EXPECT_GT(find_codec(kVideo)->decode_cost(cut), without);
  EXPECT_EQ(Logo::cached(cut.style.logo.view()), Logo::cached(small_logo().view()));
}

TEST(Scoreboard, TheMarginIsInWordsAndARemovedHostCannotWin) {
  Cut cut = roster(3);
  const auto margin = [&](std::vector<uint64_t> counts) {
    cut.header.counts = std::move(counts);
    cut.winners = with_most(cut.header.counts, ~cut.removed);
    const Lead lead = lead_in(cut);
    return (lead.leader ? name_of(cut, *lead.leader) : "") + margin_text(cut.header, lead);
  };
  EXPECT_EQ(margin({0, 0, 0}), "No votes yet");
  EXPECT_EQ(margin({49, 51, 3}), "Host 1 leads by 2");
  EXPECT_EQ(margin({100'000, 0, 10'000}), "Host 0 leads by 10×");
  EXPECT_EQ(margin({7, 9, 9}), "Level at 9");
  cut.header.phase = Phase::result;
  cut.removed = 0b100;
  cut.header.seating[2] = kNoHost;
  EXPECT_EQ(margin({7, 9, 90}), "Host 1 wins by 2");
  cut.header.flags = CutHeader::kInexact;
  EXPECT_EQ(margin({7, 9, 0}), "Host 1 ahead by 2");
  EXPECT_EQ(clock_text(cut.media, cut.header), "Votes missing");
}

TEST(Scoreboard, AResultGoesByTheListOfWinnersAndNotByThePoints) {
  Cut cut = roster(3);
  cut.header.phase = Phase::result;
  cut.header.counts = {7, 9, 8};
  const auto words = [&](HostSet winners) {
    cut.winners = winners;
    const Lead lead = lead_in(cut);
    return status_text(cut.media, cut.header, lead, [&](HostNumber host) { return name_of(cut, host); }) +
           " /" + margin_text(cut.header, lead);
  };
  EXPECT_EQ(words(0b010), "Winner: Host 1 / wins by 1");
  EXPECT_EQ(words(0b001), "Winner: Host 0 / wins");
  EXPECT_EQ(words(0), "No winner /No winner");
}

TEST(Scoreboard, AMarginIsOverEverySideThatHasACard) {
  Cut cut = roster(3);
  const auto headline = [&](Phase phase, HostSet out) {
    cut.header.phase = phase;
    cut.removed = out;
    cut.winners = in_front(cut.header.counts, ~out, cut.teams);
    const Lead lead = lead_in(cut);
    return name_of(cut, lead.leader.value()) + margin_text(cut.header, lead);
  };
  // Those who forfeit keep their seats.
  cut.header.counts = {900, 700, 650};
  EXPECT_EQ(headline(Phase::result, 0b001), "Host 1 wins");
  EXPECT_EQ(headline(Phase::result, 0b010), "Host 0 wins by 200");
  cut.header.seating[0] = kNoHost;
  EXPECT_EQ(headline(Phase::voting, 0b001), "Host 1 leads by 50");
  cut.header.seating[2] = kNoHost;
  EXPECT_EQ(headline(Phase::result, 0b101), "Host 1 wins");
  cut.teams = {{"Red", 0b101}, {"Blue", 0b010}};
  EXPECT_EQ(headline(Phase::result, 0b101), "Blue wins");
  EXPECT_EQ(headline(Phase::voting, 0b101), "Blue");
  EXPECT_EQ(headline(Phase::result, 0b010), "Red wins by 850");
}

TEST(Scoreboard, AWinnerWhoHasLeftKeepsHerNameAndHerCard) {
  Cut cut = roster(2);
  cut.header.phase = Phase::result;
  cut.header.counts = {7, 9};
  cut.header.seating[1] = kNoHost;
  cut.winners = only_host(1);
  cut.name_absent([](HostNumber /*host*/) { return "Bo"; });
  const auto has_card = [&] {
    const Picture picture = draw_backdrop(cut, 1, {});
    const std::string card = pixels_of(picture.part(panel_parts(1, cut.header.seating).cards[1]));
    return std::set(card.begin(), card.end()).size() > 3;
  };
  EXPECT_EQ(name_of(cut, 1), "Bo");
  EXPECT_TRUE(has_card());
}

TEST(Scoreboard, ABridgeNamesTheWinnerThatThePanelCrowns) {
  Cut cut = roster(2);
  cut.header.phase = Phase::result;
  cut.header.counts = {7, 9};
  cut.winners = only_host(1);
  const std::string with_her = pixels_of(draw_bridge(cut, 1, {}));
  cut.removed = only_host(1);
  EXPECT_EQ(pixels_of(draw_bridge(cut, 1, {})), with_her);
  cut.winners = only_host(0);
  EXPECT_NE(pixels_of(draw_bridge(cut, 1, {})), with_her);
}

TEST(Backdrop, LongNamesAndHugeCountsFitEverySize) {
  Cut cut = roster(6);
  for (Tile& tile : cut.tiles) tile.name = std::string(5000, 'W');
  cut.header.counts = {UINT64_MAX, 0, 1, 2, 3, 4};
  cut.header.phase = Phase::result;
  for (Size size = 0; size < kSizes; ++size) EXPECT_FALSE(backdrop_of(cut, {seat_focus(0), size}).empty());
}

TEST(Panel, ShowsTheLastDigitOfAnyScore) {
  for (Size size = 0; size < kSizes; ++size) {
    for (const uint64_t points : {888'888ULL, 12'884'901'888ULL, 888'888'888'888'888ULL}) {
      Cut cut = roster(2);
      cut.header.counts = {points + 5, points};
      const std::string before = backdrop_of(cut, {0, size});
      cut.header.counts = {points + 6, points + 1};
      EXPECT_TRUE(backdrop_of(cut, {0, size}) != before) << points << " at " << size_name(size);
    }
  }
}

TEST(Backdrop, EveryFactChangesThePicture) {
  Cut cut = roster(2);
  std::set<std::string> pictures = {backdrop_of(cut)};
  const auto changes = [&](auto& fact, const auto& value) {
    fact = value;
    return pictures.insert(backdrop_of(cut)).second;
  };
  EXPECT_TRUE(changes(cut.header.counts[1], 101));
  EXPECT_TRUE(changes(cut.header.countdown, 88));
  EXPECT_TRUE(changes(cut.header.flags, CutHeader::kStale));
  EXPECT_TRUE(changes(cut.tiles[0].name, "Ana"));
  EXPECT_TRUE(changes(cut.header.phase, Phase::counting));
  EXPECT_TRUE(changes(cut.header.phase, Phase::result));
  EXPECT_TRUE(changes(cut.header.flags, CutHeader::kInexact));
  EXPECT_TRUE(changes(cut.tiles[1].muted, true));
  EXPECT_TRUE(changes(cut.header.flags, CutHeader::kLost));
}

TEST(Scoreboard, ABarOnlyGrowsAndStaysInItsBox) {
  int last = 0;
  for (uint64_t points = 0; points < UINT64_MAX / 2; points += 1 + points / 500) {
    ASSERT_GE(bar_length(points, 1000), last);
    last = bar_length(points, 1000);
  }
  EXPECT_EQ(bar_length(0, 1000), 0);
  EXPECT_EQ(bar_length(UINT64_MAX, 1000), 1000);
}

TEST(Scoreboard, TheStatusFollowsTheBattle) {
  const auto status = [](const CutHeader& header) {
    const Cut cut{
        .media = {.segment_ms = 500}, .header = header, .winners = with_most(header.counts, ~HostSet{0})};
    return status_text(cut.media, header, lead_in(cut),
                       [](HostNumber host) { return "host " + std::to_string(host); });
  };
  EXPECT_EQ(status({.countdown = 121}), "1:01");
  EXPECT_EQ(status({.flags = CutHeader::kStale}), "0:00 (votes delayed)");
  EXPECT_EQ(status({.flags = CutHeader::kStale | CutHeader::kClockStopped, .countdown = 8}),
            "0:04 (clock stopped)");
  EXPECT_EQ(status({.phase = Phase::counting}), "Counting");
  EXPECT_EQ(status({.phase = Phase::result, .counts = {5, 9, 8}}), "Winner: host 1");
  // Bridges show these words, so others need a new codec version.
  const CutHeader inexact{.phase = Phase::result, .flags = CutHeader::kInexact, .counts = {5, 9}};
  EXPECT_EQ(status(inexact), "Votes missing. Ahead: host 1");
  EXPECT_EQ(status({.phase = Phase::result, .counts = {9, 9, 8}}), "Result: a tie");
  EXPECT_EQ(status({.phase = Phase::result, .flags = CutHeader::kLost, .counts = {1, 2}}),
            "No result: votes were lost");
  EXPECT_EQ(points_text(1'002'003), "1,002,003");
}

}  // namespace
}  // namespace duelcast::h264
