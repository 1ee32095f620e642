// A simulated node's links: the real logic, on simulated wires.
#pragma once

#include "runtime/node/link_set.h"
#include "support/sim_wire.h"

namespace duelcast::test {

class SimLinks : public LinkSet {
 public:
  SimLinks(Sim& sim, SimProcess& process, Node& node);

  // Shakes hands as the listener.
  void accept(const std::shared_ptr<SimWire>& wire);
  void on_fleet_change();
  // The process finds that its connections are gone.
  void end_sessions() {
    review([](NodeId) { return true; });
  }
  // The process has died.
  void close_all(bool orderly);
  bool dark() const { return machine_->dark; }

 private:
  class Connection;
  class WireDial;

  bool listed(NodeId peer) const override { return node_.fleet().find(peer) != nullptr; }
  DialPtr dial(Link& link) override;
  void keep(const std::shared_ptr<SimWire>& wire, SimWire::End end);

  Sim& sim_;
  SimProcess& process_;
  SimNetwork::Machine* machine_;
  std::vector<std::pair<std::weak_ptr<SimWire>, SimWire::End>> wires_;
};

}  // namespace duelcast::test
