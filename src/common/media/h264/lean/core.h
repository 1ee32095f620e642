// The seam between the lean encoder's planning and its core, which does all work on pixels and bits. The core
// is compiled twice from the headers in core/, with AVX2 and for any CPU, and both give the same results.
// It allocates nothing. Numbers such as 8.4.1 name sections of ITU-T H.264.
#pragma once

#include <cstddef>

#include "common/media/h264/picture.h"

namespace duelcast::h264::lean {

// The range of the quantiser parameter, QP. Six more double the step. Below this range, 16 bits overflow.
inline constexpr int kFinestQp = 18;
inline constexpr int kCoarsestQp = 51;

// Macroblocks have 16x16 pixels.
constexpr int macroblocks_in(int pixels) { return (pixels + 15) / 16; }

// Where a block was in the frame before. In quarters of a pixel, unless stated otherwise.
struct alignas(4) Vector {
  int16_t x = 0;
  int16_t y = 0;

  bool operator==(const Vector&) const = default;
};

// A decoded frame, in whole macroblocks. Around it are margins that repeat its outermost pixels.
struct Frame {
  static constexpr int kSideMargin = 32;
  static constexpr int kMarginRows = 22;

  uint8_t* luma = nullptr;
  // U and V take turns in each row.
  uint8_t* chroma = nullptr;
  ptrdiff_t stride = 0;
  int width = 0;
  int height = 0;
};

// What is known of a macroblock's place before any frame of a segment is coded.
struct Guide {
  // The motion of the host that it shows, for each frame, or null. It is in 16ths of the host's pixels.
  const Vector* motion = nullptr;
  // The output's pixels for 256 of the host's.
  int16_t scale = 0;
  // Whether any of it can change within the segment.
  bool moves = false;
  // Whether any of it is drawn, as text and borders are.
  bool drawn = true;
  // If it does not move: whether it may differ from the segment before.
  bool redrawn = true;
};

// What its neighbours and the deblocking filter need to know of a coded macroblock.
struct alignas(32) Macroblock {
  enum Kind : uint8_t { outside, skipped, inter, intra_8x8, intra_4x4 };

  Vector vector;
  Kind kind = outside;
  uint8_t qp = 0;
  // A bit for each 8x8 block with levels.
  uint8_t luma_pattern = 0;
  // 0 for no levels, 1 for DC levels alone, and 2 for all.
  uint8_t chroma_pattern = 0;
  // A bit for each 4x4 block with levels, row by row.
  uint16_t luma_coded = 0;
  // The same for U and for V. Bit 4 is for the DC levels.
  std::array<uint8_t, 2> chroma_coded{};
  // How far the vector is from its prediction, on each axis.
  std::array<uint8_t, 2> surprise{};
  uint8_t chroma_mode = 0;
  // The latest intra mode in each row and each column of 4x4 blocks.
  std::array<int8_t, 4> row_modes{};
  std::array<int8_t, 4> column_modes{};

  bool exists() const { return kind != outside; }
  bool is_intra() const { return kind >= intra_8x8; }
  bool has_vector() const { return kind == skipped || kind == inter; }
};

// How hard the core looks for a good prediction.
enum class Care : uint8_t {
  full,
  brisk,
  // No frame refers to this one. So it is not decoded here, and has no intra macroblocks.
  disposable,
};

// A picture to be coded as one slice.
struct Job {
  const Picture* source = nullptr;
  // Null for a keyframe.
  const Frame* reference = nullptr;
  Frame decoded;
  // Where the slice begins, if the picture is only the lower part of a frame.
  int first_macroblock = 0;
  // Its place in the segment. What is drawn changes only at 0.
  size_t k = 0;
  Care care = Care::full;
  // The frame before it was disposable, so its reference is two frames back.
  bool after_disposable = false;
  int qp = 0;
  bool deblocked = true;
  unsigned keyframe_id = 0;
  // For a keyframe in which most macroblocks have one colour.
  bool mostly_blank = false;
  // The first rows of macroblocks hold text, and have a QP of their own.
  int text_rows = 0;
  int text_qp = 0;
  // So many rows at the top never move, and `decoded` holds them already.
  int kept_rows = 0;

  // One for each macroblock, row by row.
  const Guide* guides = nullptr;

  // Room for those, with a row above and a column to the left that are outside, and one more.
  Macroblock* macroblocks = nullptr;
  // Room for the slice's data, which goes into each word from the top.
  uint32_t* words = nullptr;

  bool is_disposable() const { return care == Care::disposable; }
};

struct SliceSize {
  size_t bytes = 0;
  // The part that the rows of text took.
  size_t text_bytes = 0;
};

// How many levels a keyframe would have at kFinestQp, and at each sixth QP from there.
using Census = std::array<size_t, 7>;

// Sums of absolute differences in a picture's mean 16x16 block.
struct Change {
  // From flat squares.
  int64_t detail = 0;
  // From the picture before, where motion has taken it.
  int64_t unexplained = 0;
};

struct Core {
  SliceSize (*code_slice)(const Job& job);
  // Of one macroblock, in no particular order.
  std::array<char, 384> (*pixels_of)(const Picture& source, int column, int row);
  // Estimated from a sample of the macroblocks in these rows.
  Census (*count_levels)(const Picture& source, int first_row, int end_row);
  // Writes a vector in 16ths of a pixel for each 16x16 block, `step` apart. Just before each lies that of
  // the frame before.
  Change (*track)(const Plane& now, const Plane& before, Vector* vectors, size_t step);
};

extern const Core kAvx2Core;
extern const Core kPortableCore;

// The fastest that this CPU can run.
const Core& core();

}  // namespace duelcast::h264::lean
