#include "common/media/synthetic/frames.h"

#include <fmt/format.h>

#include <algorithm>

#include "base/hash.h"
#include "base/wire.h"
#include "common/media/tracks.h"

namespace duelcast::synthetic {
namespace {

// A host's tile ID, frame number and checksum.
constexpr size_t kHostFrameOverhead = 9;
// A mixed frame's layout, number of tiles and checksum.
constexpr size_t kMixedFrameOverhead = 7;
// A tile without its points.
constexpr size_t kTileOverhead = 11;

void require(bool holds, const char* problem) {
  if (!holds) [[unlikely]] {
    throw Refusal(Code::malformed, problem);
  }
}

// Ends the frame that began at `start`, and returns its checksum.
uint32_t finish_frame(std::string& track, size_t start, size_t payload_size,
                      absl::FunctionRef<void(std::span<char>)> fill) {
  wire::Writer writer(track);
  writer.put<uint64_t>(payload_size);
  track.resize(track.size() + payload_size);
  fill(std::span(track).last(payload_size));
  const uint32_t checksum = crc32(std::string_view(track).substr(start));
  writer.put(checksum);
  return checksum;
}

// Reads and verifies the checksum of the frame that began at `start`.
uint32_t read_checksum(wire::Reader& reader, const char* start) {
  const uint32_t checksum = crc32({start, reader.rest().begin()});
  require(reader.get<uint32_t>() == checksum, "a frame has a wrong checksum");
  return checksum;
}

void fill_with_noise(std::span<char> payload, uint64_t seed) {
  size_t at = 0;
  for (; at + 8 <= payload.size(); at += 8) {
    const uint64_t word = mix64(seed, at);
    std::memcpy(&payload[at], &word, 8);
  }
  for (; at < payload.size(); ++at) payload[at] = static_cast<char>(mix64(seed, at));
}

void verify_tile(const MixedTile& tile, const MixedTile& expected) {
  require(tile.seat == expected.seat && tile.host == expected.host, "a tile shows the wrong seat or host");
  require(tile.points == expected.points, "a frame's vote bar differs from the segment's counts");
  require(tile.state <= TileState::blanked, "a tile has an unknown state");
  require(tile.has_picture() ? tile.host != kNoHost : tile.frame_number == 0 && tile.checksum == 0,
          "a tile that can have no picture names a frame");
}

}  // namespace

HostChunk make_chunk(const Media& media, HostNumber host, uint32_t first_frame, size_t frames,
                     uint64_t seed) {
  const size_t room = track_room(media.segment_budget(kRungs - 1));
  const size_t share = (room - std::min(room, varint_size(frames))) / std::max<size_t>(frames, 1);
  const size_t payload_size = bytes_within(share - std::min(share, kHostFrameOverhead));

  HostChunk made;
  made.checksums.reserve(frames);
  std::string track = wire::encode(uint64_t{frames});
  track.reserve(room);
  for (uint32_t number = first_frame; made.checksums.size() < frames; ++number) {
    const size_t start = track.size();
    wire::Writer(track).put(std::pair(host, number));
    made.checksums.push_back(finish_frame(track, start, payload_size, [&](std::span<char> payload) {
      fill_with_noise(payload, mix64(mix64(seed, host), number));
    }));
  }
  made.chunk = video_chunk(std::move(track));
  return made;
}

void read_host_track(HostNumber host, std::string_view track,
                     absl::FunctionRef<void(const HostFrame&)> visit) {
  wire::Reader reader(track);
  auto left = reader.get<uint64_t>();
  require(left > 0, "the chunk has no frames");
  for (; left > 0; --left) {
    const char* start = reader.rest().data();
    const auto tile = reader.get<HostNumber>();
    HostFrame frame;
    reader.get(frame.number);
    reader.get(frame.payload);
    frame.checksum = read_checksum(reader, start);
    if (tile != host) {
      throw Refusal(Code::malformed, fmt::format("a frame has tile ID {}, and this is host {}", tile, host));
    }
    visit(frame);
  }
}

size_t read_mixed_track(std::string_view track, FrameVisitor visit) {
  wire::Reader reader(track);
  const auto frames = reader.get<uint64_t>();
  MixedFrame frame;
  for (uint64_t left = frames; left > 0; --left) {
    const char* start = reader.rest().data();
    reader.get(frame.layout);
    const auto tiles = reader.get<uint64_t>();
    require(tiles <= kSeats, "a frame has more tiles than there are seats");
    frame.tiles.resize(tiles);
    for (MixedTile& tile : frame.tiles) reader.get(tile);
    reader.get(frame.payload);
    read_checksum(reader, start);
    visit(frame);
  }
  return frames;
}

void verify_mixed_track(const Media& media, Layout layout, const CutHeader& header, std::string_view track,
                        FrameVisitor visit) {
  if (layout.is_bridge())
    return require(track == bridge_track(layout, header), "a bridge's frame does not belong to its header");
  const MixedFrame expected = empty_frame(layout, header);
  const size_t frames = read_mixed_track(track, [&](const MixedFrame& frame) {
    require(frame.layout == layout, "a frame has another layout than its segment");
    require(frame.tiles.size() == expected.tiles.size(), "a frame has the wrong number of tiles");
    for (size_t i = 0; i < frame.tiles.size(); ++i) verify_tile(frame.tiles[i], expected.tiles[i]);
    visit(frame);
  });
  require(frames == media.frames_in(header.index) ||
              frames ==
                  frames_that_fit(media, header, expected, track_room(tracks_budget(media, layout, header))),
          "a segment has the wrong number of frames");
}

Link link_in(std::string_view track) { return wire::decode<Link>(track.substr(track.size() - sizeof(Link))); }

Link link_to(std::string_view track) { return crc32(track.substr(track.size() - 2 * sizeof(Link))); }

std::string bridge_track(Layout layout, const CutHeader& header) {
  const std::string seal = wire::encode(crc32(wire::encode(header)));
  std::string track = wire::encode(uint64_t{1});
  append_mixed_frame(track, {.layout = layout}, seal.size(),
                     [&](std::span<char> payload) { std::ranges::copy(seal, payload.begin()); });
  return track;
}

MixedFrame empty_frame(Layout layout, const CutHeader& header) {
  MixedFrame frame{.layout = layout};
  for (const Seat seat : tile_seats(layout.focus, header.seating, header.counts)) {
    const HostNumber host = header.seating[seat];
    frame.tiles.push_back(
        {.seat = seat, .host = host, .points = host < header.counts.size() ? header.counts[host] : 0});
  }
  return frame;
}

size_t frame_overhead(const MixedFrame& frame) {
  size_t size = kMixedFrameOverhead;
  for (const MixedTile& tile : frame.tiles) size += kTileOverhead + varint_size(tile.points);
  return size;
}

size_t frames_that_fit(const Media& media, const CutHeader& header, const MixedFrame& frame, size_t room) {
  const size_t around = 1 + (frame.layout.chained() ? sizeof(Link) : 0);
  const size_t fit = (room - std::min(room, around)) / (frame_overhead(frame) + 1);
  return std::min(std::max<size_t>(fit, 1), media.frames_in(header.index));
}

void append_mixed_frame(std::string& track, const MixedFrame& frame, size_t payload_size,
                        absl::FunctionRef<void(std::span<char>)> fill) {
  const size_t start = track.size();
  wire::Writer writer(track);
  writer.put(std::pair(frame.layout, uint64_t{frame.tiles.size()}));
  for (const MixedTile& tile : frame.tiles) writer.put(tile);
  finish_frame(track, start, payload_size, fill);
}

}  // namespace duelcast::synthetic
