// One life of one simulated node. Only the simulator's own files include this.
#pragma once

#include "support/sim.h"
#include "support/sim_links.h"

namespace duelcast::test {

class SimProcess : public World, public std::enable_shared_from_this<SimProcess> {
 public:
  SimProcess(Sim& sim, NodeId id)
      : sim_(sim),
        id_(id),
        clock_(sim.clocks_[id]),
        hardware_(sim.hardware(id)),
        node_(*this, sim.file_of(id), id),
        links_(sim, *this, node_) {
    node_.raise_format(sim.format);
  }

  Time now() override;
  WallMs wall_ms() override { return sim_.wall_ms() + clock_.wall_error(sim_.now()) / 1ms; }
  std::optional<WallMs> synchronized_ms() override {
    return sim_.synchronized.contains(node_.id()) ? std::optional(sim_.wall_ms()) : std::nullopt;
  }
  Duration halted() override { return clock_.halted(sim_.now()); }
  Boot boot() override {
    return {static_cast<uint64_t>(id_) << 16U | clock_.boots,
            static_cast<uint64_t>(clock_.monotonic(sim_.now()).time_since_epoch() / 1ms)};
  }
  CoreShares core_shares() override { return sim_.hardware(id_).cores; }
  uint64_t random() override { return sim_.rng()(); }
  bool healthy(NodeId peer) override { return links_.healthy(peer); }
  std::vector<NodeId> take_lossy_peers() override { return links_.take_lossy_peers(); }
  std::vector<NodeId> peers_behind(Duration queue) override { return links_.peers_behind(queue); }
  std::vector<LinkPackets> link_packets() override { return links_.link_packets(); }
  size_t lost_packets() override { return links_.lost_packets(); }
  size_t queued(NodeId to) override { return links_.queued(to); }
  void send(NodeId to, Bytes message) override;
  void work(Workers workers, std::function<void()> job, std::function<void()> done) override;

  // Runs the action at once, or when the node is no longer paused or busy.
  void run(std::function<void()> action);
  // The same after a delay, unless the node has died by then.
  void later(Duration delay, std::function<void()> action);

  // Takes the time that a message of this size costs the event loop.
  void charge(size_t bytes, bool for_client = false);
  void occupy(Duration taken);
  Duration waited_for_core() override { return stalled_; }
  void change_fleet(FleetPtr fleet);

  Node& node() { return node_; }
  SimLinks& links() { return links_; }
  bool alive() const { return alive_; }
  bool paused() const { return paused_; }
  // It died, and nothing answers in its place.
  bool vanished() const { return !alive_ && silent_; }

 private:
  friend class Sim;

  // Its timers may have changed.
  void stir();
  // Flushes its links, and gives the true time of its next turn.
  Time settle();
  // Fires the timers that are due, and takes some of the input that has waited.
  void take_turn();
  void take_input(Time until);
  void set_paused(bool paused);
  void die(bool silently);

  Sim& sim_;
  NodeId id_;
  SimClock& clock_;
  Hardware& hardware_;
  bool alive_ = true;
  bool silent_ = false;
  bool paused_ = false;
  bool stirred_ = false;
  Time busy_until_;
  Duration stalled_{};
  Node node_;
  SimLinks links_;
  std::shared_ptr<void> logic_;
  std::array<Time, 4> workers_free_at_{};
  // A slow disk can hold a job up beyond that.
  std::array<Time, 4> workers_done_at_{};
  std::deque<std::function<void()>> deferred_;
};

}  // namespace duelcast::test
