#include "recording.h"

#include <fmt/format.h>

#include <fstream>

#include "common/media/codec.h"
#include "common/media/synthetic/frames.h"
#include "contracts/protocol/frame.h"
#include "crowd.h"
#include "demo/gateway.h"

namespace duelcast::bench {
namespace {

constexpr Index kListed = 3;

CutPtr make_cut(const Media& media, Index index) {
  auto cut = std::make_shared<Cut>(Cut{.media = media, .header = {.index = index}});
  for (HostNumber host = 0; host < kSeats; ++host) {
    cut->header.seating[host] = host;
    cut->header.counts.push_back(0);
    const auto made = synthetic::make_chunk(media, host, media.first_frame(index), media.frames_in(index),
                                            tools::random_number());
    cut->tiles[host] = {TileState::live, "", made.chunk};
  }
  return cut;
}

std::string playlist(Layout layout, Index newest) {
  const Index first = newest - std::min(newest, kListed - 1);
  std::string text =
      fmt::format("#EXTM3U\n#EXT-X-VERSION:3\n#EXT-X-TARGETDURATION:1\n#EXT-X-MEDIA-SEQUENCE:{}\n", first);
  for (Index index = first; index <= newest; ++index) {
    text += fmt::format("#EXTINF:0.5,\n{}\n", Recording::segment_name(layout, index));
  }
  return text;
}

}  // namespace

Recording::Recording(const Media& media, bool framed)
    : folder_(fmt::format("/dev/shm/duelcast-{:x}", tools::random_number())) {
  create_directory(folder_);
  for (Index index = 0; index < kLength; ++index) {
    const CutPtr cut = make_cut(media, index);
    const auto scene = find_codec(media)->open(cut);
    for (size_t rendition = 0; rendition < kRenditions; ++rendition) {
      const Layout layout = layout_of(rendition);
      const Bytes segment = make_segment(*scene, *cut, layout);
      std::string frame;
      protocol::append_frame(frame, segment.view());
      std::ofstream(folder_ / segment_name(layout, index)) << (framed ? frame : segment.view());
      std::ofstream(folder_ / playlist_name(layout, index)) << playlist(layout, index);
    }
  }
}

Recording::~Recording() {
  std::error_code ignored;
  remove_all(folder_, ignored);
}

std::string Recording::segment_name(Layout layout, Index index) {
  return fmt::format("{}-{}.m4s", layout.number(), index);
}

std::string Recording::playlist_name(Layout layout, Index index) {
  return fmt::format("{}-{}.m3u8", layout.number(), index);
}

}  // namespace duelcast::bench
