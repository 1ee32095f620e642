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

void add(tally::Counts& counts, const LogId& shard, const LogId& lane, LaneReport report) {
  auto& groups = counts.groups;
  if (groups.empty() || groups.back().shard != shard || groups.back().lane != lane) {
    groups.push_back({shard, lane});
  }
  groups.back().reports.push_back(std::move(report));
}

void add_all(tally::Counts& counts, const Lane& lane, std::span<const LogId> shards) {
  if (!lane.caught_up()) return;
  for (const LogId& shard : shards) {
    lane.state().report_shard(
        shard, [&](const LogId&, LaneReport report) { add(counts, shard, lane.id(), std::move(report)); });
  }
}

}  // namespace

CountReporter::CountReporter(Node& node, const std::vector<std::unique_ptr<Lane>>& lanes)
    : Part(node),
      lanes_(lanes),
      // No Confirm that was meant for an earlier process should match a round.
      last_round_(node.world().random() >> 16U),
      round_timer_(node, [this] { send_round(); }),
      release_timer_(node, [this] { release(); }),
      heartbeat_timer_(node, [this] { send_heartbeats(); }),
      reports_(node.metrics().counter("tally_reports_total", "Changed counts of a battle sent to a stage.")),
      overdue_(node.metrics().counter("tally_unconfirmed_rounds_total",
                                      "Rounds of answers released before a stage confirmed their counts.")) {
  node.on<tally::Watch>([this](NodeId from, tally::Watch message) { watch(from, std::move(message)); });
  node.on<tally::Recount>([this](NodeId from, const tally::Recount& message) { recount(from, message); });
  node.on<tally::Confirm>([this](NodeId from, tally::Confirm message) { confirm(from, message.round); });
  node.metrics().gauge("tally_held_answers", "Batches of answers that wait for a stage to confirm counts.",
                       [this] { return held_; });
}

void CountReporter::wake() { round_timer_.set_by(std::max(node_.now(), next_round_)); }

void CountReporter::answer(NodeId to, tally::Answers answers) {
  for_next_round_.emplace_back(to, std::move(answers));
  ++held_;
  wake();
}

void CountReporter::watch(NodeId from, tally::Watch watch) {
  if (watch.shards.empty()) return on_peer_reset(from);
  std::ranges::sort(watch.shards);
  Watcher& watcher = watchers_[from];
  std::vector<LogId> added;
  std::ranges::set_difference(watch.shards, watcher.shards, std::back_inserter(added));
  watcher.shards = std::move(watch.shards);

  tally::Counts counts{.leading = leading()};
  for (const auto& lane : lanes_) add_all(counts, *lane, added);
  node_.send(from, counts);
  heartbeat_timer_.set_by(node_.now() + kHeartbeat);
}

void CountReporter::recount(NodeId from, const tally::Recount& recount) {
  const auto watcher = watchers_.find(from);
  if (watcher == watchers_.end()) return;
  tally::Counts counts;
  for (const LogNumber lane : recount.lanes) {
    if (lane < lanes_.size()) add_all(counts, *lanes_[lane], watcher->second.shards);
  }
  if (!counts.groups.empty()) node_.send(from, counts);
}

std::map<NodeId, tally::Counts> CountReporter::take_changes() {
  std::map<NodeId, tally::Counts> messages;
  std::optional<LogId> last_shard;
  // Two nodes watch a shard while its old leader has not heard of the new one.
  std::vector<tally::Counts*> readers;
  for (const auto& lane : lanes_) {
    const LogId id = lane->id();
    lane->state().take_changes([&](const LogId& shard, LaneReport report) {
      if (std::exchange(last_shard, shard) != shard) {
        readers.clear();
        for (const auto& [node, watcher] : watchers_) {
          if (std::ranges::binary_search(watcher.shards, shard)) readers.push_back(&messages[node]);
        }
      }
      reports_ += readers.size();
      for (size_t i = 1; i < readers.size(); ++i) add(*readers[i], shard, id, report);
      if (!readers.empty()) add(*readers[0], shard, id, std::move(report));
    });
  }
  return messages;
}

void CountReporter::send_round() {
  const Time now = node_.now();
  const uint64_t reports_before = reports_;
  std::map<NodeId, tally::Counts> messages = take_changes();
  Round round{++last_round_, now + kLongestHold, {}, std::exchange(for_next_round_, {})};
  const std::vector<LogId> led = leading();
  for (auto& [to, counts] : messages) {
    counts.round = round.number;
    counts.leading = led;
    node_.send(to, counts);
    Watcher& watcher = watchers_[to];
    watcher.last_sent = now;
    if (watcher.overdue) continue;
    watcher.sent_round = round.number;
    if (node_.healthy(to)) round.awaited.push_back(to);
  }
  const auto reports = static_cast<int64_t>(reports_ - reports_before);
  next_round_ =
      now + std::min(kLongestPause, kPausePerMessage * std::ssize(messages) + kPausePerReport * reports);
  rounds_.push_back(std::move(round));
  release();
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

void CountReporter::confirm(NodeId from, uint64_t round) {
  const auto watcher = watchers_.find(from);
  if (watcher == watchers_.end() || round > last_round_) return;
  if (round >= watcher->second.sent_round) watcher->second.overdue = false;
  stop_awaiting(from, round);
}

void CountReporter::on_peer_health(NodeId peer) {
  if (!node_.healthy(peer)) stop_awaiting(peer, last_round_);
}

void CountReporter::on_peer_reset(NodeId peer) {
  if (watchers_.erase(peer) > 0) stop_awaiting(peer, last_round_);
}

void CountReporter::stop_awaiting(NodeId watcher, uint64_t through_round) {
  for (Round& round : rounds_) {
    if (round.number <= through_round) std::erase(round.awaited, watcher);
  }
  release();
}

// In order, since "already counted" can rest on the counts of an earlier round.
void CountReporter::release() {
  for (; !rounds_.empty(); rounds_.pop_front()) {
    const Round& round = rounds_.front();
    if (!round.awaited.empty() && node_.now() < round.deadline) return release_timer_.set(round.deadline);
    overdue_ += round.awaited.empty() ? 0 : 1;
    for (const NodeId late : std::vector(round.awaited)) {
      watchers_[late].overdue = true;
      for (Round& later : rounds_) std::erase(later.awaited, late);
    }
    for (const auto& [to, answers] : round.held) node_.send(to, answers);
    held_ -= round.held.size();
  }
  release_timer_.cancel();
}

}  // namespace duelcast
