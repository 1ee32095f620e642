#include "video.h"

#include <absl/strings/escaping.h>
#include <libyuv/cpu_id.h>

#include <fstream>

extern "C" {
#include <libavutil/cpu.h>
}

#include "base/hash.h"
#include "common/media/h264/chunk.h"
#include "common/media/h264/geometry.h"
#include "common/media/h264/test_picture.h"
#include "support/system.h"

namespace duelcast::h264 {

Bytes test_chunk(const Media& media, HostNumber host, int width, int height) {
  Clip pictures;
  for (size_t k = 0; k < media.frames_in(0); ++k) pictures.push_back(test_picture(width, height, host, k));
  return make_chunk(media, pictures);
}

Cut video_battle(const Media& media, size_t hosts) {
  std::vector<Bytes> chunks;
  chunks.reserve(hosts);
  for (size_t host = 0; host < hosts; ++host) chunks.push_back(test_chunk(media, host));
  return cut_of(media, chunks);
}

Picture noise(int width, int height, uint64_t seed) {
  Picture picture = Picture::allocate(width, height);
  for (int at = 0; at < width * height * 3 / 2; ++at) picture.planes[0].data[at] = mix64(seed, at);
  return picture;
}

Bytes small_logo() {
  std::string png;
  absl::Base64Unescape(
      "iVBORw0KGgoAAAANSUhEUgAAAAQAAAACCAYAAAB/qH1jAAAAJ0lEQVR42mNgYIj6H8AQdXgBQ1T7B4YobwaGE0CBE0CBE0CBE1He"
      "ANzWDtlFSLR1AAAAAElFTkSuQmCC",
      &png);
  return Bytes(std::move(png));
}

NoSimd::NoSimd() {
  av_force_cpu_flags(0);
  libyuv::MaskCpuFlags(1);
}

NoSimd::~NoSimd() {
  av_force_cpu_flags(-1);
  libyuv::MaskCpuFlags(-1);
}

bool is_alike_on_every_cpu(const std::function<std::string()>& make) {
  const std::string own = make();
  av_force_cpu_flags(av_get_cpu_flags() & ~(AV_CPU_FLAG_AVX512 | AV_CPU_FLAG_AVX512ICL));
  const std::string narrower = make();
  const NoSimd plain;
  return narrower == own && make() == own;
}

std::string run_on_file(std::string_view bytes, const std::string& command) {
  const TempFolder folder;
  std::ofstream(folder / "video.mp4") << bytes;
  const test::Ran ran = test::shell("FILE=" + (folder / "video.mp4").string() + "; " + command);
  EXPECT_EQ(ran.status, 0) << ran.output;
  return ran.output;
}

Picture play(const Cut& cut, Layout layout) {
  std::string file(find_codec(cut.media)->init_segment(cut.media, layout.size).view());
  file += video_of(mix_afresh(cut, layout)).view();
  const std::string raw = run_on_file(file, "ffmpeg -v error -xerror -i $FILE -vsync 0 -f rawvideo -");
  const Rect bounds = picture_bounds(layout.size);
  const size_t frame = bounds.width * bounds.height * 3 / 2;
  EXPECT_EQ(raw.size(), frame * (layout.is_bridge() ? 2 : cut.media.frames_in(cut.header.index)));
  Picture picture = Picture::allocate(bounds.width, bounds.height);
  raw.copy(reinterpret_cast<char*>(picture.planes[0].data), frame, raw.size() - frame);
  return picture;
}

// By chroma alone, since the test picture's brightness varies.
bool looks_like(const Picture& picture, int x, int y, Colour colour) {
  return std::abs(picture.planes[1].row(y / 2)[x / 2] - colour[1]) < 12 &&
         std::abs(picture.planes[2].row(y / 2)[x / 2] - colour[2]) < 12;
}

std::string pixels_of(const Picture& picture) {
  std::string pixels;
  for (const Plane& plane : picture.planes) {
    for (int y = 0; y < plane.height; ++y) pixels.append(plane.row(y), plane.row(y) + plane.width);
  }
  return pixels;
}

}  // namespace duelcast::h264
