#include "support/sim.h"

#include <algorithm>

#include "support/sim_process.h"

namespace duelcast::test {

Sim::Sim(FleetPtr fleet, uint64_t seed) : fleet_(std::move(fleet)), rng_(seed) {
  latency = [this](NodeId, NodeId) { return between(100us, 1ms); };
  work_time = [this](NodeId, Workers workers) {
    return workers == Workers::mixing ? between(20us, 200us) : between(200us, 3ms);
  };
}

Sim::~Sim() {
  for (auto& [id, process] : processes_) crash(id, true);
  for (const auto& process : aside_) process->die(true);
}

void Sim::start(NodeId id, const Boot& boot) {
  invariant(!running(id), "a node is started while it is down");
  const auto process = processes_[id] = std::make_shared<SimProcess>(*this, id);
  process->logic_ = boot(process->node_);
  process->stir();
  on_fault(id);
}

void Sim::crash(NodeId id, bool silently) {
  before_crash(id);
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

void Sim::halt_vm(NodeId id, bool halted) {
  clocks_[id].halt(now_, halted);
  pause(id, halted);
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
  after(0us, a, [this, a, b] { find(a)->links_.link(b).end_session("a test has broken it"); });
  for (const NodeId id : {a, b}) on_fault(id);
}

void Sim::step_wall_clock(NodeId id, std::chrono::milliseconds step) { clocks_[id].step_wall(step); }

void Sim::slew_clock(NodeId id, Duration by, int one_in) { clocks_[id].slew(now_, by, one_in); }

void Sim::change_fleet(FleetPtr fleet, const std::vector<NodeId>& untold) {
  std::map<NodeId, FleetPtr> stale;
  for (const NodeId id : untold) stale[id] = file_of(id);
  std::map<NodeId, bool> failed;
  for (const auto& [id, process] : processes_) failed[id] = failing(id);
  stale_files_ = std::move(stale);
  fleet_ = std::move(fleet);
  for (auto& [id, process] : processes_) {
    if (running(id) && !stale_files_.contains(id))
      process->run([&changed = *process, fleet = fleet_] { changed.change_fleet(fleet); });
    if (failed[id] != failing(id)) on_fault(id);
  }
}

const FleetPtr& Sim::file_of(NodeId id) const {
  const auto stale = stale_files_.find(id);
  return stale == stale_files_.end() ? fleet_ : stale->second;
}

bool Sim::knows_address(NodeId id, NodeId other) const {
  if (!stale_files_.contains(id)) return true;
  const Member* known = file_of(id)->find(other);
  const Member* real = fleet_->find(other);
  return known != nullptr && real != nullptr && known->address == real->address;
}

// A process that has vanished stands in for it.
SimProcess* Sim::set_aside(NodeId id) {
  if (!running(id)) return nullptr;
  SimProcess& process = *aside_.emplace_back(processes_[id]);
  process.set_paused(true);
  process.links_.close_all(false);
  processes_[id] = std::make_shared<SimProcess>(*this, id);
  crash(id, true);
  return &process;
}

void Sim::bring_back(NodeId id, SimProcess* process) {
  invariant(!running(id), "a process returns while its node is down");
  processes_[id] = process->shared_from_this();
  std::erase(aside_, processes_[id]);
  process->stirred_ = false;
  process->change_fleet(file_of(id));
  process->set_paused(false);
  process->links_.end_sessions();
  on_fault(id);
}

void Sim::charge(NodeId id, size_t bytes) { find(id)->charge(bytes, /*for_client=*/true); }

void Sim::stall(NodeId id, Duration span) {
  find(id)->occupy(span);
  find(id)->stalled_ += span;
  after(0us, id, [this, id, span] { node(id).note_denied(span); });
}

bool Sim::running(NodeId id) const { return find(id) != nullptr && find(id)->alive_; }

bool Sim::paused(NodeId id) const { return running(id) && find(id)->paused_; }

bool Sim::failing(NodeId id) const {
  const auto ends_here = [id](const auto& link) { return link.first == id || link.second == id; };
  return !running(id) || paused(id) || isolated_.contains(id) || find(id)->links_.dark() ||
         std::ranges::any_of(blocked_, ends_here) ||
         std::ranges::any_of(stale_files_, [&](const auto& file) { return !knows_address(file.first, id); });
}

Node& Sim::node(NodeId id) {
  invariant(running(id), "only a running node can be looked at");
  find(id)->stir();
  return find(id)->node_;
}

size_t Sim::open_links(NodeId id) const { return running(id) ? find(id)->links_.open_links() : 0; }

size_t Sim::open_links() const {
  size_t links = 0;
  for (const auto& [id, process] : processes_) links += open_links(id);
  return links;
}

bool Sim::open_path(NodeId from, NodeId to) const {
  return !isolated_.contains(from) && !isolated_.contains(to) && !blocked_.contains({from, to}) &&
         knows_address(from, to) && knows_address(to, from);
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

SimProcess* Sim::find(NodeId id) const {
  const auto found = processes_.find(id);
  return found == processes_.end() ? nullptr : found->second.get();
}

// Asking every node before each event would be too slow for a large fleet.
void Sim::review_alarms() {
  // NOLINTNEXTLINE(modernize-loop-convert): a flush can stir further nodes.
  for (size_t i = 0; i < stirred_.size(); ++i) {
    const NodeId id = stirred_[i];
    SimProcess& process = *find(id);
    const Time due = process.settle();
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
  SimProcess* waking = nullptr;
  Time when = events_.empty() ? kNever : events_.front().when;
  if (!alarms_.empty() && std::max(alarms_.begin()->first, now_) < when) {
    waking = find(alarms_.begin()->second);
    when = std::max(alarms_.begin()->first, now_);
  }
  now_ = std::min(when, limit);
  if (when > limit) return false;
  if (waking != nullptr) {
    waking->take_turn();
  } else {
    std::pop_heap(events_.begin(), events_.end());
    const auto action = std::move(events_.back().action);
    events_.pop_back();
    action();
  }
  return true;
}

}  // namespace duelcast::test
