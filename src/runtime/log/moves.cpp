#include "runtime/log/moves.h"

#include "base/hash.h"
#include "base/wire.h"

namespace duelcast::raft {
namespace {

bool has_moved(const Roll& roll, const Member& member) {
  const Roll::Seat seat = roll.seat_of(member.id());
  return seat.given.index != 0 && seat.holder.machine != machine_of(member);
}

}  // namespace

MachineId machine_of(const Member& member) {
  return static_cast<MachineId>(hash64(wire::encode(member.name, member.machine, member.address)));
}

bool most_have_moved(const Roll& roll, const Fleet& fleet) {
  const size_t moved = std::ranges::count_if(roll.seats, [&](const Roll::Seat& seat) {
    const Member* member = fleet.find(seat.holder.node);
    return member != nullptr && has_moved(roll, *member);
  });
  return moved > 0 && 2 * moved >= roll.seats.size();
}

bool has_moved_with_most(const Roll& roll, LogIndex tenure, const Member& member, const Fleet& fleet) {
  return tenure != 0 && has_moved(roll, member) && most_have_moved(roll, fleet);
}

}  // namespace duelcast::raft
