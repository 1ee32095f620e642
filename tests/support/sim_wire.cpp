#include "support/sim_wire.h"

#include "support/sim_process.h"

namespace duelcast::test {
namespace {

// TCP's window grows only on a path that lags. It keeps one connection from taking a link's whole queue.
constexpr size_t kWindowBytes = 64 << 10;
constexpr size_t kPartBytes = 16 << 10;
constexpr size_t kMostGrowth = 4 << 20;
constexpr Duration kHealingSeenWithin = 50ms;

Traffic traffic_of(SimWire::Kind kind) {
  using enum SimWire::Kind;
  if (kind == part || kind == message) return Traffic::messages;
  if (kind == signal) return Traffic::pings;
  return kind == closed ? Traffic::closes : Traffic::dials;
}

}  // namespace

SimWire::SimWire(Sim& sim, NodeId from, NodeId to)
    : sim_(sim),
      tcp_(sim.network(), sim.network().machine_of(from), sim.network().machine_of(to)),
      ends_{Side{.node = from, .process = sim.find(from)->weak_from_this()}, Side{.node = to}} {}

bool SimWire::passes(NodeId from, NodeId to) const {
  const SimProcess* process = sim_.find(to);
  return sim_.open_path(from, to) && (process == nullptr || !process->vanished());
}

void SimWire::dial(Reader reader) {
  read(SimTcp::dialler, std::move(reader));
  const NodeId from = node_at(SimTcp::dialler);
  const NodeId to = node_at(SimTcp::listener);
  tcp_.admits = [=, this] { return passes(from, to) && passes(to, from); };
  tcp_.opened = [=, this] {
    sim_.after(sim_.latency(from, to) + sim_.latency(to, from),
               [self = shared_from_this()] { self->accept(); });
  };
  tcp_.dial(shared_from_this(), Traffic::dials, 2);
}

// The kernel accepts for a process that is paused too.
void SimWire::accept() {
  if (ends_[SimTcp::dialler].closed) return;
  const NodeId listener = node_at(SimTcp::listener);
  if (!sim_.running(listener)) return hand_over(SimTcp::dialler, {Kind::closed});
  SimProcess& process = *sim_.find(listener);
  ends_[SimTcp::listener].process = process.weak_from_this();
  process.links().accept(shared_from_this());
  hand_over(SimTcp::dialler, {Kind::connected});
}

void SimWire::write(End end, Frame frame) {
  if (ends_[end].closed) return;
  for (; frame.bytes > kPartBytes; frame.bytes -= kPartBytes) push(end, {Kind::part, kPartBytes});
  push(end, std::move(frame));
}

void SimWire::push(End end, Frame frame) {
  ends_[end].bytes += frame.bytes;
  ends_[end].frames.push_back(std::move(frame));
  fill_window(end);
}

void SimWire::close(End end, bool orderly) {
  Side& side = ends_[end];
  if (std::exchange(side.closed, true)) return;
  side.reader = nullptr;
  if (!tcp_.open()) return tcp_.abandon(end);
  side.frames.resize(side.arrived + side.sent);
  if (orderly) push(end, {Kind::closed});
}

size_t SimWire::queued(End end) const {
  const Side& side = ends_[end];
  const bool stuck = side.held_up || tcp_.stuck(end) || !passes(side.node, node_at(other(end)));
  return side.bytes - (stuck ? 0 : std::min(side.bytes, kWindowBytes + side.grown));
}

void SimWire::fill_window(End end) {
  Side& side = ends_[end];
  while (side.arrived + side.sent < side.frames.size() && side.bytes_in_window < kWindowBytes + side.grown) {
    const Frame& frame = side.frames[side.arrived + side.sent++];
    side.bytes_in_window += frame.bytes;
    tcp_.send(end, traffic_of(frame.kind), frame.bytes,
              [this, end, bytes = frame.bytes] { on_passed(end, bytes); });
  }
}

// Its acknowledgement takes a lag too. The time on the wire does not count against the window.
void SimWire::on_passed(End end, size_t bytes) {
  Side& side = ends_[end];
  side.last_arrival = std::max(side.last_arrival, sim_.now() + sim_.latency(side.node, node_at(other(end))));
  if (const Duration lag = sim_.network().lag + tcp_.crossing(); lag > 0us) {
    sim_.after(lag, [self = shared_from_this(), end, bytes] {
      Side& sender = self->ends_[end];
      if (2 * sender.bytes > kWindowBytes + sender.grown)
        sender.grown = std::min(sender.grown + bytes, kMostGrowth);
      sender.bytes_in_window -= bytes;
      self->fill_window(end);
    });
  } else {
    side.grown = 0;
    side.bytes_in_window -= bytes;
  }
  sim_.after(side.last_arrival - sim_.now(), [self = shared_from_this(), end] {
    Side& sender = self->ends_[end];
    --sender.sent;
    ++sender.arrived;
    if (!sender.held_up) self->deliver(end);
    self->fill_window(end);
  });
}

// A blocked path holds frames up for as long as their sender keeps the connection.
void SimWire::deliver(End from) {
  Side& side = ends_[from];
  const bool blocked = !passes(side.node, node_at(other(from)));
  side.held_up = blocked && !side.closed;
  if (side.held_up)
    return sim_.after(kHealingSeenWithin, [self = shared_from_this(), from] { self->deliver(from); });
  while (side.arrived > 0) {
    Frame frame = std::move(side.frames.front());
    side.frames.pop_front();
    --side.arrived;
    side.bytes -= frame.bytes;
    if (blocked) {
      side.broken = true;
    } else if (!side.broken || frame.kind == Kind::closed) {
      hand_over(other(from), std::move(frame));
    }
  }
}

// A kernel answers what comes for a closed connection with a reset.
void SimWire::hand_over(End to, Frame frame) {
  Side& side = ends_[to];
  const auto process = side.process.lock();
  if (side.closed || !process) {
    if (frame.kind != Kind::closed && !ends_[other(to)].closed && side.frames.empty())
      push(to, {Kind::closed});
    return;
  }
  ++side.unread;
  process->run([self = shared_from_this(), &side, frame = std::move(frame)] {
    --side.unread;
    if (const Reader reader = side.reader) reader(frame);
  });
}

}  // namespace duelcast::test
