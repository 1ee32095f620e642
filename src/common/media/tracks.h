// The list of tracks in a chunk or a segment, and the room that a segment has for it.
#pragma once

#include <bit>

#include "contracts/model/cut.h"

namespace duelcast {

constexpr size_t varint_size(uint64_t value) { return (std::bit_width(value | 1U) + 6) / 7; }

// The most bytes that fit in `room` together with their length.
constexpr size_t bytes_within(size_t room) {
  if (room == 0) return 0;
  const size_t size = room - varint_size(room);
  return size + 1 + varint_size(size + 1) <= room ? size + 1 : size;
}

// The most that a lone track's data may take in an encoded list of `budget` bytes.
constexpr size_t track_room(size_t budget) { return budget < 2 ? 0 : bytes_within(budget - 2); }

// The most that a segment may take without its WebSocket header. A bridge takes more if its codec needs it.
// The index matters only in a chain.
size_t segment_room(const Media& media, Layout layout, Index index = 0);
// What that leaves for the encoded list of tracks.
size_t tracks_budget(const Media& media, Layout layout, const CutHeader& header);

// The first such track of an encoded list, without copying.
std::optional<std::string_view> find_track(std::string_view tracks, TrackKind wanted);
// Throws Refusal(malformed) if there is none.
std::string_view video_track(std::string_view tracks);
// What the `showing` track of a stream's chunk holds.
struct Showing {
  // So many frames before its own, a chunk may still show.
  static constexpr size_t kReach = 8;

  ChunkLink link;
  // The segment's pictures, spread evenly over it. Each is named by how many frames are decoded after it, up
  // to the chunk's end.
  std::vector<uint64_t> shown;
};
// Nothing for a chunk that stands alone. Both throw Refusal(malformed).
std::optional<Showing> showing_of(std::string_view chunk);
// As the chunk claims it. `Codec::check_chunk` holds H.264 to that.
ChunkLink link_of(const Media& media, std::string_view chunk);
// The same, but a chunk that cannot be read stands alone.
ChunkLink claimed_link(const Media& media, std::string_view chunk);

// A chunk of one video track.
Bytes video_chunk(std::string video);

}  // namespace duelcast
