// The score can be read in every frame, whatever the hosts send.
#include <fmt/format.h>

#include <cmath>

#include "common/media/h264/backdrop.h"
#include "common/media/h264/chunk.h"
#include "common/media/h264/scaler.h"
#include "video.h"

namespace duelcast::h264 {
namespace {

// Below this, digits cannot be told apart.
constexpr double kLegibleDecibels = 25;

// Six hosts whose every frame is new coloured noise.
Cut restless_cut(Effort effort) {
  const Media media{.codec = CodecKind::h264};
  Clip pictures;
  for (int k = 0; k < 7; ++k) stretch(noise(8, 14, k), pictures.emplace_back(Picture::allocate(96, 160)));
  Cut cut = cut_of(media, std::vector(kSeats, make_chunk(media, pictures)), 0);
  for (Seat seat = 0; seat < kSeats; ++seat) cut.header.counts[seat] = 68'359 - 9'876 * seat;
  cut.effort = effort;
  return cut;
}

// The luma of each frame's panel.
std::string panels_of(const Cut& cut, Size size, const std::string& fragments) {
  const auto [x, y, width, height] = panel_bounds(size, cut.style);
  return run_on_file(std::string(find_codec(cut.media)->init_segment(cut.media, size).view()) + fragments,
                     fmt::format("ffmpeg -v error -xerror -i $FILE -vsync 0 -enc_time_base -1 "
                                 "-vf crop={}:{}:{}:{},extractplanes=y -f rawvideo -",
                                 width, height, x, y));
}

// Against the nearest of the panels that have the figures.
double decibels_of(std::string_view seen, const Cut& cut, Size size) {
  double least = INFINITY;
  for (const Picture& drawn :
       {draw_backdrop(cut, size, {}), draw_plain_backdrop(cut, size, {}, {.points = true}),
        draw_plain_backdrop(cut, size, {}, {.points = true, .small = true}),
        draw_plain_backdrop(cut, size, {}, {.points = true, .status = false, .small = true}),
        draw_plain_backdrop(cut, size, {},
                            {.points = true, .status = false, .in_blocks = size % kRungs >= 2})}) {
    const std::string due = pixels_of(drawn.part(panel_bounds(size, cut.style)));
    double squares = 1;
    for (size_t at = 0; at < seen.size(); ++at)
      squares += std::pow(static_cast<uint8_t>(seen[at]) - static_cast<uint8_t>(due[at]), 2);
    least = std::min(least, squares);
  }
  return 10 * std::log10(255.0 * 255 * static_cast<double>(seen.size()) / least);
}

// Of all frames in four segments, while the score rises.
double worst_decibels(Cut cut, Layout layout) {
  std::vector<Cut> by_frame;
  std::string fragments;
  Chain chain;
  for (; cut.header.index < 4; ++cut.header.index) {
    for (uint64_t& count : cut.header.counts) count += 137;
    const auto scene = find_codec(cut.media)->open(std::make_shared<Cut>(cut));
    fragments += video_of(make_segment(*scene, cut, layout, layout.chained() ? &chain : nullptr)).view();
    by_frame.insert(by_frame.end(), cut.media.frames_in(cut.header.index), cut);
  }
  const Size size = layout.plain().size;
  const std::string seen = panels_of(cut, size, fragments);
  const Rect panel = panel_bounds(size, cut.style);
  const size_t pixels = panel.width * panel.height;
  EXPECT_EQ(seen.size(), pixels * by_frame.size());
  double worst = INFINITY;
  for (size_t k = 0; k < by_frame.size(); ++k)
    worst = std::min(worst, decibels_of(seen.substr(k * pixels, pixels), by_frame[k], size));
  return worst;
}

class Legibility : public testing::TestWithParam<Effort> {};

TEST_P(Legibility, RestlessHostsLeaveTheScoreSharp) {
  Cut cut = restless_cut(GetParam());
  for (const Layout layout : {Layout{kGridFocus, 0}, {kGridFocus, 1}, {seat_focus(0), 5}}) {
    cut.style.top_percent = layout.landscape() ? 10 : 0;
    EXPECT_GE(worst_decibels(cut, layout), kLegibleDecibels) << to_string(layout);
    EXPECT_GE(worst_decibels(cut, layout.chain()), kLegibleDecibels) << to_string(layout);
  }
}

INSTANTIATE_TEST_SUITE_P(H264, Legibility, testing::Values(Effort::lean, Effort::standard, Effort::high));

TEST(ThinRungs, KeepTheFiguresSharp) {
  Cut cut = restless_cut(Effort::lean);
  for (const auto& [bits_per_s, size] :
       {std::pair<uint32_t, Size>{100'000, 0}, {100'000, 1}, {150'000, 0}, {100'000, 2}, {150'000, 7}}) {
    cut.media.rung_bits_per_s.fill(bits_per_s);
    EXPECT_GE(worst_decibels(cut, {kGridFocus, size}), kLegibleDecibels) << +size << " at " << bits_per_s;
  }
}

TEST(ThinRungs, KeepTheFiguresAtTheLargestSizeOfTheThinnest) {
  Cut cut = restless_cut(Effort::lean);
  cut.media.rung_bits_per_s.fill(100'000);
  cut.bars.assign(kSeats, 128);
  cut.header.counts.assign(kSeats, 987'654'321'000);
  for (const Size size : {2, 3, 6, 7}) {
    const Bytes before = video_of(mix_afresh(cut, {kGridFocus, size}));
    for (uint64_t& count : cut.header.counts) ++count;
    EXPECT_TRUE(video_of(mix_afresh(cut, {kGridFocus, size})) != before) << +size;
    EXPECT_GE(worst_decibels(cut, {kGridFocus, size}), kLegibleDecibels) << +size;
  }
}

TEST(ThinRungs, NeverShowPartOfANumber) {
  Cut cut = cut_of(kVideo, std::vector<Bytes>(2));
  cut.bars = {255, 0};
  const auto drawn = [&](uint64_t points) {
    cut.header.counts[0] = points;
    return pixels_of(draw_plain_backdrop(cut, 3, {}, {.points = true}));
  };
  EXPECT_TRUE(drawn(1'000'000'000'000) != drawn(1'000'000'000'001));
}

TEST(Geometry, NoHostSharesAMacroblockWithThePanelAndEachKeepsAPicture) {
  Cut cut = cut_of(kVideo, std::vector<Bytes>(kSeats));
  for (const Style::Panel kind : {Style::Panel::cards, Style::Panel::strip}) {
    for (cut.style = {kind}; cut.style.top_percent <= 20; ++cut.style.top_percent) {
      for (size_t each = 0; each < kSizes * kFocuses; ++each) {
        const Layout layout{static_cast<Focus>(each / kSizes), static_cast<Size>(each % kSizes)};
        const Rect panel = panel_bounds(layout.size, cut.style);
        for (const PlacedTile& tile : drawn_tiles(cut, layout)) {
          ASSERT_GT(tile.picture.y / 16, (panel.y + panel.height - 1) / 16) << to_string(layout);
          ASSERT_GE(tile.picture.height, 2) << to_string(layout);
        }
      }
    }
  }
}

}  // namespace
}  // namespace duelcast::h264
