#include "client/viewer.h"

#include <algorithm>

namespace duelcast::client {
namespace {

using VoteState = OpenVotes::State;

// A picture that comes so long after it was due may have too old a bar.
constexpr Duration kOverdue = deadline::kFreshBar - deadline::kLongestSegment;
// An edge that hears a tap has answered it by then.
constexpr Duration kUnheard = deadline::kTapAtEdge + 100ms;

uint16_t age_ms(Duration age) { return std::clamp<int64_t>(age / 1ms, 0, protocol::kNoLastSegment - 1); }

}  // namespace

template <class... Parameters, class... Arguments>
void Viewer::tell(void (ViewerListener::*event)(Parameters...), const Arguments&... arguments) {
  if (witness_ != nullptr) (witness_->*event)(arguments...);
  (listener_.*event)(arguments...);
}

Viewer::Viewer(Transport& transport, Edges edges, uint64_t seed, ViewerListener& listener,
               ViewerListener* witness)
    : Client(transport, std::move(edges), seed), listener_(listener), witness_(witness) {}

void Viewer::join(Time now, const BattleId& battle, Layout layout, Intent intent) {
  end_run(now, Code::ok);
  battle_ = battle;
  layout_ = layout;
  phase_ = Phase::voting;
  announced_ = false;
  expect_answer(now);
  ask_to_join(now);
  start(now);
  tell(&ViewerListener::on_join, now, battle, layout, intent);
}

void Viewer::ask_to_join(Time now) {
  run_ = RunState::asking;
  asked_at_ = now;
  accepted_.reset();
  send(protocol::Join{++request_, battle_, layout_, next_index_,
                      last_segment_ ? age_ms(now - *last_segment_) : protocol::kNoLastSegment});
  asked({protocol::Joined::kType, request_});
}

void Viewer::send_tap(uint16_t number, Layout layout, Duration age) {
  send(protocol::Switch{number, layout, age_ms(age)});
  asked({protocol::Switched::kType, number});
}

bool Viewer::switch_to(Time now, Layout layout, Intent intent) {
  if (!has_run()) return false;
  const Tap tap{next_tap_++, layout, now, intent};
  taps_.push_back({tap, tap.number});
  send_tap(tap.number, layout, 0s);
  // Such terms mean a lossy path, where TCP resends a lost tap far sooner if another packet follows it.
  if (terms().silence_ms * 1ms > deadline::kLongestSilence && terms().vote_gap_ms == 0)
    send(protocol::CastVotes{});
  tell(&ViewerListener::on_tap, now, tap);
  return true;
}

void Viewer::leave(Time now) {
  if (run_ != RunState::none) send(protocol::Leave{});
  end_run(now, Code::ok);
  tend_second(now);
}

void Viewer::close(Time now) {
  stop();
  end_run(now, Code::ok);
}

void Viewer::end_run(Time now, Code code, std::optional<BattleId> next) {
  if (std::exchange(run_, RunState::none) == RunState::none) return;
  next_index_.reset();
  accepted_.reset();
  countdown_ = {};
  stale_ = false;
  for (const OpenTap& open : std::exchange(taps_, {}))
    tell(&ViewerListener::on_switched, now, open.tap, Code::ended);
  tell(&ViewerListener::on_run_ended, now, code, next);
}

bool Viewer::vote(Time now, const BattleId& battle, const VoteId& id, HostNumber host) {
  const Cast cast{battle, {id, host}, now};
  if (!resend(now, cast)) return false;
  tell(&ViewerListener::on_vote, now, cast);
  return true;
}

bool Viewer::resend(Time now, const Cast& cast) {
  OpenVotes::Entry* entry = votes_.add(cast, now);
  if (entry == nullptr) return false;
  if (terms().vote_gap_ms == 0) send_votes(now, {entry, 1});
  start(now);
  return true;
}

// Several share a message, and so a packet.
void Viewer::send_votes(Time now, std::span<OpenVotes::Entry> entries) {
  if (first_fails_votes_ && !stale_ && !entries.empty()) keep_second(now);
  protocol::CastVotes message{.doubled = second_open()};
  for (OpenVotes::Entry& entry : entries) {
    entry.send_at = now + vote_timeout_;
    asked({protocol::VoteAnswers::kType, entry.tag});
    if (entry.state != VoteState::late || stale_) entry.state = VoteState::sent;
    const protocol::CastVote vote{entry.tag, entry.cast.battle, entry.cast.vote.id, entry.cast.vote.host};
    if (entries.size() == 1 && !message.doubled) return send(vote);
    message.votes.push_back(vote);
    if (message.votes.size() < protocol::CastVotes::kMost) continue;
    send_on_both(protocol::encode(message));
    message.votes.clear();
  }
  if (!message.votes.empty()) send_on_both(protocol::encode(message));
}

// A new connection has its own time for them.
void Viewer::send_all_votes(Time now) {
  for (OpenVotes::Entry& entry : votes_.entries()) entry.state = VoteState::sent;
  send_votes(now, votes_.entries());
}

void Viewer::opened(Time now) {
  was_silent_ = first_fails_votes_ = false;
  if (run_ != RunState::none) ask_to_join(now);
  send_all_votes(now);
  repeat_tap(now);
}

// After a Join.
void Viewer::repeat_tap(Time now) {
  if (taps_.empty()) return;
  const uint16_t newest = taps_.back().sent_as = next_tap_++;
  const Duration age = now - taps_.back().tap.at;
  const bool in_time = age < deadline::kTapAtClient;
  if (in_time) send_tap(newest, taps_.back().tap.layout, age);
  for (size_t older = taps_.size() - 1; older > 0 && !taps_.empty(); --older) {
    answer_tap(now, taps_.front().sent_as, Code::superseded);
  }
  if (!in_time) answer_tap(now, newest, Code::timeout);
}

// The edge might still carry out the switch. A Join ends that run, and what is left of it is ignored.
void Viewer::give_up_tap(Time now) {
  if (!connected()) {
    return answer_tap(now, taps_.front().sent_as, taps_.size() > 1 ? Code::superseded : Code::timeout);
  }
  suspect(now);
  if (run_ != RunState::none) {
    ask_to_join(now);
    insist_on({protocol::Joined::kType, request_});
  }
  repeat_tap(now);
}

void Viewer::suspected(Time now) {
  was_silent_ = true;
  tell(&ViewerListener::on_silence, now);
}

// An edge that cannot serve the picture still answers votes and taps.
bool Viewer::ends_silence(uint8_t type) const {
  if (in_doubt() && run_ == RunState::asking) return type == protocol::Joined::kType;
  return type != protocol::VoteAnswers::kType && type != protocol::Switched::kType;
}

// An edge that pools votes is short of packets or time, and a new connection would cost it more of both.
Time Viewer::urgent_from() const {
  return taps_.empty() || terms().vote_gap_ms > 0 ? kNever : taps_.front().tap.at + kUnheard;
}

void Viewer::mark_late(Time now, OpenVotes::Entry& entry) {
  if (stale_) return;
  entry.state = VoteState::late;
  first_fails_votes_ = true;
  keep_second(now);
}

bool Viewer::wants_second() const { return !stale_ && votes_.any_late(); }

void Viewer::second_opened(Time now) { send_all_votes(now); }

void Viewer::second_received(Time now, uint8_t type, std::string_view message) {
  if (type == protocol::VoteAnswers::kType) handle_answers(now, message.substr(1), /*on_first=*/false);
}

void Viewer::lost(Time now, const Error& error) { tell(&ViewerListener::on_connection_lost, now, error); }

void Viewer::stopped(Time now, const Error& error) {
  end_run(now, error.code);
  tell(&ViewerListener::on_stopped, now, error);
}

void Viewer::counted(Time now, size_t bytes, bool on_first) {
  tell(on_first ? &ViewerListener::on_bytes : &ViewerListener::on_second_bytes, now, bytes);
}

void Viewer::received(Time now, uint8_t type, std::string_view message) {
  const std::string_view fields = message.substr(1);
  if (type == Segment::kType || type == protocol::Hold::kType) send_due_votes(now);
  switch (type) {
    case Segment::kType:
      return handle_segment(now, message);
    case protocol::Joined::kType:
      return handle(now, wire::decode<protocol::Joined>(fields));
    case protocol::JoinRefused::kType:
      return handle(now, wire::decode<protocol::JoinRefused>(fields));
    case protocol::Switched::kType:
      return handle(now, wire::decode<protocol::Switched>(fields));
    case protocol::VoteAnswers::kType:
      return handle_answers(now, fields, /*on_first=*/true);
    case protocol::RunEnded::kType:
      if (const auto ended = wire::decode<protocol::RunEnded>(fields); run_ == RunState::served) {
        end_run(now, ended.code, ended.next);
      }
      return;
    default:
      return;
  }
}

void Viewer::handle(Time now, const protocol::Joined& joined) {
  answered(now, {protocol::Joined::kType, joined.request});
  if (run_ != RunState::asking || joined.request != request_) return;
  run_ = RunState::served;
  segment_ = joined.media.segment();
  if (layout_.focus == protocol::kOwnRoomFocus) layout_.focus = joined.layout.focus;
  if (!std::exchange(announced_, true)) tell(&ViewerListener::on_joined, now, joined.layout, joined.media);
}

void Viewer::handle(Time now, const protocol::JoinRefused& refused) {
  answered(now, {protocol::Joined::kType, refused.request});
  if (run_ != RunState::asking || refused.request != request_) return;
  if (is_transient(refused.code)) {
    fail(now, {refused.code, "the edge refused the join"});
  } else {
    end_run(now, refused.code);
  }
}

void Viewer::handle(Time now, const protocol::Switched& switched) {
  answered(now, {protocol::Switched::kType, switched.tap});
  if (std::ranges::count(taps_, switched.tap, &OpenTap::sent_as) == 0) return;
  if (switched.code == Code::ok) {
    // An earlier yes whose segment never came.
    if (const auto earlier = std::exchange(accepted_, switched.tap))
      answer_tap(now, *earlier, Code::superseded);
    return;
  }
  // An edge that turns down a resume ends its tap too, but the tap is still open for the next edge.
  const bool with_join = switched.code == Code::ended || switched.code == Code::not_watching;
  if (!with_join || run_ != RunState::asking) answer_tap(now, switched.tap, switched.code);
}

void Viewer::answer_tap(Time now, uint16_t sent_as, Code code) {
  const auto found = std::ranges::find(taps_, sent_as, &OpenTap::sent_as);
  if (found == taps_.end()) return;
  const Tap tap = found->tap;
  taps_.erase(found);
  if (code == Code::ok) layout_ = tap.layout;
  tell(&ViewerListener::on_switched, now, tap, code);
}

void Viewer::handle_segment(Time now, std::string_view message) {
  last_segment_ = now;
  Arrival segment{.bytes = message};
  WallMs cut_ms = 0;
  uint64_t countdown = 0;
  auto start = std::tie(segment.layout, segment.index, segment.phase, segment.flags, cut_ms, countdown);
  wire::Reader(message.substr(1)).get(start);
  if (run_ != RunState::served) return tell(&ViewerListener::on_ignored, now, segment);
  const bool bridge = segment.layout.is_bridge();
  // A kept connection still delivers what it held when it fell silent. The Join gets bridges for that.
  const Time due = watching() ? std::max(asked_at_, countdown_.due(now, cut_ms, segment_)) : asked_at_;
  if (std::exchange(was_silent_, racing()) && !bridge && now - due > kOverdue) {
    tell(&ViewerListener::on_ignored, now, segment);
    ask_to_join(now);
    return repeat_tap(now);
  }
  stale_ = (segment.flags & CutHeader::kStale) != 0;
  if (!second_open() && !wants_second()) succeed();
  // A run's first segment has no due time, and may have waited since the Join for a viewer that did not read.
  const Time came = !watching() && stalled_since(asked_at_) ? asked_at_ : now;
  next_index_ = segment.index + 1;
  phase_ = segment.phase;
  // The bound keeps a damaged message from overflowing the product.
  const Duration shown = segment_ * static_cast<int64_t>(std::min<uint64_t>(countdown, UINT32_MAX));
  countdown_.set(came, cut_ms, phase_ == Phase::voting ? shown : 0us,
                 (segment.flags & CutHeader::kClockStopped) != 0, segment_);
  if (accepted_ && !bridge) answer_tap(now, *std::exchange(accepted_, {}), Code::ok);
  if (watching()) tell(&ViewerListener::on_segment, now, segment);
}

void Viewer::handle_answers(Time now, std::string_view fields, bool on_first) {
  for (const auto& [tag, answer] : wire::decode<protocol::VoteAnswers>(fields).items) {
    if (on_first) answered(now, {protocol::VoteAnswers::kType, tag});
    OpenVotes::Entry* entry = votes_.find(tag);
    if (answer.verdict == Verdict::retry) {
      first_fails_votes_ |= on_first;
      if (entry != nullptr && !second_open()) mark_late(now, *entry);
    } else if (answer.verdict == Verdict::rate_limited) {
      if (entry != nullptr) entry->state = VoteState::limited;
    } else {
      if (on_first) first_fails_votes_ = false;
      const auto cast = votes_.take(tag);
      if ((run_ == RunState::none || !on_first) && !wants_second()) succeed();
      if (cast) tell(&ViewerListener::on_vote_answered, now, *cast, answer);
    }
  }
}

// Without a run the edge sends no Hold, so only a late vote shows that it is gone.
std::optional<Duration> Viewer::patience() const {
  return run_ == RunState::none ? std::nullopt : Client::patience();
}

// Unless a segment or a Hold comes first.
Time Viewer::votes_due() const {
  return votes_.size() == 0 ? kNever : votes_.next_send() + terms().vote_gap_ms * 1ms;
}

Time Viewer::tap_due() const {
  return taps_.empty() ? kNever : excused(taps_.front().tap.at + deadline::kTapAtClient);
}

Time Viewer::next_deadline() const { return std::min(votes_due(), tap_due()); }

void Viewer::run_deadlines(Time now) {
  while (tap_due() <= now) give_up_tap(now);
  if (votes_due() <= now) send_due_votes(now);
}

void Viewer::send_due_votes(Time now) {
  std::vector<OpenVotes::Entry> resends;
  std::ranges::copy_if(votes_.entries(), std::back_inserter(resends), [now](const OpenVotes::Entry& entry) {
    return entry.state != VoteState::unsent && entry.send_at <= now;
  });
  for (const OpenVotes::Entry& entry : resends) {
    if (listener_.take_resend(now, entry.cast)) votes_.take(entry.tag);
    OpenVotes::Entry* open = votes_.find(entry.tag);
    // An edge that brings a picture says `retry` if it cannot place a vote. A slow answer only shows a crowd.
    if (open != nullptr && open->state != VoteState::limited &&
        (run_ == RunState::none || (second_open() && first_fails_votes_)))
      mark_late(now, *open);
  }
  send_votes(now, std::ranges::stable_partition(votes_.entries(), [now](const OpenVotes::Entry& entry) {
               return entry.send_at > now;
             }));
}

}  // namespace duelcast::client
