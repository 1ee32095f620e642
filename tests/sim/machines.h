// The nodes of a simulated fleet, with the real logic of their roles, their disks and what can befall them.
#pragma once

#include "edge/edge.h"
#include "edge/load/allowance.h"
#include "stage/results/results.h"
#include "support/cells.h"
#include "support/holders.h"

namespace duelcast::test {

class Pipe;

// One life of an edge, with its client connections.
struct EdgeProcess {
  explicit EdgeProcess(Node& node) : edge(node) {}
  ~EdgeProcess();

  Edge edge;
  Allowance door;
  // It ignores every dial until then.
  Time shut_until = kLongAgo;
  std::vector<std::shared_ptr<Pipe>> pipes;
};

enum class Crash : uint8_t {
  // The process dies. Peers see resets, and the disk keeps all that was written.
  kill,
  // The machine loses power. Peers hear nothing, and unsynced writes are dropped or torn.
  power,
};

// An `old` disk has gone back to a snapshot. One that is `unpacked` has a copy of the backup's files.
enum class DiskState : uint8_t { intact, old, empty, flipped_bit, unpacked };

class Machines {
 public:
  // Starts every node and founds every cell.
  Machines(const Shape& shape, uint64_t seed, Format format = kFormat);

  Sim& sim() { return sim_; }
  Time now() const { return sim_.now(); }
  Duration age() const { return now() - began_; }
  std::vector<NodeId> with_role(Role role) const;
  // Those on its machine, itself too.
  std::vector<NodeId> beside(NodeId id) const;
  bool lists(NodeId id) const { return sim_.fleet().find(id) != nullptr; }
  const Member& member(NodeId id) const { return *sim_.fleet().find(id); }

  size_t region_of(NodeId id) const;
  size_t region_of(const BattleId& battle) const;
  // In the order of the fleet.
  std::vector<NodeId> in_region(size_t region, Role role) const;
  std::vector<NodeId> in_region(size_t region) const;

  void crash(NodeId id, Crash how = Crash::kill);
  void restart(NodeId id, DiskState disk = DiskState::intact);
  // The member starts on a new machine, empty or as a clone, and the one before is frozen out of reach.
  // `untold` keep their fleet files, until the next such call.
  void replace(NodeId id, bool clone, const std::vector<NodeId>& untold);
  // The member's machine of that number is back as it was, in place of the present one. The first is 0.
  void bring_back(NodeId id, size_t machine, const std::vector<NodeId>& untold);
  size_t machines_of(NodeId id) { return holders_.count(id); }
  void tell_all() { holders_.tell_all(sim_); }
  // As on SIGTERM: it hands over what it can.
  void drain(NodeId id);
  void pause(NodeId id, bool paused = true);
  // Every node of its machine freezes, and their monotonic clocks do not count the time.
  void pause_vm(NodeId id, bool paused = true);
  // No traffic passes to or from it, that of clients included.
  void cut(NodeId id, bool cut = true);
  // No packet passes the link of its machine, and TCP resends as in a blackout.
  void black_out_machine(NodeId id, bool on = true);
  // Keeps the node's disk as it is now, for DiskState::old. At first that is just after the founding.
  void back_up(NodeId id);
  SimDisk& disk(NodeId id) { return storage_.at(id).disk; }

  // Whether it returned with a damaged disk, and has not yet caught up and become a voter.
  bool damaged(NodeId id);
  bool cells_settled();
  bool is_cut(NodeId id) const { return cut_.contains(id); }
  // Whether a connection to it gets no answer at all, not even a refusal.
  bool silent(NodeId id) const { return is_cut(id) || powerless_.contains(id); }
  // Null unless it runs.
  EdgeProcess* edge(NodeId id) const;

  // Later clients know edges of the other regions too.
  bool clients_go_abroad = false;
  // Hears when an edge's door ignores a client.
  std::function<void()> on_turned_away = [] {};

  // Adds a line to the story that a failure prints.
  void note(const std::string& event);
  const std::string& story() const { return story_; }
  // Covers every message so far and its time, so two runs with one digest went alike.
  uint64_t digest() const { return digest_; }
  void add_to_digest(std::string_view message);

 private:
  struct Storage {
    SimDisk disk;
    std::optional<ResultStore> results;
  };

  void start(NodeId id);

  std::map<NodeId, Storage> storage_;
  std::map<NodeId, Storage> backups_;
  Holders<Storage> holders_{storage_};
  std::map<NodeId, std::weak_ptr<EdgeProcess>> edges_;
  std::set<NodeId> cut_;
  std::set<NodeId> powerless_;
  std::set<NodeId> damaged_;
  std::string story_;
  uint64_t digest_ = 0;
  // After all that its nodes use.
  Sim sim_;
  Time began_ = sim_.now();
};

}  // namespace duelcast::test
