// What the parts of one node share: its world, its fleet, typed messages and timers. One thread only.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <boost/intrusive/list.hpp>

#include "base/prefetch.h"
#include "base/wire.h"
#include "runtime/node/cpu_load.h"
#include "runtime/node/fleet_format.h"
#include "runtime/node/metrics.h"
#include "runtime/node/world.h"

namespace duelcast {

class Node;

// Calls back once for each setting. It may be set, cancelled or destroyed at any time, also by its own
// callback if that touches nothing afterwards. Equal times fire in the order of setting.
class Timer
    : public boost::intrusive::list_base_hook<boost::intrusive::link_mode<boost::intrusive::auto_unlink>> {
 public:
  // One of thousands like it names its `owner`, and lies at the start of that.
  Timer(Node& node, std::function<void()> fire, const Prefetching* owner = nullptr)
      : node_(node), owner_(owner), fire_(std::move(fire)) {}
  Timer(const Timer&) = delete;
  Timer& operator=(const Timer&) = delete;

  // kNever cancels.
  void set(Time when);
  void set_in(Duration delay);
  // Like set, but keeps an earlier setting.
  void set_by(Time when);
  // Fires after the input that is ready now has been handled, which makes it the place to flush a batch.
  void set_soon();
  void cancel() { unlink(); }
  bool pending() const { return is_linked(); }

 private:
  friend class Node;
  Node& node_;
  const Prefetching* owner_;
  Time when_;
  std::function<void()> fire_;
};

// A long-lived piece of a node's logic. Constructing it signs it up for these events.
class Part {
 public:
  explicit Part(Node& node);
  Part(const Part&) = delete;
  Part& operator=(const Part&) = delete;
  virtual ~Part();

  // Node::healthy(peer) has changed.
  virtual void on_peer_health(NodeId /*peer*/) {}
  // A session has ended: messages either way may be lost, and the peer forgets this node's subscriptions.
  // Send again at once only if the peer is healthy. Otherwise wait for on_peer_health.
  virtual void on_peer_reset(NodeId /*peer*/) {}
  virtual void on_fleet_change() {}
  // The process stops soon: take no new work, and hand over what can be handed over.
  virtual void on_drain() {}
  virtual bool drained() const { return true; }
  // All parts are drained, and the process stops as soon as they are again.
  virtual void on_leave() {}
  // Empty if the part can do its job. Otherwise what it waits for, in words for an operator.
  virtual std::string waiting_for() const { return {}; }
  // Empty, or trouble that an operator should know of, though the node should keep its work.
  virtual std::string fault() const { return {}; }
  // How much of a battle's work is done here, in units of the role's own. 0 if none.
  virtual uint64_t load_of(const BattleId& /*battle*/) const { return 0; }
  // Adds that for all its battles, in one pass. A cell's member does not, as its work goes by shard.
  using Loads = absl::flat_hash_map<BattleId, uint64_t>;
  virtual void add_loads(Loads& /*loads*/) const {}

 protected:
  Node& node_;
};

// A message between nodes is a struct with a `static constexpr uint16_t kType`. The hundreds tell its owner:
// 0 node, 1 log, 2 stage, 3 tally, 4 delivery, 5 edge.
template <class Message>
Bytes pack(const Message& message, FleetFormat format = {}) {
  return Bytes(wire::encode_in(format.number, format.stamp(Message::kType), message));
}

class Node {
 public:
  Node(World& world, FleetPtr fleet, NodeId id);

  NodeId id() const { return id_; }
  // References into the fleet last until the next on_fleet_change.
  const Fleet& fleet() const { return *fleet_; }
  const Member& self() const { return *fleet_->find(id_); }
  const Settings& settings() const { return fleet_->settings(); }
  World& world() const { return world_; }
  Time now() const { return world_.now(); }
  bool healthy(NodeId peer) const { return world_.healthy(peer); }
  // Whether it suspects itself or the network. It should then move no work off a peer that is healthy.
  bool in_doubt() const { return hearing_.in_doubt(now()); }
  Hearing& hearing() { return hearing_; }
  // How long the event loop has worked, or waited for a core.
  Duration busy() const { return busy_; }
  // The part of that which went to timers. They send, so it follows the work that the node has taken on, and
  // not what others ask of it.
  Duration busy_on_timers() const { return busy_on_timers_; }
  const CpuLoad& cpu() const { return cpu_; }
  Metrics& metrics() { return metrics_; }

  // What it writes to its peers and its disk. It never falls. Whatever a format adds waits until it is here.
  Format format() const { return format_.number; }
  FleetFormat fleet_format() const { return format_; }
  // The fleet has been finalized with that format.
  void raise_format(Format format);
  // Hears of a format that this program lacks. The node is of no more use then.
  std::function<void(Format)> on_outdated = [](Format) {};

  template <class Message>
  Bytes pack(const Message& message) const {
    return duelcast::pack(message, format_);
  }
  template <class Message>
  void send(NodeId to, const Message& message) {
    world_.send(to, pack(message));
  }

  // Names the one handler of a message type: handler(NodeId from, Message message).
  template <class Message, class Handler>
  void on(Handler handler) {
    static_assert((Message::kType & FleetFormat::kTypeBits) == 0);
    const auto unpack = [handler](NodeId from, wire::Reader& reader) {
      handler(from, reader.get<Message>());
    };
    invariant(handlers_.emplace(Message::kType, unpack).second, "a message type has one handler");
  }

  // The rest is called by the world.

  // Skips unknown types. Throws Refusal for a malformed message.
  void receive(NodeId from, const Bytes& message);
  // Fires the timers that are due, and returns next_timer().
  Time run_timers();
  Time next_timer();
  void add_busy(Duration turn, Duration on_timers = 0us) {
    busy_ += turn;
    busy_on_timers_ += on_timers;
  }
  // See CpuLoad::note_denied.
  void note_denied(Duration span) { cpu_.note_denied(now(), span); }
  void peer_health_changed(NodeId peer);
  void peer_reset(NodeId peer);
  // The new fleet must still list this node.
  void change_fleet(FleetPtr fleet);
  std::span<Part* const> parts() const { return parts_; }
  // The first of that kind, or null.
  template <class Kind>
  Kind* part() const {
    for (Part* each : parts()) {
      if (auto* found = dynamic_cast<Kind*>(each)) return found;
    }
    return nullptr;
  }

 private:
  friend class Part;
  friend class Timer;
  using Timers = boost::intrusive::list<Timer, boost::intrusive::constant_time_size<false>>;

  struct Recent {
    Time when = kNever;
    Timers* timers = nullptr;
  };

  Recent& recent(Time when);
  void prefetch_due(Time now) const;

  World& world_;
  FleetPtr fleet_;
  NodeId id_;
  FleetFormat format_;
  Metrics metrics_;
  Hearing hearing_;
  Duration busy_{};
  Duration busy_on_timers_{};
  CpuLoad cpu_;
  std::vector<Part*> parts_;
  absl::flat_hash_map<uint16_t, std::function<void(NodeId, wire::Reader&)>> handlers_;
  // Viewers' timers share a few hundred times, so setting one touches little memory. A list that has become
  // empty stays until it is the first. Each is boxed, since moving it would write to two timers.
  absl::btree_map<Time, std::unique_ptr<Timers>> timers_;
  // By a hash of their times. Viewers that are served together go on together, and the search is slow.
  std::array<Recent, 32> recent_;
};

}  // namespace duelcast
