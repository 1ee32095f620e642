#pragma once

#include <absl/container/btree_set.h>

#include "edge/edge.h"
#include "edge/load/allowance.h"
#include "edge/viewers/run.h"

namespace duelcast {

// One viewer's connection: its messages, its limits, its votes and its run.
class Viewer : public Session, private Prefetching {
 public:
  // Without `keys`, its token cannot be replaced or revoked.
  Viewer(Audience& audience, Socket& socket, Grant grant, const TokenChecker* keys,
         Edge::UsesTokens uses_tokens, Edge::Stay stay);
  ~Viewer() override;

  void expect_message(int step) const override;
  void on_message(std::string_view message) override;
  void on_pong(uint16_t payload) override;
  size_t max_message_bytes() const override { return protocol::NewToken::kMostBytes; }

  // Asks it to go on at another edge, just after its first segment from that time on.
  void send_away(Time when, Code why);
  const Run* run() const { return run_ ? &*run_ : nullptr; }
  bool leaving() const { return leave_at_ != kNever; }
  void close(Code code, const std::string& message);

  // What its Crowd needs of it.
  struct Ping {
    // The time that it stands for, and by which its pong should have come.
    Time sent;
    Time overdue;
  };
  // Unless it is `urgent` and the edge has few viewers, it waits for the next segment.
  Ping ping(bool urgent);
  // 0 if its client has shown none.
  protocol::Visit visit() const { return visit_; }
  void say_ready();
  Time opened() const { return opened_; }
  // Any message or pong.
  Time last_heard() const { return std::max(last_heard_, last_pong_); }
  // Whether its screen, if it has one of that battle, has been sent that index.
  bool has_been_sent(const BattleId& id, Index index) const;
  bool has_refused_votes(const BattleId& id) const;
  uint64_t number() const { return number_; }
  bool only_watches() const { return grant_.only_watches; }
  void wake_if_banned(const Battle& battle);
  // Its token may only watch, and all its votes have lasting answers.
  bool has_signed_out(const BattleId& id) const {
    return grant_.only_watches && tags_.empty() && !has_refused_votes(id);
  }
  // A socket that it opens later has another token, and so another name.
  Time keeps_name_until() const;
  // Whether its client would name that battle on a new socket, by a Join or by its token.
  bool names(const BattleId& id) const { return grant_.battle || (run_ && run_->battle_id() == id); }

 private:
  // Its place among a battle's voters.
  struct Seat : Voters::Voter {
    Crowd::Way way = Crowd::Way::idle;
    // No answer needs to wait for the roster.
    bool saved = false;
  };

  // What has become of a visit while its votes waited for their battle, and so had no seat.
  struct Unseated {
    // As a Grant has it.
    uint64_t visit = 0;
    bool ended = false;
    bool may_lack_votes = false;
  };

  void plan_stay();
  bool has_shown_visit() const { return probed_from_ != kNever; }
  void ask_stage(Layout layout, auto then);
  void join(const protocol::Join& request);
  void take(const protocol::Report& report);
  void take_visit(protocol::Visit visit);
  void hear(Time ping, Crowd::Votes votes);
  void end_visit(protocol::Leave::Votes votes);
  void forget_open_votes();
  void leave_banned_seats();
  void tap(const protocol::Switch& request);
  void vote(const protocol::CastVote& request, bool doubled);
  void take_answer(const protocol::CastVote& request, VoteAnswer answer, Time due = kLongAgo);
  void take_token(const std::string& token);
  void accept_tokens();
  void tell_tokens() const;
  bool token_lapsed() const;
  void leave();
  Seat* find_seat(const BattleId& id);
  // Null if it may not vote in the battle, or that is not here and voting.
  Seat* take_seat(const BattleId& id, Crowd::Way way);
  void seat_for_vote(const BattleId& id, bool doubled);
  // `early` lasts until the answer of a vote that has found no crowd.
  Voting::Enrol enrolment(const BattleId& id, bool doubled, std::weak_ptr<Crowd::Unanswered> early) const;
  void count_if_spectator();
  void seat_for_run();
  void await_sign_in();
  // Calls then(viewer, saved) if the viewer is still here.
  void await_roster(const Seat& seat, auto then);
  // Under its new token.
  void retake_seats();
  void seat_if_idle(Time now);
  // Its client has said that it has left the battle.
  void leave_seat(const Seat& seat);
  // Its connection has ended without that.
  void lose_seat(const Seat& seat, Crowd::Parting parting);
  void give_up_seat(const Seat& seat, Crowd::Parting parting);
  // So many votes also go through another edge.
  void share_answers(const BattleId& id, size_t votes);
  void answer_vote(const protocol::CastVote& request, VoteAnswer answer, Time due = kLongAgo);
  bool may_tap();
  void step();
  void prefetch_parts(Reach reach) const override;
  bool is_silenced(Time now) const;
  Time keep_alive(Time now);

  Audience& audience_;
  uint32_t number_;
  // Tells an answer for the present run from one for an earlier.
  uint16_t runs_ = 0;
  bool spoken_ = false;
  bool watched_ = false;
  // It has had no picture here, and its last Join found no room.
  bool turned_away_ = false;
  bool voted_ = false;
  bool closed_ = false;
  // It was told to go on at another edge, or its connection broke or fell silent.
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
  // The answers that are queued may wait until then.
  Time answers_due_ = kLongAgo;
  Time leave_at_ = kNever;
  Time idle_at_;
  Grant grant_;
  const TokenChecker* keys_;
  Edge::UsesTokens uses_tokens_;
  Time ask_for_token_from_;
  Time opened_ = last_heard_;
  // Or when it opened, until Ready has been said.
  Time ready_at_ = opened_;
  Time last_pong_ = kLongAgo;
  // If its run is a resumed one: when it last had a picture.
  std::optional<Time> pictured_;
  absl::InlinedVector<Seat, 1> seats_;
  std::shared_ptr<Unseated> unseated_;
  Crowd::Spectator spectator_;
  protocol::Visit visit_ = 0;
  // Since it first showed a visit, it gets probes in place of pings.
  Time probed_from_ = kNever;
  Edge::Stay stay_;
  bool may_be_banned_ = false;
  // Its run has yet to get its battle.
  bool joining_ = false;
  // Those that are valid, and whose answers wait for the roster.
  uint32_t new_tokens_ = 0;
  // The votes that it has been told to send again, which it may do under other tags.
  absl::btree_set<std::pair<BattleId, VoteId>> refused_;
  bool refused_too_many_ = false;
  // The vote that each tag stands for, until it has a lasting answer.
  absl::flat_hash_map<uint16_t, VoteId> tags_;
};

}  // namespace duelcast
