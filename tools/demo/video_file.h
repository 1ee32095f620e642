// Any video that FFmpeg's libraries read, as pictures that a host may send.
#pragma once

#include "common/media/h264/ffmpeg.h"
#include "common/media/h264/picture.h"
#include "contracts/model/media.h"

namespace duelcast::tools {

class VideoFile {
 public:
  // Throws Refusal if it holds no video.
  explicit VideoFile(std::string path);

  // The pictures of chunk `index`, which must not go backwards, at the battle's frame rate. The video
  // repeats. Pictures are upright, have square pixels and all have one size, of 720x1280 or 1280x720 at most.
  h264::Clip clip(const Media& media, Index index);

 private:
  h264::Picture at(Duration time);
  void open();
  // Null at the end of the file.
  av::Ptr<AVFrame> decode_frame();
  void read_ahead();
  void choose_size();
  h264::Picture scaled(const AVFrame& frame);

  std::string path_;
  av::Ptr<AVFormatContext> format_;
  AVStream* stream_ = nullptr;
  av::Ptr<AVCodecContext> decoder_;
  av::Ptr<SwsContext> scaler_;
  // Before the picture is turned.
  int width_ = 0;
  int height_ = 0;
  // Clockwise, after mirroring.
  int degrees_ = 0;
  bool mirrored_ = false;

  av::Ptr<AVFrame> next_;
  Duration next_time_ = 0us;
  Duration last_timestamp_ = 0us;
  h264::Picture shown_;
};

}  // namespace duelcast::tools
