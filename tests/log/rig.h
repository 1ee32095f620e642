// A cell in the simulator whose machines record what they apply, and check it against each other.
#pragma once

#include <gmock/gmock.h>

#include "runtime/log/leaders.h"
#include "support/cells.h"
#include "support/holders.h"

namespace duelcast::test {

// What any member has applied to one log. No member may ever apply anything else.
struct History {
  struct Command {
    LogIndex index = 0;
    uint64_t hash = 0;
    bool operator==(const Command&) const = default;
  };
  std::vector<Command> commands;
  std::map<uint64_t, NodeId> leaders;
  // What `commands` were before the whole cell went back. A member may start from a snapshot of these.
  std::vector<Command> abandoned;
};

class Recorder : public Machine {
 public:
  Recorder(History& history, std::function<void()> led) : history_(history), led_(std::move(led)) {}

  void apply(LogIndex index, const Bytes& entry) override;
  std::vector<Bytes> snapshot() override;
  void restore(std::vector<Bytes> pieces) override;
  void on_lead() override;
  void on_follow() override;

  void expect(LogIndex index, const Bytes& entry);
  bool has(std::string_view entry) const;
  size_t count() const { return applied_.size(); }

  // Makes snapshots larger.
  Bytes ballast;

 private:
  History& history_;
  std::function<void()> led_;
  std::vector<History::Command> applied_;
  std::deque<History::Command> proposed_;
  bool leading_ = false;
};

struct RigOptions {
  size_t members = 3;
  LogNumber logs = 1;
  uint64_t seed = 1;
  uint32_t snapshot_bytes = Settings().log_snapshot_bytes;
  bool founded = true;
};

class Rig {
 public:
  static constexpr CellNumber kCell = 1;

  explicit Rig(const RigOptions& options = {});

  void start(NodeId id);
  void lose_power(NodeId id);
  // As on SIGTERM. It is killed if that takes over a second.
  void stop(NodeId id);
  // From a copy of an old disk, or from an empty one.
  void restart_with(NodeId id, const SimDisk& disk);
  void restart(NodeId id) { restart_with(id, disks[id]); }
  // These start the node on a further machine, while the one before is frozen out of reach.
  void replace(NodeId id, const std::vector<NodeId>& untold = {});
  void clone(NodeId id);
  void bring_back(NodeId id, size_t machine, const std::vector<NodeId>& untold = {}) {
    holders.bring(sim, id, machine, untold);
  }
  // Members hear only those of their own group. Those in no group hear nobody.
  void partition(const std::vector<std::vector<NodeId>>& groups);
  void heal() { partition({members}); }

  Replica& replica(NodeId id) { return replica_of(sim, id); }
  Recorder& recorder(NodeId id, LogNumber log = 0) { return *recorders_[{id, holders.present(id)}][log]; }
  NodeId leader(LogNumber log = 0) { return leader_of(sim, kCell, log); }
  // The leader of log 0 first, then the others.
  std::vector<NodeId> by_role();
  template <size_t kCount>
  std::array<NodeId, kCount> leader_first() {
    std::array<NodeId, kCount> order{};
    std::ranges::copy(by_role(), order.begin());
    return order;
  }
  bool voter(NodeId id) { return replica(id).status()[0].voter; }
  double metric(NodeId id, const std::string& name) { return sim.node(id).metrics().value(name); }
  std::string name(NodeId id) const { return sim.fleet().find(id)->name; }

  void propose(NodeId id, std::string command, LogNumber log = 0);
  // Proposes to the leader, once there is one, and returns whether that member applied it in time.
  [[nodiscard]] bool commit(const std::string& command, LogNumber log = 0, Duration limit = 3s);
  // Whether all running members come to be voters that have applied the whole history.
  [[nodiscard]] bool converges(Duration limit = 10s);
  [[nodiscard]] bool stays_leaderless(Duration span = 5s);

  const RigOptions options;
  std::vector<History> histories;
  SimDisks disks;
  Holders<SimDisk> holders{disks};
  Sim sim;
  const std::vector<NodeId> members;
  const NodeId edge = node_id("edge0");

 private:
  std::map<std::pair<NodeId, size_t>, std::vector<Recorder*>> recorders_;
};

}  // namespace duelcast::test
