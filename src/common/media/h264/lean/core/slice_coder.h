// Takes a frame's macroblocks through coding, writing and deblocking, row by row while they are in the cache.
#pragma once

#include "common/media/h264/lean/core/deblocking.h"
#include "common/media/h264/lean/core/inter.h"
#include "common/media/h264/lean/core/macroblock_syntax.h"

namespace duelcast::h264::lean::LEAN_CORE {

// Fills the margins beside these rows of a plane, and above or below it if they reach there. A pixel has
// `bytes` bytes.
template <int bytes>
void fill_margins(uint8_t* plane, const Frame& frame, int first, int end) {
  const ptrdiff_t stride = frame.stride;
  const int width = frame.width;
  const auto spread = [](const uint8_t* at) {
    return bytes == 1 ? all_pixels(*at) : Pixels(all_words(load<int16_t>(at)));
  };
  for (uint8_t* row = plane + first * stride; row < plane + end * stride; row += stride) {
    store(row - Frame::kSideMargin, spread(row));
    store(row + width, spread(row + width - bytes));
  }
  const auto repeat = [&](int y, int direction) {
    uint8_t* row = plane + y * stride - Frame::kSideMargin;
    for (int i = 1; i <= Frame::kMarginRows / bytes; ++i)
      std::memcpy(row + direction * i * stride, row, width + 2 * Frame::kSideMargin);
  };
  if (first == 0) repeat(0, -1);
  if (end == frame.height / bytes) repeat(end - 1, 1);
}

class SliceCoder {
 public:
  explicit SliceCoder(const Job& job)
      : job_(job), columns_(job.decoded.width / 16), rows_(job.decoded.height / 16), writer_(job) {}

  SliceSize code() {
    SliceSize size;
    for (int row = 0; row < rows_; ++row) {
      code_row(row);
      if (row < job_.text_rows) size.text_bytes = writer_.bytes();
      // Intra prediction reads the row above as it was before deblocking.
      if (row > job_.kept_rows) finish_row(row - 1);
    }
    finish_row(rows_ - 1);
    size.bytes = writer_.finish();
    return size;
  }

 private:
  static constexpr Macroblock kSkipped{.kind = Macroblock::skipped};

  Macroblock* macroblocks_of(int row) const { return job_.macroblocks + (row + 1) * (columns_ + 1) + 1; }

  void code_row(int row) {
    site_.y = 16 * row;
    site_.qp = row < job_.text_rows ? job_.text_qp : job_.qp;
    site_.step = steps_at<4>(site_.qp).size[0][0];
    site_.own = macroblocks_of(row);
    site_.above = macroblocks_of(row - 1);
    for (int column = 0; column < columns_; ++column, ++site_.own, ++site_.above) {
      site_.x = 16 * column;
      *site_.own = kSkipped;
      if (row >= job_.kept_rows) code_macroblock(job_.guides[row * columns_ + column]);
      writer_.put(site_);
    }
  }

  LEAN_INLINE void code_macroblock(const Guide& guide) {
    fetch_next_row(guide);
    const bool keyframe = job_.reference == nullptr;
    const bool stays = !guide.moves && (job_.k > 0 || !guide.redrawn);
    if (!keyframe && stays) return InterCoder(job_, site_).repeat();
    read_luma(*job_.source, site_.x, site_.y, site_.source);
    read_chroma(*job_.source, site_.x, site_.y, site_.source_chroma);
    if (keyframe || !guide.moves) {
      code_intra(site_, job_.decoded, guide.drawn);
    } else {
      InterCoder(job_, site_).code(guide);
    }
  }

  void finish_row(int row) const {
    const Frame& frame = job_.decoded;
    deblock_row(frame, row, macroblocks_of(row), macroblocks_of(row - 1));
    // The next row's filter reaches three pixels into this one.
    const int first = std::max(0, 16 * row - 4);
    const int end = row + 1 < rows_ ? 16 * row + 12 : frame.height;
    fill_margins<1>(frame.luma, frame, first, end);
    fill_margins<2>(frame.chroma, frame, first / 2, end / 2);
  }

  // A CPU does not foresee reads from so many rows at once. So each macroblock asks for its share of the
  // memory that the next row needs.
  LEAN_INLINE void fetch_next_row(const Guide& guide) const {
    if (site_.y + 32 > job_.source->height()) return;
    const auto fetch = [&](const uint8_t* plane, ptrdiff_t stride, int rows, int lines) {
      const uint8_t* share = plane + (site_.y / 16 + 1) * rows * stride + site_.x * 4 * lines;
      for (int line = 0; line < lines; ++line) __builtin_prefetch(share + 64 * line, 0, 2);
    };
    const auto& planes = job_.source->planes;
    fetch(planes[0].data, planes[0].stride, 16, 4);
    fetch(planes[1].data, planes[1].stride, 8, 1);
    fetch(planes[2].data, planes[2].stride, 8, 1);
    fetch(job_.decoded.luma, job_.decoded.stride, 16, 5);
    fetch(job_.decoded.chroma, job_.decoded.stride, 8, 2);
    if (job_.reference == nullptr) return;
    fetch(job_.reference->luma, job_.decoded.stride, 16, 5);
    fetch(job_.reference->chroma, job_.decoded.stride, 8, 2);
    __builtin_prefetch((&guide)[columns_].motion);
  }

  const Job job_;
  const int columns_;
  const int rows_;
  SliceWriter writer_;
  Site site_;
};

inline SliceSize code_slice(const Job& job) { return SliceCoder(job).code(); }

}  // namespace duelcast::h264::lean::LEAN_CORE
