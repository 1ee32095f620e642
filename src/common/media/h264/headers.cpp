// By H.264, sections 7.3.2.1 and 7.3.3.
#include "common/media/h264/headers.h"

#include <algorithm>
#include <array>
#include <cstdint>

namespace duelcast::h264 {
namespace {

// The bits of a NAL unit after its first byte. It gives zeros once it is `damaged`.
class UnitBits {
 public:
  explicit UnitBits(std::string_view unit) : unit_(unit) {}

  bool flag() {
    if (at_ % 8 == 0 && at_ >= 16 && unit_.substr(at_ / 8 - 2).starts_with(std::string_view("\0\0\3", 3)))
      at_ += 8;
    damaged |= at_ / 8 >= unit_.size();
    if (damaged) return false;
    const size_t at = at_++;
    return (unit_[at / 8] >> (7 - at % 8) & 1) != 0;
  }
  int64_t fixed(int64_t count) {
    int64_t value = 0;
    for (; count > 0; --count) value = 2 * value + (flag() ? 1 : 0);
    return value;
  }
  // In Exp-Golomb code.
  int64_t number(int64_t most = UINT32_MAX) {
    int zeros = 0;
    while (zeros <= 32 && !flag()) ++zeros;
    const int64_t value = (int64_t{1} << zeros) - 1 + fixed(zeros);
    damaged |= value > most;
    return damaged ? 0 : value;
  }
  void skip_numbers(int64_t count) {
    for (; count > 0; --count) number();
  }

  bool damaged = false;

 private:
  std::string_view unit_;
  size_t at_ = 8;
};

void skip_scaling_list(UnitBits& sps, int size) {
  for (int64_t scale = 8; size > 0 && scale != 0; --size) {
    const int64_t code = sps.number(256);
    scale = (scale + (code % 2 == 1 ? (code + 1) / 2 : -code / 2)) & 0xff;
  }
}

void skip_picture_order(UnitBits& sps) {
  const int64_t type = sps.number(2);
  if (type == 0) sps.number(12);
  if (type != 1) return;
  sps.flag();
  sps.skip_numbers(2);
  sps.skip_numbers(sps.number(255));
}

struct Sampling {
  // 0 is grey, which decodes as 4:2:0, and 1 is 4:2:0.
  int64_t chroma = 1;
  bool is_deep = false;
};

Sampling read_sampling(UnitBits& sps) {
  constexpr std::array kProfilesThatTell = {100, 110, 122, 244, 44, 83, 86, 118, 128, 138, 144};
  const int64_t profile = sps.fixed(24) >> 16;
  sps.number(31);
  if (std::ranges::count(kProfilesThatTell, profile) == 0) return {};
  Sampling sampling{sps.number(3)};
  if (sampling.chroma == 3) sps.flag();
  for (int kind = 0; kind < 2; ++kind) sampling.is_deep |= sps.number(6) > 0;
  sps.flag();
  const int all_lists = sampling.chroma == 3 ? 12 : 8;
  const int lists = sps.flag() ? all_lists : 0;
  for (int list = 0; list < lists; ++list) {
    if (sps.flag()) skip_scaling_list(sps, list < 6 ? 16 : 64);
  }
  return sampling;
}

}  // namespace

Headers read_headers(std::string_view sps, std::string_view slice) {
  constexpr int kMostMacroblocks = 2047;
  UnitBits bits(sps);
  const Sampling sampling = read_sampling(bits);
  const int64_t frame_number_bits = 4 + bits.number(12);
  skip_picture_order(bits);
  // The reference frames, and whether their numbers may have gaps.
  bits.number(16);
  bits.flag();
  Headers headers{.is_8_bit_420 = sampling.chroma <= 1 && !sampling.is_deep};
  headers.width = headers.coded_width = 16 * (1 + bits.number(kMostMacroblocks));
  const int64_t rows = 1 + bits.number(kMostMacroblocks / 2);
  const int fields = bits.flag() ? 1 : 2;
  headers.is_progressive = fields == 1;
  headers.height = headers.coded_height = rows * 16 * fields;
  bits.fixed(fields);
  if (bits.flag()) {
    const int step = sampling.chroma == 1 ? 2 : 1;
    for (int side = 0; side < 2; ++side) headers.width -= bits.number(headers.coded_width) * step;
    for (int side = 0; side < 2; ++side) headers.height -= bits.number(headers.coded_height) * step * fields;
  }
  UnitBits header(slice);
  // Its first macroblock, its type and its PPS.
  for (const int most : {INT32_MAX, 9, 255}) header.number(most);
  header.fixed(frame_number_bits);
  headers.is_field = fields == 2 && header.flag();
  return bits.damaged || header.damaged || std::min(headers.width, headers.height) <= 0 ? Headers() : headers;
}

}  // namespace duelcast::h264
