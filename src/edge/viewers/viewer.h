#pragma once

#include "edge/close/voter.h"
#include "edge/edge.h"
#include "edge/load/allowance.h"
#include "edge/viewers/run.h"

namespace duelcast {

// One viewer's connection: its messages, its limits, its run, and its part in the close.
class Viewer final : public Session, private VoterLine, public Prefetching {
 public:
  // Without `keys`, its token cannot be replaced or revoked.
  Viewer(Audience& audience, Socket& socket, Grant grant, const TokenChecker* keys,
         Edge::UsesTokens uses_tokens, Edge::Stay stay);
  ~Viewer() override;

  void expect_message(int step) const override;
  void on_message(std::string_view message) override;
  void on_pong(uint16_t payload) override;
  size_t max_message_bytes() const override { return protocol::NewToken::kMostBytes; }

  void prefetch_parts(Reach reach) const override;

  // Sends what is due.
  void step();
  // Asks it to go on at another edge, just after its first segment from that time on.
  void send_away(Time when, Code why);
  const Run* run() const { return run_ ? &*run_ : nullptr; }
  Run* run() { return run_ ? &*run_ : nullptr; }
  // Nothing unless it has a place, which it keeps between two runs.
  std::optional<Seniority::Seat> seat() const;
  bool leaving() const { return leave_at_ != kNever; }
  void close(Code code, const std::string& message);
  void say_ready();

 private:
  // The ping of a client that gets no probes. Its own word is the Report of a segment after so many.
  struct Asked {
    Time ping;
    uint8_t segments = 0;
    bool ponged = false;
  };

  void plan_stay();
  void ask_stage(Layout layout, auto then);
  void join(const protocol::Join& request);
  void take(const protocol::Report& report);
  void tap(const protocol::Switch& request);
  void go_on(const protocol::Join& request);
  void leave(const protocol::Leave& request);
  void end_run();
  // The battle that the connection keeps from its Join until it leaves it, with a run or in line. Or null.
  const BattleId* battle() const;
  bool is_banned() const;
  void wait_in_line();
  bool may_tap();
  bool is_silenced(Time now) const;
  Time keep_alive(Time now);

  // In viewer_votes.cpp.
  void vote(const protocol::CastVote& request, bool doubled);
  // Nothing if the vote is to be cast.
  std::optional<Verdict> refusal_of(const protocol::CastVote& request);
  void answer_vote(uint16_t tag, VoteAnswer answer, Time due = kLongAgo);
  // So many votes also go through another edge.
  void share_answers(const BattleId& id, size_t votes);
  bool token_lapsed() const;
  void ask_for_token();
  void take_token(const std::string& token);
  void answer_tokens();
  void tell_tokens() const;

  // In viewer_enrolment.cpp.
  void take_visit(protocol::Visit visit, std::string pass = {});
  void attend(Voter::Arrival arrival);
  void enrol_run(bool travelled);
  void enrol_if_idle(Time now);
  void on_enrolled(const BattleId& id, std::string pass) override;
  void wake_if_banned(const Battle& battle) override;
  Ping ping(const BattleId& id, Occasion occasion) override;
  // Segments are coming that it could report.
  bool is_fed(Time now) const;
  void hear_report(const protocol::Report& report);
  void stop_asking(bool answered);
  Time last_heard() const override { return std::max(last_heard_, last_pong_); }
  bool has_been_sent(const BattleId& id, Index index) const override;

  Audience& audience_;
  uint32_t number_;
  // Tells an answer for the present run from one for an earlier.
  uint16_t runs_ = 0;
  bool spoken_ = false;
  bool watched_ = false;
  // It has had no picture here, and its last Join found no room.
  bool turned_away_ = false;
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
  OwedVotes::Rights rights_ = OwedVotes::rights_of(grant_);
  const TokenChecker* keys_;
  Edge::UsesTokens uses_tokens_;
  Time ask_for_token_from_;
  Time opened_ = last_heard_;
  Time last_pong_ = kLongAgo;
  // If its run is a resumed one: when it last had a picture.
  std::optional<Time> pictured_;
  Voter voter_{audience_.voters, *this};
  // When it first showed a visit. From then on it gets probes in place of pings.
  Time probed_from_ = kNever;
  std::optional<Asked> asked_;
  bool has_reported_ = false;
  Edge::Stay stay_;
  bool may_be_banned_ = false;
  // Its run has yet to get its battle.
  bool joining_ = false;
  // See protocol::Join::Stance.
  bool stands_by_ = false;
  // These two wait to be queued.
  std::string pass_;
  std::vector<Code> token_answers_;
  // See Audience::next_arrival. 0 before its first Join.
  uint64_t arrival_ = 0;
  // It has this or a run, and never both.
  std::unique_ptr<WaitingLine::Ticket> ticket_;
};

}  // namespace duelcast
