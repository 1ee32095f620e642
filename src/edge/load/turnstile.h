#pragma once

#include <algorithm>
#include <optional>

#include "base/time.h"

namespace duelcast {

// Keeps the crowd that a full edge turns away from taking the time of those who watch. Each refusal costs a
// connection, and with TLS a handshake, so they are let in only as fast as the loop has time for. See
// journal/overload.md.
class Turnstile {
 public:
  // A ration hits newcomers and those who resume alike, so it pays only while more are refused than resume.
  void note_refusal(Time now) {
    if (++surplus_ > 0) refused_at_ = now;
  }
  void note_resume() {
    if (--surplus_ < 0) refused_at_ = {};
  }

  // Call it every few tens of milliseconds. An edge that takes everybody is never rationed, however busy.
  void adjust(Time now, bool loop_is_full, double least_per_s) {
    surplus_ *= kFall;
    if (loop_is_full && now < refused_at_ + kRefusing) {
      per_s_ = std::max(least_per_s, std::min({per_s_, kFirstPerS, kSurplusesPerS * surplus_}) * kFall);
    } else {
      per_s_ = std::min(per_s_ * kRise, kFreePerS);
    }
  }
  std::optional<size_t> connections_per_s() const {
    return per_s_ < kFreePerS ? std::optional(static_cast<size_t>(per_s_)) : std::nullopt;
  }
  // Between the turns of handshakes and requests, since those on open connections pass no door.
  Duration rest() const { return per_s_ < kFirstPerS ? from_seconds(kConnectionsPerTurn / per_s_) : 0us; }
  void open() { per_s_ = kFreePerS; }

 private:
  static constexpr Duration kRefusing = 1s;
  static constexpr double kFirstPerS = 2000;
  // More than a core can take.
  static constexpr double kFreePerS = 8000;
  static constexpr double kConnectionsPerTurn = 2;
  // The surplus holds about the last quarter of a second. A ration above what comes would do nothing.
  static constexpr double kSurplusesPerS = 4;
  static constexpr double kFall = 0.9;
  static constexpr double kRise = 1.02;

  Time refused_at_;
  // Recent refusals, less resumes.
  double surplus_ = 0;
  double per_s_ = kFreePerS;
};

}  // namespace duelcast
