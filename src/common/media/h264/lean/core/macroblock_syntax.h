// Writes all of a macroblock that comes before its levels (7.3.5). The contexts follow 9.3.3.1.1.
#pragma once

#include <utility>

#include "common/media/h264/lean/core/level_syntax.h"

namespace duelcast::h264::lean::LEAN_CORE {

// The first context of each kind of decision (table 9-34).
enum FirstContext {
  keyframe_type = 3,
  skip_flag = 11,
  inter_type = 14,
  intra_type = 17,
  vector_x = 40,
  vector_y = 47,
  qp_change = 60,
  chroma_mode = 64,
  mode_is_expected = 68,
  other_mode = 69,
  luma_pattern = 73,
  chroma_pattern = 77,
  large_blocks = 399,
};

// How many of the neighbours to the left and above pass the test. The latter may count double.
LEAN_INLINE int count_neighbours(const Site& site, auto test, int weight_above = 1) {
  return test(site.left()) + weight_above * test(*site.above);
}

LEAN_INLINE void put_block_size(Cabac& out, const Site& site) {
  const auto is_large = [](const Macroblock& one) {
    return one.kind == Macroblock::intra_8x8 || (one.kind == Macroblock::inter && one.luma_pattern != 0);
  };
  out.put(large_blocks + count_neighbours(site, is_large), is_large(*site.own));
}

LEAN_INLINE void put_intra_modes(Cabac& out, const Site& site) {
  put_block_size(out, site);
  const int blocks = site.own->kind == Macroblock::intra_4x4 ? 16 : 4;
  for (int block = 0; block < blocks; ++block) {
    const int code = site.mode_codes[block];
    out.put(mode_is_expected, code < 0);
    if (code < 0) continue;
    for (int bit = 0; bit < 3; ++bit) out.put(other_mode, code >> bit & 1);
  }
  const int mode = site.own->chroma_mode;
  out.put(chroma_mode + count_neighbours(site, [](const Macroblock& one) { return one.chroma_mode != 0; }),
          mode > 0);
  for (int n = 1; n <= mode; ++n) out.put(chroma_mode + 3, n < mode);
}

LEAN_INLINE void put_vector_change(Cabac& out, const Site& site, int axis, int change) {
  constexpr int kLongestUnary = 9;
  const int context = axis == 0 ? vector_x : vector_y;
  const int size = std::abs(change);
  const int nearby = site.left().surprise[axis] + site.above->surprise[axis];
  site.own->surprise[axis] = std::min(size, 33);
  out.put(context + (nearby > 2) + (nearby > 32), size > 0);
  if (size == 0) return;
  for (int n = 1; n <= std::min(size, kLongestUnary - 1); ++n)
    out.put(context + 2 + std::min(n, 4), n < size);
  if (size >= kLongestUnary) out.put_golomb(size - kLongestUnary, 3);
  out.put_plain(change < 0, 1);
}

LEAN_INLINE void put_patterns(Cabac& out, const Site& site) {
  const Macroblock& own = *site.own;
  const auto empty = [](const Macroblock& one) { return one.exists() ? one.luma_pattern ^ 15 : 0; };
#pragma GCC unroll 4
  for (int block = 0; block < 4; ++block) {
    out.put(luma_pattern +
                neighbour_bits<2>(block, own.luma_pattern ^ 15, empty(site.left()), empty(*site.above)),
            own.luma_pattern >> block & 1);
  }
  for (int n = 0; n <= std::min<int>(own.chroma_pattern, 1); ++n) {
    const auto has_more = [n](const Macroblock& one) { return std::cmp_greater(one.chroma_pattern, n); };
    out.put(chroma_pattern + 4 * n + count_neighbours(site, has_more, 2), has_more(own));
  }
}

[[gnu::noinline]] inline void put_prediction(Cabac& coder, const Site& site, bool keyframe) {
  Cabac out = coder;
  const Macroblock& own = *site.own;
  if (!keyframe) out.put(inter_type, own.is_intra());
  if (own.is_intra()) {
    out.put(keyframe ? keyframe_type : intra_type, false);
    put_intra_modes(out, site);
  } else {
    out.put(inter_type + 1, false);
    out.put(inter_type + 2, false);
    put_vector_change(out, site, 0, own.vector.x - site.predicted_vector.x);
    put_vector_change(out, site, 1, own.vector.y - site.predicted_vector.y);
  }
  put_patterns(out, site);
  if (!own.is_intra() && own.luma_pattern != 0) put_block_size(out, site);
  coder = out;
}

class SliceWriter {
 public:
  explicit SliceWriter(const Job& job)
      : out_(contexts_, job.words), words_(job.words), keyframe_(job.reference == nullptr), qp_(job.qp) {
    start_contexts(contexts_, keyframe_, qp_);
  }

  LEAN_INLINE void put(const Site& site) {
    Macroblock& own = *site.own;
    const auto is_sent = [](const Macroblock& one) { return one.kind > Macroblock::skipped; };
    if (site.x + site.y > 0) out_.put_slice_goes_on();
    if (!keyframe_) out_.put(skip_flag + count_neighbours(site, is_sent), !is_sent(own));
    const bool changed_before = std::exchange(qp_changed_, false);
    if (is_sent(own)) {
      put_prediction(out_, site, keyframe_);
      // Only a macroblock with levels can change the QP.
      if (own.luma_pattern + own.chroma_pattern != 0) {
        put_qp(site.qp, changed_before);
        put_all_levels(out_, site);
      }
    }
    own.qp = qp_;
  }

  size_t bytes() const { return out_.bytes_since(words_); }
  size_t finish() { return out_.finish(words_); }

 private:
  LEAN_INLINE void put_qp(int qp, bool changed_before) {
    const int code = qp > qp_ ? 2 * (qp - qp_) - 1 : 2 * (qp_ - qp);
    out_.put(qp_change + changed_before, code > 0);
    for (int n = 1; n <= code; ++n) out_.put(qp_change + 1 + std::min(n, 2), n < code);
    qp_changed_ = code > 0;
    qp_ = qp;
  }

  Contexts contexts_;
  Cabac out_;
  const uint32_t* words_;
  bool keyframe_;
  int qp_;
  bool qp_changed_ = false;
};

}  // namespace duelcast::h264::lean::LEAN_CORE
