#include "check/pictures.h"

#include <fmt/format.h>

#include "base/error.h"
#include "base/hash.h"
#include "common/media/tracks.h"

namespace duelcast::check {
namespace {

size_t frames_in_chunk(const Media& media) { return std::max<size_t>(media.frames_in(0), 1); }

void verify_seat(const Media& media, std::span<const synthetic::MixedTile> shown, uint64_t seed) {
  const synthetic::MixedTile& first = shown.front();
  const size_t frames = frames_in_chunk(media);
  const bool held = first.state == TileState::held;
  const uint32_t start = first.frame_number - (held ? frames - 1 : 0);
  const auto checksums = capture_chunk(media, first.host, start, seed).checksums;
  for (size_t k = 0; k < shown.size(); ++k) {
    const size_t source = held ? frames - 1 : k * frames / shown.size();
    if (shown[k].frame_number != static_cast<uint32_t>(start + source) ||
        shown[k].checksum != checksums[source]) {
      throw Refusal(Code::malformed,
                    fmt::format("frame {} does not show what host {} sent for it", k, first.host));
    }
  }
}

}  // namespace

synthetic::HostChunk capture_chunk(const Media& media, HostNumber host, uint32_t first_frame, uint64_t seed) {
  return synthetic::make_chunk(media, host, first_frame, frames_in_chunk(media), seed);
}

Pictures::Pictures(const Media& media, Layout layout, const CutHeader& header, std::string_view tracks) {
  for (auto& shown : seats_) shown.reserve(media.frames_in(header.index));
  synthetic::verify_mixed_track(media, layout, header, video_track(tracks), [&](const auto& frame) {
    for (const synthetic::MixedTile& tile : frame.tiles) {
      if (tile.host == kNoHost) continue;
      auto& shown = seats_[tile.seat];
      if (!shown.empty() && shown.front().state != tile.state) {
        throw Refusal(Code::malformed, "a tile changes its state within the segment");
      }
      const uint64_t place = shown.size() << 16U | tile.host << 8U | static_cast<uint8_t>(tile.state);
      digest_ += mix64(uint64_t{tile.frame_number} << 32U | tile.checksum, place + 1);
      shown.push_back(tile);
    }
  });
}

std::vector<uint32_t> Pictures::first_live_frames() const {
  std::vector<uint32_t> numbers;
  for (const auto& shown : seats_) {
    if (!shown.empty() && shown.front().state == TileState::live)
      numbers.push_back(shown.front().frame_number);
  }
  return numbers;
}

void Pictures::verify(const Media& media, uint64_t seed) const {
  for (const auto& shown : seats_) {
    if (!shown.empty() && shown.front().has_picture()) verify_seat(media, shown, seed);
  }
}

}  // namespace duelcast::check
