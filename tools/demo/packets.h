#pragma once

#include <atomic>
#include <condition_variable>
#include <deque>
#include <thread>

#include "base/time.h"
#include "common/media/h264/ffmpeg.h"

namespace duelcast::tools {

// A wait for a sender was called off. Nothing is lost by it.
struct WaitInterrupted {};

// The packets of one opening of a file or a stream.
class Packets {
 public:
  // Throws Refusal. `closing` ends every wait for good, and `key` is an SRT passphrase.
  Packets(const std::string& path, const std::string& key, const std::atomic<bool>& closing);
  Packets(const Packets&) = delete;
  Packets& operator=(const Packets&) = delete;
  ~Packets() { end(); }

  // Not after `keep_reading`.
  AVFormatContext& format() { return *format_; }
  // From now on a thread takes packets as they arrive, so that a backlog lies here and can be measured.
  void keep_reading(const AVStream& video);
  // Null at the end. While it waits for that thread, `interrupted` makes it throw WaitInterrupted.
  av::Ptr<AVPacket> next(const std::atomic<bool>& interrupted);
  // Of the video that has arrived and is not yet taken.
  Duration backlog();
  // From any thread.
  void end() { ended_ = true; }
  bool ended() const { return ended_; }

 private:
  av::Ptr<AVPacket> read();
  void pump();

  const std::atomic<bool>& closing_;
  std::atomic<bool> ended_ = false;
  av::Ptr<AVFormatContext> format_;
  int video_ = 0;
  AVRational time_base_{};
  std::mutex mutex_;
  std::condition_variable arrived_;
  // A null packet is the end.
  std::deque<av::Ptr<AVPacket>> queue_;
  size_t bytes_ = 0;
  std::jthread reader_;
};

inline Duration duration_of(int64_t ticks, AVRational time_base) {
  return Duration(av_rescale_q(ticks, time_base, {1, 1'000'000}));
}

}  // namespace duelcast::tools
