// Codes a macroblock from its neighbours in the same frame.
#pragma once

#include "common/media/h264/lean/core/intra_modes.h"
#include "common/media/h264/lean/core/residual.h"

namespace duelcast::h264::lean::LEAN_CORE {

// Errors in steps. Under the first two, a block rarely has levels. Over the third, a macroblock has sharp
// edges.
inline constexpr int kQuiet4x4 = 2;
inline constexpr int kQuiet8x8 = 6;
inline constexpr int kSharp = 52;

// The two cheapest of some choices. Each is one number with its cost, so that finding them takes no branch.
class Cheapest {
 public:
  void offer(int choice, int cost) {
    const int offered = 16 * cost + choice;
    best_[1] = std::min(best_[1], std::max(best_[0], offered));
    best_[0] = std::min(best_[0], offered);
  }
  int choice() const { return best_[0] & 15; }
  int cost() const { return best_[0] >> 4; }
  int runner_up() const { return best_[1] >> 4 >= kForbidden ? choice() : best_[1] & 15; }

 private:
  static constexpr int kForbidden = 0xffff;

  int best_[2] = {INT32_MAX, INT32_MAX};
};

// All but the expected mode pay a surcharge. The eight that have a direction are compared in one vector.
LEAN_INLINE Cheapest cheapest_modes(const Longs (&errors)[kModes], Around has, int expected, int surcharge) {
  const Longs first = errors[0] | errors[1] << 16 | errors[3] << 32 | errors[4] << 48;
  const Longs second = errors[5] | errors[6] << 16 | errors[7] << 32 | errors[8] << 48;
  const auto halves = Pixels(zip<64>(0, first, second) + zip<64>(1, first, second));
  const Half modes = _mm_setr_epi16(0, 1, 3, 4, 5, 6, 7, 8);
  const auto only = [&](int mode) { return _mm_cmpeq_epi16(modes, _mm_set1_epi16(mode)); };
  Half costs = low_half(halves) + high_half(halves) + (_mm_set1_epi16(surcharge) & ~only(expected));
  if (!has.left || !has.top) costs |= ~only(has.left ? horizontal : has.top ? vertical : flat);
  Cheapest best;
  for (int i = 0; i < 2; ++i) {
    const int found = _mm_cvtsi128_si32(_mm_minpos_epu16(costs));
    const int mode = (found >> 16) + (found >> 16 >= flat);
    best.offer(mode, found & 0xffff);
    costs |= only(mode);
  }
  best.offer(flat, total(errors[flat]) + (expected != flat) * surcharge);
  return best;
}

// One block fills only half of a vector, so coding it with two predictions costs no more than with one.
template <int n>
class Duel {
 public:
  // `handicap` is how many more bits the second's mode takes.
  LEAN_INLINE Duel(const Site& site, const Square<n>& source, const Square<n>& first, const Square<n>& second,
                   int handicap)
      : steps_(steps_at<n>(site.qp)) {
    Ints errors{};
    for (int y = 0; y < n; ++y) {
      predicted_[y] = side_by_side(first, second, y);
      r_[y] = side_by_side(source, source, y) - predicted_[y];
      errors += dot(r_[y], r_[y]);
    }
    errors = half_totals(errors);
    transform(r_);
    const Ints mended = half_totals(quantise(r_, steps_, kThrift.rounding));
    const auto maps = maps_of(r_);
    const int gains[] = {gain_of(maps[0], mended[0], kThrift.price),
                         gain_of(maps[1], mended[4], kThrift.price)};
    const int64_t lead = std::max(gains[1], 0) - std::max(gains[0], 0) - 4 * kThrift.price * handicap;
    winner_ = lead * site.step * site.step > int64_t{errors[4] - errors[0]} * 65'536;
    map_ = gains[winner_] > 0 ? maps[winner_] : 0;
  }

  bool second_wins() const { return winner_ == 1; }
  bool has_levels() const { return map_ != 0; }
  LEAN_INLINE Levels levels_kept_in(Words* room) const { return {map_, keep(r_, room) + 8 * winner_}; }

  LEAN_INLINE void decode(uint8_t* to, ptrdiff_t stride) {
    dequantise(r_, steps_);
    transform_back(r_);
    Pixels rows[n / 2];
    for (int y = 0; y < n; y += 2) rows[y / 2] = narrow(r_[y] + predicted_[y], r_[y + 1] + predicted_[y + 1]);
    const uint8_t* from = reinterpret_cast<const uint8_t*>(rows) + 16 * winner_;
    for (int y = 0; y < n; ++y) std::memcpy(to + y * stride, from + y / 2 * 32 + y % 2 * 8, n);
  }

 private:
  static constexpr Thrift kThrift = n == 8 ? kIntraThrift : kGenerousThrift;

  LEAN_INLINE static Words side_by_side(const Square<n>& a, const Square<n>& b, int y) {
    const auto row_of = [y](const Square<n>& square) {
      return n == 8 ? load_8(square.row(y)) : _mm_cvtsi32_si128(load<int32_t>(square.row(y)));
    };
    return widen(_mm_unpacklo_epi64(row_of(a), row_of(b)));
  }

