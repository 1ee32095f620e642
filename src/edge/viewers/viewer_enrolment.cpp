// How a viewer's connection enters the roster, and answers the close's pings.
#include "edge/close/passes.h"
#include "edge/viewers/viewer.h"

namespace duelcast {

void Viewer::take_visit(protocol::Visit visit, std::string pass) {
  if (!pass.empty() && runs_ == 0 && idle_at_ == kNever && !grant_.only_watches)
    wake_.set_by(idle_at_ = last_heard_ + deadline::kVoteRetry);
  voter_.show_visit(visit, std::move(pass));
  if (visit != 0) probed_from_ = std::min(probed_from_, last_heard_);
}

void Viewer::attend(Voter::Arrival arrival) {
  voter_.end_last_visit(*battle(), grant_);
  arrival.watches = true;
  if (!stands_by_) voter_.arrive(*battle(), grant_, arrival);
}

// A viewer who resumes is in the roster already. Any other gets its Joined only once that has it. One that is
// refused may keep its countdown while it waits.
void Viewer::enrol_run(bool travelled) {
  if (pictured_) return attend({Attendee::Way::resume, *pictured_});
  if (!run_->over()) {
    attend({Attendee::Way::join, last_heard_, travelled});
  } else if (!voter_.pass().empty()) {
    attend({Attendee::Way::resume, last_heard_});
  } else if (std::ranges::count(token_answers_, Code::ok) > 0) {
    attend({.pictured = last_heard_});
  }
  run_->withhold(!stands_by_ && voter_.awaits_roster(run_->battle_id()));
}

// One that only votes names no battle when it comes from another edge, which misses it. Its token or its pass
// may.
void Viewer::enrol_if_idle(Time now) {
  if (now < idle_at_) return;
  idle_at_ = kNever;
  const std::optional<BattleId> id = grant_.battle ? grant_.battle : battle_of_pass(voter_.pass());
  if (runs_ > 0 || voter_.attends() || !id) return;
  if (!audience_.welcomed(number_)) return void(idle_at_ = now + deadline::kVoteRetry);
  audience_.battles.get(*id, &grant_, {},
                        [&audience = audience_, number = number_](const Result<Battles::Held>& copy) {
                          if (Viewer* viewer = audience.find(number); viewer != nullptr && copy)
                            viewer->voter_.arrive((*copy)->battle->id, viewer->grant_, {Attendee::Way::idle});
                        });
}

void Viewer::on_enrolled(const BattleId& id, std::string pass) {
  if (closed_ || (battle() != nullptr && *battle() != id)) return;
  pass_ = std::move(pass);
  if (run_) run_->withhold(false);
  if (!token_answers_.empty() || (!run_ && !pass_.empty())) wake_.set_soon();
}

void Viewer::wake_if_banned(const Battle& battle) {
  if (!grant_.banned_in(battle)) return;
  may_be_banned_ = true;
  wake_.set_soon();
}

VoterLine::Ping Viewer::ping(const BattleId& id, Occasion occasion) {
  const Time now = audience_.node().now();
  const bool rides_along = run_ && (occasion == Occasion::routine || audience_.crowded());
  if (!closed_ && !rides_along) wake_.set_by(outlet_.beat().wake_at(now, Beat::kTick));
  const bool last = occasion == Occasion::last && (battle() == nullptr || *battle() == id);
  const Time sent = outlet_.queue_ping(now, voter_.has_shown_visit(), last);
  const bool by_report =
      occasion >= Occasion::closing && !voter_.has_shown_visit() && has_reported_ && is_fed(now);
  if (by_report) {
    asked_ = Asked{sent, outlet_.transit().segments()};
    run_->ask_for_reports(true);
  }
  return {sent, now + roster::kPongWait + (rides_along || by_report ? run_->hold_after() : 0us)};
}

// A proxy may have sent the pong, so it clears nobody, and answers only a client that has no better way.
void Viewer::on_pong(uint16_t payload) {
  const Time now = audience_.node().now();
  const Time ping = outlet_.take_pong(now, payload);
  if (ping > probed_from_) return;
  if (asked_ && ping >= asked_->ping) return void(asked_->ponged = true);
  audience_.voters.note_message(last_pong_ = now);
  voter_.hear(ping, Crowd::Votes::unknown);
}

bool Viewer::is_fed(Time now) const { return run_ && run_->started() && !is_silenced(now); }

void Viewer::hear_report(const protocol::Report& report) {
  has_reported_ = true;
  if (asked_ && static_cast<int8_t>(report.count - asked_->segments) > 0) stop_asking(true);
}

void Viewer::stop_asking(bool answered) {
  const Time ping = std::exchange(asked_, {}).value().ping;
  if (run_) run_->ask_for_reports(false);
  if (answered) voter_.hear(ping, Crowd::Votes::unknown);
}

bool Viewer::has_been_sent(const BattleId& id, Index index) const {
  return !run_ || run_->battle_id() != id || run_->next_index().value_or(delivery::kNoIndex) > index;
}

}  // namespace duelcast
