// The synthetic frames of README.md, for hosts, viewers and the mixer.
#pragma once

#include <absl/functional/function_ref.h>

#include "contracts/model/cut.h"

namespace duelcast::synthetic {

struct HostChunk {
  // An encoded list of tracks, ready for protocol::Chunk.
  Bytes chunk;
  // Of each frame, as the tiles of mixed frames will quote it.
  std::vector<uint32_t> checksums;
};

// A chunk of about 95% of the top rung's bytes. The payload depends on the seed, the host and the frame
// number.
HostChunk make_chunk(const Media& media, HostNumber host, uint32_t first_frame, size_t frames, uint64_t seed);

struct HostFrame {
  uint32_t number = 0;
  std::string_view payload;
  uint32_t checksum = 0;
};

// Gives each frame of a host's video track. Throws Refusal unless there is one at least, and all are whole
// and carry that host's tile ID.
void read_host_track(HostNumber host, std::string_view track,
                     absl::FunctionRef<void(const HostFrame&)> visit);

struct MixedTile {
  Seat seat = 0;
  HostNumber host = kNoHost;
  TileState state = TileState::placeholder;
  uint32_t frame_number = 0;
  uint32_t checksum = 0;
  uint64_t points = 0;

  bool has_picture() const { return state == TileState::live || state == TileState::held; }
  bool operator==(const MixedTile&) const = default;
};

struct MixedFrame {
  Layout layout;
  boost::container::static_vector<MixedTile, kSeats> tiles;
  std::string_view payload;
};

using FrameVisitor = absl::FunctionRef<void(const MixedFrame&)>;

// Gives each frame of a segment's video track, and returns their number. Throws Refusal for a damaged frame.
// It allocates nothing.
size_t read_mixed_track(std::string_view track, FrameVisitor visit);

// The same, and also throws Refusal unless the frames agree with the segment: in their number, layout, seats,
// hosts and points. Whether a tile shows a frame that its host sent is for `visit` to check. A bridge
// has nothing to visit.
void verify_mixed_track(const Media& media, Layout layout, const CutHeader& header, std::string_view track,
                        FrameVisitor visit);

// A chained track ends in a link to the track before it, or in 0 at the start of a group.
using Link = uint32_t;
// Both take a chained track, or anything that ends in one.
Link link_in(std::string_view track);
Link link_to(std::string_view track);

// One frame with no tiles. The vote bar is in the header, and the payload is that header's checksum.
std::string bridge_track(Layout layout, const CutHeader& header);

// A frame with the seats, hosts and points of that layout, and a placeholder in every tile.
MixedFrame empty_frame(Layout layout, const CutHeader& header);
// What such a frame takes, apart from its payload and that payload's length.
size_t frame_overhead(const MixedFrame& frame);
// Media::frames_in, or as many as fit in a track of `room` bytes if the counts have outgrown it.
size_t frames_that_fit(const Media& media, const CutHeader& header, const MixedFrame& frame, size_t room);

// Appends a mixed frame, with a payload of `payload_size` bytes that `fill` writes over zeros.
void append_mixed_frame(std::string& track, const MixedFrame& frame, size_t payload_size,
                        absl::FunctionRef<void(std::span<char>)> fill);

}  // namespace duelcast::synthetic
