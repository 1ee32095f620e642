#include "support/sim.h"

#include <algorithm>

#include "node/link_use.h"

namespace duelcast::test {
namespace {

constexpr Duration kProbePeriod = 50ms;

// One connection. It is closed as soon as either side gives it up; the other side learns that later.
struct Connection {
  bool closed = false;
  // In flight, by sender.
  std::map<NodeId, std::deque<Bytes>> flying;
};

}  // namespace

// One life of one node.
class Sim::Process : public World, public std::enable_shared_from_this<Process> {
 public:
  Process(Sim& sim, NodeId id) : sim_(sim), id_(id), clock_(sim.clocks_[id]), node_(*this, sim.fleet_, id) {}

  Time now() override {
    stir();
    return clock_.monotonic(sim_.now_);
  }
  WallMs wall_ms() override { return sim_.wall_ms() + clock_.wall_error(sim_.now_) / 1ms; }
  uint64_t random() override { return sim_.rng_(); }
  bool healthy(NodeId peer) override { return links_[peer].healthy; }

  size_t queued(NodeId to) override {
    size_t bytes = 0;
    if (const auto& connection = links_[to].connection; connection && !reaches(to)) {
      for (const Bytes& message : connection->flying[id_]) bytes += message.size();
    }
    return bytes;
  }

  void send(NodeId to, Bytes message) override {
    if (!alive_) return;
    if (sim_.tap) sim_.tap(id_, to, message);
    Link& link = wake(to);
    link.use.sent(message, now(), link.connection != nullptr);
    link.last_sent = now();
    if (!link.connection) link.connection = connect(to);
    link.connection->flying[id_].push_back(std::move(message));
    link.last_arrival = std::max(link.last_arrival, sim_.now_ + sim_.latency(id_, to));
    sim_.after(link.last_arrival - sim_.now_, [&sim = sim_, from = id_, to, connection = link.connection] {
      arrive(sim, from, to, connection);
    });
  }

  void work(Workers workers, std::function<void()> job, std::function<void()> done) override {
    Time& free_at = workers_free_at_[static_cast<size_t>(workers)];
    const Time start = std::max(free_at, sim_.now_);
    free_at = start + sim_.work_time(id_, workers);
    // A crash can fall between a job and its completion.
    later(start + (free_at - start) / 2 - sim_.now_, std::move(job));
    later(free_at - sim_.now_, std::move(done));
  }

  void later(Duration delay, std::function<void()> action) {
    sim_.after(delay, [weak = weak_from_this(), action = std::move(action)]() mutable {
      if (const auto self = weak.lock(); self && self->alive_) self->run(std::move(action));
    });
  }

  // Its timers may have changed.
  void stir() {
    if (!std::exchange(stirred_, true)) sim_.stirred_.push_back(id_);
  }

  void set_paused(bool paused) {
    stir();
    paused_ = paused;
    if (paused) return;
    clock_.resume(sim_.now_);
    for (auto& [peer, link] : links_) link.last_heard = now();
    while (!paused_ && alive_ && !deferred_.empty()) {
      const auto action = std::move(deferred_.front());
      deferred_.pop_front();
      action();
    }
  }

  void die(bool silently) {
    stir();
    alive_ = false;
    silent_ = silently;
    clock_.resume(sim_.now_);
    deferred_.clear();
    for (auto& [peer, link] : links_) {
      if (link.connection) close(peer, link, !silently);
    }
    logic_.reset();
  }

  void break_session(NodeId peer) {
    later(0us, [this, peer] { reset(peer); });
  }

  // Stands in for heartbeats and redialling, and delivers what a healed path held up.
  void probe() {
    stir();
    for (auto& [peer, link] : links_) {
      if (peer != id_ && link.healthy && link.use.idle(now()) && now() >= link.use.closes_at()) reset(peer);
      if (link.healthy && !link.connection && !link.use.in_use(now())) continue;
      const bool pinged = ping_if_due(peer, link);
      if (reaches(peer)) {
        link.last_heard = now();
        Process& other = *sim_.find(peer);
        if (link.connection && link.connection->closed) reset(peer);
        if (pinged && link.connection && !other.links_[id_].use.in_use(now())) sim_.tap_pings(peer, id_);
        if (pinged || peer == id_) link.use.heard();
        set_health(peer, true);
        for (; link.held_up > 0 && link.connection; --link.held_up) other.take(id_, link.connection);
      } else if (link.use.in_use(now()) || !link.healthy) {
        if (now() - link.last_heard > kLinkReset) reset(peer);
        if (now() - link.last_heard > kLinkSilence) set_health(peer, false);
      }
    }
  }

 private:
  friend class Sim;

  struct Link {
    std::shared_ptr<Connection> connection;
    bool healthy = true;
    size_t held_up = 0;
    LinkUse use;
    Time last_heard;
    Time last_sent;
    Time last_arrival;
  };

