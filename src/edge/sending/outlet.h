#pragma once

#include <absl/functional/function_ref.h>

#include "base/prefetch.h"
#include "contracts/protocol/frame.h"
#include "edge/sending/beat.h"
#include "edge/sending/receipts.h"
#include "edge/sending/terms.h"

namespace duelcast {

inline bool is_lasting(VoteAnswer answer) {
  return answer.verdict != Verdict::retry && answer.verdict != Verdict::rate_limited;
}

// Everything that one viewer is sent, in order and paced.
class Outlet {
 public:
  Outlet(Socket& socket, Time now, uint32_t votes_per_s)
      : socket_(socket), pacer_(now, votes_per_s), beat_(socket.address_hash()), ready_at_(now) {}

  Pacer& pacer() { return pacer_; }
  Transit& transit() { return transit_; }
  Receipts& receipts() { return receipts_; }
  Steering& steering() { return steering_; }
  const Steering& steering() const { return steering_; }
  Socket& socket() { return socket_; }
  Beat beat() const { return beat_; }
  // A connection keeps its descriptor just before its Socket.
  void prefetch_socket() const { prefetch_around(&socket_, 112, 16); }

  template <class Message>
  void queue(const Message& message) {
    messages_ += protocol::framed(message);
    pressing_ = true;
  }
  void queue_answer(uint16_t tag, VoteAnswer answer);
  // Leaves room for another edge's answers to so many votes.
  void expect_answers_elsewhere(Time now, size_t votes);
  void queue_receipt() { messages_ += receipts_.take(); }
  // Both return the time that the ping stands for, which is a little before it was asked for.
  Time queue_ping(Time now, bool as_probe, bool last);
  Time take_pong(Time now, uint16_t payload);
  // The first segment waits for all that is queued, so until then a Hold is said only if it can go at once.
  bool may_hold(Time now) const;
  void hold(Time now);
  // How long what is queued may wait for the next segment, which saves a system call and a packet. Answers
  // wait as long as votes do.
  Duration ride_along(Duration vote_gap) const {
    return has_messages() || backed_up() ? Beat::kMoment : std::max(Beat::kMoment, vote_gap);
  }
  bool has_messages() const { return !messages_.empty(); }
  // More is queued than pings and answers to votes.
  bool pressing() const { return pressing_; }
  // Roughly.
  size_t queued_bytes() const;
  bool idle() const { return messages_.empty() && answers_.empty(); }
  // Answers are waiting for room under the bitrate cap.
  bool backed_up() const;
  // The viewer asks for more answers than its bitrate can carry.
  bool flooded() const;
  // Of the last segment or Hold.
  Time last_beat() const { return last_beat_; }
  // When the silence that the client was asked to bear runs out.
  Time doubted_at() const { return last_beat_ + silence(); }
  Duration silence() const { return terms_.silence_ms * 1ms; }

  // Asks the socket how the segments in flight have fared.
  void look(Time now);
  void take(Time now, const protocol::Report& report, absl::FunctionRef<bool()> may_probe);
  // The frame that states these terms, or none if the client's are as good. `stated` follows once it is sent.
  std::string restate(const protocol::Terms& terms) const;
  void stated(const protocol::Terms& terms) { terms_ = terms; }
  // Sends `prefix` and the segment, with the small messages that may go along. `clock` is read after the
  // write, as the process may have been stopped since `now`.
  void send_segment(Time now, std::string_view prefix, const SharedFrame& segment, bool picture,
                    absl::FunctionRef<Time()> clock);
  // While the pacer is deep, small segments are gathered until this writes them together. False if none were.
  bool write_gathered(Time now, absl::FunctionRef<Time()> clock);
  // On a link that is short, so are the bridges with which a run catches up.
  void gather_bridges(bool gathers) { gathers_bridges_ = gathers; }
  bool gathering() const { return gathering_; }
  // Whether its segments are small enough to share a write. A large one costs by its bytes.
  bool can_gather() const;
  // Sends the last byte of a picture, and small packets until its report has come. Returns when to go on.
  Time follow_up(Time now);
  // Sends the small messages that may go. Returns when more may, or kNever if none are left.
  Time flush(Time now);
  // The same, for a process that may be stopped between `now` and the write.
  Time flush(Time now, absl::FunctionRef<Time()> clock);
  void say_ready(Time now);
  // Not paced, as there is no run, and it may be too long to be queued.
  void say_final(const protocol::Final& final) { socket_.send(protocol::framed(final)); }
  // When Ready was said, or else when the connection opened.
  Time ready_at() const { return ready_at_; }
  // The client may have left another edge on the strength of a Ready.
  bool invited(Time now) const { return said_ready_ && now < ready_at_ + deadline::kQuietAfterLoss; }
  // Its last run here was ended for lack of room, so it has no place to keep.
  bool turned_out() const { return turned_out_; }
  void set_turned_out(bool turned_out) { turned_out_ = turned_out; }
  // While a Goodbye is expected, writes leave room for it.
  void expect_goodbye(bool expected) { parting_ = expected; }
  bool parting() const { return parting_; }
  // A segment or a Hold has just gone, so the viewer has the most time to resume elsewhere.
  bool may_part(Time now) const { return last_beat_ == now && has_room_to_part(now); }
  // A deep pacer's last write may have used up the cap.
  bool has_room_to_part(Time now) const;
  // Not paced, as it is the last.
  void say_goodbye(const protocol::Goodbye& goodbye);

 private:
  // Moves what may go to `out`, and returns as flush does.
  Time take(Time now, std::string& out);
  void finish_segment();
  void send_trailers();

  Socket& socket_;
  Pacer pacer_;
  Beat beat_;
  protocol::Terms terms_;
  Receipts receipts_;
  // Whole frames, each shorter than 126 bytes.
  std::string messages_;
  std::vector<protocol::VoteAnswers::Item> answers_;
  Transit transit_;
  Steering steering_;
  Time last_beat_;
  // Of the last segment.
  Time finish_at_;
  Time ready_at_;
  bool parting_ = false;
  uint8_t chasers_ = 0;
  bool trailed_ = false;
  bool guarded_ = false;
  bool said_ready_ = false;
  bool turned_out_ = false;
  bool pressing_ = false;
  bool gathering_ = false;
  bool gathers_bridges_ = false;
};

}  // namespace duelcast
