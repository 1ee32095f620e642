#include "tally/count_reporter.h"

#include <algorithm>

#include "tally/lane.h"

namespace duelcast {
namespace {

// The pause after a round grows with its size. That caps the cost of reporting however many battles and
// stage nodes there are, and a few hot battles are still answered within milliseconds.
constexpr Duration kPausePerMessage = 400us;
constexpr Duration kPausePerReport = 8us;
constexpr Duration kLongestPause = 80ms;
// So many waiting votes are worth an extra commit at the stage.
constexpr size_t kUrgentVotes = 2000;

void add_all(tally::Counts& counts, const Lane& lane, std::span<const LogId> shards) {
  if (!lane.caught_up()) return;
  for (const LogId& shard : shards) {
    std::string reports;
    lane.state().report_shard(
        shard, [&](const LogId&, const LaneReport& report) { wire::Writer(reports).put(report); });
    if (!reports.empty())
      counts.groups.push_back({{shard, lane.id(), lane.applied()}, Bytes(std::move(reports))});
  }
}

}  // namespace

CountReporter::CountReporter(Node& node, const std::vector<std::unique_ptr<Lane>>& lanes)
    : Part(node),
      lanes_(lanes),
      round_timer_(node, [this] { send_round(); }),
      heartbeat_timer_(node, [this] { send_heartbeats(); }),
      reports_(node.metrics().counter("tally_reports_total", "Changed counts of a battle sent to a stage.")) {
  node.on<tally::Watch>([this](NodeId from, tally::Watch message) { watch(from, std::move(message)); });
  node.on<tally::Recount>([this](NodeId from, const tally::Recount& message) { recount(from, message); });
  node.on<tally::Confirm>([this](NodeId from, const tally::Confirm& message) { confirm(from, message); });
}

void CountReporter::wake(size_t votes) {
  votes_in_round_ += votes;
  round_timer_.set_by(std::max(node_.now(), next_round_));
}

void CountReporter::watch(NodeId from, tally::Watch watch) {
  if (watch.shards.empty()) return on_peer_reset(from);
  std::ranges::sort(watch.shards);
  Watcher& watcher = watchers_[from];
  std::vector<LogId> added;
  std::ranges::set_difference(watch.shards, watcher.watch.shards, std::back_inserter(added));
  watcher = {std::move(watch), watcher.last_sent};

  tally::Counts counts{.watch = watcher.watch.number, .leading = leading()};
  for (const auto& lane : lanes_) add_all(counts, *lane, added);
  node_.send(from, counts);
  heartbeat_timer_.set_by(node_.now() + kHeartbeat);
}

void CountReporter::recount(NodeId from, const tally::Recount& recount) {
  const auto found = watchers_.find(from);
  if (found == watchers_.end()) return;
  Watcher& watcher = found->second;
  tally::Counts counts{.watch = watcher.watch.number};
  for (const LogNumber number : recount.lanes) {
    if (number >= lanes_.size() || !lanes_[number]->caught_up()) continue;
    const Lane& lane = *lanes_[number];
    if (std::exchange(watcher.recounted[number], lane.applied()) != lane.applied()) {
      add_all(counts, lane, watcher.watch.shards);
    }
  }
  if (!counts.groups.empty()) node_.send(from, counts);
}

// A follower passes a stage's word on, since the stage may have no link to the leader.
void CountReporter::confirm(NodeId from, const tally::Confirm& confirm) {
  const Member* sender = node_.fleet().find(from);
  for (const tally::Reach& reach : confirm.reaches) {
    if (reach.lane.log >= lanes_.size() || reach.lane != lanes_[reach.lane.log]->id()) continue;
    Lane& lane = *lanes_[reach.lane.log];
    if (lane.leads()) {
      lane.held().confirm(reach.shard, reach.index);
    } else if (sender != nullptr && sender->role == Role::stage) {
      const NodeId leader = lane.leader();
      if (leader != NodeId::none && leader != node_.id()) node_.send(leader, tally::Confirm{{reach}});
    }
  }
}

// Gives the number of reports. Two nodes watch a shard while its old leader has not heard of the new one.
size_t CountReporter::report_changes(Lane& lane, std::map<NodeId, tally::Counts>& messages) {
  size_t count = 0;
  std::map<LogId, std::string> changes;
  lane.state().take_changes([&](const LogId& shard, const LaneReport& report) {
    wire::Writer(changes[shard]).put(report);
    ++count;
  });
  for (auto& [shard, reports] : changes) {
    const tally::Counts::Group group{{shard, lane.id(), lane.applied()}, Bytes(std::move(reports))};
    bool watched = false;
    for (const auto& [node, watcher] : watchers_) {
      if (!std::ranges::binary_search(watcher.watch.shards, shard)) continue;
      messages[node].groups.push_back(group);
      watched = true;
    }
    lane.held().await(shard, lane.applied(), watched);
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
    Watcher& watcher = watchers_[to];
    watcher.last_sent = now;
    node_.send(to, tally::Counts{watcher.watch.number, urgent, led, std::move(counts.groups)});
  }
  reports_ += reports;
  next_round_ =
      now + std::min(kLongestPause, kPausePerMessage * std::ssize(messages) + kPausePerReport * reports);
}

void CountReporter::send_heartbeats() {
  const tally::Counts heartbeat{.leading = leading()};
  for (const auto& [to, watcher] : watchers_) {
    const bool idle = node_.now() - watcher.last_sent >= kHeartbeat / 2;
    if (idle && !heartbeat.leading.empty() && node_.healthy(to)) node_.send(to, heartbeat);
  }
  if (!watchers_.empty()) heartbeat_timer_.set_in(kHeartbeat);
}

std::vector<LogId> CountReporter::leading() const {
  std::vector<LogId> led;
  for (const auto& lane : lanes_) {
    if (lane->committing()) led.push_back(lane->id());
  }
  return led;
}

}  // namespace duelcast
