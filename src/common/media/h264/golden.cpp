#include "common/media/h264/golden.h"

#include <fmt/format.h>

#include <boost/algorithm/string/replace.hpp>

#include "base/hash.h"
#include "base/wire.h"
#include "common/media/h264/chunk.h"
#include "common/media/h264/codec.h"
#include "common/media/h264/test_picture.h"
#include "common/media/tracks.h"

namespace duelcast::h264 {

Bytes opus_noise() {
  constexpr std::array<char, 3> kKindsOf20Ms = {'\x48', '\x78', '\xf8'};
  std::vector<std::string> packets(36);
  for (size_t k = 0; k < packets.size(); ++k) {
    packets[k] = kKindsOf20Ms[k / 12];
    for (int at = 0; at < 60; ++at) packets[k] += static_cast<char>(mix64(k, at));
  }
  return Bytes(wire::encode(uint64_t{9600}, packets));
}

uint64_t golden_hash() {
  const auto cut =
      std::make_shared<Cut>(Cut{.media = {.codec = CodecKind::h264,
                                          .codec_version = 6,
                                          .segment_ms = 500,
                                          .fps = 8,
                                          .rung_bits_per_s = {100'000, 200'000, 400'000, 800'000}},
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
    auto tracks = wire::decode<std::vector<Track>>(make_chunk(cut->media, pictures));
    tracks.push_back({TrackKind::sound, opus_noise()});
    cut->tiles[host].chunk = Bytes(wire::encode(tracks));
  }
  const Layout layout{seat_focus(0), 0};
  uint64_t hash = hash64(codec().init_segment(cut->media, layout.size).view());
  for (const Effort effort : {Effort::lean, Effort::standard, Effort::high}) {
    cut->effort = effort;
    hash = hash64(make_segment(*codec().open(cut), *cut, layout).view(), hash);
  }
  return hash;
}

uint64_t overflow_hash() {
  Picture noise = Picture::allocate(64, 64);
  auto frames = open_encoder({.width = 64, .height = 64, .packing = Packing::chunk, .finest = 10})
                    ->encode(3, 1 << 20, [&](size_t k) {
                      for (int at = 0; at < 64 * 64 * 3 / 2; ++at) noise.planes[0].data[at] = mix64(k, at);
                      return noise;
                    });
  // The same PPS with scaling lists of 255 in place of 16, which make every coefficient too large.
  boost::replace_first(frames[0], "\x68\xee\x3c\xb0", "\x68\xee\x3c\xe1\x34\x42\x68\x84\xd4\x26\xb0");
  uint64_t hash = 0;
  decode_chunk({}, video_chunk(wire::encode(frames)).view(), frames.size(), false,
               [&](const Picture& picture) {
                 noise.copy_from(picture);
                 hash = hash64({reinterpret_cast<const char*>(noise.planes[0].data), 64 * 64 * 3 / 2}, hash);
               });
  return hash;
}

std::optional<std::string> find_difference() {
  try {
    if (const uint64_t hash = golden_hash(); hash != kGoldenHash) {
      return fmt::format(
          "the golden segment's hash is {:#x}, so a codec's library or a font differs from Debian 12's",
          hash);
    }
    if (overflow_hash() != kOverflowHash)
      return "the decoder does not treat a damaged chunk as x86-64 mixers do";
  } catch (const std::exception& failure) {
    return failure.what();
  }
  return std::nullopt;
}

}  // namespace duelcast::h264
