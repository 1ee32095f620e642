// Takes a frame's macroblocks through coding, writing and deblocking, row by row while they are in the cache.
#pragma once

#include "common/media/h264/lean/core/blank.h"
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
      if (row > job_.kept_rows && !job_.is_disposable()) finish_row(row - 1);
    }
    if (!job_.is_disposable()) finish_row(rows_ - 1);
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
    fetch_ahead(guide);
    const bool keyframe = job_.reference == nullptr;
    const bool stays = !guide.moves && (job_.k > 0 || !guide.redrawn);
    if (!keyframe && stays) return InterCoder(job_, site_).repeat();
    read_luma(*job_.source, site_.x, site_.y, site_.source);
    if (job_.is_disposable()) return InterCoder(job_, site_).code_disposable(guide);
    read_chroma(*job_.source, site_.x, site_.y, site_.source_chroma);
    if (job_.mostly_blank && code_blank(site_, job_.decoded)) return;
    if (keyframe || !guide.moves) {
      code_intra(site_, job_.decoded, guide.drawn);
    } else {
      InterCoder(job_, site_).code(guide);
    }
  }

  void finish_row(int row) const {
    const Frame& frame = job_.decoded;
    if (job_.deblocked) deblock_row(frame, row, macroblocks_of(row), macroblocks_of(row - 1));
    // The next row's filter reaches three pixels into this one.
    const int first = std::max(0, 16 * row - 4);
    const int end = row + 1 < rows_ ? 16 * row + 12 : frame.height;
    fill_margins<1>(frame.luma, frame, first, end);
    fill_margins<2>(frame.chroma, frame, first / 2, end / 2);
  }

  // A CPU does not foresee reads from so many rows at once. A cache line lasts for four macroblocks, so each
  // asks for a quarter of the rows, two lines ahead.
  LEAN_INLINE void fetch(const uint8_t* block, ptrdiff_t stride, int rows) const {
    const uint8_t* quarter = block + (site_.x >> 4 & 3) * (rows / 4) * stride + 128;
    for (int y = 0; y < rows / 4; ++y) __builtin_prefetch(quarter + y * stride);
  }

  LEAN_INLINE void fetch_ahead(const Guide& guide) const {
    const auto& [luma, u, v] = job_.source->planes;
    fetch(luma.row(site_.y) + site_.x, luma.stride, 16);
    const ptrdiff_t stride = job_.decoded.stride;
    if (!job_.is_disposable()) {
      fetch(u.row(site_.y / 2) + site_.x / 2, u.stride, 8);
      fetch(v.row(site_.y / 2) + site_.x / 2, v.stride, 8);
      fetch(site_.luma_in(job_.decoded), stride, 16);
      fetch(site_.chroma_in(job_.decoded), stride, 8);
    }
    if (job_.reference == nullptr) return;
    // Interpolation reaches a few rows further.
    fetch(site_.luma_in(*job_.reference), stride, 20);
    if (!job_.is_disposable()) fetch(site_.chroma_in(*job_.reference), stride, 12);
    if (site_.y + 16 < job_.decoded.height) __builtin_prefetch((&guide)[columns_].motion);
  }

  const Job job_;
  const int columns_;
  const int rows_;
  SliceWriter writer_;
  Site site_;
};

inline SliceSize code_slice(const Job& job) { return SliceCoder(job).code(); }

}  // namespace duelcast::h264::lean::LEAN_CORE
