#include "check/footage.h"

#include <fmt/format.h>

#include <cmath>
#include <future>
#include <list>
#include <mutex>
#include <numbers>

#include "base/error.h"
#include "base/hash.h"
#include "common/media/feed_size.h"
#include "common/media/h264/chunk.h"
#include "common/media/h264/cmaf.h"
#include "common/media/h264/geometry.h"
#include "common/media/h264/scaler.h"
#include "common/media/h264/scene.h"
#include "common/media/tracks.h"

namespace duelcast::check {
namespace {

using h264::even;
using h264::Picture;

constexpr uint64_t kDecodeEvery = 16;
// How far the scene pans, and the figure moves.
constexpr int kSway = 60;

void add_noise(const h264::Plane& luma, int strength, uint64_t seed) {
  for (int y = 0; y < luma.height; ++y) {
    uint64_t bits = 0;
    for (int x = 0; x < luma.width; ++x, bits >>= 8U) {
      if (x % 8 == 0) bits = mix64(seed, y * luma.width + x);
      uint8_t& pixel = luma.row(y)[x];
      pixel = std::clamp(pixel + static_cast<int8_t>(bits) * strength / 128, 16, 235);
    }
  }
}

// Blotches of every size from 64 pixels down to 4.
Picture texture(int width, int height, h264::Colour colour, uint64_t seed) {
  Picture picture = Picture::allocate(2, 2);
  picture.fill({128, colour[1], colour[2]});
  for (int cell = 64; cell > 0; cell /= 2) {
    const Picture finer = Picture::allocate(even(width / cell), even(height / cell));
    h264::scale_to_fill(picture, finer);
    if (cell >= 4) add_noise(finer.planes[0], 12 + cell / 2, mix64(seed, cell));
    picture = finer;
  }
  return picture;
}

h264::Clip film(HostNumber host, size_t frames) {
  const h264::Rect bounds = h264::picture_bounds(kRungs - 1);
  const h264::Colour colour = h264::kSeatColours[host];
  const Picture scene = texture(bounds.width + 2 * kSway, bounds.height + 2 * kSway, colour, 2 * host + 1);
  const Picture figure = texture(bounds.width / 2, bounds.height / 2, colour, 2 * host + 2);
  h264::Clip clip;
  for (size_t k = 0; k < frames; ++k) {
    const double angle = 2 * std::numbers::pi * static_cast<double>(k) / static_cast<double>(frames) + host;
    const int x = even(static_cast<int>(kSway * (1 + std::sin(angle) / 2)));
    const int y = even(static_cast<int>(kSway * (1 + std::cos(angle) / 2)));
    const Picture& picture = clip.emplace_back(Picture::allocate(bounds.width, bounds.height));
    picture.copy_from(scene.part({x, y, bounds.width, bounds.height}));
    picture.part({2 * y, bounds.height / 4 + x, figure.width(), figure.height()}).copy_from(figure);
    add_noise(picture.planes[0], 2, k);
  }
  return clip;
}

void require(bool holds, const char* problem) {
  if (!holds) throw Refusal(Code::malformed, problem);
}

uint64_t big_endian(std::string_view bytes, size_t at, size_t size) {
  require(bytes.size() >= at + size, "its fragment is cut short");
  uint64_t number = 0;
  for (const char byte : bytes.substr(at, size)) number = number << 8U | static_cast<uint8_t>(byte);
  return number;
}

// The contents of the first MP4 box of that type.
std::string_view box(std::string_view boxes, std::string_view type) {
  while (true) {
    const uint64_t size = big_endian(boxes, 0, 4);
    require(size >= 8 && size <= boxes.size(), "its fragment is cut short");
    if (boxes.substr(4, 4) == type) return boxes.substr(8, size - 8);
    boxes.remove_prefix(size);
  }
}

// Each in Annex B. A slice that starts at the first macroblock starts a frame.
std::vector<std::string> frames_in(std::string_view data) {
  std::vector<std::string> frames;
  while (!data.empty()) {
    const uint64_t size = big_endian(data, 0, 4);
    require(size > 1 && size <= data.size() - 4, "its fragment is cut short");
    if ((data[4] & 0x1f) <= 5) {
      if ((data[5] & 0x80) != 0) frames.emplace_back();
      require(!frames.empty(), "it starts in the middle of a frame");
      frames.back().append("\0\0\1", 3).append(data.substr(4, size));
    }
    data.remove_prefix(4 + size);
  }
  return frames;
}

// A tile may also be a placeholder, which is a dark shade of its seat's colour.
void verify_tiles(const Picture& picture, Layout layout, const CutHeader& header) {
  for (const h264::PlacedTile& tile : h264::place_tiles(layout, header)) {
    const HostNumber host = header.seating[tile.seat];
    if (host == kNoHost) continue;
    const int x = (tile.picture.x + tile.picture.width / 2) / 2;
    const int y = (tile.picture.y + tile.picture.height / 4) / 2;
    const auto distance = [&](h264::Colour colour) {
      return std::hypot(picture.planes[1].row(y)[x] - colour[1], picture.planes[2].row(y)[x] - colour[2]);
    };
    const double own = std::min(distance(h264::kSeatColours[host % kSeats]),
                                distance(h264::dimmed(h264::kSeatColours[tile.seat])));
    if (own > distance(std::ranges::min(h264::kSeatColours, {}, distance)))
      throw Refusal(Code::malformed,
                    fmt::format("the tile of seat {} does not show host {}", tile.seat, host));
  }
}

}  // namespace

const Footage& Footage::of(const Media& media) {
  static std::mutex mutex;
  static std::list<Footage> made;
  const std::scoped_lock lock(mutex);
  const auto found = std::ranges::find(made, media, &Footage::media_);
  return found != made.end() ? *found : made.emplace_back(media);
}

Footage::Footage(const Media& media) : media_(media) {
  const auto make = [&](HostNumber host) {
    const auto frames = static_cast<ptrdiff_t>(std::max<size_t>(media.frames_in(0), 1));
    const h264::Clip clip = film(host, frames * kLoop);
    auto first = clip.begin();
    for (auto& chunks : reels_[host]) {
      for (size_t rung = 0; rung < kRungs; ++rung)
        chunks[rung] = chunk_within(media, feed_size_for(media, rung), {first, first + frames});
      first += frames;
    }
  };
  std::array<std::future<void>, kSeats> making;
  for (size_t host = 0; host < kSeats; ++host) making[host] = std::async(std::launch::async, make, host);
  for (auto& one : making) one.get();
}

Bytes Footage::chunk(HostNumber host, uint64_t number, std::optional<protocol::FeedSize> size) const {
  size_t rung = kRungs - 1;
  while (size && rung > 0 && feed_size_for(media_, rung).short_side > size->short_side) --rung;
  return reels_[host % kSeats][number % kLoop][rung];
}

void verify_footage(const Media& media, Layout layout, const CutHeader& header, std::string_view tracks) {
  const std::string_view fragment = video_track(tracks);
  const std::string_view track = box(box(fragment, "moof"), "traf");
  const std::vector<std::string> frames = frames_in(box(fragment, "mdat"));
  require(big_endian(box(track, "tfdt"), 4, 8) == header.index * media.segment_ms * h264::kTicksPerMs,
          "its fragment does not start at its index");
  const Index keyframe_every = std::exchange(layout, layout.plain()).chained() ? media.group() : 1;
  const bool stands_alone = header.index % keyframe_every == 0;
  require(!frames.empty() && (!stands_alone || (frames[0][3] & 0x1f) == 5),
          "it does not start with a keyframe");
  require(big_endian(box(track, "trun"), 4, 4) == frames.size() &&
              (layout.is_bridge() || frames.size() == media.frames_in(header.index)),
          "it has the wrong number of frames");
  if (layout.is_bridge() || !stands_alone ||
      (header.index / keyframe_every + layout.focus) % kDecodeEvery != 0)
    return;

  const std::vector<std::string> keyframe = {h264::parameter_sets(h264::encoding_of(media, layout.size)) +
                                             frames[0]};
  h264::decode_chunk(media, video_chunk(wire::encode(keyframe)).view(), 1, false,
                     [&](const Picture& picture) { verify_tiles(picture, layout, header); });
}

}  // namespace duelcast::check
