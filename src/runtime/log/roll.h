#pragma once

#include <map>

#include "runtime/log/types.h"

namespace duelcast::raft {

// Who holds each seat of a log as of one entry, committed or not. It follows from the entries alone.
struct Roll {
  struct Seat {
    Admission holder;
    Position given;

    // It is no process's, though it stays its machine's.
    bool vacant() const { return given.index != 0 && holder.nonce == 0; }
  };

  std::vector<Seat> seats;
  // For each machine that has lost its seat to another, the entry that last did so.
  std::map<MachineId, LogIndex> replaced;
  // The clock terms that began with an election by all. Histories part only there, so these name this one.
  std::vector<Term> lineage{};

  // The first term of the lineage, or 0.
  Term origin() const { return lineage.empty() ? 0 : lineage.front(); }
  // Empty for a seat that was never given.
  Seat seat_of(NodeId node) const;
  // Whether a member that names this admission as its own may vote and confirm entries.
  bool counts(NodeId node, Position admitted) const {
    return admitted.index != 0 && admitted == seat_of(node).given;
  }
  // Whether a disk that last served under `tenure` has missed a successor's time. Only a committed admission
  // renews a tenure, so a mere attempt to readmit the machine changes nothing.
  bool outlived(MachineId machine, LogIndex tenure) const;

  // A rejoin follows a vacancy only once that is committed. The log then has all of the earlier holders'
  // time, so the new one has missed nothing.
  void admit(const Admission& holder, Position place, Kind kind);
};

struct Snapshot {
  Position last;
  std::vector<Bytes> pieces;
  Roll roll;

  size_t bytes() const {
    size_t total = 0;
    for (const Bytes& piece : pieces) total += piece.size();
    return total;
  }
};

}  // namespace duelcast::raft
