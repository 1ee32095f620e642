// Writes its scratch files into the current folder.
#include <fmt/format.h>

#include <algorithm>
#include <fstream>
#include <random>

#include "base/wire.h"
#include "common/media/codec.h"
#include "common/media/h264/chunk.h"
#include "common/media/sound/test_sound.h"
#include "common/media/tracks.h"
#include "common/peak_video.h"
#include "contracts/model/segment.h"
#include "contracts/placement/efforts.h"
#include "ffmpeg.h"
#include "ingest/media/video_file.h"

namespace duelcast::bench {
namespace {

constexpr Media kMedia{.codec = CodecKind::h264, .segment_ms = 500};
constexpr size_t kHosts = 4;
constexpr int kSeconds = 8;
constexpr size_t kSegments = kSeconds * 1000 / kMedia.segment_ms;
constexpr size_t kFrames = kSeconds * kMedia.fps;
// Both sides encode with loss, so they agree only roughly. Another host's picture scores about 13.
constexpr double kLeastPsnr = 24;

// By the product of the focus's and the size's popularity in the scenarios.
constexpr std::array<Layout, 8> kBusiest = {{{0, 2}, {1, 2}, {0, 1}, {2, 2}, {0, 3}, {3, 2}, {1, 1}, {0, 0}}};

double cpu_s() { return static_cast<double>(std::clock()) / CLOCKS_PER_SEC; }

// Both sides get the same H.264 from the hosts.
std::vector<CutPtr> record_battle() {
  std::vector<Cut> cuts(kSegments, Cut{.media = kMedia,
                                       .header = {.seating = {0, 1, 2, 3, kNoHost, kNoHost}},
                                       .effort = usual_effort(kMedia, {})});
  for (Seat seat = 0; seat < kHosts; ++seat) {
    film("camera.mp4", kSeconds, std::random_device()());
    ingest::VideoFile camera("camera.mp4");
    std::ofstream stream(fmt::format("host{}.h264", seat));
    for (Index index = 0; index < kSegments; ++index) {
      const Bytes chunk = h264::make_chunk(kMedia, camera.take(kMedia, index).pictures,
                                           sound::test_sound(kMedia, seat, index));
      for (const auto frame : h264::read_frames(kMedia, video_track(chunk.view()))) stream << frame;
      cuts[index].tiles[seat] = {TileState::live, fmt::format("Host {}", seat), chunk};
      cuts[index].header.index = index;
      cuts[index].header.countdown = kSegments - index;
      cuts[index].header.counts.push_back(index * 1000 * (seat + 1));
    }
  }
  std::vector<CutPtr> shared;
  shared.reserve(cuts.size());
  for (const Cut& cut : cuts) shared.push_back(std::make_shared<Cut>(cut));
  return shared;
}

// Writes each layout's video, and returns the CPU seconds.
double mix_busiest(const std::vector<CutPtr>& cuts) {
  const Codec& codec = *find_codec(kMedia);
  std::array<std::vector<Bytes>, kBusiest.size()> segments;
  const double before = cpu_s();
  for (const CutPtr& cut : cuts) {
    const auto scene = codec.open(cut);
    for (size_t i = 0; i < kBusiest.size(); ++i)
      segments[i].push_back(make_segment(*scene, *cut, kBusiest[i]));
  }
  const double spent = cpu_s() - before;
  for (size_t i = 0; i < kBusiest.size(); ++i) {
    std::ofstream file(to_string(kBusiest[i]) + ".mp4");
    file << codec.init_segment(kMedia, kBusiest[i].size).view();
    for (const Bytes& segment : segments[i]) {
      if (segment.size() > segment_room(kMedia, kBusiest[i]))
        throw std::runtime_error("a segment is too large");
      file << wire::decode<Segment>(segment.slice(1)).tracks.at(0).data.view();
    }
  }
  return spent;
}

void decode_hosts(const Cut& cut) {
  h264::Clip pictures;
  for (Seat seat = 0; seat < kHosts; ++seat) {
    h264::decode_chunk(kMedia, cut.tiles[seat].chunk.view(), kMedia.frames_in(0), false,
                       [&](const h264::Picture& picture) { pictures.push_back(picture); });
  }
}

// The grid at 360x640 alone. Mixing is what it takes beyond decoding: scaling, drawing, encoding and muxing.
void time_one_layout(const std::vector<CutPtr>& cuts, Report& report) {
  std::vector<double> whole;
  std::vector<double> mixing;
  for (const CutPtr& cut : cuts) {
    const double start = cpu_s();
    decode_hosts(*cut);
    const double decoded = cpu_s();
    make_segment(*find_codec(kMedia)->open(cut), *cut, {kGridFocus, 1});
    whole.push_back(1000 * (cpu_s() - decoded));
    mixing.push_back(whole.back() - 1000 * (decoded - start));
  }
  report["decode_and_mix_360x640_cpu_ms"] = median(whole);
  report["mix_360x640_cpu_ms"] = median(mixing);
}

Report compare_with_ffmpeg() {
  const std::vector<CutPtr> cuts = record_battle();
  const double ours = mix_busiest(cuts);
  double theirs = 0;
  double psnr = 100;
  for (const Layout layout : kBusiest) {
    theirs += run_pipeline(*cuts[0], layout, kFrames, "ffmpeg.mp4");
    psnr = std::min(psnr, worst_psnr(*cuts[0], layout, kFrames, to_string(layout) + ".mp4", "ffmpeg.mp4"));
  }
  if (psnr < kLeastPsnr) throw std::runtime_error(fmt::format("the pictures differ: PSNR {:.1f} dB", psnr));
  Report report = {{"ffmpeg_cpu_ratio", theirs / ours},
                   {"eight_layouts_cpu_ms", 1000 * ours / kSegments},
                   {"ffmpeg_eight_layouts_cpu_ms", 1000 * theirs / kSegments},
                   {"worst_psnr_db", psnr}};
  time_one_layout(cuts, report);
  return report;
}

}  // namespace
}  // namespace duelcast::bench

int main(int count, char** arguments) {
  using namespace duelcast::bench;
  return run_main([&] {
    Report report = measure_peak_video(std::vector<std::string>(arguments + 1, arguments + count));
    report.merge(compare_with_ffmpeg());
    return report;
  });
}
