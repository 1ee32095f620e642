#pragma once

#include "ingest/frame_fitter.h"
#include "ingest/packets.h"
#include "ingest/sound_queue.h"

namespace duelcast::tools {

// One pass through a file, or one sender of a stream: its frames in turn, each with its length and its sound.
class Opening {
 public:
  struct Frame {
    av::Ptr<AVFrame> decoded;
    Duration length = 0us;
    std::shared_ptr<FrameFitter> fitter;
    // Of a live stream: see `arrival_stamp`.
    int64_t arrived = 0;
  };

  // Waits for the first picture. Throws Refusal if there is none.
  Opening(const std::string& path, const std::string& key, const std::atomic<bool>& closing,
          const std::atomic<bool>& interrupted);

  // Its sender sets the pace.
  bool live() const { return live_; }
  Packets& packets() { return packets_; }
  // Appends the frame's sound. A long frame comes in several parts, and a file's last lasts as long as its
  // sound. With nothing decoded at the end. Throws as Packets::next does.
  Frame next(sound::Samples& sound);

 private:
  // Both say whether there was any.
  bool decode_frame();
  bool read_packet();
  void decode_sound_until(int64_t place);
  Duration timestamp_of(const AVFrame& frame) const;
  Duration length_of_next() const;

  const std::atomic<bool>& interrupted_;
  Packets packets_;
  int video_stream_ = 0;
  int sound_stream_ = -1;
  av::Ptr<AVCodecContext> video_decoder_;
  av::Ptr<AVCodecContext> sound_decoder_;
  // For a track that had no packet yet at the opening. No frame waits for it until it has.
  av::Ptr<AVCodecContext> late_sound_decoder_;
  std::shared_ptr<FrameFitter> fitter_;
  bool live_ = false;
  // The video is one attached picture, such as a song's cover.
  bool cover_ = false;
  Duration usual_frame_ = 40ms;
  // A longer step between two timestamps is a break in the clock.
  Duration longest_frame_ = 60s;

  std::deque<av::Ptr<AVPacket>> video_packets_;
  // The next frame, and the two that show its length and whether a timestamp is out of line.
  std::deque<av::Ptr<AVFrame>> frames_;
  // How much of the next frame has been given.
  Duration given_ = 0us;
  // Few frames a minute put the reading far ahead, so sound is decoded only when it is due.
  std::deque<av::Ptr<AVPacket>> sound_packets_;
  SoundQueue sound_;
  Duration played_ = 0us;
};

constexpr int64_t samples_in(Duration time) { return time.count() * sound::kSamplesPerMs / 1000; }

}  // namespace duelcast::tools
