#include "common/cameras.h"

#include <fmt/format.h>

#include <filesystem>
#include <future>
#include <random>

#include "common/media/h264/scaler.h"
#include "common/screening.h"
#include "ingest/media/video_file.h"

namespace duelcast::bench {
namespace {

// Debian's mate-backgrounds.
constexpr const char* kPhotographs = "/usr/share/backgrounds/mate/nature";

h264::Clip frames_of(const std::string& file) {
  const Media media{.segment_ms = kScreened / 1ms};
  h264::Clip clip;
  for (const h264::Picture& picture : ingest::VideoFile(file).take(media, 0).pictures)
    scale_to_fill(picture, clip.emplace_back(h264::Picture::allocate(720, 1280)));
  return clip;
}

// It is made at twice the size, so that nothing moves by whole pixels.
h264::Clip made_up(const std::string& scene, const std::string& figure, uint32_t phase,
                   const std::string& file) {
  const std::string command = fmt::format(
      "ffmpeg -nostdin -v error -y -framerate 30 -i {0} -framerate 30 -i {1} -filter_complex \""
      "[0]scale=-2:2800:flags=lanczos,crop=1700:2800,unsharp=7:7:1.5,format=yuv420p,loop=-1:1[scene];"
      "[1]scale=-2:1300,crop=800:1300,format=yuv420p,loop=-1:1,rotate='0.12*sin(t*2+{2})':700:1200[figure];"
      "[scene][figure]overlay='500+300*sin(t*1.3+{2})':'800+180*sin(t*2)',rotate='0.015*sin(t*1.7+{2})',"
      "crop=1440:2560:'130+80*sin(t+{2})':'120+80*cos(t*0.7)',scale=720:1280:flags=lanczos,noise=c0s=3:c0f="
      "t\" "
      "-t {3} -colorspace bt709 -c:v libx264 -preset ultrafast -qp 0 {4}",
      scene, figure, phase, to_seconds(kScreened), file);
  if (std::system(command.c_str()) != 0) throw std::runtime_error("this failed: " + command);
  return frames_of(file);
}

}  // namespace

std::vector<h264::Clip> film_cameras(std::span<const std::string> files) {
  std::vector<h264::Clip> cameras;
  std::ranges::transform(files, std::back_inserter(cameras), frames_of);
  if (!files.empty()) return cameras;
  std::vector<std::filesystem::path> photographs(std::filesystem::directory_iterator(kPhotographs), {});
  std::random_device random;
  std::ranges::shuffle(photographs, random);
  std::array<std::future<h264::Clip>, kSeats> filming;
  for (size_t k = 0; k < kSeats; ++k) {
    filming[k] = std::async(std::launch::async, made_up, photographs.at(2 * k), photographs.at(2 * k + 1),
                            random() % 1000, fmt::format("camera{}.mp4", k));
  }
  for (auto& camera : filming) cameras.push_back(camera.get());
  return cameras;
}

}  // namespace duelcast::bench
