// Shares a segment's bytes among its frames. The motion search has seen them all, so it is known beforehand
// which will be dear, and how much that leaves for a keyframe.
//
// Each frame's QP is a *base* plus an offset, which is small if many later frames will borrow from it. After
// every frame the base is set to the finest at which the rest is likely to fit.
#pragma once

#include "common/media/h264/lean/core.h"

namespace duelcast::h264::lean {

class Budget {
 public:
  Budget(int finest, int coarsest_text, int macroblocks, bool chained)
      : finest_(finest), coarsest_text_(coarsest_text), macroblocks_(macroblocks), chained_(chained) {}

  // It should take `aim` bytes, and may take `most`. `novelty` is as by `novelty_of`.
  void begin_segment(size_t aim, size_t most, std::vector<int> novelty, bool brisk);
  // The first segment goes on with these two. They take the levels in the rows of text, and in the rest.
  void plan_text(const Census& text, const Census& pictures);
  void plan_keyframe(size_t taken_by_text, const Census& pictures);

  Care care_for(size_t k) const;
  // For the next frame.
  int qp() const;
  int text_qp() const;

  // False if the frame is too large. It must then be made again.
  bool take(SliceSize size);
  // After the first segment: whether it was too large, and might fit with a coarser keyframe. It must then be
  // made again. No frame is ever left out or frozen to save bytes.
  bool start_over();
  // The next segment begins at the coarsest QP.
  void expect_the_worst() { base_ = kCoarsestQp; }

 private:
  int offset_of(size_t k) const;
  // How dear frame k is at that base, in no particular unit.
  size_t weight_of(size_t k, int base) const;
  size_t weight_from(size_t k, int base) const;
  size_t likely_bytes_from(size_t k, int base) const;
  // What is left of the aim and of the most, once the frames after the next have their least.
  size_t aim() const;
  size_t room() const;
  // The next frame's part of the aim.
  size_t share() const;
  void plan_rest();

  int finest_;
  int coarsest_text_;
  int finest_keyframe_ = 0;
  int macroblocks_;
  bool chained_;

  std::vector<int> novelty_;
  bool brisk_ = false;
  size_t bytes_left_ = 0;
  size_t beyond_aim_ = 0;
  bool overspent_ = false;
  // Of the next frame: its place in the segment, and whether it is the keyframe.
  size_t k_ = 0;
  bool keyframe_ = true;

  int base_ = 0;
  int text_qp_ = 0;
  int keyframe_qp_ = 0;
  size_t keyframe_bytes_ = 0;
  // What new text takes at the start of a later segment.
  size_t text_bytes_ = 0;
  // Of recent frames, with the older ones fading.
  size_t seen_bytes_ = 0;
  size_t seen_weight_ = 1;
};

}  // namespace duelcast::h264::lean