  bool ping_if_due(NodeId peer, Link& link) {
    if (peer == id_ || (link.healthy && !link.use.in_use(now()))) return false;
    if (now() - link.last_sent < (link.connection ? 2 : 4) * kProbePeriod - 10ms) return false;
    link.last_sent = now();
    sim_.tap_pings(id_, peer);
    return true;
  }

  void run(std::function<void()> action) {
    stir();
    if (paused_) {
      deferred_.push_back(std::move(action));
    } else {
      action();
    }
  }

  Link& wake(NodeId peer) {
    Link& link = links_[peer];
    if (!link.use.in_use(now()) && link.healthy) link.last_heard = now();
    return link;
  }

  bool open_path(NodeId from, NodeId to) const {
    return !sim_.isolated_.contains(from) && !sim_.isolated_.contains(to) &&
           !sim_.blocked_.contains({from, to});
  }

  bool reaches(NodeId peer) const {
    const Process* other = sim_.find(peer);
    return other != nullptr && other->alive_ && !other->paused_ && open_path(id_, peer) &&
           open_path(peer, id_);
  }

  // Two nodes that dial each other at once share one connection.
  std::shared_ptr<Connection> connect(NodeId peer) {
    if (Process* other = sim_.find(peer); other != nullptr && other->alive_) {
      const auto& theirs = other->links_[id_].connection;
      if (theirs && !theirs->closed) return theirs;
    }
    return std::make_shared<Connection>();
  }

  static void arrive(Sim& sim, NodeId from, NodeId to, const std::shared_ptr<Connection>& connection) {
    Process* sender = sim.find(from);
    Process* receiver = sim.find(to);
    Link& link = sender->links_[to];
    const bool current = sender->alive_ && link.connection == connection;
    const bool listening = receiver != nullptr && receiver->alive_;
    const bool vanished = receiver != nullptr && !receiver->alive_ && receiver->silent_;
    if (!sender->open_path(from, to) || vanished) {
      if (current) ++link.held_up;
    } else if (listening) {
      receiver->take(from, connection);
    } else if (current) {
      sender->notice_closed(to, connection);
    }
  }

  // Receives the oldest message in flight, so order holds whichever event brings it.
  void take(NodeId from, const std::shared_ptr<Connection>& connection) {
    run([this, from, connection] {
      if (links_[from].connection != connection) {
        if (connection->closed) return;
        reset(from);
        // The reset's handlers may have joined this connection already.
        links_[from].connection = connection;
        links_[from].use.opened(now());
      }
      auto& flying = connection->flying[from];
      const Bytes message = std::move(flying.front());
      flying.pop_front();
      Link& link = links_[from];
      link.last_heard = now();
      link.use.heard();
      link.use.received(message, now());
      set_health(from, true);
      node_.receive(from, message);
    });
  }

  void notice_closed(NodeId peer, const std::shared_ptr<Connection>& connection) {
    later(sim_.latency(peer, id_), [this, peer, connection] {
      if (links_[peer].connection == connection) reset(peer);
    });
  }

  void close(NodeId peer, Link& link, bool tell) {
    link.connection->closed = true;
    Process* other = sim_.find(peer);
    if (tell && other != nullptr && other->alive_ && open_path(id_, peer)) {
      other->notice_closed(id_, link.connection);
    }
    link.connection.reset();
    link.held_up = 0;
  }

  void reset(NodeId peer) {
    Link& link = links_[peer];
    if (!link.connection) return;
    close(peer, link, true);
    link.last_heard = now();
    if (link.healthy && link.use.idle(now())) return node_.peer_reset(peer);
    link.use.heard();
    const bool was_healthy = std::exchange(link.healthy, false);
    node_.peer_reset(peer);
    if (was_healthy) node_.peer_health_changed(peer);
  }

  void set_health(NodeId peer, bool healthy) {
    if (std::exchange(links_[peer].healthy, healthy) != healthy) node_.peer_health_changed(peer);
  }

