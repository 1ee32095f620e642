#pragma once

#include "edge/load/allowance.h"
#include "edge/viewers/run.h"

namespace duelcast {

// One viewer's connection: its messages, its limits, its votes and its run.
class Viewer : public Session, private Prefetching {
 public:
  // Without `keys`, its token cannot be replaced or revoked.
  Viewer(Audience& audience, Socket& socket, Grant grant, const TokenChecker* keys);
  ~Viewer() override;

  void on_message(std::string_view message) override;
  size_t max_message_bytes() const override { return protocol::NewToken::kMostBytes; }

  // Asks it to go on at another edge, just after its first segment from that time on.
  void send_away(Time when, Code why);
  const Run* run() const { return run_ ? &*run_ : nullptr; }
  bool leaving() const { return leave_at_ != kNever; }
  void close(Code code, const std::string& message);
  // Gives the time that the ping stands for. Unless it is `urgent`, it waits for the next segment.
  Time ping(bool urgent);
  // That of the newest ping which the client has answered.
  Time answered_ping();
  // Whether its client would name that battle on a new socket, by a Join or by its token.
  bool names(const BattleId& id) const { return grant_.battle || (run_ && run_->battle_id() == id); }

 private:
  void ask_stage(Layout layout, auto then);
  void join(const protocol::Join& request);
  void take(const protocol::Report& report);
  void tap(const protocol::Switch& request);
  void vote(const protocol::CastVote& request);
  void take_token(const std::string& token);
  bool token_lapsed() const;
  void leave();
  void take_seat(const BattleId& id);
  void seat_for_run(bool resumed);
  // Under its new token.
  void retake_seats();
  void seat_if_idle(Time now);
  // The viewer has chosen to leave its run's battle.
  void give_up_seat();
  // So many votes also go through another edge.
  void share_answers(const BattleId& id, size_t votes);
  void answer_vote(uint16_t tag, VoteAnswer answer);
  bool may_tap();
  void step();
  void prefetch_parts(Reach reach) const override;
  Time keep_alive(Time now);

  Audience& audience_;
  uint32_t number_;
  // Tells an answer for the present run from one for an earlier.
  uint16_t runs_ = 0;
  bool spoken_ = false;
  bool watched_ = false;
  bool closed_ = false;
  // It was told to go on at another edge.
  bool sent_on_ = false;
  // One that joins without reports may not know TokenAnswer either, and would resend its vote for ever.
  // Without a Join nothing tells, so one that stays silent for a while after it was asked is taken for such.
  std::optional<Time> reconnect_to_renew_from_;
  Code leave_for_ = Code::draining;
  Timer wake_;
  Outlet outlet_;
  std::optional<Run> run_;
  Time last_heard_;
  Allowance taps_;
  Time receipt_at_ = kNever;
  Time leave_at_ = kNever;
  Time idle_at_;
  Grant grant_;
  const TokenChecker* keys_;
  Time ask_for_token_from_;
  Time answered_ping_ = kLongAgo;
  absl::InlinedVector<Voters::Seat, 1> seats_;
  // The vote that each tag stands for, until it has a lasting answer.
  absl::flat_hash_map<uint16_t, VoteId> tags_;
};

}  // namespace duelcast
