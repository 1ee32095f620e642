#include "common/media/h264/lean/slice.h"

#include <bit>

namespace duelcast::h264::lean {
namespace {

class HeaderBits {
 public:
  void put(int width, unsigned value) {
    for (int bit = width - 1; bit >= 0; --bit, ++count_) {
      if (count_ % 8 == 0) bytes_ += '\0';
      bytes_.back() |= static_cast<char>((value >> bit & 1) << (7 - count_ % 8));
    }
  }
  // 9.1
  void put_unsigned(unsigned value) { put(2 * std::bit_width(value + 1) - 1, value + 1); }
  void put_signed(int value) { put_unsigned(value > 0 ? 2 * value - 1 : -2 * value); }

  std::string filled_with_ones() {
    while (count_ % 8 != 0) put(1, 1);
    return bytes_;
  }

 private:
  std::string bytes_;
  int count_ = 0;
};

// 7.3.1 and 7.3.3
std::string slice_header(const Job& job, size_t number) {
  const bool keyframe = job.reference == nullptr;
  HeaderBits bits;
  bits.put(3, keyframe ? 3 : job.is_disposable() ? 0 : 2);  // nal_ref_idc
  bits.put(5, keyframe ? 5 : 1);                            // nal_unit_type
  bits.put_unsigned(job.first_macroblock);                  // first_mb_in_slice
  bits.put_unsigned(keyframe ? 7 : 5);                      // slice_type
  bits.put_unsigned(0);                                     // pic_parameter_set_id
  bits.put(4, number % 16);                                 // frame_num
  if (keyframe) {
    bits.put_unsigned(job.keyframe_id);  // idr_pic_id
    bits.put(2, 0);                      // no_output_of_prior_pics_flag, long_term_reference_flag
  } else {
    bits.put(1, 1);                            // num_ref_idx_active_override_flag
    bits.put_unsigned(0);                      // num_ref_idx_l0_active_minus1
    bits.put(1, 0);                            // ref_pic_list_modification_flag_l0
    bits.put(job.is_disposable() ? 0 : 1, 0);  // adaptive_ref_pic_marking_mode_flag
    bits.put_unsigned(0);                      // cabac_init_idc
  }
  bits.put_signed(job.qp - 26);  // slice_qp_delta
  // disable_deblocking_filter_idc
  enum { everywhere, nowhere, within_the_slice };
  bits.put_unsigned(!job.deblocked ? nowhere : keyframe ? within_the_slice : everywhere);
  if (job.deblocked) {
    bits.put_signed(0);  // slice_alpha_c0_offset_div2
    bits.put_signed(0);  // slice_beta_offset_div2
  }
  return bits.filled_with_ones();
}

}  // namespace

std::string slice_unit(const Job& job, size_t number, size_t bytes) {
  const std::string header = slice_header(job, number);
  std::string unit(4 + (header.size() + bytes) * 3 / 2, 0);
  char* next = &unit[4];
  int zeros = 0;
  // 7.4.1: nothing in a unit may look like a start code.
  const auto put = [&](uint8_t byte) {
    if (zeros >= 2 && byte <= 3) {
      *next++ = 3;
      zeros = 0;
    }
    *next++ = static_cast<char>(byte);
    zeros = byte == 0 ? zeros + 1 : 0;
  };
  for (const char byte : header) put(byte);
  for (size_t i = 0; i < bytes; ++i) put(job.words[i / 4] >> (24 - i % 4 * 8));
  unit.resize(next - unit.data());
  for (int i = 0; i < 4; ++i) unit[i] = static_cast<char>((unit.size() - 4) >> (24 - 8 * i));
  return unit;
}

}  // namespace duelcast::h264::lean