  Sim& sim_;
  NodeId id_;
  SimClock& clock_;
  Node node_;
  std::shared_ptr<void> logic_;
  bool alive_ = true;
  bool silent_ = false;
  bool paused_ = false;
  bool stirred_ = false;
  std::map<NodeId, Link> links_;
  std::array<Time, 3> workers_free_at_{};
  std::deque<std::function<void()>> deferred_;
};

Sim::Sim(FleetPtr fleet, uint64_t seed) : fleet_(std::move(fleet)), rng_(seed) {
  latency = [this](NodeId, NodeId) { return between(100us, 1ms); };
  work_time = [this](NodeId, Workers workers) {
    return workers == Workers::mixing ? between(20us, 200us) : between(200us, 3ms);
  };
  probe();
}

Sim::~Sim() {
  for (auto& [id, process] : processes_) crash(id, true);
}

void Sim::probe() {
  for (auto& [id, process] : processes_) {
    if (process->alive_ && !process->paused_) process->probe();
  }
  after(kProbePeriod, [this] { probe(); });
}

void Sim::start(NodeId id, const Boot& boot) {
  invariant(!running(id), "a node is started while it is down");
  const auto process = processes_[id] = std::make_shared<Process>(*this, id);
  process->logic_ = boot(process->node_);
  process->stir();
  on_fault(id);
}

void Sim::crash(NodeId id, bool silently) {
  if (running(id)) find(id)->die(silently);
  on_fault(id);
}

void Sim::pause(NodeId id, bool paused) {
  if (running(id)) find(id)->set_paused(paused);
  on_fault(id);
}

void Sim::pause_vm(NodeId id, bool paused) {
  if (paused && running(id)) clocks_[id].stop(now_);
  pause(id, paused);
}

void Sim::block(NodeId from, NodeId to, bool blocked) {
  if (blocked) {
    blocked_.emplace(from, to);
  } else {
    blocked_.erase({from, to});
  }
  for (const NodeId id : {from, to}) on_fault(id);
}

void Sim::isolate(NodeId id, bool isolated) {
  if (isolated) {
    isolated_.insert(id);
  } else {
    isolated_.erase(id);
  }
  on_fault(id);
}

void Sim::break_session(NodeId a, NodeId b) {
  if (running(a)) find(a)->break_session(b);
  for (const NodeId id : {a, b}) on_fault(id);
}

void Sim::step_wall_clock(NodeId id, std::chrono::milliseconds step) { clocks_[id].step_wall(step); }

void Sim::slew_clock(NodeId id, Duration by, int one_in) {
  invariant(one_in >= 2, "a slewed clock runs at half speed or more");
  clocks_[id].slew(now_, by, one_in);
  if (running(id)) find(id)->stir();
}

void Sim::change_fleet(FleetPtr fleet) {
  fleet_ = std::move(fleet);
  for (auto& [id, process] : processes_) {
    if (running(id)) process->run([&node = process->node_, fleet = fleet_] { node.change_fleet(fleet); });
  }
}

bool Sim::running(NodeId id) const { return find(id) != nullptr && find(id)->alive_; }

bool Sim::paused(NodeId id) const { return running(id) && find(id)->paused_; }

bool Sim::failing(NodeId id) const {
  const auto ends_here = [id](const auto& link) { return link.first == id || link.second == id; };
  return !running(id) || paused(id) || isolated_.contains(id) || std::ranges::any_of(blocked_, ends_here);
}

Node& Sim::node(NodeId id) {
  invariant(running(id), "only a running node can be looked at");
  find(id)->stir();
  return find(id)->node_;
}

size_t Sim::open_links(NodeId id) const {
  return std::ranges::count_if(find(id)->links_,
                               [id](const auto& link) { return link.first != id && link.second.connection; });
}

WallMs Sim::wall_ms() const { return 1'800'000'000'000 + now_.time_since_epoch() / 1ms; }

Duration Sim::between(Duration low, Duration high) {
  return low + Duration(rng_() % ((high - low).count() + 1));
}

void Sim::after(Duration delay, std::function<void()> action) {
  events_.push_back({now_ + std::max(delay, 0us), next_order_++, std::move(action)});
  std::push_heap(events_.begin(), events_.end());
}

void Sim::after(Duration delay, NodeId id, std::function<void()> action) {
  if (running(id)) find(id)->later(delay, std::move(action));
}

void Sim::run_for(Duration span) {
  const Time limit = now_ + span;
  while (step(limit)) {
  }
}

bool Sim::run_until(const std::function<bool()>& condition, Duration limit) {
  const Time end = now_ + limit;
  while (!condition()) {
    if (!step(end)) return false;
  }
  return true;
}

Sim::Process* Sim::find(NodeId id) const {
  const auto found = processes_.find(id);
  return found == processes_.end() ? nullptr : found->second.get();
}

// Asking every node before each event would be too slow for a large fleet.
void Sim::review_alarms() {
  for (const NodeId id : stirred_) {
    Process& process = *find(id);
    process.stirred_ = false;
    const Time due = process.alive_ && !process.paused_ ? process.clock_.when(process.node_.next_timer(), now_) : kNever;
    const Time noted = std::exchange(alarm_of_[id], due);
    if (noted == due) continue;
    alarms_.erase({noted, id});
    alarms_.emplace(due, id);
  }
  stirred_.clear();
}

// Does the earliest thing that is due by `limit`. Input goes before timers of the same moment.
bool Sim::step(Time limit) {
  review_alarms();
  Process* waking = nullptr;
  Time when = events_.front().when;
  if (!alarms_.empty() && std::max(alarms_.begin()->first, now_) < when) {
    waking = find(alarms_.begin()->second);
    when = std::max(alarms_.begin()->first, now_);
  }
  now_ = std::min(when, limit);
  if (when > limit) return false;
  if (waking != nullptr) {
    waking->stir();
    waking->node_.run_timers();
  } else {
    std::pop_heap(events_.begin(), events_.end());
    const auto action = std::move(events_.back().action);
    events_.pop_back();
    action();
  }
  return true;
}

}  // namespace duelcast::test
