#include "common/screening.h"

#include <fmt/format.h>

#include <fstream>

#include "base/wire.h"
#include "common/distortion.h"
#include "common/media/codec.h"
#include "common/media/sound/test_sound.h"
#include "common/media/tracks.h"
#include "contracts/model/segment.h"

namespace duelcast::bench {
namespace {

double cores_for(const auto& work) {
  const std::clock_t before = std::clock();
  work();
  return static_cast<double>(std::clock() - before) / CLOCKS_PER_SEC / to_seconds(kScreened);
}

}  // namespace

CutHeader header_with(size_t hosts) {
  CutHeader header{.counts = std::vector<uint64_t>(hosts)};
  for (Seat seat = 0; seat < kSeats; ++seat) header.seating[seat] = seat < hosts ? seat : kNoHost;
  return header;
}

h264::Clip Studio::filmed(const Media& media, size_t camera, Index index) const {
  const auto frames =
      std::span(cameras_.at(camera)).subspan(media.first_frame(index), media.frames_in(index));
  return {frames.begin(), frames.end()};
}

Bytes Studio::chunk(const Media& media, Feed feed, Index index) {
  Bytes& chunk = chunks_[{media.codec_version, media.segment_ms, feed.camera, feed.rung, index}];
  if (chunk.empty()) {
    chunk = chunk_within(media, feed_size_for(media, feed.rung), filmed(media, feed.camera, index),
                         sound::test_sound(media, feed.camera % kSeats, index));
  }
  return chunk;
}

Screening Studio::screen(const Cut& first, const std::vector<Feed>& feeds, const std::vector<Layout>& layouts,
                         uint32_t percent) {
  Cut cut = first;
  for (uint32_t& bits_per_s : cut.media.rung_bits_per_s) bits_per_s = bits_per_s / 100 * percent;
  const Media& media = cut.media;
  const Codec& codec = *find_codec(media);
  Screening screening;
  std::map<Layout, Chain> chains;
  std::map<Layout, std::string> videos;
  cut.header = header_with(feeds.size());
  for (Index& index = cut.header.index; index * media.segment() < kScreened; ++index) {
    cut.header.countdown = 100s / media.segment() - index;
    for (size_t seat = 0; seat < feeds.size(); ++seat) {
      cut.tiles[seat] = {TileState::live, fmt::format("Host {}", seat),
                         chunk(first.media, feeds[seat], index)};
      cut.header.counts[seat] = (10'000 + index * media.segment_ms / 7) * (kSeats - seat);
    }
    const auto scene = codec.open(std::make_shared<Cut>(cut));
    // A scene's first mix does the shared work, and the same mix again does not.
    const auto smallest = [&] { make_segment(*scene, cut, {kGridFocus, 0}); };
    screening.shared_cores += cores_for(smallest);
    screening.shared_cores -= cores_for(smallest);
    for (const Layout layout : layouts) {
      Screened& screened = screening.renditions[layout];
      Chain* chain = layout.chained() ? &chains[layout] : nullptr;
      Bytes segment;
      screened.cores += cores_for([&] { segment = make_segment(*scene, cut, layout, chain); });
      if (segment.size() > segment_room(media, layout, index))
        throw std::runtime_error("a segment is too large");
      screened.bits_per_s += 8.0 * static_cast<double>(segment.size()) / to_seconds(kScreened);
      videos[layout] += wire::decode<Segment>(segment.slice(1)).tracks.at(0).data.view();
    }
  }
  for (const auto& [layout, video] : videos) {
    std::ofstream(to_string(layout) + ".mp4")
        << codec.init_segment(media, layout.plain().size).view() << video;
    screening.renditions[layout].psnr_db = psnr_of(cut, feeds, layout);
  }
  return screening;
}

double Studio::psnr_of(const Cut& cut, const std::vector<Feed>& feeds, Layout layout) const {
  const JudgedTiles judged = judged_tiles(cut, layout);
  Distortion distortion;
  size_t frames = 0;
  decode_file(to_string(layout) + ".mp4", [&](const AVFrame& shown) {
    for (const h264::PlacedTile& tile : judged.tiles)
      distortion.add(shown, cameras_[feeds[tile.seat].camera].at(frames), tile.picture, judged.covered);
    ++frames;
  });
  if (frames != cameras_[0].size())
    throw std::runtime_error(fmt::format("{} has {} frames", to_string(layout), frames));
  return distortion.psnr_db();
}

}  // namespace duelcast::bench
