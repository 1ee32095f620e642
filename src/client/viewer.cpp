#include "client/viewer.h"

#include <algorithm>

namespace duelcast::client {
namespace {

// Without a run the edge sends no Hold, so only unanswered votes show that it is gone.
constexpr Duration kVotePatience = 2500ms;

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
  run_ = Run::asking;
  send(protocol::Join{++request_, battle_, layout_, next_index_,
                      last_segment_ ? age_ms(now - *last_segment_) : protocol::kNoLastSegment});
}

bool Viewer::switch_to(Time now, Layout layout, Intent intent) {
  if (!watching()) return false;
  const Tap tap{next_tap_++, layout, now, intent};
  taps_.push_back(tap);
  send(protocol::Switch{tap.number, layout, 0});
  // Such terms mean a lossy path, where TCP resends a lost tap far sooner if another packet follows it.
  if (terms().silence_ms * 1ms > deadline::kLongestSilence && terms().vote_gap_ms == 0)
    send(protocol::CastVotes{});
  tell(&ViewerListener::on_tap, now, tap);
  return true;
}

void Viewer::leave(Time now) {
  if (run_ != Run::none) send(protocol::Leave{});
  end_run(now, Code::ok);
}

void Viewer::close(Time now) {
  stop();
  end_run(now, Code::ok);
}

void Viewer::end_run(Time now, Code code, std::optional<BattleId> next) {
  if (std::exchange(run_, Run::none) == Run::none) return;
  next_index_.reset();
  accepted_.reset();
  countdown_ = {};
  for (const Tap& tap : std::exchange(taps_, {})) tell(&ViewerListener::on_switched, now, tap, Code::ended);
  tell(&ViewerListener::on_run_ended, now, code, next);
}

bool Viewer::vote(Time now, const BattleId& battle, const VoteId& id, HostNumber host) {
  const Cast cast{battle, {id, host}, now};
  if (!resend(now, cast)) return false;
  tell(&ViewerListener::on_vote, now, cast);
  return true;
}

bool Viewer::resend(Time now, const Cast& cast) {
  if (!patience()) expect_answer(now);
  OpenVotes::Entry* entry = votes_.add(cast, now);
  if (entry == nullptr) return false;
  if (terms().vote_gap_ms == 0) send_votes(now, {entry, 1});
  start(now);
  return true;
}

// Several share a message, and so a packet.
void Viewer::send_votes(Time now, std::span<OpenVotes::Entry> entries) {
  protocol::CastVotes message;
  for (OpenVotes::Entry& entry : entries) {
    entry.send_at = now + vote_timeout_;
    entry.sent = true;
    const protocol::CastVote vote{entry.tag, entry.cast.battle, entry.cast.vote.id, entry.cast.vote.host};
    if (entries.size() == 1) return send(vote);
    message.votes.push_back(vote);
    if (message.votes.size() == protocol::CastVotes::kMost) send(std::exchange(message, {}));
  }
  if (!message.votes.empty()) send(message);
}

void Viewer::opened(Time now) {
  if (run_ != Run::none) ask_to_join(now);
  send_votes(now, votes_.entries());
  if (taps_.empty()) return;
  const Tap newest = taps_.back();
  const bool in_time = now - newest.at < deadline::kTapAtEdge;
  if (in_time) send(protocol::Switch{newest.number, newest.layout, age_ms(now - newest.at)});
  for (size_t older = taps_.size() - 1; older > 0 && !taps_.empty(); --older) {
    answer_tap(now, taps_.front().number, Code::superseded);
  }
  if (!in_time) answer_tap(now, newest.number, Code::timeout);
}

void Viewer::lost(Time now, const Error& error) {
  accepted_.reset();
  tell(&ViewerListener::on_connection_lost, now, error);
}

void Viewer::stopped(Time now, const Error& error) {
  end_run(now, error.code);
  tell(&ViewerListener::on_stopped, now, error);
}

void Viewer::counted(Time now, size_t bytes) { tell(&ViewerListener::on_bytes, now, bytes); }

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
      return handle(now, wire::decode<protocol::VoteAnswers>(fields));
    case protocol::RunEnded::kType:
      if (const auto ended = wire::decode<protocol::RunEnded>(fields); run_ == Run::served) {
        end_run(now, ended.code, ended.next);
      }
      return;
    default:
      return;
  }
}

void Viewer::handle(Time now, const protocol::Joined& joined) {
  if (run_ != Run::asking || joined.request != request_) return;
  run_ = Run::served;
  segment_ = joined.media.segment();
  if (layout_.focus == protocol::kOwnRoomFocus) layout_.focus = joined.layout.focus;
  if (!std::exchange(announced_, true)) tell(&ViewerListener::on_joined, now, joined.layout, joined.media);
}

