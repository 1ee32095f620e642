#include "common/media/h264/vector_scaler.h"

#ifdef __x86_64__

#include <immintrin.h>

extern "C" {
#include <libavutil/cpu.h>
}

#define WITH_AVX2 [[gnu::target("avx2")]]
#define WITH_AVX512 [[gnu::target("avx512f,avx512bw,avx512vbmi")]]

namespace duelcast::h264 {
namespace {

// So many rows are stretched down, and then across while they are in the nearest cache.
constexpr int kRowsAtOnce = 8;
using TargetRows = std::array<uint8_t*, kRowsAtOnce>;

// How two runs of pixels in a row come from two runs of twice the length in the source: each pixel is a blend
// of two.
template <int run>
struct Gather {
  alignas(64) uint8_t places[4 * run];
  uint8_t weights[4 * run];
  int from[2];
  int to;
};

// A weight of 256 does not fit a byte, so a whole pixel is blended with itself.
constexpr int second_weight(int position) { return position % 256 == 0 ? 128 : position % 256; }
constexpr int second_pixel(int position) { return (position + 255) / 256; }
constexpr int16_t both_weights(int position) {
  return static_cast<int16_t>(second_weight(position) * 256 + 256 - second_weight(position));
}

template <int run>
std::vector<Gather<run>> plan_gathers(int from, int to) {
  std::vector<Gather<run>> gathers;
  for (int x = 0; x < to; x += 2 * run) {
    Gather<run>& gather = gathers.emplace_back();
    gather.to = std::min(x, to - 2 * run);
    for (int i = 0; i < 2 * run; ++i) {
      const int position = source_position(gather.to + i, from, to);
      if (i % run == 0) gather.from[i / run] = position / 256;
      gather.places[2 * i] = position / 256 - gather.from[i / run];
      gather.places[2 * i + 1] = second_pixel(position) - gather.from[i / run];
      gather.weights[2 * i] = 256 - second_weight(position);
      gather.weights[2 * i + 1] = second_weight(position);
    }
  }
  return gathers;
}

// In both kinds of vectors, the multiplication wants its pixels signed. So they are 128 too low between the
// two steps.
struct Avx2 {
  static constexpr int kRun = 8;
  static constexpr int kBytes = 32;

  WITH_AVX2 static __m256i load(const uint8_t* from) {
    return _mm256_loadu_si256(reinterpret_cast<const __m256i*>(from));
  }
  WITH_AVX2 static __m256i flip_sign(__m256i pixels) { return pixels ^ _mm256_set1_epi8(-128); }
  WITH_AVX2 static __m256i blend_pairs(__m256i weights, __m256i first, __m256i second) {
    const __m256i a_256th = _mm256_set1_epi16(128);
    return _mm256_packs_epi16(_mm256_mulhrs_epi16(_mm256_maddubs_epi16(weights, first), a_256th),
                              _mm256_mulhrs_epi16(_mm256_maddubs_epi16(weights, second), a_256th));
  }
  WITH_AVX2 static __m256i pairs_in(const uint8_t* row, int first, int second, __m256i places) {
    return _mm256_shuffle_epi8(_mm256_loadu2_m128i(reinterpret_cast<const __m128i*>(row + second),
                                                   reinterpret_cast<const __m128i*>(row + first)),
                               places);
  }

  WITH_AVX2 static void down(const uint8_t* upper, const uint8_t* lower, int width, int position,
                             uint8_t* to) {
    const __m256i weights = _mm256_set1_epi16(both_weights(position));
    for (int next = 0; next < width; next += kBytes) {
      const int x = std::min(next, width - kBytes);
      const __m256i a = flip_sign(load(upper + x));
      const __m256i b = flip_sign(load(lower + x));
      _mm256_storeu_si256(reinterpret_cast<__m256i*>(to + x),
                          blend_pairs(weights, _mm256_unpacklo_epi8(a, b), _mm256_unpackhi_epi8(a, b)));
    }
  }

