#include "edge/viewer.h"

#include <fmt/format.h>

namespace duelcast {
namespace {

// For a connection with no run.
constexpr Duration kIdleLimit = 120s;
constexpr Duration kLeaveWithin = 600ms;

}  // namespace

Viewer::Viewer(Audience& audience, Socket& socket, Grant grant)
    : audience_(audience),
      number_(audience.add(*this)),
      wake_(audience.node(), [this] { step(); }),
      outlet_(socket, audience.jam, audience.node().now(), audience.node().settings().viewer_votes_per_s),
      last_heard_(audience.node().now()),
      grant_(std::move(grant)) {
  wake_.set_in(kIdleLimit);
}

Viewer::~Viewer() { audience_.remove(number_); }

void Viewer::on_message(std::string_view message) {
  if (closed_) return;
  last_heard_ = audience_.node().now();
  wire::Reader reader(message);
  switch (const auto type = reader.get<uint8_t>()) {
    case protocol::CastVote::kType:
      return vote(reader.get<protocol::CastVote>());
    case protocol::CastVotes::kType:
      for (const protocol::CastVote& request : reader.get<protocol::CastVotes>().votes) vote(request);
      return;
    case protocol::Join::kType:
      join(reader.get<protocol::Join>());
      break;
    case protocol::Switch::kType:
      tap(reader.get<protocol::Switch>());
      break;
    case protocol::Leave::kType:
      leave();
      break;
    default:
      throw Refusal(Code::malformed, fmt::format("a viewer cannot send messages of type {}", type));
  }
  step();
}

void Viewer::join(const protocol::Join& request) {
  leave();
  if (!within_rate(taps_, audience_.node().settings().viewer_switches_per_s)) {
    return outlet_.queue(protocol::JoinRefused{request.request, Code::rate_limited});
  }
  run_.emplace(audience_, outlet_, wake_, request, watched_);
  audience_.battles.get(request.battle, [&audience = audience_, number = number_,
                                         id = request.battle](const Result<Battles::Held>& battle) {
    Viewer* viewer = audience.find(number);
    if (viewer != nullptr && viewer->run_) viewer->run_->open(id, battle, viewer->grant_);
  });
}

void Viewer::tap(const protocol::Switch& request) {
  if (!run_ || run_->over()) return outlet_.queue(protocol::Switched{request.tap, Code::not_watching});
  if (!within_rate(taps_, audience_.node().settings().viewer_switches_per_s)) {
    return outlet_.queue(protocol::Switched{request.tap, Code::rate_limited});
  }
  run_->tap(request);
}

void Viewer::vote(const protocol::CastVote& request) {
  auto answered = [&audience = audience_, number = number_,
                   tag = request.tag](std::span<const VoteAnswer> answers) {
    Viewer* viewer = audience.find(number);
    if (viewer == nullptr || viewer->closed_) return;
    viewer->outlet_.queue_answer(tag, answers[0]);
    viewer->wake_.set_by(viewer->outlet_.beat().wake_at(audience.node().now(), Beat::kTick));
  };
  if (!within_rate(votes_, audience_.node().settings().viewer_votes_per_s)) {
    return answered(std::array{VoteAnswer{Verdict::rate_limited}});
  }
  audience_.jam.note_vote();
  audience_.voting.cast(request.battle, &grant_, std::array{Vote{request.id, request.host}}, answered);
}

void Viewer::leave() {
  if (!run_) return;
  watched_ |= run_->started();
  run_->end(Code::superseded, true);
  run_.reset();
}

bool Viewer::within_rate(Allowance& allowance, uint32_t per_s) {
  const bool taken = allowance.take(audience_.node().now(), per_s);
  if (!taken) ++audience_.counters.limited;
  return taken;
}

void Viewer::send_away(Time when, Code why) {
  leave_for_ = why;
  leave_at_ = std::min(leave_at_, when);
  wake_.set_by(when);
}

void Viewer::step() {
  if (closed_) return;
  const Time now = audience_.node().now();
  if (outlet_.flooded()) return close(Code::rate_limited, "too many requests");
  Time wake = run_ ? run_->step(now) : kNever;
  if (run_ && run_->over()) leave();
  const Time alive_until = keep_alive(now);
  if (!outlet_.idle() && (!run_ || run_->next_send() > now + outlet_.ride_along(now)))
    wake = std::min(wake, outlet_.flush(now));
  wake = std::min(wake, outlet_.watch_segment(now));

  if (leave_for_ == Code::draining && !audience_.draining()) leave_at_ = kNever;
  if (now >= leave_at_) {
    // Just after a segment, the viewer has the most time to resume.
    if (!run_ || outlet_.last_beat() == now || now >= leave_at_ + kLeaveWithin)
      return close(leave_for_, "go on at another edge");
    wake = std::min(wake, leave_at_ + kLeaveWithin);
  } else {
    wake = std::min(wake, leave_at_);
  }
  if (!run_ && now >= alive_until) return close(Code::timeout, "the connection was idle");
  wake_.set(outlet_.beat().wake_at(std::min(wake, alive_until)));
}

// Says Hold when a run has been silent for too long. Returns when to look again.
Time Viewer::keep_alive(Time now) {
  if (!run_) return std::max(last_heard_, outlet_.last_beat()) + kIdleLimit;
  const Time silent_since =
      run_->started() ? outlet_.last_beat() : std::max(outlet_.last_beat(), run_->joined_at());
  if (now < silent_since + run_->hold_after()) return silent_since + run_->hold_after();
  outlet_.hold(now);
  return now + run_->hold_after();
}

void Viewer::close(Code code, const std::string& message) {
  if (std::exchange(closed_, true)) return;
  run_.reset();
  wake_.cancel();
  outlet_.say_goodbye(code, message);
}

}  // namespace duelcast
