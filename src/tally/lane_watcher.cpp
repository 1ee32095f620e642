#include "tally/lane_watcher.h"

#include <algorithm>

#include "tally/count_reporter.h"

namespace duelcast {
namespace {

constexpr Duration kFreshFor = 5 * CountReporter::kHeartbeat / 2;
constexpr Duration kWatchTick = 100ms;
constexpr Duration kRepeatSeals = 300ms;

// The lanes of a tally cell. None until it is known to be founded.
std::vector<LogId> lanes_of(const Cell& cell, Leaders& leaders) {
  std::vector<LogId> lanes;
  const Epoch epoch = cell.role == Role::tally ? leaders.epoch(cell.number) : 0;
  for (LogNumber log = 0; epoch != 0 && log < cell.logs; ++log) lanes.push_back({epoch, cell.number, log});
  return lanes;
}

}  // namespace

LaneWatcher::LaneWatcher(Node& node, Leaders& leaders, Reported reported)
    : Part(node),
      leaders_(leaders),
      reported_(std::move(reported)),
      confirm_timer_(node, [this] { confirm(); }),
      flush_timer_(node, [this] { flush(); }),
      tick_timer_(node, [this] { tick(); }) {
  node.on<tally::Counts>([this](NodeId from, const tally::Counts& counts) { take(from, counts); });
  leaders.listen([this](CellNumber) { flush_timer_.set_soon(); });
  node.metrics().gauge("stage_open_seals", "Seals that a lane has yet to report.", [this] {
    size_t open = 0;
    for (const auto& [lane, sealing] : sealing_) open += sealing.polls.size();
    return open;
  });
  tick_timer_.set_soon();
}

void LaneWatcher::watch(const LogId& shard) {
  if (!shards_.try_emplace(shard, watch_number_ + 1).second) return;
  announce_shards();
}

void LaneWatcher::unwatch(const LogId& shard) {
  if (shards_.erase(shard) == 0) return;
  for (auto& [lane, sealing] : sealing_) {
    absl::erase_if(sealing.polls, [&](const Poll& poll) { return poll.shard == shard; });
  }
  announce_shards();
}

tally::Watch LaneWatcher::current_watch() const {
  tally::Watch watch{watch_number_};
  for (const auto& [shard, added] : shards_) watch.shards.push_back(shard);
  return watch;
}

// Every change is sent, so that a shard that is dropped and watched again gets all its counts again.
void LaneWatcher::announce_shards() {
  ++watch_number_;
  const tally::Watch watch = current_watch();
  for (const NodeId member : told_) node_.send(member, watch);
  send_watches();
}

bool LaneWatcher::fresh(const LogId& lane) const { return heard_within(lane, kFreshFor); }

bool LaneWatcher::heard_within(const LogId& lane, Duration span) const {
  const auto heard = heard_.find(lane);
  return heard != heard_.end() && node_.now() - heard->second < span;
}

std::vector<LogId> LaneWatcher::pick_lanes() {
  // By how unfit they are. A cell is sick when no lane has a leader, which one election does not cause.
  std::map<int, std::vector<std::vector<LogId>>> cells;
  for (const auto& [number, cell] : node_.fleet().cells()) {
    std::vector<LogId> lanes = lanes_of(cell, leaders_);
    if (lanes.empty()) continue;
    const bool sick =
        std::ranges::all_of(lanes, [&](auto lane) { return leaders_.leader(lane) == NodeId::none; });
    std::ranges::rotate(lanes, lanes.begin() + static_cast<ptrdiff_t>(node_.world().random() % lanes.size()));
    cells[(sick ? 2 : 0) + (cell.draining ? 1 : 0)].push_back(std::move(lanes));
  }
  if (cells.empty()) return {};

  // Deals from the best cells in turn, until there are enough or none are left.
  auto& best = cells.begin()->second;
  std::vector<LogId> picked;
  size_t turn = node_.world().random() % best.size();
  while (!best.empty() && picked.size() < std::max(1U, node_.settings().lanes_per_battle)) {
    std::vector<LogId>& lanes = best[turn++ % best.size()];
    picked.push_back(lanes.back());
    lanes.pop_back();
    std::erase(best, std::vector<LogId>());
  }
  return picked;
}

void LaneWatcher::seal(const Ballot& ballot) {
  for (const LogId& lane : ballot.lanes) {
    Sealing& sealing = sealing_[lane];
    if (sealing.polls.empty()) sealing = {{}, leaders_.leader(lane), node_.now()};
    if (sealing.polls.insert(ballot.poll).second) orders_[lane].seal.push_back(ballot.poll);
  }
  flush_timer_.set_soon();
}

void LaneWatcher::expire(const Ballot& ballot) {
  for (const LogId& lane : ballot.lanes) orders_[lane].expire.push_back(ballot.poll);
  flush_timer_.set_soon();
}

void LaneWatcher::forget_below(const LogId& shard, uint64_t serial) {
  for (const auto& [number, cell] : node_.fleet().cells()) {
    for (const LogId& lane : lanes_of(cell, leaders_)) orders_[lane].forget_below.push_back({shard, serial});
  }
  flush_timer_.set_soon();
}

void LaneWatcher::take(NodeId from, const tally::Counts& counts) {
  for (const LogId& lane : counts.leading) heard_[lane] = node_.now();
  for (const tally::Counts::Group& group : counts.groups) {
    const tally::Reach& reach = group.reach;
    const auto shard = shards_.find(reach.shard);
    if (shard == shards_.end()) continue;
    const auto sealing = sealing_.find(reach.lane);
    for_each_report(group.reports, [&](const LaneReport& report) {
      if (report.state == LaneReport::State::open || sealing == sealing_.end()) return;
      sealing->second.polls.erase({reach.shard, report.serial});
    });
    // Changes that were meant for an earlier spell of leading build on counts that may never have committed.
    const bool whole = counts.watch >= shard->second;
    reported_(group, counts.urgent, [this, from, reach, whole] {
      if (!whole) return;
      confirms_[from].reaches.push_back(reach);
      confirm_timer_.set_soon();
    });
  }
}

void LaneWatcher::confirm() {
  for (const auto& [member, confirm] : std::exchange(confirms_, {})) node_.send(member, confirm);
}

void LaneWatcher::flush() {
  send_watches();
  repeat_seals();
  for (auto& [lane, orders] : std::exchange(orders_, {})) {
    const NodeId leader = leaders_.leader(lane);
    if (leader != NodeId::none) node_.send(leader, tally::Orders{lane, std::move(orders)});
  }
}

void LaneWatcher::send_watches() {
  if (shards_.empty()) return;
  for (const NodeId member : node_.fleet().with_role(Role::tally)) {
    if (node_.healthy(member) && told_.insert(member).second) {
      node_.send(member, current_watch());
    }
  }
}

void LaneWatcher::repeat_seals() {
  absl::erase_if(sealing_, [](const auto& entry) { return entry.second.polls.empty(); });
  for (auto& [lane, sealing] : sealing_) {
    const NodeId leader = leaders_.leader(lane);
    if (leader == sealing.asked && node_.now() - sealing.asked_at < kRepeatSeals) continue;
    sealing.asked = leader;
    sealing.asked_at = node_.now();
    orders_[lane].seal.assign(sealing.polls.begin(), sealing.polls.end());
  }
}

// A leader that this node cannot hear may be holding answers. Its followers know the counts too.
void LaneWatcher::recount_silent_lanes() {
  for (const auto& [number, cell] : node_.fleet().cells()) {
    tally::Recount recount;
    for (const LogId& lane : lanes_of(cell, leaders_)) {
      if (!heard_within(lane, World::kLinkSilence)) recount.lanes.push_back(lane.log);
    }
    if (recount.lanes.empty() || shards_.empty()) continue;
    for (const NodeId member : cell.members) {
      if (node_.healthy(member)) node_.send(member, recount);
    }
  }
}

void LaneWatcher::tick() {
  flush();
  recount_silent_lanes();
  absl::erase_if(heard_, [this](const auto& entry) { return node_.now() - entry.second >= kFreshFor; });
  tick_timer_.set_in(kWatchTick);
}

void LaneWatcher::on_peer_health(NodeId /*peer*/) { flush_timer_.set_soon(); }

void LaneWatcher::on_peer_reset(NodeId peer) {
  if (told_.erase(peer) > 0) flush_timer_.set_soon();
}

void LaneWatcher::on_fleet_change() { flush_timer_.set_soon(); }

}  // namespace duelcast
