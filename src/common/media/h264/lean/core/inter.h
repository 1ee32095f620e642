// Codes a macroblock from the frame before, with one vector for all of it.
#pragma once

#include "common/media/h264/lean/core/interpolation.h"
#include "common/media/h264/lean/core/intra.h"
#include "common/media/h264/lean/core/shift.h"

namespace duelcast::h264::lean::LEAN_CORE {

// Well within what every level of H.264 from 1.1 allows.
inline constexpr int kLongestVector = 511;

LEAN_INLINE Vector vector_of(int x, int y) {
  return {static_cast<int16_t>(std::clamp(x, -kLongestVector, kLongestVector)),
          static_cast<int16_t>(std::clamp(y, -kLongestVector, kLongestVector))};
}

// 8.4.1.3. A macroblock without a vector holds zeros.
LEAN_INLINE Vector predict_vector(const Site& site) {
  const Macroblock& a = site.left();
  const Macroblock& b = *site.above;
  const Macroblock& c = site.above[site.above[1].exists() ? 1 : -1];
  const auto both_axes = [](const Macroblock& of) {
    return _mm_cvtsi32_si128(std::bit_cast<int32_t>(of.vector));
  };
  const Half p = both_axes(a);
  const Half q = both_axes(b);
  const Half r = both_axes(c);
  const Half median = _mm_max_epi16(_mm_min_epi16(p, q), _mm_min_epi16(_mm_max_epi16(p, q), r));
  const bool only_one = a.has_vector() + b.has_vector() + c.has_vector() == 1;
  return std::bit_cast<Vector>(_mm_cvtsi128_si32(only_one ? p | q | r : median));
}

// The vector of a macroblock for which nothing is sent (8.4.1.1).
LEAN_INLINE Vector skip_vector(const Site& site) {
  const auto rests = [](const Macroblock& other) { return !other.is_intra() && other.vector == Vector(); };
  return rests(site.left()) || rests(*site.above) ? Vector() : site.predicted_vector;
}

class InterCoder {
 public:
  LEAN_INLINE InterCoder(const Job& job, Site& site) : job_(job), site_(site) {
    site.predicted_vector = predict_vector(site);
    free_vector_ = skip_vector(site);
  }

  // Shows what the frame before did.
  LEAN_INLINE void repeat() {
    luma_->read(site_.luma_in(*job_.reference), job_.reference->stride);
    chroma_.read(site_.chroma_in(*job_.reference), job_.reference->stride);
    finish();
  }

  LEAN_INLINE void code(const Guide& guide) {
    vector_ = free_vector_;
    predict_luma(*job_.reference, site_.x, site_.y, vector_, *luma_);
    errors_ = errors_of(site_.source, *luma_);
    cost_ = total(errors_);
    if (cost_ > site_.steps(kWorthSearching)) {
      search(guide);
      if (wants_intra()) return code_intra(site_, job_.decoded, guide.drawn && job_.k == 0);
      const int quiet = site_.steps(kWorthLuma);
      if (std::max(errors_[0], errors_[2]) > quiet) code_luma_side<0>(site_, *luma_);
      if (std::max(errors_[1], errors_[3]) > quiet) code_luma_side<1>(site_, *luma_);
    }
    predict_chroma(*job_.reference, site_.x, site_.y, vector_, chroma_);
    if (total(errors_of(site_.source_chroma, chroma_)) > site_.steps(kWorthChroma))
      code_chroma(site_, kInterThrift, chroma_);
    finish();
  }

 private:
  // The errors, in steps, from which each kind of work tends to pay. Most macroblocks need none.
  static constexpr int kWorthSearching = 14;
  static constexpr int kWorthIntra = 16;
  static constexpr int kWorthRefining = 22;
  // In one 8x8 block, and in both planes.
  static constexpr int kWorthLuma = 8;
  static constexpr int kWorthChroma = 10;
  static constexpr int kMostShifts = 3;
  // About what it costs not to be skipped.
  static constexpr int kInterBits = 3;
  static constexpr int kIntraBits = 44;

  LEAN_INLINE void search(const Guide& guide) {
    tried_ = _mm256_set1_epi32(std::bit_cast<int32_t>(free_vector_));
    if (guide.motion != nullptr) {
      const Vector motion = guide.motion[job_.k];
      offer(vector_of((motion.x * guide.scale + 512) >> 10, (motion.y * guide.scale + 512) >> 10));
    }
    if (guide.drawn) offer(Vector());
    if (cost_ <= site_.steps(kWorthRefining)) return;
    offer(site_.predicted_vector);
    offer(site_.left().vector);
    offer(site_.above->vector);
    for (int round = 0; round < kMostShifts && cost_ > site_.steps(kWorthRefining); ++round) {
      const Vector shift = shift_towards(site_.source, *luma_);
      const auto quarters = [](int sixteenths) { return (sixteenths + (sixteenths < 0 ? -2 : 2)) / 4; };
      if (!offer(vector_of(vector_.x + quarters(shift.x), vector_.y + quarters(shift.y)))) break;
    }
  }

  // Takes the vector if it is better.
  LEAN_INLINE bool offer(Vector vector) {
    const Pixels offered = _mm256_set1_epi32(std::bit_cast<int32_t>(vector));
    if (_mm256_movemask_epi8(_mm256_cmpeq_epi32(tried_, offered)) != 0) return false;
    tried_ = _mm256_blend_epi32(_mm256_permutevar8x32_epi32(tried_, Pixels(Ints{0, 0, 1, 2, 3, 4, 5, 6})),
                                offered, 1);
    predict_luma(*job_.reference, site_.x, site_.y, vector, *spare_);
    const Longs errors = errors_of(site_.source, *spare_);
    const auto bits = [](int change) {
      return 2 * static_cast<int>(std::bit_width<unsigned>(std::abs(change)));
    };
    const int cost = total(errors) + site_.price_of(kInterBits + bits(vector.x - site_.predicted_vector.x) +
                                                    bits(vector.y - site_.predicted_vector.y));
    if (cost >= cost_) return false;
    cost_ = cost;
    errors_ = errors;
    vector_ = vector;
    std::swap(luma_, spare_);
    return true;
  }

  LEAN_INLINE bool wants_intra() const {
    return cost_ > site_.steps(kWorthIntra) &&
           roughness(site_.source) * 3 / 4 + site_.price_of(kIntraBits) < cost_;
  }

  LEAN_INLINE void finish() {
    Macroblock& own = *site_.own;
    own.vector = vector_;
    own.kind = own.luma_pattern + own.chroma_pattern == 0 && vector_ == free_vector_ ? Macroblock::skipped
                                                                                     : Macroblock::inter;
    luma_->write(site_.luma_in(job_.decoded), job_.decoded.stride);
    chroma_.write(site_.chroma_in(job_.decoded), job_.decoded.stride);
  }

  const Job& job_;
  Site& site_;
  Vector free_vector_;
  // The last eight vectors that were offered.
  Pixels tried_;
  // The best so far, with its prediction.
  Vector vector_;
  int cost_ = 0;
  Longs errors_;
  Luma* luma_ = &site_.predictions[0];
  Luma* spare_ = &site_.predictions[1];
  Chroma& chroma_ = site_.chroma_prediction;
};

}  // namespace duelcast::h264::lean::LEAN_CORE
