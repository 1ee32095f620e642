// A seeded world for many nodes in one thread: virtual time, links with sessions, and workers.
#pragma once

#include <deque>
#include <map>
#include <random>
#include <set>

#include "runtime/node/node.h"
#include "support/sim_clock.h"
#include "support/sim_network.h"

namespace duelcast::test {

class SimProcess;

// The kType of a message between nodes. The reader goes on in its sender's format.
inline uint16_t take_type(wire::Reader& reader) {
  const auto stamped = reader.get<uint16_t>();
  reader.in_format(FleetFormat::of(stamped).number);
  return stamped & ~FleetFormat::kTypeBits;
}
inline uint16_t type_in(const Bytes& message) {
  wire::Reader reader(message);
  return take_type(reader);
}

// What a node's processor and disk can do, and what they have done. It outlasts the node's lives.
struct Hardware {
  // The event loop takes this many times as long as on a usual core. With 0 it takes no time.
  double slowness = 0;
  // Of its machine. They slow nothing down.
  CoreShares cores;
  // 0 is no limit.
  double disk_bytes_per_s = 0;
  // The disk finishes nothing before this.
  Time disk_free_at;
  // All that the node has written to its disk.
  std::function<uint64_t()> disk_bytes = [] { return 0; };
  // What its messages would have cost a usual core.
  double work_s = 0;
  // If it is set, it takes the place of `slowness`, and a client's message has a cost of its own.
  SimCores::User shared;
  Duration client_message{};
};

class Sim {
 public:
  // Builds a node's logic. What it returns is destroyed when the node crashes.
  using Boot = std::function<std::shared_ptr<void>(Node&)>;

  explicit Sim(FleetPtr fleet, uint64_t seed = 1);
  ~Sim();

  void start(NodeId id, const Boot& boot);
  template <class Logic, class... Arguments>
  Logic& start(NodeId id, Arguments&... arguments) {
    std::shared_ptr<Logic> logic;
    start(id, [&](Node& node) { return logic = std::make_shared<Logic>(node, arguments...); });
    return *logic;
  }
  // Drops the node's memory and unfinished jobs. Peers see a reset, or only silence if `silently`.
  void crash(NodeId id, bool silently = false);
  void pause(NodeId id, bool paused);
  // As `pause`, but the node's monotonic clock does not count the time.
  void pause_vm(NodeId id, bool paused);
  // As `pause_vm`, under a hypervisor that moves the monotonic clock on.
  void halt_vm(NodeId id, bool halted);
  // For a node that is down: its machine starts anew.
  void reboot(NodeId id) { ++clocks_[id].boots; }
  // One direction. Held-up messages arrive after the healing, unless their session has ended by then.
  void block(NodeId from, NodeId to, bool blocked);
  // Both directions, to and from every other node.
  void isolate(NodeId id, bool isolated);
  void break_session(NodeId a, NodeId b);
  void step_wall_clock(NodeId id, std::chrono::milliseconds step);
  // Its wall clock runs fast by one part in `one_in` until it has gained `by`, or slow if that is negative.
  void slew_clock(NodeId id, Duration by, int one_in = 12);
  // `untold` keep the file that they have. They reach no node whose address has changed since.
  void change_fleet(FleetPtr fleet, const std::vector<NodeId>& untold = {});
  // Freezes a node's process and takes it off the network, so that another can start in its place. Null if
  // the node is down.
  SimProcess* set_aside(NodeId id);
  // The node must be down.
  void bring_back(NodeId id, SimProcess* process);

