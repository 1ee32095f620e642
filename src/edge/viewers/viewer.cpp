#include "edge/viewers/viewer.h"

#include <fmt/format.h>

#include "base/hash.h"
#include "edge/viewers/layout_choice.h"

namespace duelcast {
namespace {

// For a connection with no run.
constexpr Duration kIdleLimit = 120s;
// Enough for a long round trip and the votes' answers.
constexpr Duration kStayToVote = 1500ms;
// Of any message but NewToken.
constexpr size_t kMostMessageBytes = 256;
// With no run to carry a Receipt, a vote that has no answer by then gets one alone.
constexpr Duration kLoneReceipt = 500ms;
// A connection that has more refused votes open is never cleared.
constexpr size_t kMostRefused = 1024;
// From the last report of an edge until its voters have moved.
constexpr Duration kMove = roster::kReportEvery + deadline::kQuietAfterLoss;

// In a rush of votes, an answer waits for a segment or further answers until its vote is this old.
constexpr Duration kAnswerRide = 140ms;
static_assert(kAnswerRide + 2 * (Beat::kTick + Beat::kMoment) < deadline::kVoteAnswer);
// An edge that is less busy has time for a packet for each answer.
constexpr double kRidesFromBusyShare = 1.0 / 3;

}  // namespace

Viewer::Viewer(Audience& audience, Socket& socket, Grant grant, const TokenChecker* keys,
               Edge::UsesTokens uses_tokens, Edge::Stay stay)
    : audience_(audience),
      number_(audience.add(*this)),
      wake_(
          audience.node(), [this] { step(); }, this),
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
void Viewer::say_ready() {
  ready_at_ = audience_.node().now();
  outlet_.socket().send(protocol::framed(protocol::Ready{}));
}

Viewer::~Viewer() {
  using enum Socket::Ending;
  const Socket::Ending ending = outlet_.socket().ending();
  auto parting = Crowd::Parting::closed;
  // A proxy that fails or stops ends its streams in good order, with any code. A client with a visit would
  // have said Leave, unless this edge had room only for its votes.
  if (audience_.node().self().proxied && stay_ == Edge::Stay::to_watch && !turned_away_) {
    if (ending != close_frame || (visit_ != 0 && !closed_)) parting = Crowd::Parting::dropped;
  }
  if (sent_on_ || ending == broken) parting = Crowd::Parting::dropped;
  for (const Seat& seat : seats_) lose_seat(seat, parting);
  audience_.remove(number_);
}

void Viewer::on_message(std::string_view message) {
  if (closed_) return;
  last_heard_ = audience_.node().now();
  if (!std::exchange(spoken_, true)) outlet_.transit().answered_in(last_heard_ - ready_at_);
  outlet_.receipts().count_message();
  audience_.voters.note_message(last_heard_);
  if (message.size() > kMostMessageBytes && message[0] != protocol::NewToken::kType)
    throw Refusal(Code::too_large, fmt::format("this message may have at most {} bytes", kMostMessageBytes));
  wire::Reader reader(message);
  switch (const auto type = reader.get<uint8_t>()) {
    case protocol::CastVote::kType:
      return vote(reader.get<protocol::CastVote>(), false);
    case protocol::CastVotes::kType: {
      const auto [votes, doubled, visit] = reader.get<protocol::CastVotes>();
      take_visit(visit);
      if (doubled && !votes.empty()) share_answers(votes.front().battle, votes.size());
      for (const protocol::CastVote& request : votes) vote(request, doubled);
      return;
    }
    case protocol::Report::kType:
      return take(reader.get<protocol::Report>());
    case protocol::Echo::kType: {
      const auto [stamp, holds_votes, all_answered] = reader.get<protocol::Echo>();
      const Time ping = outlet_.take_pong(last_heard_, stamp);
      if (holds_votes) return hear(ping, Crowd::Votes::unknown);
      if (all_answered) forget_open_votes();
      return hear(ping, all_answered ? Crowd::Votes::all_answered : Crowd::Votes::all_sent);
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
      end_visit(reader.get<protocol::Leave>().votes);
      break;
    default:
      throw Refusal(Code::malformed, fmt::format("a viewer cannot send messages of type {}", type));
  }
  step();
}

void Viewer::await_roster(const Seat& seat, auto then) {
  audience_.voters.await(seat, [&audience = audience_, number = number_, awaited = seat, then](bool saved) {
    Viewer* viewer = audience.find(number);
    if (viewer == nullptr || viewer->closed_) return;
    Seat* same = viewer->find_seat(awaited.battle);
    if (same != nullptr && same->name == awaited.name) same->saved |= saved;
    then(*viewer, saved);
  });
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

void Viewer::take_visit(protocol::Visit visit) {
  if (visit == 0) return;
  if (visit >> 56U != 0) throw Refusal(Code::malformed, "a visit must be below 2^56");
  // A visit says Leave only on its first connection.
  if (const protocol::Visit last = std::exchange(visit_, visit); last != 0 && last != visit) {
    const auto ended =
        std::ranges::partition(seats_, [](const Seat& seat) { return seat.way != Crowd::Way::second; });
    for (const Seat& seat : ended) give_up_seat(seat, Crowd::Parting::dropped);
    seats_.erase(ended.begin(), ended.end());
    unseated_.reset();
  }
  probed_from_ = std::min(probed_from_, last_heard_);
}

void Viewer::join(const protocol::Join& request) {
  take_visit(request.visit);
  leave();
  if (!may_tap()) {
    return outlet_.queue(protocol::JoinRefused{request.request, Code::rate_limited});
  }
  if (stay_ == Edge::Stay::to_vote) {
    ++audience_.counters.refused_joins;
    // A client whose sockets open is slow to leave its region by itself.
    const std::string edge = audience_.edge_with_room(request.battle, /*or_abroad=*/true);
    return outlet_.queue(protocol::JoinRefused{request.request, Code::overloaded, edge});
  }
  ++runs_;
  turned_away_ = false;
  reconnect_to_renew_from_ = request.reports ? kNever : Time();
  if (request.reports) outlet_.transit().expect_reports();
  run_.emplace(audience_, outlet_, wake_, request, watched_);
  run_->give_to(grant_);
  tell_tokens();
  const bool dated = request.last_segment_age_ms != protocol::kNoLastSegment;
  pictured_.reset();
  if (request.next_index) pictured_ = last_heard_ - (dated ? request.last_segment_age_ms * 1ms : 0ms);
  joining_ = true;
  ask_stage(request.layout, [](Viewer& viewer, const Result<Battles::Held>& battle) {
    viewer.joining_ = false;
    viewer.run_->open(battle, viewer.grant_);
    viewer.seat_for_run();
  });
}

void Viewer::take(const protocol::Report& report) {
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

void Viewer::vote(const protocol::CastVote& request, bool doubled) {
  audience_.pressure().jams().count_vote();
  if (!run_ && receipt_at_ == kNever) wake_.set_by(receipt_at_ = last_heard_ + kLoneReceipt);
  // The tag's last vote may have had its answer from another edge. Its answer from here would pass for this
  // one's.
  if (const auto last = tags_.find(request.tag); last != tags_.end() && last->second != request.id)
    tags_.erase(last);
  if (grant_.only_watches) return answer_vote(request, {Verdict::forbidden});
  if (token_lapsed()) {
    if (!reconnect_to_renew_from_) reconnect_to_renew_from_ = last_heard_ + deadline::kVoteRetry * 3 / 2;
    if (last_heard_ >= *reconnect_to_renew_from_)
      return close(Code::timeout, "the token has lapsed: connect with a new one to vote");
    if (last_heard_ >= ask_for_token_from_) {
      outlet_.queue(protocol::TokenAnswer{Code::unauthorized});
      ask_for_token_from_ = last_heard_ + deadline::kVoteRetry / 2;
    }
    return answer_vote(request, {Verdict::retry});
  }
  if (!audience_.allowance.admit(grant_.token, request.battle, request.id)) {
    ++audience_.counters.limited;
    return answer_vote(request, {Verdict::rate_limited});
  }
  voted_ = true;
  seat_for_vote(request.battle, doubled);
  tags_[request.tag] = request.id;
  const bool rides =
      run_ && audience_.voting.in_rush() && audience_.pressure().busy_share() > kRidesFromBusyShare;
  const Time due = rides ? last_heard_ + kAnswerRide - outlet_.transit().round_trip() : last_heard_;
  const bool seated = find_seat(request.battle) != nullptr;
  if (!seated && !unseated_) {
    const uint64_t made_up = mix64(number_, last_heard_.time_since_epoch().count());
    unseated_ = std::make_shared<Unseated>(Unseated{visit_ != 0 ? visit_ << 1U : made_up});
  }
  const Crowd* crowd = audience_.voters.find(request.battle);
  const auto early = crowd == nullptr && !seated ? std::make_shared<Crowd::Unanswered>() : nullptr;
  auto answered =
      [&audience = audience_, number = number_, request, due, early, unseated = seated ? nullptr : unseated_,
       unanswered = crowd != nullptr ? crowd->add_vote() : nullptr](std::span<const VoteAnswer> answers) {
        if (Crowd* same = is_lasting(answers[0]) ? nullptr : audience.voters.find(request.battle))
          same->note_handed_back(number);
        if (unseated && !is_lasting(answers[0])) unseated->may_lack_votes = true;
        Viewer* viewer = audience.find(number);
        prefetch(viewer, sizeof(Viewer));
        if (viewer == nullptr || viewer->closed_) return;
        const Seat* seat = viewer->find_seat(request.battle);
        if (seat == nullptr || seat->saved || !answers[0].saved())
          return viewer->take_answer(request, answers[0], due);
        viewer->await_roster(*seat, [request, answer = answers[0]](Viewer& same, bool saved) {
          same.take_answer(request, saved ? answer : VoteAnswer{Verdict::retry});
        });
      };
  const VoteRouter::Asker asker{uint64_t{1} << 48U | uint64_t{number_} << 16U | request.tag};
  audience_.voting.cast(request.battle, &grant_, std::array{Vote{request.id, request.host}}, answered, asker,
                        seated ? Voting::Enrol() : enrolment(request.battle, doubled, early));
}

void Viewer::take_answer(const protocol::CastVote& request, VoteAnswer answer, Time due) {
  const auto open = tags_.find(request.tag);
  if (open == tags_.end() || open->second != request.id) return;
  if (is_lasting(answer)) tags_.erase(open);
  answer_vote(request, answer, due);
}

void Viewer::take_token(const std::string& token) {
  reconnect_to_renew_from_ = kNever;
  if (keys_ == nullptr) return outlet_.queue(protocol::TokenAnswer{Code::unsupported});
  if (!may_tap()) return outlet_.queue(protocol::TokenAnswer{Code::rate_limited});
  try {
    grant_ = keys_->check_viewer(token);
    if (run_) run_->offer_to(grant_);
    tell_tokens();
    retake_seats();
    ++new_tokens_;
  } catch (const Refusal& refusal) {
    outlet_.queue(protocol::TokenAnswer{refusal.code()});
  }
}

// A page offers votes once it is told, so the roster must have a spectator who has signed in.
void Viewer::accept_tokens() {
  const Seat* seat = run_ ? find_seat(run_->battle_id()) : nullptr;
  if (run_ && (joining_ || (seat != nullptr && !seat->saved))) return;
  for (; new_tokens_ > 0; --new_tokens_) outlet_.queue(protocol::TokenAnswer{Code::ok});
}

void Viewer::tell_tokens() const {
  if (uses_tokens_) uses_tokens_(grant_.token, run_ ? run_->token() : grant_.token);
}

bool Viewer::token_lapsed() const {
  const bool expired =
      audience_.node().world().wall_ms() >= grant_.expires && audience_.token_clock() >= grant_.expires;
  return expired || (keys_ != nullptr && !keys_->holds(grant_.key));
}

void Viewer::share_answers(const BattleId& id, size_t votes) {
  outlet_.expect_answers_elsewhere(last_heard_, votes);
  if (const Battle* battle = run_ ? nullptr : audience_.battles.find(id))
    outlet_.pacer().keep_beside(battle->spec.media);
}

void Viewer::answer_vote(const protocol::CastVote& request, VoteAnswer answer, Time due) {
  receipt_at_ = kNever;
  if (is_lasting(answer)) {
    refused_.erase({request.battle, request.id});
  } else if (refused_.size() < kMostRefused) {
    refused_.emplace(request.battle, request.id);
  } else {
    refused_too_many_ |= !refused_.contains({request.battle, request.id});
  }
  answers_due_ = outlet_.idle() ? due : std::min(answers_due_, due);
  outlet_.queue_answer(request.tag, answer);
  wake_.set_by(outlet_.beat().wake_at(std::max(answers_due_, audience_.node().now()), Beat::kTick));
}

void Viewer::end_visit(protocol::Leave::Votes votes) {
  using enum protocol::Leave::Votes;
  if (votes == answered) forget_open_votes();
  for (const Seat& seat : seats_)
    votes < given_up ? leave_seat(seat) : give_up_seat(seat, Crowd::Parting::closed);
  seats_.clear();
  if (const auto unseated = std::exchange(unseated_, {})) {
    unseated->ended = true;
    unseated->may_lack_votes = votes == given_up || refused_too_many_ || !refused_.empty();
  }
  visit_ = 0;
  leave();
}

void Viewer::forget_open_votes() {
  tags_.clear();
  refused_.clear();
  refused_too_many_ = false;
}

void Viewer::leave() {
  spectator_.reset();
  if (!run_) return;
  watched_ |= run_->started();
  turned_away_ = run_->turned_away() && !watched_;
  run_->end(Code::superseded, true);
  run_.reset();
}

Viewer::Seat* Viewer::find_seat(const BattleId& id) {
  auto* const seat = std::ranges::find(seats_, id, &Seat::battle);
  return seat != seats_.end() ? seat : nullptr;
}

Viewer::Seat* Viewer::take_seat(const BattleId& id, Crowd::Way way) {
  using enum Crowd::Way;
  Seat* seat = find_seat(id);
  if (seat != nullptr && seat->way >= std::min(way, resume)) return seat;
  const std::optional<Voters::Voter> voter = audience_.voters.admit(id, grant_);
  if (!voter) return nullptr;
  if (seat == nullptr) {
    const auto over = [this](const Seat& old) { return audience_.voters.find(old.battle) == nullptr; };
    seats_.erase(std::ranges::remove_if(seats_, over).begin(), seats_.end());
    seat = &seats_.emplace_back();
  }
  *seat = {*voter, way, way == second || way == resume};
  if (run_ && run_->battle_id() == id) spectator_.reset();
  audience_.voters.find(id)->seat(voter->name, *this, way, way == resume ? *pictured_ : last_heard_);
  return seat;
}

void Viewer::seat_for_vote(const BattleId& id, bool doubled) {
  using enum Crowd::Way;
  if (const Seat* seat = find_seat(id); seat != nullptr && seat->way != idle) return;
  const bool resuming = run_ && run_->battle_id() == id && pictured_;
  take_seat(id, resuming ? resume : doubled ? second : Crowd::Way::vote);
}

// The battle may come here only for a vote, and only once its socket has ended. The voter is then entered
// like one who voted over HTTP, where a visit loses its lowest bit.
Voting::Enrol Viewer::enrolment(const BattleId& id, bool doubled,
                                std::weak_ptr<Crowd::Unanswered> early) const {
  Grant voter = grant_;
  voter.visit = unseated_->visit;
  return [&audience = audience_, number = number_, id, doubled, voter, unseated = unseated_,
          early = std::move(early)] {
    Viewer* viewer = unseated->ended ? nullptr : audience.find(number);
    if (viewer != nullptr && !viewer->closed_) viewer->seat_for_vote(id, doubled);
    if (viewer == nullptr || viewer->find_seat(id) == nullptr) audience.voters.note_vote(id, voter);
    Crowd* crowd = audience.voters.find(id);
    if (const auto vote = early.lock(); vote && crowd != nullptr) *vote = crowd->add_early_vote();
    if (unseated->ended && !unseated->may_lack_votes) audience.voters.note_left(id, voter, number);
  };
}

void Viewer::count_if_spectator() {
  spectator_.reset();
  if (grant_.only_watches && grant_.host.empty() && !run_->over())
    spectator_ = audience_.voters.add_spectator(run_->battle_id(), visit_);
}

// A fresh run gets its first segment only once the roster has it.
void Viewer::seat_for_run() {
  count_if_spectator();
  if (pictured_) {
    take_seat(run_->battle_id(), Crowd::Way::resume);
    if (new_tokens_ > 0) await_sign_in();
    return;
  }
  const Seat* seat = run_->over() ? nullptr : take_seat(run_->battle_id(), Crowd::Way::join);
  run_->withhold(seat != nullptr && !seat->saved);
  if (seat == nullptr || seat->saved) return;
  await_roster(*seat, [run = runs_](Viewer& viewer, bool saved) {
    if (viewer.run_ && viewer.runs_ == run) saved ? viewer.run_->withhold(false) : viewer.seat_for_run();
  });
}

// A resume does not wait for the roster by itself, though it may be the first to show a voter's token.
void Viewer::await_sign_in() {
  Seat* seat = run_ ? find_seat(run_->battle_id()) : nullptr;
  if (seat == nullptr) return;
  seat->saved = false;
  await_roster(*seat, [battle = seat->battle](Viewer& viewer, bool /*saved*/) {
    // A further token may have changed its name meanwhile.
    const Seat* newest = viewer.find_seat(battle);
    newest == nullptr || newest->saved ? viewer.wake_.set_soon() : viewer.await_sign_in();
  });
}

// A run passes from the old name to the new one.
void Viewer::retake_seats() {
  using enum Crowd::Way;
  const std::vector<Seat> seats(seats_.begin(), seats_.end());
  seats_.clear();
  for (const Seat& seat : seats) {
    const std::optional<Voters::Voter> voter = audience_.voters.admit(seat.battle, grant_);
    // A token that may not vote ends no run, as its client may hold a vote from before.
    if (!voter || voter->name == seat.name) {
      seats_.push_back(seat);
      if (Crowd* crowd = audience_.voters.find(seat.battle)) crowd->note_token(seat.name);
    } else {
      give_up_seat(seat, Crowd::Parting::renewed);
      take_seat(seat.battle, seat.way < resume ? seat.way : renewal);
    }
  }
  // The last token may have been a spectator's, which takes none.
  if (run_ && !joining_) {
    take_seat(run_->battle_id(), Crowd::Way::vote);
    count_if_spectator();
  }
  if (new_tokens_ == 0) await_sign_in();
}

// One that only votes names no battle when it comes from another edge, which misses it.
void Viewer::seat_if_idle(Time now) {
  if (now < idle_at_) return;
  idle_at_ = kNever;
  if (runs_ > 0 || !seats_.empty() || !grant_.battle) return;
  if (!audience_.welcomed(number_)) return void(idle_at_ = now + deadline::kVoteRetry);
  audience_.battles.get(*grant_.battle, &grant_, {},
                        [&audience = audience_, number = number_](const Result<Battles::Held>& copy) {
                          if (Viewer* viewer = audience.find(number); viewer != nullptr && copy)
                            viewer->take_seat((*copy)->battle->id, Crowd::Way::idle);
                        });
}

// A client without a visit cannot say whether it has given up a vote.
void Viewer::leave_seat(const Seat& seat) {
  const bool heard = has_shown_visit() && !has_refused_votes(seat.battle);
  give_up_seat(seat, heard ? Crowd::Parting::left : Crowd::Parting::closed);
}

void Viewer::wake_if_banned(const Battle& battle) {
  if (!grant_.banned_in(battle)) return;
  may_be_banned_ = true;
  wake_.set_soon();
}

// No other edge would take it for a voter, so the close would miss it after a move.
void Viewer::leave_banned_seats() {
  may_be_banned_ = false;
  const auto banned = std::ranges::partition(seats_, [this](const Seat& seat) {
    const Battle* battle = audience_.battles.find(seat.battle);
    return battle == nullptr || !grant_.banned_in(*battle);
  });
  for (const Seat& seat : banned) give_up_seat(seat, Crowd::Parting::left);
  seats_.erase(banned.begin(), banned.end());
}

void Viewer::lose_seat(const Seat& seat, Crowd::Parting parting) {
  using enum Crowd::Parting;
  const bool watched = watched_ || (run_ && run_->started());
  if (seat.way == Crowd::Way::join && !watched && !voted_) return give_up_seat(seat, unserved);
  if (has_signed_out(seat.battle)) return give_up_seat(seat, closed);
  // A client also closes a connection that it has only tried.
  const bool tried = seat.way == Crowd::Way::second || (seat.way == Crowd::Way::resume && !watched);
  give_up_seat(seat, tried ? dropped : parting);
}

void Viewer::give_up_seat(const Seat& seat, Crowd::Parting parting) {
  if (Crowd* crowd = audience_.voters.find(seat.battle)) crowd->unseat(seat.name, *this, parting);
}

Viewer::Ping Viewer::ping(bool urgent) {
  const Time now = audience_.node().now();
  const bool rides_along = run_ && (!urgent || audience_.crowded());
  if (!closed_ && !rides_along) wake_.set_by(outlet_.beat().wake_at(now, Beat::kTick));
  const Time sent = outlet_.queue_ping(now, has_shown_visit());
  return {sent, now + roster::kPongWait + (rides_along ? run_->hold_after() : 0us)};
}

// A proxy may have sent the pong, so it clears nobody.
void Viewer::on_pong(uint16_t payload) {
  const Time now = audience_.node().now();
  const Time ping = outlet_.take_pong(now, payload);
  if (ping > probed_from_) return;
  audience_.voters.note_message(last_pong_ = now);
  hear(ping, Crowd::Votes::unknown);
}

void Viewer::hear(Time ping, Crowd::Votes votes) {
  for (const Seat& seat : seats_) {
    if (Crowd* crowd = audience_.voters.find(seat.battle)) crowd->hear(seat.name, *this, ping, votes);
  }
}

bool Viewer::has_been_sent(const BattleId& id, Index index) const {
  return !run_ || run_->battle_id() != id || run_->next_index().value_or(delivery::kNoIndex) > index;
}

bool Viewer::has_refused_votes(const BattleId& id) const {
  return refused_too_many_ ||
         std::ranges::any_of(refused_, [&](const auto& refused) { return refused.first == id; });
}

Time Viewer::keeps_name_until() const {
  const WallMs wall = audience_.node().world().wall_ms();
  const WallMs left_ms = grant_.expires - std::min(grant_.expires, wall);
  if (grant_.subject != 0 || left_ms > WallMs{48h / 1ms}) return kNever;
  return audience_.node().now() + 1ms * static_cast<int64_t>(left_ms) - kMove;
}

bool Viewer::may_tap() {
  const bool taken = taps_.take(audience_.node().now(), audience_.node().settings().viewer_switches_per_s);
  if (!taken) ++audience_.counters.limited;
  return taken;
}

void Viewer::send_away(Time when, Code why) {
  leave_for_ = why;
  leave_at_ = std::min(leave_at_, when);
  wake_.set_by(when);
}

// Unless flattened, g++ 12 drops Abseil's prefetch.
[[gnu::flatten]] void Viewer::expect_message(int step) const {
  if (step == 0) return prefetch(*this);
  tags_.prefetch(0);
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
  if (run_ && run_->bans(grant_)) {
    if (const Seat* seat = find_seat(run_->battle_id())) give_up_seat(*seat, Crowd::Parting::left);
    return close(Code::forbidden, "this viewer is banned from the battle");
  }
  if (may_be_banned_) leave_banned_seats();
  if (new_tokens_ > 0) accept_tokens();
  seat_if_idle(now);
  if (run_ && audience_.hands_on_with_tap(now, *run_))
    return close(Code::overloaded, "go on at another edge");
  Time wake = run_ ? run_->step(now) : idle_at_;
  if (run_ && run_->displaced()) return close(Code::overloaded, "go on at another edge");
  if (run_ && run_->over()) leave();
  wake = std::min(wake, outlet_.follow_up(now));
  const Time alive_until = keep_alive(now);
  if (now >= receipt_at_ && !run_) outlet_.queue_receipt();
  if (now >= receipt_at_) receipt_at_ = kNever;
  wake = std::min(wake, receipt_at_);
  if (!outlet_.idle() && (!run_ || !run_->sends_soon(now))) {
    const bool waits = now < answers_due_ && !outlet_.has_messages();
    wake = std::min(wake, waits ? answers_due_ : outlet_.flush(now));
  }

  if (leave_for_ == Code::draining && !audience_.draining()) plan_stay();
  if (run_ && !leaving() && audience_.hands_on(now, *run_)) send_away(now, Code::overloaded);
  // Just after a segment or a Hold, the viewer has the most time to resume. The move could outlast an open
  // tap.
  const bool awaits_tap = run_ && run_->has_tap() && now - deadline::kTapAtEdge < leave_at_;
  const bool cannot_wait = now >= leave_at_ && leave_for_ == Code::draining && run_ && is_silenced(now);
  if (now >= leave_at_ && (!run_ || outlet_.last_beat() == now || cannot_wait) && !awaits_tap)
    return close(leave_for_, "go on at another edge");
  if (leave_at_ > now) wake = std::min(wake, leave_at_);
  if (!run_ && now >= alive_until) return close(Code::timeout, "the connection was idle");
  wake_.set(outlet_.beat().wake_at(std::min(wake, alive_until)));
}

// The run gets neither segments nor Holds.
bool Viewer::is_silenced(Time now) const { return !audience_.supplied() || run_->stranded(now); }

// Says Hold when a run has been silent for too long. Returns when to look again.
Time Viewer::keep_alive(Time now) {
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
  sent_on_ = stay_ == Edge::Stay::to_watch && (run_ || grant_.battle) &&
             (code == Code::draining || code == Code::overloaded);
  // One who answers no pings may be cut off, and has not left because this edge gives up.
  sent_on_ |= audience_.node().now() > last_heard() + 2 * roster::kQuiet;
  protocol::Goodbye goodbye{code, message};
  if (run_ ? is_transient(code) : code == Code::draining)
    goodbye.edges = audience_.other_edges(run_ ? run_->battle_id() : grant_.battle.value_or(BattleId{}));
  watched_ |= run_ && run_->started();
  run_.reset();
  spectator_.reset();
  wake_.cancel();
  outlet_.say_goodbye(goodbye);
}

}  // namespace duelcast
