#include "ingest/media/tone_map.h"

#include <algorithm>
#include <cmath>
#include <thread>

namespace duelcast::ingest {
namespace {

constexpr int kSteps = 4096;
// The light of white paper in HDR video, by BT.2408. It is the unit of light here.
constexpr double kWhiteNits = 203;
// Light above this is compressed into what is left below 1.
constexpr float kKnee = 0.6F;
constexpr float kFromBt2020[3][3] = {
    {1.6605F, -0.5876F, -0.0728F}, {-0.1246F, 1.1329F, -0.0083F}, {-0.0182F, -0.1006F, 1.1187F}};

using Curve = std::array<float, kSteps>;

Curve tabulated(double (*function)(double)) {
  Curve curve;
  for (int step = 0; step < kSteps; ++step) curve[step] = function(step / (kSteps - 1.0));
  return curve;
}

// On a display of 1,000 nits.
double hlg_light(double signal) {
  const double scene =
      signal <= 0.5 ? signal * signal / 3 : (std::exp((signal - 0.55991073) / 0.17883277) + 0.28466892) / 12;
  return 1000 * std::pow(scene, 1.2) / kWhiteNits;
}

double pq_light(double signal) {
  const double root = std::pow(signal, 1 / 78.84375);
  return 10'000 *
         std::pow(std::max(root - 0.8359375, 0.0) / (18.8515625 - 18.6875 * root), 1 / 0.1593017578) /
         kWhiteNits;
}

// The 8-bit level for each step of light from 0 to 1. The shadows need this many.
using Levels = std::array<uint8_t, 1 << 16>;

Levels standard_levels() {
  Levels levels;
  for (size_t step = 0; step < levels.size(); ++step) {
    levels[step] = std::lround(255 * std::pow(step / (levels.size() - 1.0), 1 / 2.4));
  }
  return levels;
}

h264::Colour mapped(const uint16_t* pixel, const Curve& light_of, const Levels& levels) {
  const auto light = [red = light_of[pixel[0] >> 4], green = light_of[pixel[1] >> 4],
                      blue = light_of[pixel[2] >> 4]](size_t i) {
    return kFromBt2020[i][0] * red + kFromBt2020[i][1] * green + kFromBt2020[i][2] * blue;
  };
  const float brightest = std::max({light(0), light(1), light(2), kKnee});
  const float gain =
      (levels.size() - 1) * (brightest - kKnee * kKnee) / ((brightest + 1 - 2 * kKnee) * brightest);
  const auto level = [&](size_t i) { return levels[std::max(static_cast<int>(light(i) * gain), 0)]; };
  return h264::rgb(level(0), level(1), level(2));
}

void map_rows(const uint16_t* pixels, size_t stride, Transfer transfer, const h264::Picture& target) {
  static const Curve hlg = tabulated(hlg_light);
  static const Curve pq = tabulated(pq_light);
  static const Levels levels = standard_levels();
  for (int y = 0; y < target.height(); ++y) {
    uint8_t* luma = target.planes[0].row(y);
    uint8_t* u = target.planes[1].row(y / 2);
    uint8_t* v = target.planes[2].row(y / 2);
    for (int x = 0; x < target.width(); ++x) {
      const h264::Colour colour =
          mapped(pixels + y * stride + 3 * x, transfer == Transfer::hlg ? hlg : pq, levels);
      luma[x] = colour[0];
      if ((x | y) % 2 != 0) continue;
      u[x / 2] = colour[1];
      v[x / 2] = colour[2];
    }
  }
}

}  // namespace

// In bands on several threads, since one does not keep up with 720x1280 at 30 frames/s on a busy machine.
void tone_map(const uint16_t* pixels, size_t stride, Transfer transfer, const h264::Picture& target) {
  constexpr int kBands = 4;
  std::vector<std::jthread> threads;
  for (int band = 0; band < kBands; ++band) {
    const int top = h264::even(target.height() * band / kBands);
    const int bottom = h264::even(target.height() * (band + 1) / kBands);
    threads.emplace_back(map_rows, pixels + top * stride, stride, transfer,
                         target.part({0, top, target.width(), bottom - top}));
  }
}

}  // namespace duelcast::ingest
