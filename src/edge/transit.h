#pragma once

#include <algorithm>
#include <boost/container/static_vector.hpp>

#include "edge/pacer.h"
#include "runtime/http/session.h"

namespace duelcast {

// Lost packets and overload count for this long.
inline constexpr Duration kTroubleRemembered = 5s;

// Follows a viewer's segments until its machine has acknowledged them. It charges late ones to the pacer, and
// learns what the path carries.
//
// A socket tells only how long all its bytes have waited. So it needs a look before each segment, before
// other bytes while `following`, and now and then while `overlapping`.
class Transit {
 public:
  // TCP starts a connection with ten packets a round trip, and doubles that with each.
  static constexpr size_t kFirstFlightBytes = 14'000;

  void sent_segment(Time now, size_t bytes, bool picture);
  void sent_messages(size_t bytes) { behind_ += following() ? bytes : 0; }
  void look(Time now, const Flight& flight, Pacer& pacer);

  bool following() const { return !flying_.empty(); }
  bool overlapping() const { return flying_.size() > 1; }
  // As of the last look: whether a segment may follow those in flight, without risk that all arrive at once.
  bool has_room(size_t bytes, const Pacer& pacer) const;

  // Whether a segment of this size is worth a few more packets that speed up the repair of its last.
  bool needs_trailers(size_t bytes) const { return bytes > kFirstFlightBytes && lost_at_ != Time(); }
  // Whether TCP should start afresh for a segment, which may be the first of a higher rung.
  bool needs_restart(size_t bytes, bool rising) const;
  // Call it before each picture. Gives TCP's top speed in bytes a second, if that is to be set.
  std::optional<uint64_t> new_speed_limit(size_t bytes, Duration period, bool restart);
  // How long so many bytes would take at the pace of the last segment, aside from the round trip and from
  // what the edge itself held back. Empty before the first.
  std::optional<Duration> delay_of(size_t bytes) const;
  Duration round_trip() const { return last_.least_round_trip; }
  // When a packet was last found lost.
  Time lost_at() const { return lost_at_; }
  // Of the packets since the last segment was sent. Empty if the path had lately lost others, as a bad link
  // does.
  std::optional<double> fresh_loss_share() const;

 private:
  struct Sent {
    Time at;
    // With the messages that are in flight before it.
    uint32_t bytes = 0;
    bool picture = false;
  };

  size_t flying_bytes() const;
  // Since the last segment was sent.
  uint32_t lost_packets() const { return last_.resends - std::min(last_.resends, resends_); }
  double loss_share() const;
  // What a narrow link or a standing queue adds to every picture's way.
  Duration usual() const { return std::ranges::min(delays_); }
  void learn_delay(const Sent& sent, Duration period);
  // Whether a loss may have delayed it.
  bool disturbed(const Sent& sent) const;
  // Whether the oldest segment in flight has many packets, and waits for a few that were lost.
  bool repairing() const;

  boost::container::static_vector<Sent, 4> flying_;
  // Bytes of the messages that have followed the newest.
  uint32_t behind_ = 0;
  // Of those in flight, the bytes whose packets had not arrived at the last look.
  uint32_t missing_ = 0;
  Flight last_;
  Time looked_;
  // Of the last pictures. One hiccup after another must not pass for the path's pace.
  std::array<std::chrono::duration<int32_t, std::micro>, 4> delays_{};
  Duration last_delay_{};
  // The least time for the sending of a picture: what losses call for, and what the last one was given.
  Duration spread_{};
  Duration least_sending_{};
  uint32_t last_bytes_ = 0;
  // The socket's counts at the last segment.
  uint32_t resends_ = 0;
  uint32_t packets_ = 0;
  bool was_clean_ = true;
  Time lost_at_;
};

}  // namespace duelcast