  const Steps& steps_;
  Words predicted_[n];
  Words r_[n];
  int winner_;
  uint64_t map_;
};

template <int n>
LEAN_INLINE void note_mode(Site& site, int block, int mode, int expected) {
  const int place = kBlockPlaces[block * n * n / 16];
  site.mode_codes[block] = mode == expected ? -1 : mode - (mode > expected);
  for (int i = 0; i < n / 4; ++i)
    site.own->row_modes[place / 4 + i] = site.own->column_modes[place % 4 + i] = mode;
}

template <int n>
LEAN_INLINE void code_intra_block(Site& site, const Frame& frame, int block) {
  constexpr int kSpan = n / 4;
  Macroblock& own = *site.own;
  const int place = kBlockPlaces[block * kSpan * kSpan];
  const int column = place % 4;
  const int row = place / 4;
  // A bit for each block below the first row whose upper right neighbour comes after it.
  constexpr int kTooEarly = n == 4 ? 0b1010'1000'1000'1000 : 0b1000;
  const Around has{
      .left = site.x + column > 0,
      .top = site.y + row > 0,
      .top_right = row > 0 ? (kTooEarly >> block & 1) == 0 : site.above[(column + kSpan) / 4].exists()};
  const ptrdiff_t stride = frame.stride;
  uint8_t* to = site.luma_in(frame) + 4 * (row * stride + column);
  const auto source = Square<n>::at(site.source.at(4 * column, 4 * row), sizeof(Pixels));
  const Rim<n> rim(to, stride, has);

  // 8.3.1.1
  const int expected =
      has.left && has.top ? std::min(own.row_modes[row], own.column_modes[column]) : int{flat};
  Square<n> predicted[kModes];
  Longs errors[kModes];
#pragma GCC unroll 9
  for (int mode = 0; mode < kModes; ++mode) {
    predicted[mode] = rim.predict(mode);
    errors[mode] = source.errors_from(predicted[mode]);
  }
  const Cheapest best = cheapest_modes(errors, has, expected, site.price_of(n / 2));
  int mode = best.choice();
  bool coded = false;
  if (best.cost() > site.steps(n == 8 ? kQuiet8x8 : kQuiet4x4)) {
    const int other = best.runner_up();
    Duel<n> duel(site, source, predicted[mode], predicted[other],
                 3 * ((mode == expected) - (other == expected)));
    mode = duel.second_wins() ? other : mode;
    coded = duel.has_levels();
    if (coded) {
      site.luma_levels[block] = duel.levels_kept_in(site.luma_words + n * block);
      coded = site.may_send<n>(site.luma_levels[block]);
    }
    if (coded) {
      duel.decode(to, stride);
      own.luma_pattern |= 1 << block * kSpan * kSpan / 4;
      own.luma_coded |= (n == 4 ? 1 : 0x33) << place;
    }
  }
  for (int y = 0; y < n && !coded; ++y) std::memcpy(to + y * stride, predicted[mode].row(y), n);
  note_mode<n>(site, block, mode, expected);
}

// Each 4x4 block gets the mean of the pixels above it, to its left, or both (8.3.4.1 to 8.3.4.3).
LEAN_INLINE Pixels chroma_means(const Site& site, const Chroma& from_left, Pixels from_top) {
  if (site.x == 0 && site.y == 0) return all_pixels(128);
  Words left{};
  for (const Pixels& row : from_left.rows) left += widen(0, row);
  Words means[2];
  for (int side = 0; side < 2; ++side) {
    const auto top = Words(half_totals(Ints(widen(side, from_top))));
    // The upper right block prefers the top, and the lower left one the left.
    const auto upper = Words(Longs{-1, -1, 0, 0});
    const Words both = side == 0 ? left + choose(upper, top, left) : top + choose(upper, top, left);
    means[side] = rounded_shift(site.x == 0 ? top + top : site.y == 0 ? left + left : both, 3);
  }
  return narrow(means[0], means[1]);
}

inline void code_intra_chroma(Site& site, const Frame& frame) {
  enum { means, from_left, from_top };
  uint8_t* to = site.chroma_in(frame);
  const ptrdiff_t stride = frame.stride;
  Chroma predicted[3];
  const auto left_of = [&](int y) { return _mm_set1_epi16(load<int16_t>(to + y * stride - 2)); };
  const Pixels top = twice(load<Half>(to - stride));
  for (int y = 0; y < 4; ++y) predicted[from_left].rows[y] = join(left_of(y), left_of(y + 4));
  const Pixels mean_row = chroma_means(site, predicted[from_left], top);
  predicted[from_top] = {{top, top, top, top}};
  predicted[means] = {{mean_row, mean_row, mean_row, mean_row}};

  const auto error = [&](int mode) { return total(errors_of(site.source_chroma, predicted[mode])); };
  Cheapest best;
  best.offer(means, error(means));
  if (site.x > 0) best.offer(from_left, error(from_left) + site.price_of(2));
  if (site.y > 0) best.offer(from_top, error(from_top) + site.price_of(2));
  site.own->chroma_mode = best.choice();
  if (best.cost() > site.steps(kQuiet8x8)) code_chroma(site, kGenerousThrift, predicted[best.choice()]);
  predicted[best.choice()].write(to, stride);
}

LEAN_INLINE void begin_intra(Site& site) {
  constexpr std::array<int8_t, 4> kFlat{flat, flat, flat, flat};
  Macroblock& own = *site.own;
  own.row_modes = site.left().is_intra() ? site.left().row_modes : kFlat;
  own.column_modes = site.above->is_intra() ? site.above->column_modes : kFlat;
}

// What is drawn has sharp edges, which take far fewer bits in small blocks.
inline void code_intra(Site& site, const Frame& frame, bool drawn) {
  begin_intra(site);
  Macroblock& own = *site.own;
  if (drawn && roughness(site.source) > site.steps(kSharp)) {
    own.kind = Macroblock::intra_4x4;
    for (int block = 0; block < 16; ++block) code_intra_block<4>(site, frame, block);
  } else {
    own.kind = Macroblock::intra_8x8;
    for (int block = 0; block < 4; ++block) code_intra_block<8>(site, frame, block);
  }
  code_intra_chroma(site, frame);
}

}  // namespace duelcast::h264::lean::LEAN_CORE
