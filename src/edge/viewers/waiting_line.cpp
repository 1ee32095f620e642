#include "edge/viewers/waiting_line.h"

#include <cmath>

#include "edge/viewers/viewer.h"

namespace duelcast {
namespace {

// The audience can grow by half in a second, and admission sees what each batch costs before the next.
constexpr Duration kCallEvery = 50ms;
constexpr int64_t kRunsForCall = 50;
constexpr int64_t kFewestCalled = 5;
// One who is called has so long to join, and a neighbour's next post shows those who were sent there.
constexpr Duration kJoinTakes = 1s;
// One who cannot reach the neighbour must not use up its seats.
constexpr Duration kReferredAgainAfter = 3s;

}  // namespace

WaitingLine::Ticket::Ticket(WaitingLine& line, uint32_t viewer, uint64_t arrival, Battles::Held battle,
                            Wish wish)
    : line_(line),
      viewer_(viewer),
      arrival_(arrival),
      battle_(std::move(battle)),
      wish_(wish),
      since_(line.audience_.node().now()) {
  ++line.entered_;
}

WaitingLine::Ticket::~Ticket() {
  leave_queue();
  line_.promised_.erase(viewer_);
}

void WaitingLine::Ticket::enter() {
  if (state_ != State::refused) return;
  state_ = State::waits;
  line_.queues_[wish_].emplace(arrival_, this);
  if (!line_.call_.pending()) line_.call_.set_in(kCallEvery);
}

void WaitingLine::Ticket::leave_queue() {
  if (state_ != State::waits) return;
  const auto queue = line_.queues_.find(wish_);
  queue->second.erase(arrival_);
  if (queue->second.empty()) line_.queues_.erase(queue);
}

void WaitingLine::Ticket::call() {
  if (state_ != State::waits) return;
  leave_queue();
  state_ = State::called;
  line_.audience_.find(viewer_)->say_ready();
}

WaitingLine::WaitingLine(Audience& audience)
    : audience_(audience),
      entered_(audience.node().metrics().counter("viewers_lined_up_total",
                                                 "Refused joins whose viewers were told to wait for room")),
      call_(audience.node(), [this] { call(); }) {}

// A proxy has only so many connections, and those who wait would take them from voters who have to move.
bool WaitingLine::takes_strangers() const {
  const Node& node = audience_.node();
  return has_connections_ && !node.self().proxied &&
         std::ssize(audience_.viewers()) - audience_.runs() <= node.settings().edge_viewers;
}

// Those who would resume a run go before the others.
WaitingLine::Ticket* WaitingLine::first(const auto& fits, const auto& may_go) const {
  const auto rank = [](const Ticket& of) { return std::pair(of.wish_.who == Newcomer::fresh, of.arrival_); };
  Ticket* best = nullptr;
  for (const auto& [wish, queue] : queues_) {
    if (!fits(wish)) continue;
    const auto next = std::ranges::find_if(queue, [&](const auto& entry) { return may_go(*entry.second); });
    if (next != queue.end() && (best == nullptr || rank(*next->second) < rank(*best))) best = next->second;
  }
  return best;
}

int64_t WaitingLine::call_for_own_room(int64_t most) {
  const Time now = audience_.node().now();
  absl::erase_if(promised_, [now](const auto& entry) { return entry.second.lapses <= now; });
  int64_t bits_per_s = 0;
  for (const auto& [viewer, promise] : promised_) bits_per_s += promise.bits_per_s;
  const auto fits = [&](Wish wish) {
    return audience_.admission.has_room(promised_.size() + 1, bits_per_s + wish.bits_per_s, wish.who);
  };
  for (int64_t called = 0; called < most; ++called) {
    Ticket* const next = first(fits, [](const Ticket& /*any*/) { return true; });
    if (next == nullptr) return called;
    promised_[next->viewer_] = {now + kJoinTakes, next->wish_.bits_per_s};
    bits_per_s += next->wish_.bits_per_s;
    next->call();
  }
  return most;
}

// The refusal of the repeated Join names the neighbour.
void WaitingLine::call_for_neighbours(int64_t most) {
  const Time now = audience_.node().now();
  if (now >= counted_until_) {
    absl::erase_if(referred_, [now](const auto& entry) { return entry.second <= now; });
    seats_.clear();
    // This edge's own runs tell what a share of a full edge is worth.
    const auto runs = static_cast<double>(std::max(audience_.runs(), kFewestCalled));
    for (const auto& [edge, share] : audience_.loads().with_seats())
      seats_.emplace_back(edge, static_cast<int64_t>(std::ceil(share * runs)));
    if (!seats_.empty()) counted_until_ = now + kJoinTakes;
  }
  const auto may_go = [this](const Ticket& ticket) { return !referred_.contains(ticket.viewer_); };
  for (; most > 0 && !seats_.empty(); --most) {
    auto& [edge, free] = *std::ranges::max_element(seats_, {}, &std::pair<NodeId, int64_t>::second);
    Ticket* const next = free > 0 ? first([](Wish /*any*/) { return true; }, may_go) : nullptr;
    if (next == nullptr) return;
    --free;
    referred_[next->viewer_] = now + kReferredAgainAfter;
    next->referred_to_ = edge;
    next->call();
  }
}

void WaitingLine::call() {
  audience_.admission.note_line();
  const int64_t batch = std::max(kFewestCalled, audience_.runs() / kRunsForCall);
  call_for_neighbours(batch - call_for_own_room(batch));
  if (!queues_.empty()) call_.set_in(kCallEvery);
}

}  // namespace duelcast
