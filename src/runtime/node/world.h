// All that protocol logic may ask of the outside. The server and the simulator each implement it.
#pragma once

#include <functional>

#include "base/bytes.h"
#include "base/time.h"
#include "contracts/placement/fleet.h"
#include "runtime/node/hearing.h"
#include "runtime/node/missed_time.h"

namespace duelcast {

// `log` and `bulk` are one thread each, so their jobs run in order. `mixing` is a pool, and `spare`
// is a larger one for the times when a job hangs there.
enum class Workers : uint8_t { log, bulk, mixing, spare };
inline constexpr size_t kSparesPerMixingThread = 4;

// The packets with data that a link has sent, and those of them that it had to send again.
struct LinkPackets {
  NodeId peer = NodeId::none;
  size_t sent = 0;
  size_t lost = 0;
};

// Of a machine's cores: what its programs use, and what the hypervisor withholds from them.
struct CoreShares {
  double working = 0;
  double stolen = 0;
};

// A machine's clock that nobody can set, and that outlasts a process.
struct Boot {
  // Random, for each start of the machine. 0 if it is not known.
  uint64_t id = 0;
  uint64_t up_ms = 0;
};

// A link is a run of sessions. Within a session, messages arrive whole, once and in order. A message is lost
// only if its session ends, and then both sides hear of a reset before any message of the next session.
// No call below calls back into the node before it returns.
class World {
 public:
  // A link in use that brings nothing for this long is unhealthy, and after the second span it is reset. A
  // node that is in doubt waits longer.
  static constexpr Duration kLinkSilence = Hearing::kSilence;
  static constexpr Duration kLinkReset = Hearing::kLoss;

  virtual ~World() = default;

  // It includes `missed.total()`.
  virtual Time now() = 0;
  virtual WallMs wall_ms() = 0;
  // The time, while a daemon keeps this machine's clock in step with time servers.
  virtual std::optional<WallMs> synchronized_ms() = 0;
  // For how long the whole machine has stood still while its monotonic clock ran on, as some hypervisors have
  // it. A stall of this process does not count. Halts before the first call may be left out.
  virtual Duration halted() = 0;
  virtual Boot boot() = 0;
  virtual uint64_t random() = 0;

  // Opens a session if there is none. If that fails, or the link's queue is over its bound, the session ends.
  virtual void send(NodeId to, Bytes message) = 0;
  // Bytes for a peer that have not left this process.
  virtual size_t queued(NodeId to) = 0;
  // False from a failed session or a silence until the peer is heard again. The world keeps probing it.
  virtual bool healthy(NodeId peer) = 0;
  // Those whose links have lost a packet since the last call, and stayed healthy.
  virtual std::vector<NodeId> take_lossy_peers() = 0;
  // Those whose packets now wait longer than this in the network's queues, there and back.
  virtual std::vector<NodeId> peers_behind(Duration queue) = 0;
  // Of all links, ever. A late packet counts only until it has arrived twice.
  virtual size_t lost_packets() = 0;
  // The same for each open link within the region, over all its sessions.
  virtual std::vector<LinkPackets> link_packets() = 0;
  // Of the open links: the resends that could be needless when they were made. Simulated TCP has none.
  virtual size_t doubtful_resends() { return 0; }

  // See net::MachineUse.
  virtual CoreShares core_shares() { return {}; }
  // That this process may run on.
  virtual size_t cores() { return SIZE_MAX; }
  // The part of Node::busy in which the loop had no core.
  virtual Duration waited_for_core() { return 0us; }
  // Runs `job` on a worker thread, and then `done` on the node's thread. A job touches no node state.
  virtual void work(Workers workers, std::function<void()> job, std::function<void()> done) = 0;
  // For a mixing job that is not worth the trip to a worker. The node's own thread may run it, between
  // inputs.
  virtual void mix_briefly(std::function<void()> job, std::function<void()> done) {
    work(Workers::mixing, std::move(job), std::move(done));
  }

  // The node keeps it up to date.
  MissedTime missed;
};

}  // namespace duelcast
