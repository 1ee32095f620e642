#pragma once

#include "edge/beat.h"
#include "edge/jam.h"
#include "edge/pacer.h"
#include "edge/transit.h"
#include "protocol/frame.h"

namespace duelcast {

// Everything that one viewer is sent, in order and paced.
class Outlet {
 public:
  Outlet(Socket& socket, Jam& jam, Time now, uint32_t votes_per_s)
      : socket_(socket),
        jam_(jam),
        pacer_(now, votes_per_s),
        beat_(socket.address_hash()),
        turn_(jam.next_turn()) {}

  Pacer& pacer() { return pacer_; }
  Beat beat() const { return beat_; }
  // In a jam, its segments come with Busy.
  bool slowed(Time now) const { return jam_.slows(now, turn_); }

  template <class Message>
  void queue(const Message& message) {
    messages_ += protocol::framed(message);
  }
  void queue_answer(uint16_t tag, VoteAnswer answer);
  void hold(Time now);
  bool has_messages() const { return !messages_.empty(); }
  bool idle() const { return messages_.empty() && answers_.empty(); }
  // The viewer asks for more answers than its bitrate can carry.
  bool flooded() const;
  // Of the last segment or Hold, from which the viewer counts a silence.
  Time last_beat() const { return last_beat_; }

  // Whether the last segment has yet to reach the viewer's machine, or did so too late for the next to go
  // now.
  bool congested(Time now);
  // Whether it is on its way still, and late already.
  bool stuck() const { return transit_.stuck(); }
  // Returns when to call it again.
  Time watch_segment(Time now);
  // How long what is queued may wait for the next segment.
  Duration ride_along(Time now) const;
  // Sends `prefix` and the segment, with the small messages that may go along.
  void send_segment(Time now, std::string_view prefix, const SharedFrame& segment);
  // The last segment may have left as late as this.
  void left_late(Time when);
  // Sends the small messages that may go. Returns when more may, or kNever if none are left.
  Time flush(Time now);
  // Not paced, as it is the last.
  void say_goodbye(Code code, const std::string& message);

 private:
  // Moves what may go to `out`, and returns as flush does.
  Time take(Time now, std::string& out);
  // Whether the last segment has arrived. The pacer and the jam learn how it fared.
  bool follow_segment(Time now);

  Socket& socket_;
  Jam& jam_;
  Pacer pacer_;
  Beat beat_;
  uint8_t turn_;
  // The pacer had no room for some answers beside the last segment, and may have none beside the next.
  bool missed_segment_ = false;
  // Whole frames, each shorter than 126 bytes.
  std::string messages_;
  std::vector<protocol::VoteAnswers::Item> answers_;
  Transit transit_;
  Time last_beat_;
};

}  // namespace duelcast
