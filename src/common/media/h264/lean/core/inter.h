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

// The errors, in steps, from which each kind of work tends to pay. Most macroblocks need none.
struct Worth {
  int searching;
  int intra;
  int refining;
  int most_shifts;
  // Of the predicted vector, the left one and the upper one, how many are tried.
  int guesses;
};

// By Care.
inline constexpr Worth kWorth[] = {{14, 16, 22, 3, 3}, {20, 24, 32, 2, 1}, {20, 0, 28, 1, 0}};

class InterCoder {
 public:
  LEAN_INLINE InterCoder(const Job& job, Site& site)
      : job_(job), site_(site), worth_(kWorth[static_cast<int>(job.care)]) {
    site.predicted_vector = predict_vector(site);
    free_vector_ = skip_vector(site);
  }

  // Shows what the frame before did.
  LEAN_INLINE void repeat() {
    if (job_.is_disposable()) return settle();
    luma_->read(site_.luma_in(*job_.reference), job_.reference->stride);
    chroma_.read(site_.chroma_in(*job_.reference), job_.reference->stride);
    finish();
  }

  LEAN_INLINE void code(const Guide& guide) {
    if (wants_search()) {
      search(guide);
      if (wants_intra()) return code_intra(site_, job_.decoded, guide.drawn && job_.k == 0);
      mend_luma<true>();
    }
    mend_chroma();
    finish();
  }

  // It needs the source's chroma only where its luma has levels. The next frame mends the rest.
  LEAN_INLINE void code_disposable(const Guide& guide) {
    if (wants_search()) {
      search(guide);
      mend_luma<false>();
    }
    if (site_.own->luma_pattern != 0) {
      read_chroma(*job_.source, site_.x, site_.y, site_.source_chroma);
      mend_chroma();
    }
    settle();
  }

 private:
  // As in Worth: in one 8x8 block, and in both planes.
  static constexpr int kWorthLuma = 8;
  static constexpr int kWorthChroma = 10;
  // About what it costs not to be skipped.
  static constexpr int kInterBits = 3;
  static constexpr int kIntraBits = 44;

  // Tries the free vector.
  LEAN_INLINE bool wants_search() {
    vector_ = free_vector_;
    predict_luma(*job_.reference, site_.x, site_.y, vector_, *luma_);
    errors_ = errors_of(site_.source, *luma_);
    cost_ = total(errors_);
    return cost_ > site_.steps(worth_.searching);
  }

  template <bool decoded>
  LEAN_INLINE void mend_luma() {
    const int quiet = site_.steps(kWorthLuma);
    if (std::max(errors_[0], errors_[2]) > quiet) code_luma_side<0, decoded>(site_, *luma_);
    if (std::max(errors_[1], errors_[3]) > quiet) code_luma_side<1, decoded>(site_, *luma_);
  }

  LEAN_INLINE void mend_chroma() {
    predict_chroma(*job_.reference, site_.x, site_.y, vector_, chroma_);
    if (total(errors_of(site_.source_chroma, chroma_)) > site_.steps(kWorthChroma))
      code_chroma(site_, kInterThrift, chroma_);
  }

  // The host's motion since the reference. A segment's first frame has probably moved as the one before did.
  LEAN_INLINE Vector guided_by(const Guide& guide) const {
    const Vector now = guide.motion[job_.k];
    const Vector before = job_.after_disposable ? guide.motion[job_.k - (job_.k > 0)] : Vector();
    const auto scaled = [&](int sixteenths) { return (sixteenths * guide.scale + 512) >> 10; };
    return vector_of(scaled(now.x + before.x), scaled(now.y + before.y));
  }

  LEAN_INLINE void search(const Guide& guide) {
    tried_ = _mm256_set1_epi32(std::bit_cast<int32_t>(free_vector_));
    if (guide.motion != nullptr) offer(guided_by(guide));
    if (guide.drawn) offer(Vector());
    const int good_enough = site_.steps(worth_.refining);
    if (cost_ <= good_enough) return;
    if (worth_.guesses > 0) offer(site_.predicted_vector);
    if (worth_.guesses > 1) offer(site_.left().vector);
    if (worth_.guesses > 2) offer(site_.above->vector);
    for (int round = 0; round < worth_.most_shifts && cost_ > good_enough; ++round) {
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
    return cost_ > site_.steps(worth_.intra) &&
           roughness(site_.source) * 3 / 4 + site_.price_of(kIntraBits) < cost_;
  }

  LEAN_INLINE void settle() {
    Macroblock& own = *site_.own;
    own.vector = vector_;
    own.kind = own.luma_pattern + own.chroma_pattern == 0 && vector_ == free_vector_ ? Macroblock::skipped
                                                                                     : Macroblock::inter;
  }

  LEAN_INLINE void finish() {
    settle();
    luma_->write(site_.luma_in(job_.decoded), job_.decoded.stride);
    chroma_.write(site_.chroma_in(job_.decoded), job_.decoded.stride);
  }

  const Job& job_;
  Site& site_;
  const Worth& worth_;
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
