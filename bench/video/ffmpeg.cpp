#include "ffmpeg.h"

#include <fmt/format.h>
#include <sys/resource.h>

#include <algorithm>
#include <fstream>

#include "common/media/h264/geometry.h"
#include "common/media/sound/mix.h"

namespace duelcast::bench {
namespace {

double children_cpu_s() {
  rusage usage{};
  getrusage(RUSAGE_CHILDREN, &usage);
  return usage.ru_utime.tv_sec + usage.ru_stime.tv_sec +
         (usage.ru_utime.tv_usec + usage.ru_stime.tv_usec) / 1e6;
}

double ffmpeg(const std::string& arguments) {
  const double before = children_cpu_s();
  if (std::system(("ffmpeg -nostdin -v error -y " + arguments).c_str()) != 0) {
    throw std::runtime_error("ffmpeg failed: " + arguments);
  }
  return children_cpu_s() - before;
}

// The settings of common/media/h264/x264.cpp, with a keyframe for each segment. x264's own rate control
// stands in for ours, at the bitrate that the sound leaves.
std::string encoder_options(const Media& media, Layout layout) {
  const size_t bits =
      8 * media.segment_budget(layout.rung()) - sound::bits_per_s(media) * media.segment_ms / 1000;
  return fmt::format(
      "-c:v libx264 -threads 1 -preset superfast -tune zerolatency -crf 26 -maxrate {} -bufsize {} -level "
      "3.2 "
      "-x264-params cpu-independent=1:stitchable=1:scenecut=0:keyint={}:aq-strength=0.25 "
      "-movflags cmaf+frag_keyframe+empty_moov",
      bits * 1000 / media.segment_ms, bits, media.frames_in(0));
}

}  // namespace

void film(const std::string& file, int seconds, uint32_t seed) {
  const auto texture = [&](const char* size, const char* cells) {
    return fmt::format(
        "color=gray:s={}:r=30,noise=c0s=90:c1s=30:c2s=30:all_seed={},trim=end_frame=1,scale={},"
        "noise=c0s=40:c0_seed={},gblur=sigma=2.5,loop=-1:1",
        cells, seed % 100'000, size, seed % 1000);
  };
  const std::string scene = texture("840x1400", "14x24");
  const std::string figure = texture("360x600", "12x20");
  ffmpeg(fmt::format(
      "-filter_complex "
      "\"{1}[scene];{2}[figure];[scene][figure]overlay='240+150*sin(t*1.3+{0})':'400+90*sin(t*2)',"
      "crop=720:1280:'60+50*sin(t+{0})':'60+50*cos(t*0.7)',noise=c0s=4:c0f=t\" -t {3} -colorspace bt709 "
      "-c:v libx264 -preset ultrafast -crf 16 {4}",
      seed % 7, scene, figure, seconds, file));
}

// It draws no names and no vote bar, mixes no sound, and is not charged for starting up. All favour ffmpeg.
double run_pipeline(const Cut& cut, Layout layout, size_t frames, const std::string& output) {
  std::string inputs;
  std::string filters;
  std::string labels;
  std::vector<std::string> corners;
  const auto tiles = h264::drawn_tiles(cut, layout);
  for (size_t i = 0; i < tiles.size(); ++i) {
    const h264::Rect rect = tiles[i].picture;
    inputs += fmt::format("-threads 1 -probesize 32 -r {} -i host{}.h264 ", cut.media.fps, tiles[i].seat);
    filters += fmt::format(
        "[{0}]crop='min(iw,ih*{1}/{2})':'min(ih,iw*{2}/{1})':(iw-ow)/2:(ih-oh)/"
        "4,scale={1}:{2}:flags=bilinear[t{0}];",
        i, rect.width, rect.height);
    labels += fmt::format("[t{}]", i);
    corners.push_back(fmt::format("{}_{}", rect.x, rect.y));
  }
  const h264::Rect bounds = h264::picture_bounds(layout.size);
  const std::string pipeline = fmt::format(
      "{} -filter_complex_threads 1 -filter_complex \"{}{}xstack=inputs={}:layout={}:fill=black,pad={}:{}\" "
      "{}",
      inputs, filters, labels, tiles.size(), fmt::join(corners, "|"), bounds.width, bounds.height,
      encoder_options(cut.media, layout));
  const double starting = ffmpeg(fmt::format("{} -frames:v 1 {}", pipeline, output));
  return (ffmpeg(fmt::format("{} {}", pipeline, output)) - starting) * frames / (frames - 1);
}

double worst_psnr(const Cut& cut, Layout layout, size_t frames, const std::string& one,
                  const std::string& other) {
  const h264::Rect rect = h264::drawn_tiles(cut, layout)[0].picture;
  ffmpeg(fmt::format(
      "-i {0} -i {1} -filter_complex \"[0]crop={2}[a];[1]crop={2}[b];[a][b]psnr=psnr.txt:shortest=1\" "
      "-f null -",
      one, other, fmt::format("{}:{}:{}:{}", rect.width, rect.height, rect.x, rect.y)));
  std::vector<double> values;
  std::ifstream stats("psnr.txt");
  for (std::string word; stats >> word;) {
    if (word.starts_with("psnr_y:")) values.push_back(std::stod(word.substr(7)));
  }
  if (values.size() != frames)
    throw std::runtime_error(fmt::format("{} frames of {}", values.size(), frames));
  return *std::ranges::min_element(values);
}

}  // namespace duelcast::bench
