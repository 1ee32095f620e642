#pragma once

#include <atomic>
#include <condition_variable>
#include <deque>
#include <thread>

#include "base/time.h"
#include "common/media/h264/ffmpeg.h"
#include "ingest/recovery.h"

namespace duelcast::tools {

// A wait for a sender was called off. Nothing is lost by it.
struct WaitInterrupted {};
// The same, as the sender is there but has nothing new, like a screen that stands still.
struct SenderRests {};

// The packets of one opening of a file or a stream.
class Packets {
 public:
  using Clock = std::chrono::steady_clock;

  // Throws Refusal. `closing` ends every wait for good, and `key` is an SRT passphrase.
  Packets(const std::string& path, const std::string& key, const std::atomic<bool>& closing);
  Packets(const Packets&) = delete;
  Packets& operator=(const Packets&) = delete;
  ~Packets() { end(); }

  // Not after `keep_reading`.
  AVFormatContext& format() { return *format_; }
  // From now on a thread takes packets as they arrive, so that a backlog lies here and can be measured. Each
  // video packet's `pos` is then an `arrival_stamp` that is no later than anything that it shows.
  void keep_reading(const AVStream& video);
  // Null at the end. While it waits for that thread, `interrupted` makes it throw WaitInterrupted.
  av::Ptr<AVPacket> next(const std::atomic<bool>& interrupted);
  // From then on a wait throws SenderRests, if a packet has come lately.
  void wait_only_until(Clock::time_point deadline) { deadline_ = deadline; }
  // Of the video that has arrived and is not yet taken.
  Duration backlog();
  // From any thread.
  void end() { ended_ = true; }
  bool ended() const { return ended_; }

 private:
  av::Ptr<AVPacket> read();
  void pump(const Recovery& recovery);

  const std::atomic<bool>& closing_;
  int64_t began_;
  std::atomic<bool> ended_ = false;
  // FFmpeg gives out what its probe has read before it reads on, and calls the interrupt callback at each
  // read.
  std::atomic<bool> past_probe_ = false;
  av::Ptr<AVFormatContext> format_;
  int video_ = 0;
  AVRational time_base_{};
  std::mutex mutex_;
  std::condition_variable arrived_;
  // A null packet is the end.
  std::deque<av::Ptr<AVPacket>> queue_;
  size_t bytes_ = 0;
  Clock::time_point last_arrival_;
  Clock::time_point deadline_ = Clock::time_point::max();
  std::jthread reader_;
};

inline int64_t arrival_stamp() { return Packets::Clock::now().time_since_epoch() / 1us; }

inline Duration duration_of(int64_t ticks, AVRational time_base) {
  return Duration(av_rescale_q(ticks, time_base, {1, 1'000'000}));
}

}  // namespace duelcast::tools
