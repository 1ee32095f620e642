#include "common/media/h264/stream_chunk.h"

#include <fmt/format.h>

#include "base/wire.h"
#include "common/media/h264/units.h"

namespace duelcast::h264 {
namespace {

ChunkLink link_for(const std::vector<std::string_view>& frames, const std::vector<uint64_t>& shown) {
  const auto is_own = [&](uint64_t back) { return back < frames.size(); };
  return {.follows = frames.empty() || !is_key(frames[0]) || !std::ranges::all_of(shown, is_own),
          .has_key = std::ranges::any_of(frames, is_key)};
}

}  // namespace

bool is_key(std::string_view frame) { return !of_types(units_of(frame), {kIdrUnit}).empty(); }

std::optional<Headers> check_stream_frame(std::string_view frame) {
  const Units units = units_of(frame);
  if (of_types(units, {kIdrUnit}).empty()) {
    check_frame(units);
    return std::nullopt;
  }
  require(!of_types(units, {kSpsUnit}).empty(), "each IDR frame of a stream must bring its SPS and PPS");
  check_units({frame});
  const Headers headers = headers_of(frame);
  check_format(headers);
  require(headers.is_progressive, "a stream must be progressive");
  return headers;
}

StreamChunk read_stream_chunk(const Media& media, std::string_view chunk) {
  const std::string_view video = video_track(chunk);
  std::optional<Showing> showing = showing_of(chunk);
  if (!showing) throw Refusal(Code::malformed, "the chunk is no part of a stream");
  const uint64_t most = 2 * media.first_frame(1) + 2;
  // The last picture may need frames that are shown after it.
  if (const auto count = wire::decode<uint64_t>(video); count > most + Showing::kReach) {
    throw Refusal(Code::malformed,
                  fmt::format("the chunk has {} frames: send {} at most", count, most + Showing::kReach));
  }
  StreamChunk read{wire::decode<std::vector<std::string_view>>(video), std::move(*showing)};
  const auto& [link, shown] = read.showing;
  if (shown.empty() || shown.size() > most) {
    throw Refusal(Code::malformed,
                  fmt::format("the chunk shows {} pictures: show 1 to {}", shown.size(), most));
  }
  require(std::ranges::max(shown) < read.frames.size() + Showing::kReach,
          "a chunk may show only its own frames and the 8 before them");
  for (const std::string_view frame : read.frames) check_stream_frame(frame);
  require(link == link_for(read.frames, shown), "the chunk's `follows` or `has_key` is wrong");
  return read;
}

size_t frames_in(std::string_view chunk) { return wire::decode<uint64_t>(video_track(chunk)); }

size_t pixels_of_last_key(std::string_view chunk) {
  const auto frames = wire::decode<std::vector<std::string_view>>(video_track(chunk));
  const auto key = std::find_if(frames.rbegin(), frames.rend(), is_key);
  const Headers headers = key == frames.rend() ? Headers() : headers_of(*key);
  return static_cast<size_t>(headers.coded_width) * headers.coded_height;
}

Bytes make_stream_chunk(const std::vector<std::string_view>& frames, std::vector<uint64_t> shown,
                        const Bytes& sound) {
  const ChunkLink link = link_for(frames, shown);
  std::vector<Track> tracks{{TrackKind::video, Bytes(wire::encode(frames))},
                            {TrackKind::showing, Bytes(wire::encode(Showing{link, std::move(shown)}))}};
  if (!sound.empty()) tracks.push_back({TrackKind::sound, sound});
  return Bytes(wire::encode(tracks));
}

}  // namespace duelcast::h264
