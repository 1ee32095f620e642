#pragma once

#include "check/path.h"

namespace duelcast::check {

// When a viewer's own link, and not the system, kept bytes from it.
class OwnLink {
 public:
  // It does not read, or has dropped off the network.
  void set_stalled(Time now, bool stalled);
  void set_speed(uint32_t bytes_per_s) { bytes_per_s_ = bytes_per_s; }
  void set_path(const Path* path) { path_ = path; }
  // What waited in the old connection is gone, but a stall that goes on fills the next one.
  void lose_connection() { buffered_ = stall_ended_ == kNever; }
  // A slow link is overrun from when a rung that it cannot carry is asked for or it stalls, until a segment
  // of one that it can comes on time.
  void carry(Time now, uint32_t bits_per_s, bool on_time);

  const Path* path() const { return path_; }
  bool loses_packets() const { return path_ != nullptr && path_->last_drop() != Time::min(); }
  // Whether bytes that are read now may have waited in the receive buffer.
  bool backlog(Time now) const;
  // Whether it kept a segment of this age from arriving sooner.
  bool held_up(Time cut, Time now) const { return backlog(now) && down_since(cut); }
  // For how much of the span bytes that the path dropped twice were missing.
  Duration held_twice(Time from, Time now) const;
  // When its last interruption in the span ended, or `from` if it had none.
  Time interrupted_until(Time from, Time now) const;
  // Whether it was stalled or overrun at any time from then on.
  bool down_since(Time from) const { return std::max(stall_ended_, overrun_until_) >= from; }
  // That, or the loss of any packet.
  bool troubled_since(Time from) const;

 private:
  const Path* path_ = nullptr;
  // Both are kNever while it lasts.
  Time stall_ended_ = Time::min();
  Time overrun_until_ = Time::min();
  uint32_t bytes_per_s_ = 0;
  bool buffered_ = false;
};

}  // namespace duelcast::check
