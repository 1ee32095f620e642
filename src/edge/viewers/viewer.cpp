#include "edge/viewers/viewer.h"

#include <fmt/format.h>

#include "edge/viewers/layout_choice.h"

namespace duelcast {
namespace {

// For a connection with no run.
constexpr Duration kIdleLimit = 120s;
// Enough for a long round trip and the votes' answers.
constexpr Duration kStayToVote = 1500ms;
// Of any message but NewToken.
constexpr size_t kMostMessageBytes = 256;

uint8_t flags_of(Outcome outcome) {
  if (outcome == Outcome::lost) return CutHeader::kLost;
  return outcome == Outcome::capped   ? CutHeader::kCapped
         : outcome == Outcome::forced ? CutHeader::kForced
                                      : 0;
}

protocol::Final final_of(const Battle& battle) {
  protocol::Final final{.flags = flags_of(battle.outcome)};
  for (const Points& points : battle.points) final.counts.push_back(points.total());
  return final;
}

}  // namespace

Viewer::Viewer(Audience& audience, Socket& socket, Grant grant, const TokenChecker* keys,
               Edge::UsesTokens uses_tokens, Edge::Stay stay)
    : audience_(audience),
      number_(audience.add(*this)),
      wake_(
          audience.node(), [this] { audience_.has_turn(number_) ? step() : void(); }, this),
      outlet_(socket, audience.node().now(), audience.node().settings().viewer_votes_per_s),
      last_heard_(audience.node().now()),
      idle_at_(grant.battle && !grant.only_watches ? last_heard_ + deadline::kVoteRetry : kNever),
      grant_(std::move(grant)),
      keys_(keys),
      uses_tokens_(std::move(uses_tokens)),
      stay_(stay) {
  wake_.set(std::min(last_heard_ + kIdleLimit, idle_at_));
  if (stay == Edge::Stay::to_watch) audience.welcome(number_);
  plan_stay();
}

void Viewer::plan_stay() {
  leave_at_ = kNever;
  if (stay_ == Edge::Stay::to_vote) send_away(opened_ + kStayToVote, Code::overloaded);
}

// A racing client speaks only now, so its wait so far is no part of the round trip.
void Viewer::say_ready() { outlet_.say_ready(audience_.node().now()); }

Viewer::~Viewer() {
  using enum Socket::Ending;
  const Socket::Ending ending = outlet_.socket().ending();
  // A proxy that fails or stops ends its streams in good order, with any code. A client with a visit would
  // have said Leave, unless this edge had room only for its votes.
  const bool was_open = !closed_ && (voter_.visit() != 0 || !voter_.has_shown_visit());
  const bool may_be_proxy = audience_.node().self().proxied && stay_ == Edge::Stay::to_watch &&
                            !turned_away_ && (ending != close_frame || was_open);
  using enum Attendee::Parting;
  const auto by_proxy = ending >= close_frame && !voter_.has_shown_visit() ? went_away : dropped;
  voter_.hang_up(sent_on_ || ending == broken ? dropped
                 : may_be_proxy               ? by_proxy
                                              : closed,
                 watched_ || (run_ && run_->started()));
  audience_.remove(number_);
}

void Viewer::on_message(std::string_view message) {
  if (closed_) return;
  last_heard_ = audience_.node().now();
  if (!std::exchange(spoken_, true)) outlet_.transit().answered_in(last_heard_ - outlet_.ready_at());
  outlet_.receipts().count_message();
  audience_.voters.note_message(last_heard_);
  if (message.size() > kMostMessageBytes && message[0] != protocol::NewToken::kType)
    throw Refusal(Code::too_large, fmt::format("this message may have at most {} bytes", kMostMessageBytes));
  wire::Reader reader(message);
  switch (const auto type = reader.get<uint8_t>()) {
    case protocol::CastVote::kType:
      return vote(reader.get<protocol::CastVote>(), false);
    case protocol::CastVotes::kType: {
      auto [votes, doubled, visit, pass] = reader.get<protocol::CastVotes>();
      take_visit(visit, std::move(pass));
      if (doubled && !votes.empty()) share_answers(votes.front().battle, votes.size());
      for (const protocol::CastVote& request : votes) vote(request, doubled);
      return;
    }
    case protocol::Report::kType:
      return take(reader.get<protocol::Report>());
    case protocol::Echo::kType: {
      const auto [stamp, holds_votes, all_answered] = reader.get<protocol::Echo>();
      const Time ping = outlet_.take_pong(last_heard_, stamp);
      if (holds_votes) return voter_.hear(ping, Crowd::Votes::unknown);
      return voter_.hear(ping, all_answered ? Crowd::Votes::all_answered : Crowd::Votes::all_sent);
    }
    case protocol::Join::kType:
      join(reader.get<protocol::Join>());
      break;
    case protocol::Switch::kType:
      tap(reader.get<protocol::Switch>());
      break;
    case protocol::NewToken::kType:
      take_token(reader.get<protocol::NewToken>().token);
      break;
    case protocol::Leave::kType:
      leave(reader.get<protocol::Leave>());
      break;
    default:
      throw Refusal(Code::malformed, fmt::format("a viewer cannot send messages of type {}", type));
  }
  step();
}

// Gets the run's battle, on the stage's word if this edge's copy lacks the layout.
void Viewer::ask_stage(Layout layout, auto then) {
  audience_.battles.get(
      run_->battle_id(), &grant_, [layout](const Battle& battle) { return knows(battle, layout); },
      [&audience = audience_, number = number_, run = runs_, then](const Result<Battles::Held>& battle) {
        Viewer* viewer = audience.find(number);
        if (viewer != nullptr && viewer->run_ && viewer->runs_ == run) then(*viewer, battle);
      });
}

void Viewer::join(const protocol::Join& request) {
  take_visit(request.visit);
  voter_.set_passless(!request.takes_passes);
  const bool taken = may_tap();
  if (taken && request.goes_on) return go_on(request);
  end_run();
  const auto ticket = std::exchange(ticket_, nullptr);
  if (!taken) {
    return outlet_.queue(protocol::JoinRefused{request.request, Code::rate_limited});
  }
  if (stay_ == Edge::Stay::to_vote) {
    ++audience_.counters.refused_joins;
    // A client whose sockets open is slow to leave its region by itself.
    const std::string edge = audience_.edge_with_room(request.battle, /*or_abroad=*/true);
    return outlet_.queue(protocol::JoinRefused{request.request, Code::overloaded, edge});
  }
  ++runs_;
  if (arrival_ == 0) arrival_ = audience_.next_arrival();
  turned_away_ = false;
  reconnect_to_renew_from_ = request.reports ? kNever : Time();
  if (request.reports) outlet_.transit().expect_reports();
  run_.emplace(audience_, outlet_, wake_, request, watched_, ticket.get());
  run_->give_to(grant_);
  tell_tokens();
  const bool dated = request.last_segment_age_ms != protocol::kNoLastSegment;
  pictured_.reset();
  if (request.next_index && request.stance == protocol::Join::Stance::votes)
    pictured_ = last_heard_ - (dated ? request.last_segment_age_ms * 1ms : 0ms);
  joining_ = true;
  stands_by_ = request.stance == protocol::Join::Stance::stands_by;
  const bool travelled = dated && !watched_;
  ask_stage(request.layout, [travelled](Viewer& viewer, const Result<Battles::Held>& battle) {
    viewer.joining_ = false;
    viewer.run_->open(battle, viewer.grant_);
    viewer.enrol_run(travelled);
  });
}

// If the run has ended meanwhile, its RunEnded is on its way.
void Viewer::go_on(const protocol::Join& request) {
  if (!run_ || run_->battle_id() != request.battle || !run_->started() || run_->over())
    return outlet_.queue(protocol::JoinRefused{request.request, Code::superseded});
  stands_by_ = request.stance == protocol::Join::Stance::stands_by;
  pictured_.reset();
  run_->go_on(request.request);
  enrol_run(/*travelled=*/false);
}

void Viewer::take(const protocol::Report& report) {
  hear_report(report);
  if (!run_) return outlet_.take(last_heard_, report, [] { return false; });
  if (run_->take(last_heard_, report) || outlet_.has_messages()) step();
}

void Viewer::tap(const protocol::Switch& request) {
  if (!run_ || run_->over()) return outlet_.queue(protocol::Switched{request.tap, Code::not_watching});
  if (!may_tap()) {
    return outlet_.queue(protocol::Switched{request.tap, Code::rate_limited});
  }
  run_->tap(request);
  ask_stage(request.layout, [tap = request.tap](Viewer& viewer, const Result<Battles::Held>& battle) {
    viewer.run_->vouch_for_tap(tap, battle ? Code::ok : battle.error().code);
  });
}

void Viewer::leave(const protocol::Leave& request) {
  voter_.leave(request.votes);
  pass_.clear();
  if (request.keeps_run) return;
  end_run();
  if (ticket_) ticket_->left = true;
}

const BattleId* Viewer::battle() const {
  return run_ ? &run_->battle_id() : ticket_ && !ticket_->left ? &ticket_->battle().id : nullptr;
}

bool Viewer::is_banned() const {
  return run_ ? run_->bans(grant_) : battle() != nullptr && grant_.banned_in(ticket_->battle());
}

std::optional<Seniority::Seat> Viewer::seat() const {
  using enum Seniority::Kind;
  if (ticket_ || outlet_.turned_out() || (!watched_ && !(run_ && run_->started()))) return std::nullopt;
  const bool hosts = run_ ? run_->of_host() : !grant_.host.empty();
  const bool only_watches = run_ ? run_->of_spectator() : grant_.only_watches;
  return Seniority::Seat{hosts ? host : only_watches ? spectator : voter, arrival_, number_};
}

// The answer to its next Join tells it of the battle's end.
void Viewer::wait_in_line() {
  if (outlet_.has_messages()) return;
  audience_.unwelcome(number_);
  ticket_->enter();
  const Battle& battle = ticket_->battle();
  if (battle.outcome != Outcome::pending && !battle.taken_down && std::exchange(ticket_->owed_final, false))
    outlet_.say_final(final_of(battle));
  if (battle.phase == Phase::ended || battle.taken_down) ticket_->call();
}

void Viewer::end_run() {
  joining_ = false;
  if (!run_) return;
  watched_ |= run_->started();
  turned_away_ = run_->turned_away() && !watched_;
  run_->end(Code::superseded, true);
  run_.reset();
}

bool Viewer::may_tap() {
  const bool taken = taps_.take(audience_.node().now(), audience_.node().settings().viewer_switches_per_s);
  if (!taken) ++audience_.counters.limited;
  return taken;
}

void Viewer::send_away(Time when, Code why) {
  if (why == Code::draining) when += voter_.time_for_last_word();
  leave_for_ = why;
  leave_at_ = std::min(leave_at_, when);
  wake_.set_by(when);
}

// Unless flattened, g++ 12 drops Abseil's prefetch.
[[gnu::flatten]] void Viewer::expect_message(int step) const {
  if (step == 0) return prefetch(*this);
  if (step > 1) return voter_.prefetch_votes();
  voter_.prefetch();
  audience_.allowance.expect(grant_.token);
}

void Viewer::prefetch_parts(Reach reach) const {
  if (reach == Reach::near) outlet_.prefetch_socket();
  if (reach == Reach::near) prefetch(*this);
  if (run_) run_->prefetch_parts(reach);
}

void Viewer::step() {
  if (closed_) return;
  const Time now = audience_.node().now();
  if (outlet_.flooded()) return close(Code::rate_limited, "too many requests");
  if (is_banned()) {
    voter_.leave_banned(*battle());
    return close(Code::forbidden, "this viewer is banned from the battle");
  }
  if (std::exchange(may_be_banned_, false)) voter_.leave_if_banned(grant_);
  if (!token_answers_.empty()) answer_tokens();
  enrol_if_idle(now);
  if (asked_ && !is_fed(now)) stop_asking(asked_->ponged);
  // A run's first segment would wait for it, so it goes with the second.
  if (!pass_.empty() && (!run_ || run_->started())) outlet_.queue(protocol::Pass{std::exchange(pass_, {})});
  // The neighbours may have turned slow at the same moment, and said so only since it was chosen.
  if (leaving() && run_ && leave_for_ == Code::overloaded && !audience_.draining() &&
      audience_.loads().room() == 0)
    plan_stay();
  outlet_.expect_goodbye(leaving());
  if (run_ && audience_.hands_on_with_tap(now, *run_))
    return close(Code::overloaded, "go on at another edge");
  Time wake = run_ ? run_->step(now) : idle_at_;
  if (run_ && run_->displaced()) return close(Code::overloaded, "go on at another edge");
  if (run_ && run_->over()) {
    if (const std::optional<WaitingLine::Wish> wish = run_->wish()) {
      ticket_ = std::make_unique<WaitingLine::Ticket>(audience_.line, number_, arrival_, run_->held_battle(),
                                                      *wish);
      ticket_->owed_final = run_->takes_dates();
    }
    end_run();
  }
  wake = std::min(wake, outlet_.follow_up(now));
  const Time alive_until = keep_alive(now);
  if (now >= receipt_at_ && !run_) outlet_.queue_receipt();
  if (now >= receipt_at_) receipt_at_ = kNever;
  wake = std::min(wake, receipt_at_);
  if (!outlet_.idle() && (!run_ || !run_->sends_soon(now))) {
    const bool waits = now < answers_due_ && !outlet_.has_messages();
    const auto clock = [this] { return audience_.node().now(); };
    wake = std::min(wake, waits ? answers_due_ : outlet_.flush(now, clock));
  }

  if (ticket_) wait_in_line();

  if (leave_for_ == Code::draining && !audience_.draining()) plan_stay();
  if (run_ && !leaving() && audience_.hands_on(now, *run_)) send_away(now, Code::overloaded);
  // Just after a segment or a Hold, the viewer has the most time to resume. The move could outlast an open
  // tap.
  const bool awaits_tap = run_ && run_->has_tap() && now - deadline::kTapAtEdge < leave_at_;
  const bool cannot_wait = now >= leave_at_ && leave_for_ == Code::draining && run_ && is_silenced(now);
  if (now >= leave_at_ && (!run_ || outlet_.may_part(now) || cannot_wait) && !awaits_tap)
    return close(leave_for_, "go on at another edge");
  if (leave_at_ > now) wake = std::min(wake, leave_at_);
  if (!run_ && now >= alive_until) return close(Code::timeout, "the connection was idle");
  wake_.set(outlet_.beat().wake_at(std::min(wake, alive_until)));
}

// The run gets neither segments nor Holds.
bool Viewer::is_silenced(Time now) const { return !audience_.supplied() || run_->stranded(now); }

// Says Hold when a run or a wait in line has been silent for too long. Returns when to look again.
Time Viewer::keep_alive(Time now) {
  if (ticket_) {
    const Time since = ticket_->since();
    const Time idle_at = std::max(last_heard(), since) + kIdleLimit;
    if (ticket_->left) return std::min(now + WaitingLine::kHoldEvery, idle_at);
    if (now >= std::max(outlet_.last_beat(), since) + WaitingLine::kHoldEvery) outlet_.hold(now);
    return std::min(std::max(outlet_.last_beat(), since) + WaitingLine::kHoldEvery, idle_at);
  }
  if (!run_) return std::max(last_heard(), outlet_.last_beat()) + kIdleLimit;
  Time due = std::max(outlet_.last_beat(), run_->joined_at()) + run_->hold_after();
  // A Join that follows a run gives the client no new patience.
  if (outlet_.last_beat() < run_->joined_at() && run_->joined_at() < outlet_.doubted_at())
    due = std::min(due, outlet_.doubted_at() - deadline::kLeastSlack);
  if (now < due) return due;
  if (is_silenced(now)) {
    // A viewer who brought a tap here has found no better edge, and may go before the tap is due.
    if (!run_->started()) run_->answer_tap(Code::timeout);
    return now + deadline::kHoldAfter / 2;
  }
  if (!outlet_.may_hold(now)) return now + Beat::kMoment;
  outlet_.hold(now);
  return now + run_->hold_after();
}

void Viewer::close(Code code, const std::string& message) {
  if (std::exchange(closed_, true)) return;
  // Otherwise its next edge could not tell which battle it is back in.
  sent_on_ = stay_ == Edge::Stay::to_watch && (battle() != nullptr || grant_.battle) &&
             (code == Code::draining || code == Code::overloaded);
  protocol::Goodbye goodbye{code, message};
  if (run_ ? is_transient(code) : code == Code::draining)
    goodbye.edges =
        audience_.other_edges(battle() != nullptr ? *battle() : grant_.battle.value_or(BattleId{}));
  if (sent_on_) voter_.send_on(goodbye.edges);
  // One who answers no pings may be cut off, and has not left because this edge gives up.
  sent_on_ |= audience_.node().now() > last_heard() + 2 * roster::kQuiet;
  watched_ |= run_ && run_->started();
  run_.reset();
  ticket_.reset();
  wake_.cancel();
  outlet_.say_goodbye(goodbye);
}

}  // namespace duelcast
