#pragma once

#include "common/media/h264/picture.h"
#include "cuts.h"

namespace duelcast::h264 {

inline constexpr Media kVideo{.codec = CodecKind::h264, .segment_ms = 500};
// Few frames, for tests that make many segments.
inline constexpr Media kSlowVideo{.codec = CodecKind::h264, .segment_ms = 250, .fps = 12};

Bytes test_chunk(const Media& media, HostNumber host, int width = 360, int height = 640);
Cut video_battle(const Media& media, size_t hosts);
Picture noise(int width, int height, uint64_t seed);
// A PNG file of 4x2 pixels.
Bytes small_logo();

// Turns SIMD off in FFmpeg, x264 and libyuv while it lives.
struct NoSimd {
  NoSimd();
  ~NoSimd();
};

// Whether it gives the same with this CPU's SIMD, without AVX-512, and with none.
bool is_alike_on_every_cpu(const std::function<std::string()>& make);

// The output of a shell command, in which $FILE is a file with these bytes. The command must succeed.
std::string run_on_file(std::string_view bytes, const std::string& command);

// The segment's last frame, as the ffmpeg program decodes it.
Picture play(const Cut& cut, Layout layout);
bool looks_like(const Picture& picture, int x, int y, Colour colour);
std::string pixels_of(const Picture& picture);

}  // namespace duelcast::h264
