#pragma once

#include "common/media/h264/ffmpeg.h"

namespace duelcast::ingest {

// Which frames of a live stream may still be drawn over what came before a loss.
class Recovery {
 public:
  explicit Recovery(const AVCodecParameters& video);

  // Takes each video packet in order.
  bool damaged(const AVPacket& packet, bool follows_loss);
  // Whether later frames may be damaged by an earlier loss.
  bool recovering() const { return state_ != State::whole; }
  // Whether a fresh decoder has a whole picture of this packet, if that is not damaged.
  bool can_start_at(const AVPacket& packet) const;

 private:
  enum class State : uint8_t { whole, broken, refreshing, just_whole };

  bool h264_;
  bool has_header_;
  // Of the length before each NAL unit, or 0 in Annex B.
  size_t prefix_bytes_;
  State state_ = State::whole;
  bool last_corrupt_ = false;
  // Reference frames, while refreshing.
  size_t frames_left_ = 0;
  int64_t whole_from_ = 0;
};

}  // namespace duelcast::ingest
