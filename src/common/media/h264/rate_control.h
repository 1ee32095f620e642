// Picks each frame's quantiser so that a short run of frames stays within its bytes. x264's own control has
// no history in a fresh encoder: it spends a keyframe's bits on the first rows, and starves the rest.
//
// Before each frame it finds the finest *level* at which the rest of the run is likely to fit. A keyframe has
// the level as its quantiser. The others only borrow from it, and are a little coarser. None is left out.
#pragma once

#include <cstddef>
#include <cstdint>

#include "common/media/h264/encoder.h"

namespace duelcast::h264 {

class RateControl {
 public:
  // `finest` is the lowest level. A chain's keyframe serves many runs.
  RateControl(int finest, bool chained) : finest_(finest), chained_(chained), level_(finest) {}

  void begin(size_t frames, size_t bytes, bool keyframe);

  // These two are about the next frame.
  bool keyframe() const { return keyframe_; }
  int quantiser() const;

  // False for a keyframe that is too large, and must be made again.
  bool take(size_t size);

 private:
  size_t keyframe_target() const;
  bool fits() const;
  void plan();

  int finest_;
  bool chained_;
  int level_;
  size_t frames_ = 0;
  size_t next_ = 0;
  size_t bytes_left_ = 0;
  bool keyframe_ = false;
  // What frames of late would have taken at level 0.
  uint64_t keyframe_load_ = 0;
  uint64_t frame_load_ = 0;
};

}  // namespace duelcast::h264
