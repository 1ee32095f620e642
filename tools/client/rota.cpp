#include "client/rota.h"

#include <algorithm>
#include <utility>

#include "base/hash.h"

namespace duelcast::client {
namespace {

// The longest wait after a failure starts here, and doubles with each one in a row.
constexpr Duration kFirstRest = 30ms;
// Attempts are no further apart than this, so that the end of an interruption is soon noticed.
constexpr Duration kLongestRest = 1s;
// A crowd that live edges have turned away would otherwise take half their CPU for being turned away again.
constexpr Duration kLongestWaitIfFull = 8s;
// A patient client tries so many edges before it backs off: as many as directions name.
constexpr uint32_t kQuickAttempts = 5;
// From then on it gives an attempt up before TCP resends its SYN. Every so many have their whole life, or a
// long path would never connect.
constexpr Duration kShortLife = 900ms;
constexpr uint32_t kWholeLifeEvery = 4;
// The time that an attempt has before another edge is tried. It doubles with each attempt in a row.
constexpr Duration kFirstTurn = 400ms;
// TCP resends a lost SYN after 1 s, and on older systems only after 2 s more.
constexpr Duration kLongestTurn = 2s;
// The close waits for a voter to go round its edges at this pace.
constexpr Duration kSteadyTurn = 600ms;
// Every so many turns is a usual one, or a path that has become slower would never connect. It is prime, and
// more than a list of edges, so each edge gets such a turn.
constexpr uint32_t kUsualTurnEvery = 7;
// A client leaves its region once so many edges in a row have not opened, or so many have not served it.
constexpr uint32_t kUnopenedToLeave = 4;
constexpr uint32_t kAttemptsToLeave = 60;
// So many of them must have begun after the other region answered, or its own link may have been the cause.
constexpr uint32_t kAttemptsSinceAnswer = 2;

}  // namespace

void Rota::prefer(std::vector<EdgeNumber> named) {
  if (named.empty()) return;
  told_ = true;
  round_.assign(named.rbegin(), named.rend());
  std::erase_if(named, [this](EdgeNumber edge) { return std::ranges::count(*edges_, edge) > 0; });
  if (named.empty()) return;
  named.insert(named.end(), edges_->begin(), edges_->end());
  edges_ = std::make_shared<const std::vector<EdgeNumber>>(std::move(named));
}

std::optional<EdgeNumber> Rota::next(EdgeNumber last, std::optional<EdgeNumber> busy) {
  turn_is_abroad_ = abroad_ && abroad_->first != busy &&
                    attempts_ >= abroad_->second + kAttemptsSinceAnswer &&
                    (unopened_ >= kUnopenedToLeave || attempts_ >= kAttemptsToLeave);
  if (turn_is_abroad_) return std::exchange(abroad_, {})->first;
  std::erase(round_, busy);
  if (round_.empty()) {
    round_ = *edges_;
    std::erase(round_, busy);
    // Unsigned differences wrap, which makes the edges a ring that starts behind `last`.
    std::ranges::sort(round_, {}, [&](EdgeNumber edge) { return mix64(seed_, edge) - mix64(seed_, last); });
  }
  if (round_.empty()) return std::nullopt;
  const EdgeNumber edge = round_.back();
  round_.pop_back();
  return edge;
}

bool Rota::needs_way_abroad() const { return !abroad_ && (unopened_ > 0 || attempts_ >= kAttemptsToLeave); }

void Rota::found_way_abroad(EdgeNumber edge) {
  if (!needs_way_abroad()) return;
  abroad_ = {edge, attempts_};
  turn_ = {};
  due_ = steady_due_;
}

uint32_t Rota::quick_attempts() const { return std::min<size_t>(edges_->size(), kQuickAttempts); }

bool Rota::backs_off(Pace pace) const {
  if (pace < Pace::patient || attempts_ < quick_attempts() || told_) return false;
  return pace == Pace::in_line || (!unhindered_ && !abroad_ && !turn_is_abroad_);
}

Time Rota::due(Pace pace) const {
  if (!backs_off(pace)) return pace == Pace::steady ? steady_due_ : due_;
  return pace == Pace::in_line ? kNever : rest_from_ + jittered(kLongestWaitIfFull, ~uint64_t{attempts_});
}

void Rota::set_due(Time due) {
  steady_due_ = due_ = due;
  unhindered_ = true;
}

void Rota::dialled(Time now) {
  ++attempts_;
  ++unopened_;
  turn_ = std::max(turn_, kFirstTurn);
  const Duration turn = std::max(kFirstTurn, jittered(std::min(turn_, kLongestTurn)));
  const Duration handshake = handshake_.value_or(0s);
  wait(now, std::max(turn + handshake, rest_), kFirstTurn + handshake);
  const bool whole = attempts_ <= quick_attempts() || (attempts_ - quick_attempts()) % kWholeLifeEvery == 0;
  rest_from_ = now + (whole ? kAttemptLife : std::max(kShortLife, kFirstTurn + handshake));
  dialled_at_ = now;
  told_ = false;
}

void Rota::opened(Time now, Duration handshake) {
  unopened_ = 0;
  if (attempts_ < kAttemptsToLeave) abroad_.reset();
  handshake_ = std::min(handshake_.value_or(kAttemptLife), handshake);
  wait(now, std::max(kFirstTurn, jittered(turn_)), kFirstTurn);
  rest_from_ = due_;
}

void Rota::failed(Time now, bool overloaded) {
  rest_ = std::max(rest_, std::clamp(2 * rest_, kFirstRest, overloaded ? kLongestWaitIfFull : kLongestRest));
  set_due(now + jittered(rest_));
  steady_due_ = std::min(due_, now + kSteadyTurn);
  rest_from_ = now;
  unhindered_ = !overloaded;
}

void Rota::lengthen_turns(bool it_opened) {
  turn_ = std::min(2 * turn_, it_opened ? kLongestWaitIfFull : kLongestTurn);
}

void Rota::forget_failures() {
  rest_ = turn_ = {};
  attempts_ = unopened_ = 0;
  abroad_.reset();
  turn_is_abroad_ = told_ = false;
  if (round_.capacity() > 0) round_ = std::vector<EdgeNumber>();
}

void Rota::wait(Time now, Duration usual, Duration least) {
  if (turn_is_abroad_) return set_due(now + kLongestTurn + handshake_.value_or(0s));
  set_due(now + usual);
  unhindered_ = false;
  if (attempts_ % kUsualTurnEvery != 0) steady_due_ = std::min(due_, now + std::max(kSteadyTurn, least));
}

Duration Rota::jittered(Duration longest, uint64_t draw) const {
  return longest - Duration(mix64(~seed_, draw) % (longest.count() / 2 + 1));
}

}  // namespace duelcast::client
