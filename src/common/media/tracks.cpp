#include "common/media/tracks.h"

#include "contracts/protocol/frame.h"

namespace duelcast {
namespace {

// Of bitrate x duration, where another segment has 95. A minute of bridges then passes in under 5 s.
constexpr size_t kBridgePercent = 8;

}  // namespace

size_t segment_room(const Media& media, Layout layout, Index index) {
  const size_t whole = media.segment_percent(layout.rung());
  const size_t budget =
      media.segment_budget(layout, index) * (layout.is_bridge() ? kBridgePercent : whole) / whole;
  size_t room = budget;
  while (room > 0 && room + protocol::frame_header_size(room) > budget) --room;
  return room;
}

size_t tracks_budget(const Media& media, Layout layout, const CutHeader& header) {
  const size_t room = segment_room(media, layout, header.index);
  return room - std::min(room, wire::encode(Segment::kType, layout, header).size());
}

std::optional<std::string_view> find_track(std::string_view tracks, TrackKind wanted) {
  wire::Reader reader(tracks);
  for (auto left = reader.get<uint64_t>(); left > 0; --left) {
    const auto kind = reader.get<TrackKind>();
    const auto data = reader.get<std::string_view>();
    if (kind == wanted) return data;
  }
  return std::nullopt;
}

std::string_view video_track(std::string_view tracks) {
  if (const auto video = find_track(tracks, TrackKind::video)) return *video;
  throw Refusal(Code::malformed, "there is no video track");
}

std::optional<Showing> showing_of(std::string_view chunk) {
  const auto track = find_track(chunk, TrackKind::showing);
  return track ? std::optional(wire::decode<Showing>(*track)) : std::nullopt;
}

ChunkLink link_of(const Media& media, std::string_view chunk) {
  const auto track = media.takes_streams() ? find_track(chunk, TrackKind::showing) : std::nullopt;
  return track ? wire::decode<ChunkLink>(*track) : ChunkLink();
}

ChunkLink claimed_link(const Media& media, std::string_view chunk) {
  try {
    return link_of(media, chunk);
  } catch (const Refusal&) {
    return {};
  }
}

Bytes video_chunk(std::string video) {
  return Bytes(wire::encode(std::vector<Track>{{TrackKind::video, Bytes(std::move(video))}}));
}

}  // namespace duelcast
