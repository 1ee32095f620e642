#pragma once

#include "check/witness.h"
#include "client/net/web_socket.h"
#include "load/context.h"

namespace duelcast::load {

// What is wrong with one viewer's own link: it is slow, stalls now and then, or drops off the network.
class BadLink {
 public:
  BadLink(Context& context, client::WebSocket& socket, client::Viewer& viewer, check::Witness& witness);

  // Both are called before the viewer connects. The bitrate is the one that it joins with.
  void make_slow(uint32_t bits_per_s);
  void make_stalling(Duration phase);
  // Slowness and stalls begin with the first segment.
  void on_segment(Time now, bool bridge);
  void drop(Time now, Time until);

  bool impaired() const { return slow_bytes_per_s_ != 0 || stall_phase_; }
  bool dropped() const { return back_at_ != kNever; }
  // A slow viewer asks for one rung less for every 2 s that it is behind or was bridged in this run.
  void forget_steps() { steps_down_ = bridges_ = 0; }

  // See Luggage.
  void carry(auto& luggage) {
    luggage(stall_phase_, stall_turn_, back_at_, slow_bytes_per_s_, steps_down_, bridges_, begun_, stalled_);
    if (begun_) socket_.limit_reading(slow_bytes_per_s_);
    steer_socket();
  }

 private:
  void on_alarm(Time now);
  void step_down(Time now);
  void apply(Time now);
  void steer_socket();

  Context& context_;
  client::WebSocket& socket_;
  client::Viewer& viewer_;
  check::Witness& witness_;
  client::Alarm alarm_;
  std::optional<Duration> stall_phase_;
  // The next start or end of a stall.
  Time stall_turn_ = kNever;
  Time back_at_ = kNever;
  uint32_t slow_bytes_per_s_ = 0;
  int steps_down_ = 0;
  int bridges_ = 0;
  bool begun_ = false;
  bool stalled_ = false;
};

}  // namespace duelcast::load
