// One node's copy of all its cell's replicated logs.
#pragma once

#include "runtime/log/room.h"
#include "runtime/node/disk.h"
#include "runtime/node/node.h"

namespace duelcast {

namespace raft {
class CellMember;
}

using LogIndex = uint64_t;

// A snapshot that leaves out what later entries will discard anyway. Restoring it and applying them gives the
// whole state again, at the latest when a leader begins to serve.
struct Outline {
  std::vector<Bytes> pieces;
  // Whether those entries have been applied. Only then is the outline saved. It is asked often.
  std::function<bool()> ripe = [] { return true; };
};

// The state that one log drives. `apply`, `snapshot` and `restore` must act alike on every replica.
class Machine {
 public:
  virtual ~Machine() = default;

  // Committed entries, in order. The indexes have gaps where the log has entries of its own.
  virtual void apply(LogIndex index, const Bytes& entry) = 0;
  // In the same order: a leader that all members elected has begun. Only there can the log have gone back.
  // `from_backup`: that leader's folder was a copy that had not been released, or most were such or empty.
  virtual void on_reopened(bool /*from_backup*/) {}
  // This member's log is dropped, as it may be of a history that the cell has given up. So may whatever else
  // the member has stored. A `restore` follows.
  virtual void on_abandoned() {}
  // The state after the last applied entry. Called on the node's thread, so large parts should be buffers
  // that the machine already shares. `restore` gets the same pieces, at any alignment, and replaces all
  // state.
  virtual std::vector<Bytes> snapshot() = 0;
  virtual void restore(std::vector<Bytes> pieces) = 0;
  // Does a few milliseconds of what `restore` has left undone, and says whether more is left. No entry is
  // applied until none is.
  virtual bool keep_restoring() { return false; }
  // What this member's own disk gets in place of `snapshot`.
  virtual Outline outline() { return {snapshot()}; }
  // About the size of a snapshot now, if the machine knows. One that is as large as the log is put off.
  virtual size_t state_bytes() const { return 0; }

  // This node leads, and has applied every entry of earlier leaders.
  virtual void on_lead() = 0;
  // It leads no more. Its open proposals may or may not commit.
  virtual void on_follow() = 0;
  // Another member could do this log's work better. This one then hands it over, as if it were draining.
  virtual bool outdone() const { return false; }
};

// One log as one member sees it.
struct LogStatus {
  NodeId leader = NodeId::none;
  uint64_t term = 0;
  LogIndex commit = 0;
  // Entries that the leader has committed and this member has not applied.
  uint64_t lag = 0;
  bool voter = false;
  // This disk has once had a vote, and has not missed a successor's time.
  bool has_served = false;
  // While there is no leader: the members that are out of reach or cannot take part in an election.
  std::vector<NodeId> waits_for;
};

class Replica : public Part {
 public:
  // One machine for each log of the node's cell. Nothing calls them before the constructor has returned.
  // Throws Refusal if the disk is of another cell, other members or a later version, and std::system_error if
  // the folder cannot be read.
  Replica(Node& node, Disk& disk, std::vector<Machine*> machines);
  ~Replica() override;

  // Its epoch is 0 until this node knows that the cell is founded.
  LogId id(LogNumber log) const;
  // The format that its disk would tell after a crash, or 0 while that is empty.
  Format saved_format() const;
  // True between on_lead and on_follow. A leader that is cut off believes so for up to an election timeout.
  bool leads(LogNumber log) const;
  // Whether this node has caught up since it started, and so may hand out committed state.
  bool caught_up(LogNumber log) const;
  // Whether it leads, or has caught up and hears a leader, so that its state trails by a moment at most.
  bool current(LogNumber log) const;
  // When the entry that is being applied was proposed, on this node's clock. kLongAgo if no running member
  // that passed it on remembers.
  Time proposed(LogNumber log, LogIndex index) const;
  // The last entry that the machine has, or 0 while it waits for a snapshot.
  LogIndex applied(LogNumber log) const;
  // For comparing members.
  Machine& machine(LogNumber log);

  // Leaders only. Unless on_follow comes first, a later apply has this index and this entry.
  LogIndex propose(LogNumber log, Bytes entry);
  // Bytes proposed and not yet applied, for the machine to bound.
  size_t backlog(LogNumber log) const;
  // Tells the cell's watchers whether the log wants new work: see Leaders::room.
  void set_room(LogNumber log, LogRoom room);
  // Says why this member should not lead, or with an empty text that it may again. It then hands its logs to
  // members that are fit, if there are any, and is not ready.
  void set_unfit(std::string why);

  // Founds the cell if every member answers that its disk is empty. Replies with the epoch once the cell is
  // founded, now or earlier, and otherwise with Code::unavailable and the reason, within about a second. It
  // is safe to repeat, on any member. The reply may come before the call returns.
  void found(Reply<Epoch> reply);
  // One for each log.
  std::vector<LogStatus> status() const;

  void on_peer_reset(NodeId peer) override;
  void on_drain() override;
  bool drained() const override;
  void on_leave() override;
  std::string waiting_for() const override;

 private:
  std::unique_ptr<raft::CellMember> member_;
};

}  // namespace duelcast
