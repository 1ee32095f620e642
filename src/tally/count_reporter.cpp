#include "tally/count_reporter.h"

#include <algorithm>

#include "contracts/model/deadlines.h"
#include "runtime/node/complaints.h"
#include "tally/lane.h"
#include "tally/tally.h"

namespace duelcast {
namespace {

// The pause after a round grows with its size. That caps the cost of reporting however many battles and
// stage nodes there are, and a few hot battles are still answered within milliseconds.
constexpr Duration kPausePerMessage = 400us;
constexpr Duration kPausePerReport = 8us;
constexpr Duration kLongestPause = deadline::kReportBatch;
// So many waiting votes are worth an extra commit at the stage.
constexpr size_t kUrgentVotes = 2000;

// An empty group says something too: that the lane has no votes of the shard.
void add_all(tally::Counts& counts, const Lane& lane, std::span<const tally::Pair> pairs) {
  if (!lane.caught_up()) return;
  for (const tally::Pair& pair : pairs) {
    if (pair.lane != lane.id()) continue;
    std::string reports;
    lane.state().report_shard(
        pair.shard, [&](const LogId&, const LaneReport& report) { wire::Writer(reports).put(report); });
    counts.groups.push_back({{pair, 0, lane.applied()}, Bytes(std::move(reports))});
  }
}

}  // namespace

CountReporter::CountReporter(Node& node, const Tally& tally, const std::vector<std::unique_ptr<Lane>>& lanes)
    : Part(node),
      tally_(tally),
      lanes_(lanes),
      round_timer_(node, [this] { send_round(); }),
      heartbeat_timer_(node, [this] { send_heartbeats(); }),
      holdings_timer_(node, [this] { show_holdings(); }),
      reports_(node.metrics().counter("tally_reports_total", "Changed counts of a battle sent to a stage.")) {
  node.on<tally::Watch>([this](NodeId from, tally::Watch message) { watch(from, std::move(message)); });
  node.on<tally::Recount>([this](NodeId from, const tally::Recount& message) { recount(from, message); });
  node.on<tally::Confirm>([this](NodeId from, const tally::Confirm& message) { confirm(from, message); });
  holdings_timer_.set_in(kShowHoldings);
}

void CountReporter::wake(size_t votes) {
  votes_in_round_ += votes;
  round_timer_.set_by(std::max(node_.now(), next_round_));
}

void CountReporter::report_all(const Lane& lane) {
  for (const auto& [to, watcher] : watchers_) {
    tally::Counts counts{.leading = leading()};
    add_all(counts, lane, watcher.pairs);
    if (!counts.groups.empty()) node_.send(to, counts);
  }
}

Lane* CountReporter::find(const LogId& lane) const {
  return lane.log < lanes_.size() && lanes_[lane.log]->id() == lane ? lanes_[lane.log].get() : nullptr;
}

// There are two while a shard's old leader has not heard of the new one.
std::vector<NodeId> CountReporter::watchers_of(const tally::Pair& pair) const {
  std::vector<NodeId> nodes;
  for (const auto& [node, watcher] : watchers_) {
    if (std::ranges::binary_search(watcher.pairs, pair)) nodes.push_back(node);
  }
  return nodes;
}

void CountReporter::watch(NodeId from, tally::Watch watch) {
  std::ranges::sort(watch.pairs);
  Watcher& watcher = watchers_[from];
  // It may have handed a shard to a member that is cut off from this cell, which then has to complain.
  if (!std::ranges::includes(watch.pairs, watcher.pairs)) try_cell_of(node_, from);
  if (watch.pairs.empty()) return on_peer_reset(from);
  std::vector<tally::Pair> added;
  std::ranges::set_difference(watch.pairs, watcher.pairs, std::back_inserter(added));
  watcher = {std::move(watch.pairs), watcher.last_sent};

  tally::Counts counts{.leading = leading()};
  for (const auto& lane : lanes_) add_all(counts, *lane, added);
  node_.send(from, counts);
  heartbeat_timer_.set_by(node_.now() + tally::Counts::kHeartbeat);
}

void CountReporter::recount(NodeId from, const tally::Recount& recount) {
  const auto found = watchers_.find(from);
  if (found == watchers_.end()) return;
  Watcher& watcher = found->second;
  tally::Counts counts;
  for (const LogId& id : recount.lanes) {
    if (id.cell != node_.self().cell || id.log >= lanes_.size() || !lanes_[id.log]->caught_up()) continue;
    const Lane* lane = find(id);
    if (lane == nullptr) {
      counts.lost.push_back(id);
      continue;
    }
    if (std::exchange(watcher.recounted[id.log], lane->applied()) != lane->applied())
      add_all(counts, *lane, watcher.pairs);
    if (lane->follows()) counts.following.emplace_back(id, lane->leader());
  }
  if (!counts.groups.empty() || !counts.lost.empty() || !counts.following.empty()) node_.send(from, counts);
}

// A follower passes a stage's word on, since the stage may have no link to the leader.
void CountReporter::confirm(NodeId from, const tally::Confirm& confirm) {
  const Member* sender = node_.fleet().find(from);
  for (const tally::Confirm::Item& item : confirm.items) {
    Lane* lane = find(item.reach.pair.lane);
    if (lane == nullptr) continue;
    if (lane->leads()) {
      lane->take(item);
    } else if (sender != nullptr && sender->role == Role::stage) {
      const NodeId leader = lane->leader();
      if (leader != NodeId::none && leader != node_.id()) node_.send(leader, tally::Confirm{{item}});
    }
  }
}

// Gives the number of reports.
size_t CountReporter::report_changes(Lane& lane, std::map<NodeId, tally::Counts>& messages) {
  size_t count = 0;
  std::map<LogId, std::string> changes;
  const Headroom::Limits limits = tally_.limits();
  lane.state().take_changes([&](const LogId& shard, const LaneReport& report) {
    wire::Writer(changes[shard]).put(report);
    ++count;
    const auto cause = lane.outgrown({shard, report.serial}, limits);
    if (!cause) return;
    const tally::Outgrown outgrown{{shard, lane.id()}, report.serial, *cause};
    for (const NodeId node : watchers_of(outgrown.pair)) messages[node].outgrown.push_back(outgrown);
  });
  for (auto& [shard, reports] : changes) {
    const tally::Reach reach{{shard, lane.id()}, lane.held().await(shard, lane.applied()), lane.applied()};
    const tally::Counts::Group group{reach, Bytes(std::move(reports))};
    for (const NodeId node : watchers_of(reach.pair)) messages[node].groups.push_back(group);
  }
  lane.held().reported(lane.applied());
  return count;
}

void CountReporter::send_round() {
  std::map<NodeId, tally::Counts> messages;
  int64_t reports = 0;
  for (const auto& lane : lanes_) {
    if (lane->leads()) reports += static_cast<int64_t>(report_changes(*lane, messages));
  }
  const Time now = node_.now();
  const bool urgent = std::exchange(votes_in_round_, 0) >= kUrgentVotes;
  const std::vector<LogId> led = leading();
  for (auto& [to, counts] : messages) {
    watchers_[to].last_sent = now;
    counts.urgent = urgent;
    counts.leading = led;
    node_.send(to, counts);
  }
  reports_ += reports;
  next_round_ =
      now + std::min(kLongestPause, kPausePerMessage * std::ssize(messages) + kPausePerReport * reports);
}

void CountReporter::send_heartbeats() {
  const tally::Counts heartbeat{.leading = leading()};
  for (const auto& [to, watcher] : watchers_) {
    const bool idle = node_.now() - watcher.last_sent >= tally::Counts::kHeartbeat / 2;
    if (idle && !heartbeat.leading.empty() && node_.healthy(to)) node_.send(to, heartbeat);
  }
  if (!watchers_.empty()) heartbeat_timer_.set_in(tally::Counts::kHeartbeat);
}

// A shard that has retired its last battle in a lane watches it no more, so its whole cell is told.
void CountReporter::show_holdings() {
  holdings_timer_.set_in(kShowHoldings);
  for (const auto& lane : lanes_) {
    if (!lane->leads()) continue;
    for (const tally::Holdings& holdings : lane->state().holdings(lane->id())) {
      std::vector<NodeId> readers = watchers_of(holdings.pair);
      const Cell* cell = node_.fleet().find_cell(holdings.pair.shard.cell);
      if (readers.empty() && cell != nullptr) readers = cell->members;
      for (const NodeId reader : readers) {
        if (node_.healthy(reader)) node_.send(reader, holdings);
      }
    }
  }
}

std::vector<LogId> CountReporter::leading() const {
  std::vector<LogId> led;
  for (const auto& lane : lanes_) {
    if (lane->committing()) led.push_back(lane->id());
  }
  return led;
}

}  // namespace duelcast
