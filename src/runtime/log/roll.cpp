#include "runtime/log/roll.h"

namespace duelcast::raft {
namespace {

NodeId node_of(const Roll::Seat& seat) { return seat.holder.node; }

}  // namespace

Roll::Seat Roll::seat_of(NodeId node) const {
  const auto seat = std::ranges::find(seats, node, node_of);
  return seat == seats.end() ? Seat{} : *seat;
}

bool Roll::outlived(MachineId machine, LogIndex tenure) const {
  const auto since = replaced.find(machine);
  return since != replaced.end() && tenure != 0 && tenure < since->second;
}

void Roll::admit(const Admission& holder, Position place, Kind kind) {
  const auto seat = std::ranges::find(seats, holder.node, node_of);
  if (seat == seats.end()) return seats.push_back({holder, place});
  if (seat->holder.machine != holder.machine) replaced[seat->holder.machine] = place.index;
  if (seat->vacant() && kind == Kind::rejoin) replaced.erase(holder.machine);
  *seat = {holder, place};
}

}  // namespace duelcast::raft
