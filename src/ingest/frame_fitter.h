#pragma once

#include "common/media/h264/ffmpeg.h"
#include "common/media/h264/picture.h"

namespace duelcast::tools {

// Makes a video's decoded frames into pictures that a host may send: upright, progressive, in BT.709, with
// square pixels, and 720x1280 or 1280x720 at most.
class FrameFitter {
 public:
  FrameFitter(AVFormatContext& format, AVStream& stream, AVFrame& first);

  // Another shape of frame gets another size.
  h264::Picture fit(const AVFrame& frame);

 private:
  // What a scaler is made for.
  struct Input {
    int width = 0;
    int height = 0;
    int format = 0;
    int matrix = 0;
    bool full_range = false;
    AVPixelFormat output = AV_PIX_FMT_NONE;
    int output_width = 0;
    int output_height = 0;

    bool operator==(const Input&) const = default;
  };

  void prepare_scaler(const Input& input);
  void scale(const AVFrame& frame, AVPixelFormat output, std::array<uint8_t*, 4> planes,
             std::array<int, 4> strides);

  // As the container or the first frame states it.
  double pixel_shape_ = 1;
  AVRational first_pixel_;
  // Before the picture is turned.
  int width_ = 0;
  int height_ = 0;
  // Clockwise, after mirroring.
  int degrees_ = 0;
  bool mirrored_ = false;
  Input input_;
  av::Ptr<SwsContext> scaler_;
};

}  // namespace duelcast::tools
