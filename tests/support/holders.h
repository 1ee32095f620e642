#pragma once

#include "support/sim.h"

namespace duelcast::test {

// The machines that have run a node: the first is number 0, and its successors and clones follow. One is
// present at a time. The others are frozen out of reach, with their memory and their storage.
template <class Storage>
class Holders {
 public:
  // `present` has the storage of each node's present machine.
  explicit Holders(std::map<NodeId, Storage>& present) : present_(present) {}

  size_t count(NodeId id) { return seats_[id].machines.size(); }
  size_t present(NodeId id) { return seats_[id].present; }

  // The node is then down, on a new machine with empty storage. A clone has its original's address.
  // `untold` keep the fleet files that they have.
  void add(Sim& sim, NodeId id, bool clone, const std::vector<NodeId>& untold = {}) {
    Seat& seat = seats_[id];
    const std::string address = clone ? seat.machines[seat.present].address : std::to_string(count(id));
    seat.machines.push_back({address});
    bring(sim, id, count(id) - 1, untold);
  }

  // That machine returns as it was.
  void bring(Sim& sim, NodeId id, size_t number, const std::vector<NodeId>& untold = {}) {
    Seat& seat = seats_[id];
    Machine& leaving = seat.machines[std::exchange(seat.present, number)];
    leaving.process = sim.set_aside(id);
    leaving.storage = present_.extract(id);

    Machine& coming = seat.machines[number];
    present_.insert(std::move(coming.storage));
    present_.try_emplace(id);
    sim.change_fleet(fleets_.emplace_back(moved(sim.fleet(), id, coming.address)), untold);
    if (coming.process) sim.bring_back(id, std::exchange(coming.process, nullptr));
  }

  // Every node gets the fleet file that names the present machines.
  void tell_all(Sim& sim) {
    if (!fleets_.empty()) sim.change_fleet(fleets_.back());
  }

 private:
  struct Machine {
    std::string address;
    SimProcess* process = nullptr;
    std::map<NodeId, Storage>::node_type storage;
  };
  struct Seat {
    std::deque<Machine> machines = std::deque<Machine>(1);
    size_t present = 0;
  };

  static FleetPtr moved(const Fleet& fleet, NodeId id, const std::string& address) {
    std::vector<Member> members;
    std::vector<Cell> cells;
    for (const auto& [other, member] : fleet.members())
      members.emplace_back(member).address = other == id ? address : member.address;
    for (const auto& [number, cell] : fleet.cells()) cells.emplace_back(cell).members.clear();
    return std::make_shared<Fleet>(members, cells, fleet.settings());
  }

  std::map<NodeId, Storage>& present_;
  std::map<NodeId, Seat> seats_;
  std::vector<FleetPtr> fleets_;
};

}  // namespace duelcast::test
