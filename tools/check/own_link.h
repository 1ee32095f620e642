#pragma once

#include "check/path.h"
#include "contracts/model/media.h"

namespace duelcast::check {

// When a viewer's own link, and not the system, kept bytes from it.
class OwnLink {
 public:
  // It does not read, or has dropped off the network.
  void set_stalled(Time now, bool stalled);
  // Its packets are held until then, which is a stall too.
  void hold(Time now, Time until);
  void begin_dip(Time now, uint32_t bytes_per_s);
  void end_dip(Time now);
  void set_speed(uint32_t bytes_per_s) { bytes_per_s_ = bytes_per_s; }
  void set_path(const Path* path) { path_ = path; }
  // What waited in the old connection is gone, but a stall that goes on fills the next one.
  void lose_connection() { buffered_ = stall_ended_ == kNever; }
  // The layout that it now wants, and the rung of each segment. A link that is too slow counts as a stall.
  void ask(Time now, const Media& media, Layout asked);
  void carry(Time now, uint32_t bits_per_s);

  const Path* path() const { return path_; }
  bool loses_packets() const { return path_ != nullptr && path_->last_drop() != Time::min(); }
  // Whether an automatic size may still be low because of a dip.
  bool dipped(Time now) const;
  // When it arrived, or when it entered the path's queue if it was in there as a dip ended.
  Time counts_from(const Piece& piece) const;
  // Whether bytes that are read now may have waited in the receive buffer.
  bool backlog(Time now) const;
  // Whether it kept a segment of this age from arriving sooner.
  bool held_up(Time cut, Time now) const { return backlog(now) && down_since(cut); }
  // For how much of the span bytes that the path dropped twice were missing.
  Duration held_twice(Time from, Time now) const;
  // When its last interruption in the span ended, or `from` if it had none.
  Time interrupted_until(Time from, Time now) const;
  // Whether it was stalled or too slow at any time from then on.
  bool down_since(Time from) const { return std::max(stall_ended_, slow_until_) >= from; }
  // That, or the loss of any packet, or a speed below the bitrate cap, at which it cannot make up for lost
  // time.
  bool troubled_since(Time from) const;

 private:
  // After a change of its speed or of the viewer's wish.
  void refit(Time now);
  // In bytes a second, or 0 for no limit.
  uint32_t speed() const;
  bool fits(uint32_t bits_per_s) const { return speed() == 0 || speed() >= bits_per_s / 8; }

  const Path* path_ = nullptr;
  // These three are kNever while it lasts.
  Time dip_ended_ = Time::min();
  Time stall_ended_ = Time::min();
  Time slow_until_ = Time::min();
  Time tight_at_ = Time::min();
  Time held_until_ = Time::min();
  uint32_t bytes_per_s_ = 0;
  uint32_t dip_bytes_per_s_ = 0;
  // The lowest that the viewer's wish allows.
  uint32_t least_bits_per_s_ = 0;
  // Of the last segment.
  uint32_t bits_per_s_ = 0;
  bool buffered_ = false;
  bool automatic_ = false;
};

}  // namespace duelcast::check
