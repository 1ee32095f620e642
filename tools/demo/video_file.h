// Any video that FFmpeg's libraries read, as pictures that a host may send.
#pragma once

#include <atomic>

#include "contracts/model/media.h"
#include "demo/frame_fitter.h"

namespace duelcast::tools {

class VideoFile {
 public:
  // Throws Refusal if it holds no video.
  explicit VideoFile(std::string path);

  // The pictures of chunk `index`, which must not go backwards, at the battle's frame rate and all of one
  // size. A file repeats. At the end of a stream from the network, it waits for the next.
  h264::Clip clip(const Media& media, Index index);
  // From any thread. A call of `clip` that waits for the network throws Refusal.
  void interrupt() { interrupted_ = true; }

 private:
  struct Frame {
    av::Ptr<AVFrame> decoded;
    Duration timestamp = 0us;
    // One for each opening, since the next sender may have another shape.
    std::shared_ptr<FrameFitter> fitter;
  };

  h264::Picture at(Duration time);
  // Both give the first frame.
  Frame open();
  Frame reopen();
  // With nothing decoded at the end of the file.
  Frame decode_frame();
  void read_ahead(Duration last_timestamp);

  std::string path_;
  std::atomic<bool> interrupted_ = false;
  av::Ptr<AVFormatContext> format_;
  AVStream* stream_ = nullptr;
  av::Ptr<AVCodecContext> decoder_;
  std::shared_ptr<FrameFitter> fitter_;

  Frame next_;
  // It shows whether the timestamp of `next_` is out of line.
  Frame after_next_;
  Duration next_time_ = 0us;
  h264::Picture shown_;
};

}  // namespace duelcast::tools
