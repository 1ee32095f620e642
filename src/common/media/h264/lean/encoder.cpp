#include "common/media/h264/lean/encoder.h"

#include <algorithm>

#include "common/media/h264/lean/slice.h"

namespace duelcast::h264::lean {
namespace {

// More than noise at the finest QP can take: a word for each of its levels.
constexpr size_t kMostWordsOfMacroblock = 384;

// Deblocking reaches into the row above the first that moves, and the margins lag behind that.
int rows_that_stay(const std::vector<Guide>& guides, int columns) {
  const auto first_that_moves = std::ranges::find(guides, true, &Guide::moves) - guides.begin();
  return std::max<int>(0, first_that_moves / columns - 1);
}

Job usual_job(const Encoding& encoding) { return {.keyframe_id = encoding.keyframe_id.value_or(0)}; }

// The core allocates nothing.
class Workspace {
 public:
  Workspace(int columns, int rows)
      : macroblocks_((columns + 1) * (rows + 1) + 1),
        words_(std::make_unique_for_overwrite<uint32_t[]>(kMostWordsOfMacroblock * columns * rows)) {}

  Job equip(Job job, const Picture& source, const std::vector<Guide>& guides) {
    job.source = &source;
    job.guides = guides.data();
    job.macroblocks = macroblocks_.data();
    job.words = words_.get();
    return job;
  }

 private:
  std::vector<Macroblock> macroblocks_;
  std::unique_ptr<uint32_t[]> words_;
};

}  // namespace

std::vector<std::string> encode_still(const Encoding& encoding, const Picture& picture, int qp) {
  const int columns = macroblocks_in(encoding.width);
  const int rows = macroblocks_in(encoding.height);
  const std::vector<Guide> guides = guides_for(picture.bounds(), {});
  const OwnedFrame decoded(columns, rows);
  Workspace workspace(columns, rows);
  Job job = workspace.equip(usual_job(encoding), picture, guides);
  job.decoded = decoded;
  job.qp = qp;
  job.deblocked = false;
  job.mostly_blank = true;
  std::string keyframe = slice_unit(job, 0, core().code_slice(job).bytes);
  job.reference = &decoded;
  job.kept_rows = rows;
  return {std::move(keyframe), slice_unit(job, 1, core().code_slice(job).bytes)};
}

const SharedPanel::Slice& SharedPanel::at(int qp, const std::function<Slice()>& make) {
  const std::scoped_lock lock(mutex_);
  if (!slices_.contains(qp)) slices_[qp] = make();
  return slices_[qp];
}

Encoder::Encoder(const Encoding& encoding)
    : columns_(macroblocks_in(encoding.width)),
      rows_(macroblocks_in(encoding.height)),
      text_rows_(encoding.sharp_rows / 16),
      usual_(usual_job(encoding)),
      budget_(encoding.finest, encoding.coarsest_text, columns_ * (rows_ - text_rows_), encoding.chained),
      fingerprints_(encoding.chained ? columns_ * rows_ : 0) {}

std::vector<std::string> Encoder::encode(const Segment& segment) {
  const bool first = since_keyframe_ == 0;
  before_ = Before{budget_, since_keyframe_, disposed_, fingerprints_};
  std::vector<std::string> encoded = encode_once(segment);
  while (first && budget_.start_over()) {
    since_keyframe_ = 0;
    encoded = encode_once(segment);
  }
  return encoded;
}

void Encoder::take_back() {
  Before& before = before_.value();
  budget_ = before.budget;
  budget_.expect_the_worst();
  since_keyframe_ = before.since_keyframe;
  disposed_ = before.disposed;
  fingerprints_ = before.fingerprints;
  latest_ = std::move(before.latest);
}

std::vector<std::string> Encoder::encode_once(const Segment& segment) {
  Picture picture = segment.source(0);
  budget_.begin_segment(segment.aim, segment.most, novelty_of(segment.windows, segment.frames),
                        segment.brisk);
  std::vector<Guide> guides = guides_for(picture.bounds(), segment.windows);
  mark_redrawn(picture, guides, fingerprints_);
  Workspace workspace(columns_, rows_);
  Job job = workspace.equip(usual_, picture, guides);

  OwnedFrame next;
  std::vector<std::string> encoded;
  for (size_t decoded = 0; job.k < segment.frames; ++job.k) {
    if (job.k > 0) picture = segment.source(job.k);
    job.care = budget_.care_for(job.k);
    job.after_disposable = std::exchange(disposed_, job.is_disposable());
    // Two frames take turns, so from the third on each has the rows that stay.
    job.kept_rows = job.is_disposable() || decoded >= 2 ? rows_that_stay(guides, columns_) : 0;
    if (next.luma == nullptr) next = OwnedFrame(columns_, rows_);
    job.decoded = next;
    if (since_keyframe_ == 0) {
      encoded.push_back(encode_keyframe(job, *segment.panel));
    } else {
      job.reference = &latest_;
      job.text_rows = text_rows_;
      encoded.push_back(encode_slice(job, {}));
    }
    if (job.is_disposable()) continue;
    ++since_keyframe_;
    ++decoded;
    std::swap(latest_, next);
    if (job.k == 0) before_->latest = std::exchange(next, {});
  }
  return encoded;
}

// Nothing is predicted or deblocked across its two slices, so each is coded as a picture of its own.
std::string Encoder::encode_keyframe(Job job, SharedPanel& shared) {
  const Picture& whole = *job.source;
  const Census census = core().count_levels(whole, text_rows_, rows_);
  budget_.plan_text(core().count_levels(whole, 0, text_rows_), census);
  const SharedPanel::Slice& panel = shared.at(budget_.text_qp(), [&] { return encode_panel(job); });
  budget_.plan_keyframe(panel.unit.size(), census);

  const Frame decoded = job.decoded;
  const Picture rest = whole.part({0, 16 * text_rows_, whole.width(), whole.height() - 16 * text_rows_});
  job.source = &rest;
  job.decoded = rows_from(decoded, text_rows_);
  job.first_macroblock = columns_ * text_rows_;
  job.guides += job.first_macroblock;
  std::string units = encode_slice(job, panel.unit);
  if (text_rows_ > 0) copy_to_top(decoded, panel.decoded);
  return units;
}

SharedPanel::Slice Encoder::encode_panel(Job job) const {
  if (text_rows_ == 0) return {};
  OwnedFrame decoded(columns_, text_rows_);
  job.decoded = decoded;
  job.qp = budget_.text_qp();
  // The filter would only blur the letters.
  job.deblocked = false;
  return {slice_unit(job, 0, core().code_slice(job).bytes), std::move(decoded)};
}

std::string Encoder::encode_slice(Job job, const std::string& above) {
  for (;;) {
    job.qp = budget_.qp();
    job.text_qp = budget_.text_qp();
    const SliceSize size = core().code_slice(job);
    std::string units = above + slice_unit(job, since_keyframe_, size.bytes);
    if (budget_.take({units.size(), above.size() + size.text_bytes})) return units;
  }
}

}  // namespace duelcast::h264::lean
