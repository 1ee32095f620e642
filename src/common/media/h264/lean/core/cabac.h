// The arithmetic coder (9.3.4). It sends each decision in a context, which learns how that kind tends to go.
#pragma once

#include <algorithm>
#include <array>
#include <bit>

#include "common/media/h264/lean/core/cabac_tables.h"
#include "common/media/h264/lean/core/target.h"

namespace duelcast::h264::lean::LEAN_CORE {

// A state of a context, with all that a decision needs in one word. Bytes 0 to 3 are the rarer outcome's
// ranges, 4 and 5 the next states after a 0 and a 1, and the top bit is the likelier outcome.
struct Context {
  uint64_t word;
};

// By twice the standard's pStateIdx, plus the likelier outcome.
inline constexpr auto kStates = [] {
  std::array<Context, 126> states{};
  for (uint64_t i = 0; i < states.size(); ++i) {
    const uint64_t certainty = i / 2;
    const uint64_t likelier = i % 2;
    uint64_t& word = states[i].word;
    for (int quarter = 0; quarter < 4; ++quarter)
      word |= uint64_t{kRareRanges[certainty][quarter]} << 8 * quarter;
    word |= (certainty == 62 ? i : i + 2) << (32 + 8 * likelier);
    word |= (certainty == 0 ? 1 - likelier : 2 * kAfterRare[certainty] + likelier) << (40 - 8 * likelier);
    word |= likelier << 63;
  }
  return states;
}();

using Contexts = std::array<Context, kContexts>;

// 9.3.1.1
inline void start_contexts(Contexts& contexts, bool keyframe, int qp) {
  for (const FirstState& first : kFirstStates) {
    const auto [slope, offset] = keyframe ? first.intra : first.inter;
    const int lean = std::clamp((slope * qp >> 4) + offset, 1, 126);
    contexts[first.context] = kStates[lean < 64 ? 2 * (63 - lean) : 2 * (lean - 64) + 1];
  }
}

// A copy of it fits in registers.
class Cabac {
 public:
  Cabac(Contexts& contexts, uint32_t* words) : contexts_(contexts.data()), next_(words) {}

  LEAN_INLINE void put(int context, bool bit) {
    const uint64_t state = contexts_[context].word;
    contexts_[context] = kStates[state >> (32 + 8 * bit) & 255];
    const uint32_t rare = state >> (range_ >> 3 & 24) & 255;
    // A mask, since no branch predictor can foresee it.
    const uint32_t is_usual = static_cast<uint32_t>(bit ^ state >> 63) - 1;
    low_ += (range_ - rare) & ~is_usual;
    // That is `range_ - rare` or `rare`, in the fewest steps after the latter is known.
    range_ = (rare ^ is_usual) + ((range_ + 1) & is_usual);
    renormalise();
  }

  // At most 16 bits that are as likely 0 as 1.
  LEAN_INLINE void put_plain(uint32_t bits, int count) {
    low_ = (low_ << count) + uint64_t{bits} * range_;
    take(count);
  }

  // The Exp-Golomb code of order k (9.3.2.3).
  LEAN_INLINE void put_golomb(unsigned value, int k) {
    value += 1U << k;
    const int width = static_cast<int>(std::bit_width(value)) - 1;
    put_plain((2U << (width - k)) - 2, width - k + 1);
    put_plain(value - (1U << width), width);
  }

  LEAN_INLINE void put_slice_goes_on() {
    range_ -= 2;
    renormalise();
  }

  // Ends the slice, with its stop bit. Gives its bytes.
  size_t finish(const uint32_t* first) {
    low_ = (low_ + range_ - 2) | 1;
    const size_t bytes = bytes_since(first) + (held_ % 8 + kRangeBits + 7) / 8;
    for (int i = 0; i < 3; ++i) put_plain(0, 16);
    return bytes;
  }

  size_t bytes_since(const uint32_t* first) const { return 4 * (next_ - first) + held_ / 8; }

 private:
  static constexpr int kRangeBits = 9;

  LEAN_INLINE void renormalise() {
    const int shift = std::countl_zero(range_) - (32 - kRangeBits);
    range_ <<= shift;
    low_ <<= shift;
    take(shift);
  }

  LEAN_INLINE void take(int bits) {
    held_ += bits;
    if (held_ < 32) [[likely]]
      return;
    held_ -= 32;
    const uint64_t word = low_ >> (held_ + kRangeBits);
    low_ -= word << (held_ + kRangeBits);
    bool carry = word >> 32 != 0;
    for (uint32_t* earlier = next_; carry;) carry = ++*--earlier == 0;
    *next_++ = static_cast<uint32_t>(word);
  }

  Context* contexts_;
  uint32_t* next_;
  // Above the range's bits, it has `held_` that are not yet written, and their carry.
  uint64_t low_ = 0;
  uint32_t range_ = 510;
  int held_ = 0;
};

}  // namespace duelcast::h264::lean::LEAN_CORE
