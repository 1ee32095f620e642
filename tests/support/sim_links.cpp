#include "support/sim_links.h"

#include "support/sim_process.h"

namespace duelcast::test {
namespace {

// The SYN, the hello and the proof, and the answer to each.
constexpr int kDialLegs = 6;

}  // namespace

SimLinks::SimLinks(Sim& sim, SimProcess& process, NodeId id)
    : sim_(sim), process_(process), id_(id), machine_(sim.network().machine_of(id)) {}

Time SimLinks::now() { return process_.now(); }

void SimLinks::send(NodeId to, Bytes message) {
  Link& link = links_[to];
  if (!link.use.in_use(now()) && link.healthy) link.last_heard = now();
  link.use.sent(message, now(), link.connection != nullptr);
  link.last_sent = now();
  if (!link.connection) link.connection = connect(to, link);
  Connection& connection = *link.connection;
  const size_t bytes = sizeof(uint32_t) + message.size();
  connection.flying[connection.end_of(id_)].push_back(std::move(message));
  link.last_arrival = std::max(link.last_arrival, sim_.now() + sim_.latency(id_, to));
  connection.tcp.send(connection.end_of(id_), Traffic::messages, bytes,
                      [&sim = sim_, from = id_, to, &connection, latency = link.last_arrival - sim_.now()] {
                        sim.after(latency, [&sim, from, to, held = connection.shared_from_this()] {
                          arrive(sim, from, to, held);
                        });
                      });
}

size_t SimLinks::queued(NodeId to) const {
  const auto link = links_.find(to);
  if (link == links_.end() || !link->second.connection) return 0;
  const Connection& connection = *link->second.connection;
  if (reaches(to) && !connection.tcp.stuck(connection.end_of(id_))) return 0;
  size_t bytes = 0;
  for (const Bytes& message : connection.flying[connection.end_of(id_)]) bytes += message.size();
  return bytes;
}

size_t SimLinks::open_links() const {
  return std::ranges::count_if(links_,
                               [&](const auto& link) { return link.first != id_ && link.second.connection; });
}

void SimLinks::check() {
  for (auto& [peer, link] : links_) {
    if (link.connection || !link.healthy || link.use.in_use(now())) check(peer, link);
  }
}

void SimLinks::check(NodeId peer, Link& link) {
  if (link.connection && process_.node().hearing().deaf()) {
    if (!link.use.in_use(now()) && link.healthy) link.last_heard = now();
    link.use.await();
  }
  if (peer != id_ && link.healthy && link.use.idle(now()) && now() >= link.use.closes_at()) end_session(peer);
  if (link.healthy && !link.connection && !link.use.in_use(now())) return;

  const bool clear = sim_.network().clear(machine_, sim_.network().machine_of(peer)) &&
                     (!link.connection || link.connection->tcp.clear());
  const bool due = ping_or_dial_due(peer, link);
  if (due) {
    link.last_sent = now();
    link.use.pinged();
    sim_.tap_pings(id_, peer);
    if (clear) {
      sim_.network().carry(machine_, sim_.network().machine_of(peer),
                           link.connection ? Traffic::pings : Traffic::dials);
    } else if (link.connection && link.connection->tcp.open()) {
      signal(sim_, id_, peer, *link.connection, Signal::ping);
    } else {
      dial(peer, link);
    }
  }

  if (reaches(peer)) {
    if (clear) hear_at_once(peer, link, due);
    if (link.dial && link.dial->tcp.open()) {
      link.connection = std::exchange(link.dial, nullptr);
      link.use.opened(now());
      signal(sim_, id_, peer, *link.connection, Signal::ping);
      hear(peer, link);
    }
    for (; link.held_up > 0 && link.connection; --link.held_up)
      sim_.find(peer)->links().take(id_, link.connection);
  }

  if (!link.use.in_use(now()) && link.healthy) return;
  const auto verdict = process_.node().hearing().judge(now(), peer, link.last_heard, link.healthy);
  if (verdict == Hearing::Verdict::lost) end_session(peer);
  if (verdict != Hearing::Verdict::fine) set_health(peer, false);
}

bool SimLinks::ping_or_dial_due(NodeId peer, const Link& link) {
  if (peer == id_ || (link.healthy && !link.use.in_use(now()))) return false;
  const Duration silence = now() - link.last_heard;
  const bool in_doubt = process_.node().in_doubt();
  if (!link.connection) return now() - link.last_sent >= LinkUse::dial_after(silence, in_doubt);
  if (!link.connection->tcp.open()) return now() - link.last_dial >= LinkUse::dial_after(silence, in_doubt);
  return link.use.ping_due(now(), now() - link.last_sent, silence, in_doubt);
}

void SimLinks::note_input(NodeId peer, Link& link) {
  const bool awaited = link.healthy ? link.use.in_use(now()) : link.connection && !link.was_reset;
  process_.node().hearing().heard(now(), peer, awaited ? now() - link.last_heard : 0us);
  link.last_heard = now();
  link.was_reset = false;
}

void SimLinks::hear(NodeId peer, Link& link) {
  note_input(peer, link);
  link.use.heard();
  set_health(peer, true);
}

// While the link is in use here, this side's own pings are the answer to a ping.
void SimLinks::on_signal(NodeId from, const ConnectionPtr& connection, Signal signal) {
  Link& link = links_[from];
  if (signal == Signal::close) {
    if (link.connection == connection) end_session(from);
  } else if (!join(from, connection)) {
    SimLinks::signal(sim_, id_, from, *connection, Signal::close);
  } else {
    if (signal == Signal::ping && !link.use.in_use(now())) {
      sim_.tap_pings(id_, from);
      SimLinks::signal(sim_, id_, from, *connection, Signal::pong);
    }
    hear(from, link);
  }
}

void SimLinks::end_session(NodeId peer) {
  Link& link = links_[peer];
  if (!link.connection) return;
  close(peer, link, true);
  link.last_heard = now();
  link.was_reset = true;
  if (link.healthy && link.use.idle(now())) return process_.node().peer_reset(peer);
  link.use.heard();
  const bool was_healthy = std::exchange(link.healthy, false);
  process_.node().peer_reset(peer);
  if (was_healthy) process_.node().peer_health_changed(peer);
}

void SimLinks::set_health(NodeId peer, bool healthy) {
  if (std::exchange(links_[peer].healthy, healthy) != healthy) process_.node().peer_health_changed(peer);
}

void SimLinks::forgive_silence() {
  for (auto& [peer, link] : links_) link.last_heard = now();
}

void SimLinks::close_all(bool tell) {
  for (auto& [peer, link] : links_) {
    drop_dial(link);
    if (link.connection) close(peer, link, tell);
  }
}

// Two nodes that dial each other at once share one connection.
SimLinks::ConnectionPtr SimLinks::connect(NodeId peer, Link& link) {
  if (link.dial) return std::exchange(link.dial, nullptr);
  if (sim_.running(peer)) {
    const ConnectionPtr& theirs = sim_.find(peer)->links().links_[id_].connection;
    if (theirs && !theirs->closed) return theirs;
  }
  auto connection = std::make_shared<Connection>(sim_.network(), id_, peer);
  connection->tcp.dial(connection, Traffic::dials, reaches(peer) ? kDialLegs : 1);
  link.last_dial = now();
  return connection;
}

void SimLinks::dial(NodeId peer, Link& link) {
  link.last_dial = now();
  if (link.connection && link.connection->closed) return end_session(peer);
  if (link.dial && now() - link.dial->dialled >= World::kLinkReset) drop_dial(link);
  if (const ConnectionPtr& begun = link.connection ? link.connection : link.dial)
    return begun->tcp.dial_again();
  if (reaches(peer)) {
    link.dial = std::make_shared<Connection>(sim_.network(), id_, peer);
    link.dial->dialled = now();
    link.dial->tcp.dial(link.dial, Traffic::dials, kDialLegs);
  } else {
    sim_.network().carry(machine_, sim_.network().machine_of(peer), Traffic::dials);
  }
}

void SimLinks::drop_dial(Link& link) {
  if (link.dial) std::exchange(link.dial, nullptr)->tcp.abandon(SimTcp::dialler);
}

// On a clear network, pings and dials are only counted. That spares the simulator most of its events.
void SimLinks::hear_at_once(NodeId peer, Link& link, bool pinged) {
  if (link.connection && link.connection->closed) end_session(peer);
  if (link.use.in_use(now()) || !link.healthy) note_input(peer, link);
  SimProcess& other = *sim_.find(peer);
  if (pinged && link.connection && !other.links().links_[id_].use.in_use(other.now())) {
    sim_.tap_pings(peer, id_);
    sim_.network().carry(other.links().machine_, machine_, Traffic::pings);
  }
  if (pinged || peer == id_) link.use.heard();
  set_health(peer, true);
}

// Makes the connection this side's own, unless it is closed.
bool SimLinks::join(NodeId from, const ConnectionPtr& connection) {
  Link& link = links_[from];
  if (link.connection == connection) return true;
  if (connection->closed) return false;
  drop_dial(link);
  end_session(from);
  // The reset's handlers may have joined this connection already.
  link.connection = connection;
  link.use.opened(now());
  return true;
}

// Receives the oldest message in flight, so order holds whichever event brings it.
void SimLinks::take(NodeId from, const ConnectionPtr& connection) {
  process_.run([this, from, connection] {
    if (!join(from, connection)) return;
    auto& flying = connection->flying[connection->end_of(from)];
    const Bytes message = std::move(flying.front());
    flying.pop_front();
    Link& link = links_[from];
    note_input(from, link);
    link.use.received(message, now());
    hear(from, link);
    process_.node().receive(from, message);
  });
}

void SimLinks::close(NodeId peer, Link& link, bool tell) {
  const ConnectionPtr connection = std::exchange(link.connection, nullptr);
  connection->closed = true;
  link.held_up = 0;
  if (tell && connection->tcp.open()) {
    signal(sim_, id_, peer, *connection, Signal::close);
  } else {
    connection->tcp.abandon(connection->end_of(id_));
  }
}

// A blocked path loses it, and the machine of a dead process answers a ping with a reset.
void SimLinks::signal(Sim& sim, NodeId from, NodeId to, Connection& connection, Signal signal) {
  const Traffic traffic = signal == Signal::close ? Traffic::closes : Traffic::pings;
  connection.tcp.send(connection.end_of(from), traffic, 0, [&sim, from, to, &connection, signal] {
    SimProcess* other = sim.find(to);
    if (other == nullptr || other->vanished() || !sim.open_path(from, to)) return;
    if (other->alive()) {
      other->later(sim.latency(from, to), [other, from, held = connection.shared_from_this(), signal] {
        other->links().on_signal(from, held, signal);
      });
    } else if (signal == Signal::ping) {
      SimLinks::signal(sim, to, from, connection, Signal::close);
    }
  });
}

void SimLinks::arrive(Sim& sim, NodeId from, NodeId to, const ConnectionPtr& connection) {
  SimProcess& sender = *sim.find(from);
  SimProcess* receiver = sim.find(to);
  Link& link = sender.links().links_[to];
  const bool current = sender.alive() && link.connection == connection;
  if (!sim.open_path(from, to) || (receiver != nullptr && receiver->vanished())) {
    if (current) ++link.held_up;
  } else if (sim.running(to)) {
    receiver->links().take(from, connection);
  } else if (current) {
    sender.later(sim.latency(to, from),
                 [&sender, to, connection] { sender.links().on_signal(to, connection, Signal::close); });
  }
}

bool SimLinks::reaches(NodeId peer) const {
  const SimProcess* other = sim_.find(peer);
  return other != nullptr && other->alive() && !other->paused() && sim_.open_path(id_, peer) &&
         sim_.open_path(peer, id_);
}

}  // namespace duelcast::test
