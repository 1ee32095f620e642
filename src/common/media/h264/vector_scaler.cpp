#include "common/media/h264/vector_scaler.h"

#ifdef __x86_64__

#include <immintrin.h>

#include <map>

extern "C" {
#include <libavutil/cpu.h>
}

namespace duelcast::h264 {
namespace {

// So many rows are stretched down, and then across while they are in the nearest cache.
constexpr int kRowsAtOnce = 8;

// How 16 pixels of a row come from two runs of 16 in the source: each is a blend of two.
struct Gather {
  alignas(32) uint8_t places[32];
  alignas(32) uint8_t weights[32];
  int from[2];
  int to;
};

// A weight of 256 does not fit a byte, so a whole pixel is blended with itself.
constexpr int second_weight(int position) { return position % 256 == 0 ? 128 : position % 256; }
constexpr int second_pixel(int position) { return (position + 255) / 256; }

std::vector<Gather> plan_gathers(int from, int to) {
  std::vector<Gather> gathers;
  for (int x = 0; x < to; x += 16) {
    Gather& gather = gathers.emplace_back();
    gather.to = std::min(x, to - 16);
    for (int i = 0; i < 16; ++i) {
      const int position = source_position(gather.to + i, from, to);
      if (i % 8 == 0) gather.from[i / 8] = position / 256;
      gather.places[2 * i] = position / 256 - gather.from[i / 8];
      gather.places[2 * i + 1] = second_pixel(position) - gather.from[i / 8];
      gather.weights[2 * i] = 256 - second_weight(position);
      gather.weights[2 * i + 1] = second_weight(position);
    }
  }
  return gathers;
}

// The same few widths come again for every frame.
const std::vector<Gather>& gathers_for(int from, int to) {
  constexpr size_t kMostKept = 256;
  thread_local std::map<std::pair<int, int>, std::vector<Gather>> kept;
  if (kept.size() > kMostKept) kept.clear();
  std::vector<Gather>& gathers = kept[{from, to}];
  if (gathers.empty()) gathers = plan_gathers(from, to);
  return gathers;
}

[[gnu::target("avx2")]] __m256i load_32(const uint8_t* from) {
  return _mm256_loadu_si256(reinterpret_cast<const __m256i*>(from));
}

// The multiplication wants its pixels signed, so they are 128 too low between the two steps.
[[gnu::target("avx2")]] __m256i flip_sign(__m256i pixels) { return pixels ^ _mm256_set1_epi8(-128); }

[[gnu::target("avx2")]] __m256i blend_pairs(__m256i weights, __m256i first, __m256i second) {
  const __m256i a_256th = _mm256_set1_epi16(128);
  return _mm256_packs_epi16(_mm256_mulhrs_epi16(_mm256_maddubs_epi16(weights, first), a_256th),
                            _mm256_mulhrs_epi16(_mm256_maddubs_epi16(weights, second), a_256th));
}

[[gnu::target("avx2")]] void stretch_down(const Plane source, int position, uint8_t* to) {
  const uint8_t* upper = source.row(position / 256);
  const uint8_t* lower = source.row(second_pixel(position));
  const uint8_t* ahead = source.row(std::min(position / 256 + 2 * kRowsAtOnce, source.height - 1));
  const int weight = second_weight(position);
  const __m256i weights = _mm256_set1_epi16(static_cast<int16_t>(weight * 256 + 256 - weight));
  for (int next = 0; next < source.width; next += 32) {
    const int x = std::min(next, source.width - 32);
    __builtin_prefetch(ahead + 2 * x);
    const __m256i a = flip_sign(load_32(upper + x));
    const __m256i b = flip_sign(load_32(lower + x));
    _mm256_storeu_si256(reinterpret_cast<__m256i*>(to + x),
                        blend_pairs(weights, _mm256_unpacklo_epi8(a, b), _mm256_unpackhi_epi8(a, b)));
  }
}

[[gnu::target("avx2")]] __m256i pairs_in(const uint8_t* row, int first, int second, __m256i places) {
  return _mm256_shuffle_epi8(_mm256_loadu2_m128i(reinterpret_cast<const __m128i*>(row + second),
                                                 reinterpret_cast<const __m128i*>(row + first)),
                             places);
}

[[gnu::target("avx2")]] void stretch_across(const Plane rows, const std::vector<Gather>& gathers,
                                            const std::array<uint8_t*, kRowsAtOnce> to) {
  for (const Gather& gather : gathers) {
    const __m256i places = load_32(gather.places);
    const __m256i weights = load_32(gather.weights);
    const auto [first, second] = gather.from;
    const int x = gather.to;
#pragma GCC unroll 4
    for (int y = 0; y < kRowsAtOnce; y += 2) {
      const __m256i mingled = blend_pairs(weights, pairs_in(rows.row(y), first, second, places),
                                          pairs_in(rows.row(y + 1), first, second, places));
      _mm256_storeu2_m128i(reinterpret_cast<__m128i*>(to[y + 1] + x), reinterpret_cast<__m128i*>(to[y] + x),
                           _mm256_permute4x64_epi64(flip_sign(mingled), 0b11'01'10'00));
    }
  }
}

}  // namespace

bool stretch_with_avx2(const Plane& source, const Plane& target) {
  if ((av_get_cpu_flags() & AV_CPU_FLAG_AVX2) == 0 || source.width < 32 || target.width < 16 ||
      source.width > 2 * target.width)
    return false;
  const std::vector<Gather>& gathers = gathers_for(source.width, target.width);
  thread_local std::vector<uint8_t> scratch;
  const int stride = source.width / 32 * 32 + 64;
  scratch.resize(std::max<size_t>(scratch.size(), kRowsAtOnce * stride));
  const Plane rows{scratch.data(), stride};
  for (int top = 0; top < target.height; top += kRowsAtOnce) {
    std::array<uint8_t*, kRowsAtOnce> to;
    for (int i = 0; i < kRowsAtOnce; ++i) {
      const int y = std::min(top + i, target.height - 1);
      stretch_down(source, source_position(y, source.height, target.height), rows.row(i));
      to[i] = target.row(y);
    }
    stretch_across(rows, gathers, to);
  }
  return true;
}

}  // namespace duelcast::h264

#else

bool duelcast::h264::stretch_with_avx2(const Plane& /*source*/, const Plane& /*target*/) { return false; }

#endif
