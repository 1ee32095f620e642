#pragma once

#include "common/media/h264/ffmpeg.h"
#include "ingest/media/source.h"

namespace duelcast::ingest {

// How a video's frames are to be shown, as its container or its first frame states it.
struct Posture {
  explicit Posture(const AVStream& track);
  void learn(const AVFrame& first);
  // Whether a mixer that decodes such a frame shows it as it is meant.
  bool may_pass(const AVFrame& frame) const;

  AVRational pixel_shape;
  AVRational first_frames_pixel{};
  // Clockwise, after mirroring.
  int degrees = 0;
  bool mirrored = false;
};

// Makes a video's decoded frames into pictures that a host may send: upright, progressive, in BT.709, with
// square pixels, and within bounds.
class FrameFitter {
 public:
  explicit FrameFitter(const Posture& posture) : posture_(posture) {}

  // Another shape of frame gets another size. The picture may share the frame's pixels.
  const h264::Picture& fit(const std::shared_ptr<const AVFrame>& frame, Bounds bounds);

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

  h264::Picture converted(const std::shared_ptr<const AVFrame>& frame);
  void prepare_scaler(const Input& input);
  void scale(const AVFrame& frame, AVPixelFormat output, std::array<uint8_t*, 4> planes,
             std::array<int, 4> strides);

  Posture posture_;
  // The last that was fitted, since frames repeat.
  std::shared_ptr<const AVFrame> frame_;
  Bounds bounds_;
  h264::Picture picture_;
  // Before the picture is turned.
  int width_ = 0;
  int height_ = 0;
  Input input_;
  av::Ptr<SwsContext> scaler_;
};

}  // namespace duelcast::ingest
