// How a viewer's connection enters the roster, and answers the close's pings.
#include "edge/viewers/viewer.h"

namespace duelcast {

void Viewer::take_visit(protocol::Visit visit, std::string pass) {
  voter_.show_visit(visit, std::move(pass));
  if (visit != 0) probed_from_ = std::min(probed_from_, last_heard_);
}

void Viewer::attend_run(Voter::Arrival arrival) {
  spectator_.reset();
  voter_.end_last_visit(run_->battle_id(), grant_);
  if (stands_by_) return;
  arrival.watches = true;
  voter_.arrive(run_->battle_id(), grant_, arrival);
  if (grant_.only_watches && grant_.host.empty() && !run_->over())
    spectator_ = audience_.voters.add_spectator(run_->battle_id(), voter_.visit());
}

// A viewer who resumes is in the roster already. Any other gets its first segment only once that has it.
void Viewer::enrol_run(bool travelled) {
  if (pictured_) return attend_run({Attendee::Way::resume, *pictured_});
  if (!run_->over()) attend_run({Attendee::Way::join, last_heard_, travelled});
  run_->withhold(!stands_by_ && voter_.unenrolled(run_->battle_id()) != nullptr);
}

// One that only votes names no battle when it comes from another edge, which misses it.
void Viewer::enrol_if_idle(Time now) {
  if (now < idle_at_) return;
  idle_at_ = kNever;
  if (runs_ > 0 || voter_.attends() || !grant_.battle) return;
  if (!audience_.welcomed(number_)) return void(idle_at_ = now + deadline::kVoteRetry);
  audience_.battles.get(*grant_.battle, &grant_, {},
                        [&audience = audience_, number = number_](const Result<Battles::Held>& copy) {
                          if (Viewer* viewer = audience.find(number); viewer != nullptr && copy)
                            viewer->voter_.arrive((*copy)->battle->id, viewer->grant_, {Attendee::Way::idle});
                        });
}

void Viewer::on_enrolled(const BattleId& id, std::string pass) {
  if (closed_ || (run_ && run_->battle_id() != id)) return;
  pass_ = std::move(pass);
  if (run_) run_->withhold(false);
  if (!token_answers_.empty() || (!run_ && !pass_.empty())) wake_.set_soon();
}

void Viewer::wake_if_banned(const Battle& battle) {
  if (!grant_.banned_in(battle)) return;
  may_be_banned_ = true;
  wake_.set_soon();
}

VoterLine::Ping Viewer::ping(bool urgent) {
  const Time now = audience_.node().now();
  const bool rides_along = run_ && (!urgent || audience_.crowded());
  if (!closed_ && !rides_along) wake_.set_by(outlet_.beat().wake_at(now, Beat::kTick));
  const Time sent = outlet_.queue_ping(now, voter_.has_shown_visit());
  return {sent, now + roster::kPongWait + (rides_along ? run_->hold_after() : 0us)};
}

// A proxy may have sent the pong, so it clears nobody.
void Viewer::on_pong(uint16_t payload) {
  const Time now = audience_.node().now();
  const Time ping = outlet_.take_pong(now, payload);
  if (ping > probed_from_) return;
  audience_.voters.note_message(last_pong_ = now);
  voter_.hear(ping, Crowd::Votes::unknown);
}

bool Viewer::has_been_sent(const BattleId& id, Index index) const {
  return !run_ || run_->battle_id() != id || run_->next_index().value_or(delivery::kNoIndex) > index;
}

}  // namespace duelcast
