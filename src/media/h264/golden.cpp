#include "media/h264/golden.h"

#include "base/hash.h"
#include "media/h264/chunk.h"
#include "media/h264/codec.h"
#include "media/h264/test_picture.h"

namespace duelcast::h264 {

uint64_t golden_hash() {
  const auto cut = std::make_shared<Cut>(Cut{
      .media = {.codec = CodecKind::h264, .fps = 8, .rung_bits_per_s = {100'000, 200'000, 400'000, 800'000}},
      .header = {.index = 123'456,
                 .flags = CutHeader::kStale,
                 .countdown = 151,
                 .seating = {0, 1, 2, kNoHost, kNoHost, kNoHost},
                 .counts = {7, 1'234'567, 0}},
      .tiles = {Tile{TileState::live, "Zoë 🎤"}, Tile{TileState::held, "小明"},
                Tile{TileState::placeholder, "سلام"}}});
  for (HostNumber host = 0; host < 2; ++host) {
    Clip pictures;
    for (uint64_t frame = 0; frame < 4; ++frame) pictures.push_back(test_picture(320, 240, host, frame));
    cut->tiles[host].chunk = make_chunk(cut->media, pictures);
  }
  const Layout layout{seat_focus(0), 0};
  return hash64(make_segment(*codec().open(cut), *cut, layout).view(),
                hash64(codec().init_segment(cut->media, layout.size).view()));
}

}  // namespace duelcast::h264