  bool running(NodeId id) const;
  bool paused(NodeId id) const;
  // It is down or paused, one of its links is blocked, or some node has its old address.
  bool failing(NodeId id) const;
  bool open_path(NodeId from, NodeId to) const;
  Node& node(NodeId id);
  size_t open_links(NodeId id) const;
  // Summed over the nodes.
  size_t open_links() const;
  // Blackouts, lags, links that fill, and the counts of packets.
  SimNetwork& network() { return network_; }
  Hardware& hardware(NodeId id) { return hardware_[id]; }
  // Charges a running node for a message that it exchanges with a client.
  void charge(NodeId id, size_t bytes);
  // A running node gets no core for that long. That is no fault.
  void stall(NodeId id, Duration span);
  const Fleet& fleet() const { return *fleet_; }
  // The true time. A node's own may differ once its clock was slewed or its VM paused.
  Time now() const { return now_; }
  // The true wall time, which no step moves.
  WallMs wall_ms() const;
  // Their machines have time servers.
  std::set<NodeId> synchronized;
  // Nodes start with it. kOldestFormat is a fleet whose upgrade is not finalized.
  Format format = kFormat;
  std::mt19937_64& rng() { return rng_; }
  Duration between(Duration low, Duration high);

  void after(Duration delay, std::function<void()> action);
  // Runs the action on a node: later if it is paused, and never if it crashes first.
  void after(Duration delay, NodeId id, std::function<void()> action);
  void run_for(Duration span);
  // Whether the condition came true within the limit.
  [[nodiscard]] bool run_until(const std::function<bool()>& condition, Duration limit = 10s);

  // A test may replace these.
  std::function<Duration(NodeId from, NodeId to)> latency;
  std::function<Duration(NodeId id, Workers workers)> work_time;
  // Sees each message as it is sent.
  std::function<void(NodeId from, NodeId to, const Bytes& message)> tap;
  // Sees each ping, answer to a ping and dial of a failed link.
  std::function<void(NodeId from, NodeId to)> tap_pings = [](NodeId, NodeId) {};
  // Hears of each node that a fault, or its end, has just touched.
  std::function<void(NodeId)> on_fault = [](NodeId) {};
  // Hears of a node that is about to crash, while its memory can still be read.
  std::function<void(NodeId)> before_crash = [](NodeId) {};

 private:
  friend class SimLinks;
  friend class SimWire;
  friend class SimProcess;

  struct Event {
    Time when;
    uint64_t order;
    std::function<void()> action;
    bool operator<(const Event& other) const {
      return std::tie(when, order) > std::tie(other.when, other.order);
    }
  };

  SimProcess* find(NodeId id) const;
  const FleetPtr& file_of(NodeId id) const;
  bool knows_address(NodeId id, NodeId other) const;
  void review_alarms();
  bool step(Time limit);

  FleetPtr fleet_;
  std::map<NodeId, FleetPtr> stale_files_;
  std::mt19937_64 rng_;
  Time now_{1h};
  SimNetwork network_{*this};
  uint64_t next_order_ = 0;
  std::vector<Event> events_;
  std::set<std::pair<NodeId, NodeId>> blocked_;
  std::set<NodeId> isolated_;
  std::map<NodeId, SimClock> clocks_;
  std::map<NodeId, Hardware> hardware_;
  // When each running node's next timer is due, and the nodes that have been at work since that was noted.
  std::set<std::pair<Time, NodeId>> alarms_;
  std::map<NodeId, Time> alarm_of_;
  std::vector<NodeId> stirred_;
  std::map<NodeId, std::shared_ptr<SimProcess>> processes_;
  std::vector<std::shared_ptr<SimProcess>> aside_;
};

// Nodes are named "edge0", "relay0", "mixer0", "stage0", "tally0" and so on, cell after cell. Stage cells are
// numbered from 1 and tally cells from 101.
struct Shape {
  size_t edges = 0;
  size_t relays = 0;
  size_t mixers = 0;
  size_t stage_cells = 0;
  size_t tally_cells = 0;
  size_t cell_size = 3;
  LogNumber logs = 2;
  Settings settings;
  // Each role's nodes are spread evenly over so many machines. With 0, each node has its own.
  size_t machines = 0;
  // The machines go to so many zones, one zone after another.
  size_t zones = 0;
  // Each of "region0", "region1" and so on gets all of the above, with the next names and numbers.
  size_t regions = 0;
  // The round trip.
  Duration between_regions = 200ms;
  // A stage cell's members stand side by side on the circle, as `duelcast fleet` places them.
  bool stages_side_by_side = false;
};
FleetPtr make_fleet(const Shape& shape);

}  // namespace duelcast::test
