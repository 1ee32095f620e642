// FFmpeg's decoder on a host's frames. Only a sandbox may run it: see sandbox/decoding.h.
#pragma once

#include "common/media/h264/conversion.h"
#include "common/media/h264/ffmpeg.h"
#include "common/media/h264/picture_room.h"
#include "common/media/h264/units.h"

namespace duelcast::h264 {

// A frame as its host has sent it.
struct Decoded {
  Picture picture;
  Form form;

  Picture converted() const { return h264::converted(picture, form); }
};

// Decodes from one keyframe on. It throws Refusal at any sign of damage, since decoders differ in how they
// would conceal it, and is then of no more use.
class FrameDecoder {
 public:
  // Whether it gives each frame at once, or in the order of showing.
  enum class Order : uint8_t { decoding, showing };
  using Take = std::function<void(const Decoded&)>;

  // Without `room`, which only the order of showing allows, FFmpeg finds the memory.
  FrameDecoder(std::string_view keyframe, Order order, PictureRoom room);
  FrameDecoder(const FrameDecoder&) = delete;
  FrameDecoder& operator=(const FrameDecoder&) = delete;
  ~FrameDecoder() = default;

  // The keyframe comes first.
  void decode(std::string_view frame, const Take& take);
  // Gives the frames that the order of showing has held back.
  void drain(const Take& take);

 private:
  static int get_buffer(AVCodecContext* context, AVFrame* frame, int flags);
  int place(AVFrame& frame);
  void send(const AVPacket* packet, const Take& take);

  Order order_;
  PictureRoom room_;
  SpareSets spare_;
  bool has_begun_ = false;
  bool lacks_memory_ = false;
  // FFmpeg's own, for each picture that the last packet has begun.
  std::vector<const AVFrame*> begun_;
  av::Ptr<AVCodecContext> context_;
};

}  // namespace duelcast::h264
