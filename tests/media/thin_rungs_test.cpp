// Rungs that cannot hold the whole picture.
#include <fmt/format.h>

#include "base/hash.h"
#include "common/media/h264/bridge.h"
#include "common/media/h264/chunk.h"
#include "common/media/h264/panel.h"
#include "common/media/scoreboard.h"
#include "common/media/tracks.h"
#include "video.h"

namespace duelcast::h264 {
namespace {

// Six hosts with long names, each of whom sends a picture in another seat's colour.
Cut thin_cut(uint16_t segment_ms, uint8_t fps) {
  Media media{.codec = CodecKind::h264, .segment_ms = segment_ms, .fps = fps};
  const std::array names = {"Alexandria Montgomery", "王小明的直播间欢迎你", "محمد عبد الرحمن",
                            "Nguyễn Thị Minh",       "Зоя Космодемьянская",  "สมชาย ใจดี"};
  Cut cut = cut_of(media, std::vector<Bytes>(kSeats));
  for (Seat seat = 0; seat < kSeats; ++seat) {
    cut.tiles[seat] = {TileState::live, names[seat], test_chunk(kSlowVideo, (seat + 1) % kSeats)};
    cut.header.counts[seat] = uint64_t{1234} << (2 * seat);
  }
  cut.media.rung_bits_per_s.fill(100'000);
  return cut;
}

// The seat whose colour is nearest, by chroma. None for a grey.
std::optional<Seat> seat_at(const Picture& picture, int x, int y) {
  const auto distance = [&](Colour colour) {
    return std::abs(picture.planes[1].row(y / 2)[x / 2] - colour[1]) +
           std::abs(picture.planes[2].row(y / 2)[x / 2] - colour[2]);
  };
  const auto* nearest = std::ranges::min_element(kSeatColours, {}, distance);
  if (distance(*nearest) > std::min(distance(kBlack), distance(dimmed(*nearest)))) return std::nullopt;
  return nearest - kSeatColours.begin();
}

bool has_text(const Picture& card) {
  const std::string luma = pixels_of(card).substr(0, card.width() * card.height());
  return std::ranges::any_of(luma, [](uint8_t level) { return level > 160; });
}

TEST(ThinRungs, EveryPictureHasTheBarsAndTheHosts) {
  for (const size_t hosts : {size_t{kSeats}, kMaxHosts}) {
    Cut cut = thin_cut(250, 60);
    cut.header.counts.resize(hosts, UINT64_MAX);
    for (const Size size : {0, 1, 3, 4, 6, 7}) {
      const Layout layout{kGridFocus, size};
      SCOPED_TRACE(fmt::format("{} of {} hosts", to_string(layout), hosts));
      EXPECT_LE(mix_afresh(cut, layout).size(), segment_room(cut.media, layout));
      const Picture picture = play(cut, layout);
      for (const PlacedTile& tile : place_tiles(layout, cut.header)) {
        const Rect at = tile.picture;
        EXPECT_EQ(seat_at(picture, at.x + at.width / 2 - 4, at.y + at.height / 2), (tile.seat + 1) % kSeats);
        const Rect card = panel_parts(size, cut.header.seating).cards[tile.seat];
        const Rect bar = plain_bar(size, tile.seat);
        const int end = bar.x + bar_length(cut.header.counts[tile.seat], bar.width);
        const int y = bar.y + bar.height / 2;
        const bool plain = seat_at(picture, end - 12, y) == tile.seat && !seat_at(picture, end + 12, y);
        EXPECT_TRUE(plain || (layout.rung() == 0 && has_text(picture.part(card))));
      }
    }
  }
}

TEST(ThinRungs, AChainWithoutRoomIsRefusedAndThePlainSegmentFits) {
  Cut cut = thin_cut(250, 60);
  cut.header.counts.resize(kMaxHosts, UINT64_MAX);
  cut.style = {.top_percent = 20,
               .colours = {0x00ff00, 0xff00ff, 0xffff00, 0x00ffff, 0xffffff, 0x00ff00},
               .background = 0xff00ff};
  // A burst of noise takes more bytes than any steady sound.
  sound::Samples burst(sound::span_size(cut.media));
  for (size_t at = sound::kLeadIn; at < burst.size(); ++at) burst[at] = static_cast<int16_t>(mix64(1, at));
  cut.tiles[0].chunk = make_chunk(cut.media, {noise(16, 16, 0)}, burst);
  cut.bars = {200, 170, 140, 110, 80, 50};
  const Layout layout{kGridFocus, 7};
  const auto scene = find_codec(cut.media)->open(std::make_shared<Cut>(cut));
  Chain chain;
  EXPECT_THAT([&] { make_segment(*scene, cut, layout.chain(), &chain); },
              is_refused(Code::too_large, "no room"));
  EXPECT_LE(make_segment(*scene, cut, layout).size(), segment_room(cut.media, layout));
}

}  // namespace
}  // namespace duelcast::h264