  WITH_AVX2 static void across(const Plane rows, const std::vector<Gather<kRun>>& gathers,
                               const TargetRows to) {
    for (const Gather<kRun>& gather : gathers) {
      const __m256i places = load(gather.places);
      const __m256i weights = load(gather.weights);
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
};

struct Avx512 {
  static constexpr int kRun = 32;
  static constexpr int kBytes = 64;
  // The plain permutations make g++ 12 warn of their own undefined vectors.
  static constexpr __mmask64 kAll = ~__mmask64{0};

  WITH_AVX512 static __m512i flip_sign(__m512i pixels) { return pixels ^ _mm512_set1_epi8(-128); }
  WITH_AVX512 static __m512i blend(__m512i weights, __m512i pairs) {
    return _mm512_mulhrs_epi16(_mm512_maddubs_epi16(weights, pairs), _mm512_set1_epi16(128));
  }

  WITH_AVX512 static void down(const uint8_t* upper, const uint8_t* lower, int width, int position,
                               uint8_t* to) {
    const __m512i weights = _mm512_set1_epi16(both_weights(position));
    for (int next = 0; next < width; next += kBytes) {
      const int x = std::min(next, width - kBytes);
      const __m512i a = flip_sign(_mm512_loadu_si512(upper + x));
      const __m512i b = flip_sign(_mm512_loadu_si512(lower + x));
      _mm512_storeu_si512(to + x, _mm512_packs_epi16(blend(weights, _mm512_unpacklo_epi8(a, b)),
                                                     blend(weights, _mm512_unpackhi_epi8(a, b))));
    }
  }

  WITH_AVX512 static __m512i run_of(const uint8_t* row, const Gather<kRun>& gather, int run) {
    const __m512i pairs = _mm512_maskz_permutexvar_epi8(kAll, _mm512_load_si512(gather.places + run * kBytes),
                                                        _mm512_loadu_si512(row + gather.from[run]));
    return blend(_mm512_load_si512(gather.weights + run * kBytes), pairs);
  }

  WITH_AVX512 static void across(const Plane rows, const std::vector<Gather<kRun>>& gathers,
                                 const TargetRows to) {
    const __m512i in_order = _mm512_setr_epi64(0, 2, 4, 6, 1, 3, 5, 7);
    for (const Gather<kRun>& planned : gathers) {
      // A copy stays in registers, since no store can change it.
      const Gather<kRun> gather = planned;
#pragma GCC unroll 8
      for (int y = 0; y < kRowsAtOnce; ++y) {
        const __m512i mingled =
            _mm512_packs_epi16(run_of(rows.row(y), gather, 0), run_of(rows.row(y), gather, 1));
        _mm512_storeu_si512(to[y] + gather.to,
                            _mm512_maskz_permutexvar_epi64(0xff, in_order, flip_sign(mingled)));
      }
    }
  }
};

template <class Vectors>
class StretcherWith final : public VectorStretcher {
 public:
  static bool takes(int from, int to) { return from >= Vectors::kBytes && to >= 2 * Vectors::kRun; }

  StretcherWith(int from, int to) : gathers_(plan_gathers<Vectors::kRun>(from, to)) {}

  void stretch(const Plane& source, const Plane& target) const override {
    thread_local std::vector<uint8_t> scratch;
    const int stride = source.width / 64 * 64 + 128;
    scratch.resize(std::max<size_t>(scratch.size(), (kRowsAtOnce + 1) * stride));
    const Plane rows{scratch.data() + -reinterpret_cast<uintptr_t>(scratch.data()) % 64, stride};
    for (int top = 0; top < target.height; top += kRowsAtOnce) {
      TargetRows to;
      for (int i = 0; i < kRowsAtOnce; ++i) {
        const int y = std::min(top + i, target.height - 1);
        const int position = source_position(y, source.height, target.height);
        const uint8_t* ahead = source.row(std::min(position / 256 + 2 * kRowsAtOnce, source.height - 1));
        for (int x = 0; x < source.width + source.stride; x += 64) __builtin_prefetch(ahead + x);
        Vectors::down(source.row(position / 256), source.row(second_pixel(position)), source.width, position,
                      rows.row(i));
        to[i] = target.row(y);
      }
      Vectors::across(rows, gathers_, to);
    }
  }

 private:
  std::vector<Gather<Vectors::kRun>> gathers_;
};

// The means of 16 squares.
WITH_AVX2 __m256i means_of(const uint8_t* upper, const uint8_t* lower) {
  const __m256i ones = _mm256_set1_epi8(1);
  const __m256i sums = _mm256_add_epi16(_mm256_maddubs_epi16(Avx2::load(upper), ones),
                                        _mm256_maddubs_epi16(Avx2::load(lower), ones));
  return _mm256_mulhrs_epi16(sums, _mm256_set1_epi16(1 << 13));
}

WITH_AVX2 void halve_rows(const Plane source, const Plane target) {
  for (int y = 0; y < target.height; ++y) {
    const uint8_t* upper = source.row(2 * y);
    const uint8_t* lower = source.row(2 * y + 1);
    const uint8_t* ahead = source.row(std::min(2 * y + 8, source.height - 2));
    for (int next = 0; next < target.width; next += 32) {
      const int x = std::min(next, target.width - 32);
      __builtin_prefetch(ahead + 2 * x);
      __builtin_prefetch(ahead + 2 * x + source.stride);
      const __m256i mingled = _mm256_packus_epi16(means_of(upper + 2 * x, lower + 2 * x),
                                                  means_of(upper + 2 * x + 32, lower + 2 * x + 32));
      _mm256_storeu_si256(reinterpret_cast<__m256i*>(target.row(y) + x),
                          _mm256_permute4x64_epi64(mingled, 0b11'01'10'00));
    }
  }
}

// By FFmpeg's flags, so that av_force_cpu_flags acts here too.
bool cpu_has(int flag) { return (av_get_cpu_flags() & flag) != 0; }

}  // namespace

std::shared_ptr<const VectorStretcher> VectorStretcher::between(int from, int to) {
  if (!cpu_has(AV_CPU_FLAG_AVX2) || from > 2 * to) return nullptr;
  if (cpu_has(AV_CPU_FLAG_AVX512ICL) && StretcherWith<Avx512>::takes(from, to))
    return std::make_shared<StretcherWith<Avx512>>(from, to);
  return StretcherWith<Avx2>::takes(from, to) ? std::make_shared<StretcherWith<Avx2>>(from, to) : nullptr;
}

bool halve_with_avx2(const Plane& source, const Plane& target) {
  if (!cpu_has(AV_CPU_FLAG_AVX2) || target.width < 32) return false;
  halve_rows(source, target);
  return true;
}

}  // namespace duelcast::h264

#else

namespace duelcast::h264 {

std::shared_ptr<const VectorStretcher> VectorStretcher::between(int /*from*/, int /*to*/) { return nullptr; }
bool halve_with_avx2(const Plane& /*source*/, const Plane& /*target*/) { return false; }

}  // namespace duelcast::h264

#endif
