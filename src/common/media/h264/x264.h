// x264, set up so that its bytes depend only on its input. The caller picks each frame's quantiser.
#pragma once

#include "common/media/h264/encoder.h"

struct x264_t;

namespace duelcast::h264 {

class X264 {
 public:
  explicit X264(const Encoding& encoding);

  std::string encode(const Picture& picture, bool keyframe, int quantiser);
  // The SPS and PPS in Annex B.
  std::string parameter_sets();

 private:
  void favour_new_text(const Picture& picture, bool keyframe, int quantiser);
  std::string encode_once(const Picture& picture, bool keyframe, int quantiser);

  Encoding encoding_;
  std::unique_ptr<x264_t, void (*)(x264_t*)> encoder_;
  // Of the quantiser, for each macroblock, row by row.
  std::vector<float> offsets_;
  // In a chain, the sharp rows of the last picture.
  Picture text_;
  int64_t frames_ = 0;
  unsigned keyframes_ = 0;
};

}  // namespace duelcast::h264
