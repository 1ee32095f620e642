#pragma once

#include "ingest/media/demuxer.h"
#include "ingest/media/frame_fitter.h"
#include "ingest/media/tape.h"

namespace duelcast::ingest {

// One pass through a file: its frames in turn, each with its length and its sound.
class Opening {
 public:
  struct Frame {
    std::shared_ptr<const AVFrame> decoded;
    Duration length = 0us;
    std::shared_ptr<FrameFitter> fitter;
  };

  // Throws Refusal if there is no picture.
  Opening(std::unique_ptr<Demuxer> demuxer, const std::string& path);

  // Appends the frame's sound. A long frame comes in several parts, and the last lasts as long as the sound.
  // With nothing decoded at the end.
  Frame next(sound::Samples& sound);

 private:
  // Both say whether there was any.
  bool decode_frame();
  bool read_packet();
  void decode_sound_until(int64_t place);
  Duration timestamp_of(const AVFrame& frame) const;
  Duration length_of_next() const;

  std::unique_ptr<Demuxer> demuxer_;
  const AVStream* video_track_;
  const AVStream* sound_track_;
  av::Ptr<AVCodecContext> video_decoder_;
  std::optional<SoundDecoder> sound_decoder_;
  std::shared_ptr<FrameFitter> fitter_;
  Duration usual_frame_ = 40ms;
  // A longer step between two timestamps is a break in the clock.
  Duration longest_frame_ = 60s;

  std::deque<av::Ptr<AVPacket>> video_packets_;
  // The next frame, and the two that show its length and whether a timestamp is out of line.
  std::deque<std::shared_ptr<const AVFrame>> frames_;
  // How much of the next frame has been given.
  Duration given_ = 0us;
  // Few frames a minute put the reading far ahead, so sound is decoded only when it is due.
  std::deque<av::Ptr<AVPacket>> sound_packets_;
  Tape tape_;
  // The place up to which sound has been given.
  int64_t heard_ = INT64_MIN / 2;
  Duration played_ = 0us;
};

}  // namespace duelcast::ingest
