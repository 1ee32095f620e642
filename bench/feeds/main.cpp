// What compare.py needs of the project's own code. Each prints a JSON object.
// usage: feeds_bench peak | layout FOCUS SIZE | psnr RECORDING LAYOUT CAMERA.yuv...
#include <fmt/format.h>

#include <cmath>
#include <set>

#include "base/files.h"
#include "common/distortion.h"
#include "common/media/h264/geometry.h"
#include "common/report.h"
#include "common/screening.h"
#include "load/tastes.h"

namespace duelcast::bench {
namespace {

int pixels_of(Layout layout) {
  const h264::Rect bounds = h264::picture_bounds(layout.size);
  return bounds.width * bounds.height;
}

// The peak's feeds, and the pixels of all layouts that are watched.
Report count_peak() {
  const load::Scenario peak = load::read_scenario(DUELCAST_SOURCE "/scenarios/peak.toml", 1);
  const load::Odds ranks = load::Odds::skewed(peak.battles.count, peak.viewers.battle_skew);
  const load::Odds host_mix(peak.battles.host_mix);
  const load::Tastes tastes(peak.viewers);
  load::Random random(peak.seed);
  Report report;
  for (size_t rank = 0; rank < ranks.size(); ++rank) {
    const size_t hosts = 2 + host_mix.draw(random);
    std::set<Layout> watched;
    for (auto left = std::lround(ranks.share(rank) * peak.viewers.count); left > 0; --left)
      watched.insert(tastes.for_join(hosts, random));
    report["feeds"] += static_cast<double>(hosts);
    if (!watched.empty()) report["watched_feeds"] += static_cast<double>(hosts);
    for (const Layout layout : watched) report["pixels"] += pixels_of(layout);
  }
  return report;
}

h264::Clip read_camera(const std::string& file) {
  constexpr size_t kBytes = 720 * 1280 * 3 / 2;
  const auto all = std::make_shared<std::string>(read_whole_file(file));
  h264::Clip clip;
  for (size_t at = 0; at + kBytes <= all->size(); at += kBytes)
    clip.push_back(h264::Picture::over({all, reinterpret_cast<uint8_t*>(&(*all)[at])}, 720, 1280));
  return clip;
}

// Each tile is compared with the frame of its camera that is most like it. Every fifth picture is judged.
Report judge(const std::string& recording, Layout layout, std::span<char*> camera_files) {
  // After the plain segments with which a run begins.
  constexpr size_t kFirst = 75;
  constexpr size_t kJudged = 300;
  constexpr size_t kStep = 5;
  std::vector<h264::Clip> cameras;
  std::ranges::transform(camera_files, std::back_inserter(cameras), read_camera);
  const Cut cut{.media = {.codec = CodecKind::h264}, .header = header_with(cameras.size())};
  const JudgedTiles judged = judged_tiles(cut, layout);
  Distortion all;
  size_t number = 0;
  double bytes = 0;
  std::array<size_t, kSeats> last{};
  std::array<int64_t, kSeats> last_squares{};
  decode_file(recording, [&](const AVFrame& shown) {
    const size_t own = number++;
    if (own < kFirst || own >= kFirst + kJudged) return;
    bytes += shown.pkt_size;
    if (own % kStep != 0) return;
    for (const h264::PlacedTile& tile : judged.tiles) {
      const h264::Clip& camera = cameras[tile.seat];
      const auto best_of = [&](size_t first, size_t count) {
        Distortion best{INT64_MAX};
        for (size_t k = first; k < first + count; ++k) {
          Distortion one;
          one.add(shown, camera[k % camera.size()], tile.picture, judged.covered);
          if (one.squares < best.squares) std::tie(best, last[tile.seat]) = std::pair(one, k % camera.size());
        }
        return best;
      };
      Distortion best = best_of(last[tile.seat] + camera.size() + kStep - 3, 7);
      // The films run forwards and then backwards, so it may have followed a frame's twin.
      if (best.squares > last_squares[tile.seat] * 3 / 2 || own % (12 * kStep) == 0)
        best = best_of(0, camera.size());
      last_squares[tile.seat] = best.squares;
      all.squares += best.squares;
      all.pixels += best.pixels;
    }
  });
  if (number < kFirst + kJudged) throw std::runtime_error(recording + " is too short");
  return {{"psnr_db", all.psnr_db()}, {"bits_per_s", 8 * bytes * cut.media.fps / kJudged}};
}

}  // namespace
}  // namespace duelcast::bench

int main(int argc, char** argv) {
  using namespace duelcast;
  const std::span words(argv + 1, argc - 1);
  const std::string part = words.empty() ? "" : words[0];
  if (part == "layout" && words.size() == 3) {
    const Layout layout{static_cast<Focus>(std::stoi(words[1])), static_cast<Size>(std::stoi(words[2]))};
    fmt::print(R"({{"name": "{}", "pixels": {}}})", to_string(layout), bench::pixels_of(layout));
    return 0;
  }
  return bench::run_main([&] {
    if (part == "peak") return bench::count_peak();
    if (part != "psnr" || words.size() < 4) throw std::runtime_error("run it with bench/run feeds");
    return bench::judge(words[1], parse_layout(words[2]), words.subspan(3));
  });
}
