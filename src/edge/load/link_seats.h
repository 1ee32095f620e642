#pragma once

#include <cmath>
#include <optional>

#include "contracts/model/deadlines.h"

namespace duelcast {

// Measures how many runs an edge's way to its viewers carries. See journal/short-links.md.
//
// A full link loses many viewers' packets, but so does a faulty provider. Only a trial tells them apart: the
// runs beyond the seats *rest*, and if that helps the others, the seats grow again. The limit is *proven*
// once the losses have come back with them, `kOverAfter` or more after they began.
class LinkSeats {
 public:
  void note_picture(Duration period) { pictures_ += period; }
  // A segment that was sent at that time has taken so many packets, and so many resends beside them.
  void note_fate(Time sent, uint32_t packets, uint32_t resends);
  // Call it every few tens of milliseconds. Losses must have lasted for `patience` before a first trial, and
  // with none, there is no trial.
  void look(Time now, double runs, std::optional<Duration> patience);

  // It is infinite while no limit is known.
  double seats() const { return seats_; }
  // Viewers are losing pictures on the way, or would be without the limit.
  bool narrow(Time now) const;
  bool rests_runs() const { return rested_since_ != kNever; }
  // Whether a connection that last lost a packet then has had a part in the present losses. No other run
  // rests or ends, so viewers who share a narrow link of their own cost the others nothing.
  bool has_hit(Time lost_at) const {
    return losing_since_ != kNever && lost_at >= losing_since_ - kOldestFate;
  }
  Time rested_since() const { return rested_since_; }
  // How many of those may end now. To tell them takes packets too, so they go a few at a time.
  size_t endings_due() const { return endings_; }
  void note_endings();

 private:
  static constexpr Duration kRound = 100ms;
  static constexpr Duration kOldestFate = deadline::kLongestSegment + kRound;

  // It goes on for as long as it keeps lowering the `excess` of resends for each packet over the usual.
  struct Trial {
    Time since;
    double excess = 0;
  };

  // The runs that are to end.
  double surplus(double runs) const;
  void watch(Time now, double runs, double excess, std::optional<Duration> patience);
  void steer(Time now, double runs, double excess);
  void cut(Time now, double seats, double excess);
  void grow(Time now, double runs, double span_s);
  void forget();

  double seats_ = INFINITY;
  // The runs that the pictures of the last moment would keep live.
  double carried_ = 0;
  Duration pictures_{};
  // The resends for each packet that the viewers' own paths cause.
  double usual_ = 0;
  struct {
    Time began = kLongAgo;
    uint32_t fates = 0;
    uint32_t packets = 0;
    uint32_t resends = 0;
  } round_;
  Time looked_at_ = kLongAgo;
  Time losing_since_ = kNever;
  Time lost_pictures_at_ = kLongAgo;
  std::optional<Trial> trial_;
  Time cut_at_ = kLongAgo;
  Time rested_since_ = kNever;
  // When a trial last helped, and the most seats that are known to.
  Time helped_at_ = kLongAgo;
  double helping_seats_ = 0;
  // A trial that fails has cost pictures for nothing, so the next waits ever longer.
  Time failed_at_ = kLongAgo;
  Duration pause_{};
  size_t endings_ = 0;
  // Losses that come back only when all runs are served again may have a new cause. Or the link lets seconds
  // of overshoot pass, so the second time counts.
  bool came_back_ = false;
  bool proven_ = false;
};

}  // namespace duelcast
