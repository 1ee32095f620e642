#pragma once

#include "runtime/http/session.h"

namespace duelcast {

// Lost packets, late segments and overload count for this long.
inline constexpr Duration kTroubleRemembered = 5s;

// Counts the packets that a viewer's connection loses, and helps TCP on a troubled path.
class Steering {
 public:
  // TCP starts a connection with ten packets a round trip, and doubles that with each.
  static constexpr size_t kFirstFlightBytes = 14'000;

  struct Picture {
    size_t bytes = 0;
    Duration period{};
    // What the path has added to the way of the last ones.
    Duration usual{};
    // It is the first of a higher rung.
    bool rising = false;
    // An earlier segment has not been acknowledged.
    bool follows = false;
    // What its rung's bitrate gives a period. A chain's pictures are larger or smaller than that.
    size_t plain_bytes = bytes;

    // The small packets and system calls that speed up its repair cost little beside its bitrate.
    bool rich() const;
  };

  void look(Time now, const Flight& flight);
  // Sets TCP's top speed, and has it start afresh if that helps. Returns the least time that sending takes.
  Duration prepare(Socket& socket, const Picture& picture);
  // See Picture::follows.
  void sent_segment(Time now, bool follows = false);

  bool has_lost() const { return lost_at_ != Time(); }
  // Of late, at least one packet in 250.
  bool loses_often() const { return loss_credit_ > 0; }
  // Without BBR, the bytes that a round trip can be trusted with on a path that loses packets, or else
  // nothing.
  std::optional<size_t> safe_window(Time now) const;
  // When a packet was last found lost.
  Time lost_at() const { return lost_at_; }
  // Of the packets since the last segment was sent. Empty if the path had lately lost others, as a bad link
  // does.
  std::optional<double> fresh_loss_share() const;
  // The counts of those, on any path. They are told once for each segment, when TCP has had the time to
  // resend, but not for one that followed another, whose resends would count too.
  struct Fate {
    Time sent;
    // Those that were sent for the first time, and again.
    uint32_t packets = 0;
    uint32_t resends = 0;
  };
  std::optional<Fate> take_fate(Time now);

 private:
  struct Counts {
    uint32_t resends = 0;
    uint32_t packets = 0;
  };

  uint32_t lost_packets() const { return now_.resends - std::min(now_.resends, at_segment_.resends); }
  double loss_share() const;
  bool needs_restart(const Picture& picture) const;
  void limit_speed(Socket& socket, const Picture& picture, bool restart);

  Counts now_;
  Counts at_segment_;
  // The least time for the sending of a picture: what losses call for, and what the last one was given.
  Duration spread_{};
  Duration least_sending_{};
  Time lost_at_;
  // Of the last segment, until its fate has been told.
  Time sent_at_ = kNever;
  uint32_t window_ = 0;
  // Over the last few pictures, once TCP has proved to go by losses.
  uint32_t mean_window_ = 0;
  // Each loss raises it, and each packet lowers it.
  uint16_t loss_credit_ = 0;
  bool recovering_ = false;
  // TCP sends in bursts until its first restart, which costs a fraction of the CPU.
  bool paced_ = false;
  bool was_clean_ = true;
};

}  // namespace duelcast
