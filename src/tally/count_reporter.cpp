#include "tally/count_reporter.h"

#include <algorithm>

#include "common/votes/batch_merger.h"
#include "contracts/model/deadlines.h"
#include "runtime/node/complaints.h"
#include "tally/headroom.h"
#include "tally/lane.h"

namespace duelcast {
namespace {

// The pause after a round grows with its size. That caps the cost of reporting however many battles and
// stage nodes there are, and a few hot battles are still answered within milliseconds.
constexpr Duration kPausePerMessage = 400us;
constexpr Duration kPausePerReport = 8us;
constexpr Duration kLongestPause = deadline::kReportBatch;
// So many waiting votes are worth an extra commit at the stage.
constexpr size_t kUrgentVotes = 2000;
constexpr Duration kRemindFor = 10s;

// A group in the making.
class Gathered {
 public:
  void add(const Lane& lane, const LogId& shard, const LaneReport& report) {
    wire::Writer(reports_).put(report);
    lane.state().add_withdrawals({shard, report.serial}, withdrawals_);
  }
  tally::Counts::Group take(const tally::Reach& reach) {
    return {.reach = reach, .reports = Bytes(std::move(reports_)), .withdrawals = std::move(withdrawals_)};
  }

 private:
  std::string reports_;
  WithdrawalsOf withdrawals_;
};

// An empty group says something too: that the lane has no votes of the shard.
void add_all(tally::Counts& counts, const Lane& lane, std::span<const tally::Pair> pairs) {
  if (!lane.caught_up()) return;
  for (const tally::Pair& pair : pairs) {
    if (pair.lane != lane.id()) continue;
    Gathered all;
    lane.state().report_shard(
        pair.shard, [&](const LogId& shard, const LaneReport& report) { all.add(lane, shard, report); });
    counts.groups.push_back(all.take({pair, 0, lane.applied()}));
    if (lane.current()) counts.groups.back().obeyed = lane.obeyed(pair.shard);
  }
}

}  // namespace

CountReporter::CountReporter(Node& node, Headroom& headroom, const BatchMerger& forwarder,
                             const std::vector<std::unique_ptr<Lane>>& lanes)
    : Part(node),
      headroom_(headroom),
      forwarder_(forwarder),
      lanes_(lanes),
      round_timer_(node, [this] { send_round(); }),
      heartbeat_timer_(node, [this] { send_heartbeats(); }),
      holdings_timer_(node, [this] { show_holdings(); }),
      reports_(node.metrics().counter("tally_reports_total", "Changed counts of a battle sent to a stage.")) {
  node.on<tally::Watch>([this](NodeId from, tally::Watch message) { watch(from, std::move(message)); });
  node.on<tally::Recount>([this](NodeId from, const tally::Recount& message) { recount(from, message); });
  node.on<tally::Confirm>([this](NodeId from, const tally::Confirm& message) { confirm(from, message); });
  node.on<tally::Lease>([this](NodeId from, const tally::Lease& lease) { take(from, lease); });
  node.on<tally::NoWay>([this](NodeId /*from*/, const tally::NoWay& news) { tell_watchers(news); });
  node.on<tally::AskSerials>([this](NodeId from, const tally::AskSerials& ask) {
    const Lane* lane = find(ask.lane);
    const Member* asker = node_.fleet().find(from);
    if (lane == nullptr || asker == nullptr || !lane->caught_up()) return;
    const LaneState& state = lane->state();
    node_.send(from, tally::SerialsTold{ask.request, ask.lane, state.unused_serial(asker->cell),
                                        state.marks_of(asker->cell)});
  });
  holdings_timer_.set_in(kShowHoldings);
  node.metrics().gauge("tally_watching_stages", "Stage nodes that lead a shard with a battle in this cell.",
                       [this] { return watchers_.size(); });
}

void CountReporter::wake(size_t votes) {
  votes_in_round_ += votes;
  round_timer_.set_by(std::max(node_.now(), next_round_));
}

void CountReporter::report_all(const Lane& lane, std::optional<LogId> shard) {
  for (const auto& [to, watcher] : watchers_) {
    std::span<const tally::Pair> pairs = watcher.pairs;
    if (shard) pairs = std::ranges::equal_range(pairs, tally::Pair{*shard, lane.id()});
    tally::Counts counts{.leading = leading()};
    add_all(counts, lane, pairs);
    if (counts.groups.empty()) continue;
    node_.send(to, counts);
    ask_for_lease(to);
  }
}

void CountReporter::report_all_soon(const Lane& lane, const LogId& shard) {
  asked_.insert({shard, lane.id()});
  asked_timer_.set_by(std::max(node_.now(), next_asked_));
}

void CountReporter::send_asked() {
  next_asked_ = node_.now() + tally::Counts::kHeartbeat;
  for (const tally::Pair& pair : std::exchange(asked_, {})) {
    if (const Lane* lane = find(pair.lane)) report_all(*lane, pair.shard);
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
  if (!added.empty()) ask_for_lease(from);
  heartbeat_timer_.set_by(node_.now() + tally::Counts::kHeartbeat);
}

void CountReporter::recount(NodeId from, const tally::Recount& recount) {
  const auto found = watchers_.find(from);
  if (found == watchers_.end()) return;
  Watcher& watcher = found->second;
  tally::Counts counts;
  for (const LogId& id : recount.lanes) {
    if (id.cell != node_.self().cell || id.log >= lanes_.size() || !lanes_[id.log]->caught_up()) continue;
    Lane* lane = find(id);
    if (lane == nullptr) {
      counts.lost.push_back(id);
      continue;
    }
    const std::pair reach(lane->applied(), lane->current());
    if (std::exchange(watcher.recounted[id.log], reach) != reach) {
      add_all(counts, *lane, watcher.pairs);
      if (lane->follows()) add_outgrown(counts, watcher, *lane);
    }
    if (!lane->follows()) continue;
    counts.following.emplace_back(id, lane->leader());
    add_room(counts, watcher, *lane);
  }
  if (!counts.groups.empty() || !counts.lost.empty() || !counts.following.empty()) node_.send(from, counts);
}

void CountReporter::confirm(NodeId from, const tally::Confirm& confirm) {
  for (const tally::Confirm::Item& item : confirm.items) {
    Lane* lane = find(item.reach.pair.lane);
    if (lane == nullptr) continue;
    lane->leads() ? lane->take(item) : lane->pass_on(from, node_.pack(tally::Confirm{{item}}));
  }
}

void CountReporter::ask_for_lease(NodeId stage) {
  if (std::ranges::any_of(lanes_, &Lane::leads))
    node_.send(stage, tally::AskLease{static_cast<uint64_t>(node_.now().time_since_epoch() / 1us)});
}

// A watch ends with its session, so the question was this process's own.
void CountReporter::take(NodeId from, const tally::Lease& lease) {
  const auto watcher = watchers_.find(from);
  if (watcher == watchers_.end()) return;
  const Time asked = std::clamp(Time(Duration(lease.asked_us)), kLongAgo, node_.now());
  for (const tally::Pair& pair : watcher->second.pairs) {
    Lane* lane = find(pair.lane);
    if (lane == nullptr || std::ranges::count(lease.unheard, pair) > 0) continue;
    const auto reports = lease.roster_reports.find(pair.shard.log);
    lane->renew_lease(pair.shard, asked, reports != lease.roster_reports.end() ? reports->second : 0);
  }
}

void CountReporter::add_room(tally::Counts& counts, const Watcher& watcher, Lane& lane) const {
  const auto watched = [&](const auto& news) { return std::ranges::binary_search(watcher.pairs, news.pair); };
  std::ranges::copy_if(headroom_.refusals(lane), std::back_inserter(counts.outgrown), watched);
  std::ranges::copy_if(headroom_.vacancies(lane), std::back_inserter(counts.vacancies), watched);
}

void CountReporter::add_outgrown(tally::Counts& counts, const Watcher& watcher, const Lane& lane) const {
  const size_t share = headroom_.battle_room();
  for (const tally::Pair& pair : watcher.pairs) {
    if (pair.lane != lane.id()) continue;
    lane.state().report_shard(pair.shard, [&](const LogId& shard, const LaneReport& report) {
      if (const auto outgrown = headroom_.judge(lane, {shard, report.serial}, share))
        counts.outgrown.push_back(*outgrown);
    });
  }
}

void CountReporter::send_current(NodeId to, const Watcher& watcher, tally::Counts counts) const {
  for (const LogId& lane : counts.leading) add_room(counts, watcher, *lanes_[lane.log]);
  node_.send(to, counts);
}

// Gives the number of reports.
size_t CountReporter::report_changes(Lane& lane, std::map<NodeId, tally::Counts>& messages) {
  size_t count = 0;
  std::map<LogId, Gathered> changes;
  const size_t share = headroom_.battle_room();
  lane.state().take_changes([&](const LogId& shard, const LaneReport& report, uint64_t before) {
    changes[shard].add(lane, shard, report);
    if (position_of(report.points) > before)
      lane.held().note_rise({shard, report.serial}, before, lane.applied());
    ++count;
    const auto outgrown = headroom_.judge(lane, {shard, report.serial}, share);
    if (!outgrown) return;
    for (const NodeId node : watchers_of(outgrown->pair)) messages[node].outgrown.push_back(*outgrown);
  });
  for (auto& [shard, gathered] : changes) {
    const tally::Reach reach{{shard, lane.id()}, lane.held().await(shard, lane.applied()), lane.applied()};
    const tally::Counts::Group group = gathered.take(reach);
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
    send_current(to, watchers_[to], std::move(counts));
  }
  reports_ += reports;
  next_round_ =
      now + std::min(kLongestPause, kPausePerMessage * std::ssize(messages) + kPausePerReport * reports);
}

void CountReporter::send_heartbeats() {
  const tally::Counts heartbeat{.leading = leading()};
  for (const auto& [to, watcher] : watchers_) {
    const bool idle = node_.now() - watcher.last_sent >= tally::Counts::kHeartbeat / 2;
    if (idle && !heartbeat.leading.empty() && node_.healthy(to)) send_current(to, watcher, heartbeat);
    if (node_.healthy(to)) ask_for_lease(to);
  }
  if (!watchers_.empty()) heartbeat_timer_.set_in(tally::Counts::kHeartbeat);
}

void CountReporter::note_forward() {
  if (!forwards_timer_.pending()) forwards_timer_.set_in(tally::NoWay::kAfter);
}

// What a former leader has yet to forward holds up nothing, since its senders have gone to the next.
void CountReporter::check_forwards() {
  if (forwarder_.waiting() > 0) forwards_timer_.set_in(tally::Counts::kHeartbeat);
  tally::NoWay news{forwarder_.without_way(tally::NoWay::kAfter)};
  std::erase_if(news.polls, [this](const Poll& poll) {
    return std::ranges::none_of(
        lanes_, [&](const auto& lane) { return lane->leads() && lane->state().spills().contains(poll); });
  });
  if (news.polls.empty()) return;
  tell_watchers(news);
  for (const NodeId member : node_.fleet().find_cell(node_.self().cell)->members) {
    if (member != node_.id() && node_.healthy(member)) node_.send(member, news);
  }
}

void CountReporter::tell_watchers(const tally::NoWay& news) {
  for (const auto& [to, watcher] : watchers_) {
    if (node_.healthy(to)) node_.send(to, news);
  }
}

// The stage may have been restored, and must not give out serials that a lane has forgotten.
void CountReporter::on_peer_health(NodeId peer) {
  const Member* member = node_.fleet().find(peer);
  if (member != nullptr && member->role == Role::stage && node_.healthy(peer))
    remind_until_ = node_.now() + kRemindFor;
}

// A shard that has retired its last battle in a lane watches it no more, so its whole cell is told.
void CountReporter::show_holdings() {
  holdings_timer_.set_in(kShowHoldings);
  for (const auto& lane : lanes_) {
    if (!lane->leads()) continue;
    for (const tally::Holdings& holdings : lane->state().holdings(lane->id())) {
      std::vector<NodeId> readers = watchers_of(holdings.pair);
      if (readers.empty() && !lane->state().holds(holdings.pair.shard) && node_.now() >= remind_until_)
        continue;
      const Cell* cell = node_.fleet().find_cell(holdings.pair.shard.cell);
      if (readers.empty() && cell != nullptr) readers = cell->members;
      for (const NodeId reader : readers) {
        if (node_.healthy(reader)) node_.send(reader, holdings);
      }
      if (!readers.empty() || !removed_.gone(holdings.pair.shard.cell)) continue;
      tally::Orders orders{lane->id()};
      for (const uint64_t serial : holdings.serials)
        orders.orders.abandon.push_back({holdings.pair.shard, serial});
      lane->take(node_.id(), orders);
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