void Viewer::handle(Time now, const protocol::JoinRefused& refused) {
  if (run_ != Run::asking || refused.request != request_) return;
  if (is_transient(refused.code)) {
    fail(now, {refused.code, "the edge refused the join"});
  } else {
    end_run(now, refused.code);
  }
}

void Viewer::handle(Time now, const protocol::Switched& switched) {
  if (switched.code == Code::ok) {
    // An earlier yes whose segment never came.
    if (const auto earlier = std::exchange(accepted_, switched.tap))
      answer_tap(now, *earlier, Code::superseded);
    return;
  }
  // An edge that turns down a resume ends its tap too, but the tap is still open for the next edge.
  const bool with_join = switched.code == Code::ended || switched.code == Code::not_watching;
  if (!with_join || run_ != Run::asking) answer_tap(now, switched.tap, switched.code);
}

void Viewer::answer_tap(Time now, uint16_t number, Code code) {
  const auto found = std::ranges::find(taps_, number, &Tap::number);
  if (found == taps_.end()) return;
  const Tap tap = *found;
  taps_.erase(found);
  if (code == Code::ok) layout_ = tap.layout;
  tell(&ViewerListener::on_switched, now, tap, code);
}

void Viewer::handle_segment(Time now, std::string_view message) {
  last_segment_ = now;
  if (run_ != Run::served) return;
  Arrival segment{.bytes = message};
  WallMs cut_ms = 0;
  uint64_t countdown = 0;
  auto start = std::tie(segment.layout, segment.index, segment.phase, segment.flags, cut_ms, countdown);
  wire::Reader(message.substr(1)).get(start);
  succeed();
  next_index_ = segment.index + 1;
  phase_ = segment.phase;
  const bool bridge = segment.layout.is_bridge();
  // The bound keeps a damaged message from overflowing the product.
  const Duration shown = segment_ * static_cast<int64_t>(std::min<uint64_t>(countdown, UINT32_MAX));
  countdown_.set(now, phase_ == Phase::voting ? shown : 0us, (segment.flags & CutHeader::kClockStopped) != 0,
                 bridge);
  if (accepted_ && !bridge) answer_tap(now, *std::exchange(accepted_, {}), Code::ok);
  if (watching()) tell(&ViewerListener::on_segment, now, segment);
}

void Viewer::handle(Time now, const protocol::VoteAnswers& answers) {
  for (const auto& [tag, answer] : answers.items) {
    if (answer.verdict == Verdict::retry || answer.verdict == Verdict::rate_limited) continue;
    if (run_ == Run::none) succeed();
    if (const auto cast = votes_.take(tag)) tell(&ViewerListener::on_vote_answered, now, *cast, answer);
  }
}

std::optional<Duration> Viewer::patience() const {
  if (run_ != Run::none) return Client::patience();
  return votes_.size() > 0 ? std::optional(kVotePatience) : std::nullopt;
}

// Unless a segment or a Hold comes first.
Time Viewer::votes_due() const {
  return votes_.size() == 0 ? kNever : votes_.next_send() + terms().vote_gap_ms * 1ms;
}

Time Viewer::next_deadline() const {
  return std::min(votes_due(), taps_.empty() ? kNever : excused(taps_.front().at + deadline::kTapAtClient));
}

void Viewer::run_deadlines(Time now) {
  while (!taps_.empty() && excused(taps_.front().at + deadline::kTapAtClient) <= now) {
    const uint16_t number = taps_.front().number;
    const Code code = taps_.size() > 1 ? Code::superseded : Code::timeout;
    // The edge might still carry out the switch, so the refusal holds only once the connection is gone.
    if (connected()) fail(now, {Code::timeout, "the edge did not answer a switch"});
    answer_tap(now, number, code);
  }
  if (votes_due() <= now) send_due_votes(now);
}

void Viewer::send_due_votes(Time now) {
  std::vector<OpenVotes::Entry> resends;
  std::ranges::copy_if(votes_.entries(), std::back_inserter(resends),
                       [now](const OpenVotes::Entry& entry) { return entry.sent && entry.send_at <= now; });
  for (const OpenVotes::Entry& entry : resends) {
    if (listener_.take_resend(now, entry.cast)) votes_.take(entry.tag);
  }
  send_votes(now, std::ranges::stable_partition(votes_.entries(), [now](const OpenVotes::Entry& entry) {
               return entry.send_at > now;
             }));
}

}  // namespace duelcast::client
