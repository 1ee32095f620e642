// A simulated node's links to its peers: sessions, health and dialling, as World describes them.
#pragma once

#include <map>

#include "runtime/node/link_use.h"
#include "support/sim_tcp.h"

namespace duelcast::test {

class SimProcess;

class SimLinks {
 public:
  static constexpr Duration kCheckPeriod = 50ms;

  SimLinks(Sim& sim, SimProcess& process, NodeId id);

  void send(NodeId to, Bytes message);
  size_t queued(NodeId to) const;
  bool healthy(NodeId peer) { return links_[peer].healthy; }
  size_t open_links() const;
  bool dark() const { return machine_->dark; }

  // Pings, judges, dials and closes, and delivers what a healed path held up.
  void check();
  void end_session(NodeId peer);
  // The node has not run for a while, which is not held against its peers.
  void forgive_silence();
  void close_all(bool tell);

 private:
  // It is closed as soon as either side gives it up; the other side learns that later.
  struct Connection : std::enable_shared_from_this<Connection> {
    Connection(SimNetwork& network, NodeId from, NodeId to)
        : dialler(from), tcp(network, network.machine_of(from), network.machine_of(to)) {}
    SimTcp::End end_of(NodeId node) const { return node == dialler ? SimTcp::dialler : SimTcp::listener; }

    NodeId dialler;
    Time dialled;
    SimTcp tcp;
    bool closed = false;
    // In flight, by sender.
    std::array<std::deque<Bytes>, 2> flying;
  };
  using ConnectionPtr = std::shared_ptr<Connection>;

  struct Link {
    ConnectionPtr connection;
    // A dial that no message waits for.
    ConnectionPtr dial;
    bool healthy = true;
    // Its session has ended since the peer was last heard.
    bool was_reset = false;
    // Messages that found the path blocked.
    size_t held_up = 0;
    LinkUse use;
    Time last_heard;
    Time last_sent;
    Time last_dial;
    // On the true clock.
    Time last_arrival;
  };
  enum class Signal : uint8_t { ping, pong, close };

  // The rules, which are those of the real links.
  void check(NodeId peer, Link& link);
  bool ping_or_dial_due(NodeId peer, const Link& link);
  void note_input(NodeId peer, Link& link);
  void hear(NodeId peer, Link& link);
  void on_signal(NodeId from, const ConnectionPtr& connection, Signal signal);
  void set_health(NodeId peer, bool healthy);

  // The connections.
  ConnectionPtr connect(NodeId peer, Link& link);
  void dial(NodeId peer, Link& link);
  static void drop_dial(Link& link);
  void hear_at_once(NodeId peer, Link& link, bool pinged);
  bool join(NodeId from, const ConnectionPtr& connection);
  void take(NodeId from, const ConnectionPtr& connection);
  void close(NodeId peer, Link& link, bool tell);
  static void signal(Sim& sim, NodeId from, NodeId to, Connection& connection, Signal signal);
  static void arrive(Sim& sim, NodeId from, NodeId to, const ConnectionPtr& connection);
  bool reaches(NodeId peer) const;
  Time now();

  Sim& sim_;
  SimProcess& process_;
  NodeId id_;
  SimNetwork::Machine* machine_;
  std::map<NodeId, Link> links_;
};

}  // namespace duelcast::test
