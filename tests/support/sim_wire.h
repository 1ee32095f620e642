// One connection between two simulated processes: what TCP, the two kernels and a blocked path do to it.
#pragma once

#include "base/bytes.h"
#include "runtime/node/link_ends.h"
#include "support/sim_tcp.h"

namespace duelcast::test {

class SimProcess;

class SimWire : public std::enable_shared_from_this<SimWire> {
 public:
  using End = SimTcp::End;
  // A long message travels as `part`s, and then as itself. The kernels say `connected` and `closed`.
  enum class Kind : uint8_t {
    connected,
    hello,
    challenge,
    proof,
    welcome,
    yield,
    part,
    message,
    signal,
    closed
  };
  struct Frame {
    Kind kind;
    size_t bytes = 0;
    Bytes message;
    LinkEnd::Signal signal{};
  };
  // Runs on the process of its end. It is dropped when that end closes.
  using Reader = std::function<void(const Frame&)>;

  SimWire(Sim& sim, NodeId from, NodeId to);
  void dial(Reader reader);

  void read(End end, Reader reader) { ends_[end].reader = std::move(reader); }
  void write(End end, Frame frame);
  // Unless it is `orderly`, the other end learns of it only when it next sends.
  void close(End end, bool orderly = true);

  NodeId node_at(End end) const { return ends_[end].node; }
  // What that end has written and the network has not taken from it.
  size_t queued(End end) const;
  bool take_loss(End end) {
    return !tcp_.stuck(end) && std::exchange(ends_[end].resends, tcp_.resends(end)) < tcp_.resends(end);
  }
  uint32_t sent_packets(End end) const { return tcp_.packets(end); }
  uint32_t lost_packets(End end) const { return tcp_.resends(end); }
  Duration queue_delay(End end) const { return tcp_.queue_delay(end); }
  bool has_input(End end) const { return ends_[end].unread > 0; }

 private:
  struct Side {
    NodeId node;
    std::weak_ptr<SimProcess> process;
    Reader reader;
    bool closed = false;
    // What it has written, oldest first: so many are at the far machine, so many more are on their way, and
    // the rest wait for room in the window.
    std::deque<Frame> frames;
    size_t arrived = 0;
    size_t sent = 0;
    size_t bytes = 0;
    size_t bytes_in_window = 0;
    // What slow start has added to the window since a lag began.
    size_t grown = 0;
    Time last_arrival;
    bool held_up = false;
    // It has closed, and some of what it wrote before is lost.
    bool broken = false;
    size_t unread = 0;
    uint32_t resends = 0;
  };

  static End other(End end) { return end == SimTcp::dialler ? SimTcp::listener : SimTcp::dialler; }
  bool passes(NodeId from, NodeId to) const;
  void accept();
  void push(End end, Frame frame);
  void fill_window(End end);
  void on_passed(End end, size_t bytes);
  void deliver(End from);
  void hand_over(End to, Frame frame);

  Sim& sim_;
  SimTcp tcp_;
  std::array<Side, 2> ends_;
};

}  // namespace duelcast::test
