// A chunk of a host's stream, as docs/protocol.md defines it: her own frames in the order of decoding, which
// may go on from those of earlier chunks. Nothing here decodes. What breaks a rule throws Refusal(malformed).
#pragma once

#include "common/media/h264/headers.h"
#include "common/media/tracks.h"

namespace duelcast::h264 {

struct StreamChunk {
  std::vector<std::string_view> frames;
  Showing showing;
};

// Whether it is an IDR frame.
bool is_key(std::string_view frame);
// Checks one frame, and gives its headers if it is an IDR frame. An SPS in any other frame is ignored.
std::optional<Headers> check_stream_frame(std::string_view frame);

StreamChunk read_stream_chunk(const Media& media, std::string_view chunk);

// For estimates of the work. The pixels are before cropping, and 0 if it has no keyframe.
size_t frames_in(std::string_view chunk);
size_t pixels_of_last_key(std::string_view chunk);

// `shown` is as in Showing, and `sound` is a host's sound track, or empty.
Bytes make_stream_chunk(const std::vector<std::string_view>& frames, std::vector<uint64_t> shown,
                        const Bytes& sound = {});

}  // namespace duelcast::h264
