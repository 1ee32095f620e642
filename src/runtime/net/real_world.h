#pragma once

#include <boost/asio/thread_pool.hpp>

#include "runtime/net/core_use.h"
#include "runtime/net/links.h"
#include "runtime/net/machine_use.h"
#include "runtime/net/naps.h"

namespace duelcast {

// The World of a server process: one node on one event loop, with real links, threads and clocks.
class RealWorld : public World {
 public:
  // Listens at once, and throws if it cannot.
  RealWorld(FleetPtr fleet, NodeId id, net::LinkConfig config);

  boost::asio::io_context& io() { return io_; }
  Node& node() { return node_; }
  net::Links& links() { return links_; }

  // Returns after `stop`, once the jobs that had begun are over. The node's logic may then be destroyed.
  void run();
  // Any thread may call it.
  void stop() { io_.stop(); }

  Time now() override;
  WallMs wall_ms() override;
  std::optional<WallMs> synchronized_ms() override;
  Duration halted() override;
  Boot boot() override;
  uint64_t random() override;
  void send(NodeId to, Bytes message) override { links_.send(to, std::move(message)); }
  std::vector<NodeId> take_lossy_peers() override { return links_.take_lossy_peers(); }
  std::vector<NodeId> peers_behind(Duration queue) override { return links_.peers_behind(queue); }
  std::vector<LinkPackets> link_packets() override { return links_.link_packets(); }
  size_t lost_packets() override { return links_.lost_packets(); }
  size_t doubtful_resends() override { return links_.doubtful_resends(); }
  size_t queued(NodeId to) override { return links_.queued(to); }
  CoreShares core_shares() override { return machine_use_.shares(now()); }
  bool healthy(NodeId peer) override { return links_.healthy(peer); }
  size_t cores() override { return core_use_.cores(); }
  Duration waited_for_core() override;
  void work(Workers workers, std::function<void()> job, std::function<void()> done) override;
  void mix_briefly(std::function<void()> job, std::function<void()> done) override;

 private:
  struct Pool {
    // Started at the first job, as most roles need one kind or none.
    std::optional<boost::asio::thread_pool> threads;
    size_t size = 0;
    size_t open_jobs = 0;
  };

  void turn();
  void nap();
  Pool& pool_of(Workers workers) { return pools_[static_cast<size_t>(workers)]; }
  void stop_workers();

  boost::asio::io_context io_{1};
  Node node_;
  net::Links links_;
  std::array<Pool, 4> pools_;
  std::string random_;
  Duration longest_turn_{};
  net::Naps naps_;
  net::CoreUse core_use_;
  net::MachineUse machine_use_;
  // The last turn ended for want of input.
  bool caught_up_ = false;
};

}  // namespace duelcast
