#include "edge/viewers/waiting_line.h"

#include "edge/viewers/viewer.h"

namespace duelcast {
namespace {

// The audience can grow by half in a second, and admission sees what each batch costs before the next.
constexpr Duration kCallEvery = 50ms;
constexpr int64_t kRunsForCall = 50;
constexpr int64_t kFewestCalled = 5;
// One who was sent to a neighbour has so long to get there, before it is sent again.
constexpr Duration kMoveTakes = 1s;

}  // namespace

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

void WaitingLine::add(Ticket& ticket, uint32_t viewer, Wish wish) {
  ++entered_;
  ticket.since = audience_.node().now();
  ticket.viewer = viewer;
  ticket.wish = wish;
  queues_[wish.who == Newcomer::fresh ? 1 : 0].push_back(ticket);
  if (!call_.pending()) call_.set_in(kCallEvery);
}

// If only a neighbour has room, the refusal of the repeated Join names it.
void WaitingLine::call() {
  const int64_t batch = std::max(kFewestCalled, audience_.runs() / kRunsForCall);
  const Time movers_since = audience_.loads().room() > 0 ? audience_.node().now() - kMoveTakes : kLongAgo;
  int64_t called = 0;
  for (Queue& queue : queues_) {
    for (; !queue.empty() && called < batch; ++called) {
      Ticket& next = queue.front();
      if (!audience_.admission.has_room(called + 1, next.wish.bits_per_s, next.wish.who) &&
          next.since > movers_since)
        break;
      next.unlink();
      audience_.find(next.viewer)->say_ready();
    }
    if (!queue.empty()) call_.set_in(kCallEvery);
  }
}

}  // namespace duelcast
