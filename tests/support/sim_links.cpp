#include "support/sim_links.h"

#include "support/sim_process.h"

namespace duelcast::test {
namespace {

using Kind = SimWire::Kind;
constexpr size_t kLengthBytes = sizeof(uint32_t);

}  // namespace

class SimLinks::Connection : public LinkEnd {
 public:
  Connection(SimLinks& links, Link& link, std::shared_ptr<SimWire> wire, SimWire::End end)
      : links_(links), link_(link), wire_(std::move(wire)), end_(end) {}

  void start() override {
    wire_->read(end_, [this](const SimWire::Frame& frame) { take(frame); });
  }
  void close() override { wire_->close(end_); }
  void push(Bytes message) override {
    greet();
    links_.process_.charge(message.size());
    wire_->write(end_, {Kind::message, kLengthBytes + message.size(), std::move(message)});
  }
  void push(Signal signal) override {
    greet();
    links_.sim_.tap_pings(links_.node_.id(), link_.peer());
    links_.process_.charge(0);
    wire_->write(end_, {.kind = Kind::signal, .bytes = kLengthBytes, .signal = signal});
  }
  void flush() override { greet(); }
  size_t queued() const override { return wire_->queued(end_); }
  bool take_loss() override { return wire_->take_loss(end_); }
  uint32_t sent_packets() const override { return wire_->sent_packets(end_); }
  uint32_t lost_packets() const override { return wire_->lost_packets(end_); }
  Duration queue_delay() const override { return wire_->queue_delay(end_); }
  bool has_input() const override { return wire_->has_input(end_); }

 private:
  void greet() {
    if (end_ == SimTcp::listener && !std::exchange(greeted_, true)) wire_->write(end_, {Kind::welcome});
  }

  // A message or a close may end the session, and this object with it.
  void take(const SimWire::Frame& frame) {
    Listener& listener = link_;
    if (frame.kind == Kind::closed) return listener.on_broken("it hung up");
    if (frame.kind != Kind::part) links_.process_.charge(frame.message.size());
    listener.on_input(frame.bytes, std::exchange(mid_message_, frame.kind == Kind::part));
    if (frame.kind == Kind::signal) listener.on_signal(frame.signal);
    if (frame.kind == Kind::message) listener.on_message(frame.message);
  }

  SimLinks& links_;
  Link& link_;
  std::shared_ptr<SimWire> wire_;
  SimWire::End end_;
  bool greeted_ = false;
  bool mid_message_ = false;
};

class SimLinks::WireDial : public Dial {
 public:
  WireDial(SimLinks& links, Link& link)
      : links_(links),
        link_(link),
        wire_(std::make_shared<SimWire>(links.sim_, links.node_.id(), link.peer())) {
    links.keep(wire_, SimTcp::dialler);
    wire_->dial([this](const SimWire::Frame& frame) { take(frame.kind); });
  }

  void close() override { wire_->close(SimTcp::dialler); }

 private:
  void take(Kind kind) {
    links_.process_.charge(0);
    if (kind == Kind::connected) {
      link_.on_dial_connected(*this);
      wire_->write(SimTcp::dialler, {Kind::hello});
    } else if (kind == Kind::challenge) {
      Link::on_dial_proving(*this);
      wire_->write(SimTcp::dialler, {Kind::proof});
    } else if (kind == Kind::welcome) {
      link_.on_dial_answered(*this, std::make_shared<Connection>(links_, link_, wire_, SimTcp::dialler));
    } else {
      close();
      kind == Kind::yield ? link_.on_dial_answered(*this, nullptr)
                          : link_.on_dial_failed(*this, "it refused");
    }
  }

  SimLinks& links_;
  Link& link_;
  std::shared_ptr<SimWire> wire_;
};

SimLinks::SimLinks(Sim& sim, SimProcess& process, Node& node)
    : LinkSet(node), sim_(sim), process_(process), machine_(sim.network().machine_of(node.id())) {}

DialPtr SimLinks::dial(Link& link) {
  if (!link.healthy()) sim_.tap_pings(node_.id(), link.peer());
  process_.charge(0);
  return std::make_shared<WireDial>(*this, link);
}

// The reader keeps its wire until that end is closed or becomes a connection.
void SimLinks::accept(const std::shared_ptr<SimWire>& wire) {
  keep(wire, SimTcp::listener);
  const NodeId peer = wire->node_at(SimTcp::dialler);
  wire->read(SimTcp::listener,
             [this, wire, peer, sessions = std::make_shared<uint64_t>()](const SimWire::Frame& frame) {
               process_.charge(0);
               if (frame.kind == Kind::hello && listed(peer)) {
                 *sessions = link(peer).sessions();
                 return wire->write(SimTcp::listener, {Kind::challenge});
               }
               if (frame.kind == Kind::proof) {
                 if (link(peer).admit(std::make_shared<Connection>(*this, link(peer), wire, SimTcp::listener),
                                      *sessions))
                   return;
                 wire->write(SimTcp::listener, {Kind::yield});
               }
               wire->close(SimTcp::listener);
             });
}

void SimLinks::keep(const std::shared_ptr<SimWire>& wire, SimWire::End end) {
  if (wires_.size() == wires_.capacity())
    std::erase_if(wires_, [](const auto& kept) { return kept.first.expired(); });
  wires_.emplace_back(wire, end);
}

void SimLinks::on_fleet_change() {
  review([this](NodeId peer) { return !listed(peer); });
}

void SimLinks::close_all(bool orderly) {
  for (const auto& [kept, end] : wires_) {
    if (const auto wire = kept.lock()) wire->close(end, orderly);
  }
}

}  // namespace duelcast::test
