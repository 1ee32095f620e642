#pragma once

#include <array>
#include <optional>

#include "common/media/h264/ffmpeg.h"
#include "common/media/sound/samples.h"

namespace duelcast::ingest {

// Samples from a place on. Places are in samples, on the sender's clock.
struct SoundPiece {
  int64_t place = 0;
  sound::Samples samples;
  // How long they took to record.
  Duration length{};
};

// Brings a track to mono at 48 kHz. Timestamps are rounded, jitter and drift, so each piece follows the last
// without a seam, and the speed is bent a little to follow them. Only a gap that lasts is kept.
class SoundDecoder {
 public:
  // Throws Refusal.
  explicit SoundDecoder(const AVStream& track);

  // A damaged packet gives nothing. Throws Refusal if a packet has far more sound than an encoder puts into
  // one.
  std::vector<SoundPiece> decode(const AVPacket& packet);
  // Packets were lost, so the next gap is real.
  void note_loss() { after_loss_ = true; }

 private:
  void prepare_resampler(const AVFrame& frame);
  void follow(int64_t stamped);

  av::Ptr<AVCodecContext> decoder_;
  // Opus leaves out silences, and counts them in its timestamps. Each gap is real until one has shown jitter.
  bool is_exact_;
  av::Ptr<SwrContext> resampler_;
  // Its rate, format, channels and their mask.
  std::array<uint64_t, 4> form_{};
  // Of the next sample.
  std::optional<int64_t> place_;
  // How far the timestamps have been ahead of the samples since that place, at least and at most.
  int64_t judged_from_ = 0;
  int64_t least_ahead_ = INT64_MAX;
  int64_t most_ahead_ = INT64_MIN;
  bool after_loss_ = false;
};

}  // namespace duelcast::ingest
