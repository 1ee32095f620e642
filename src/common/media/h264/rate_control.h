// Picks each frame's quantiser so that a short run of frames stays within its bytes. x264's own control has
// no history in a fresh encoder: it spends a keyframe's bits on the first rows, and starves the rest.
#pragma once

#include <cstddef>

namespace duelcast::h264 {

class RateControl {
 public:
  RateControl(size_t frames, size_t bytes, int finest)
      : frames_left_(frames), bytes_left_(bytes), finest_(finest), quantiser_(finest) {}

  // For the next frame.
  int quantiser() const;
  // Whether the next frame must repeat the last picture, which takes almost no bytes.
  bool freezes() const { return frozen_; }

  // False if the keyframe is too large. It must then be made again, by a fresh encoder.
  bool take_keyframe(size_t size);
  void take_frame(size_t size);

 private:
  void spend(size_t size);

  size_t frames_left_;
  size_t bytes_left_;
  int finest_;
  int quantiser_;
  bool frozen_ = false;
};

}  // namespace duelcast::h264
