#include "stage/lanes/lane_watcher.h"

#include <algorithm>

namespace duelcast {
namespace {

constexpr Duration kFreshFor = 5 * tally::Counts::kHeartbeat / 2;
constexpr Duration kRemembered = 5s;
constexpr Duration kWatchTick = 100ms;
constexpr Duration kLongPause = 1s;

}  // namespace

LaneWatcher::LaneWatcher(Node& node, Leaders& leaders)
    : Part(node),
      leaders_(leaders),
      confirm_timer_(node, [this] { confirm(); }),
      flush_timer_(node, [this] { flush(); }),
      tick_timer_(node, [this] { tick(); }) {
  node.on<tally::Counts>([this](NodeId from, const tally::Counts& counts) { take(from, counts); });
  node.on<tally::Holdings>([this](NodeId from, const tally::Holdings& holdings) { take(from, holdings); });
  node.on<tally::AskLease>([this](NodeId from, const tally::AskLease& ask) { take(from, ask); });
  node.on<tally::NoWay>([this](NodeId /*from*/, const tally::NoWay& news) {
    for (const Poll& poll : news.polls) without_way_[poll] = node_.now();
  });
  node.on<tally::Barred>([this](NodeId /*from*/, const tally::Barred& barred) {
    if (Listener* shard = listener_of(barred.bar.poll.shard)) shard->on_barred(barred.lane, barred.bar);
  });
  node.on<tally::Sealed>([this](NodeId /*from*/, const tally::Sealed& sealed) {
    if (Listener* shard = listener_of(sealed.poll.shard)) shard->on_sealed(sealed);
  });
  tick_timer_.set_soon();
}

void LaneWatcher::watch(const LogId& shard, Listener& listener) {
  shards_[shard] = &listener;
  pasts_[shard] = {node_.now()};
}

void LaneWatcher::unwatch(const LogId& shard) {
  shards_.erase(shard);
  pasts_.erase(shard);
  for (auto& [cell, dealings] : cells_) {
    const auto own = [&](const auto& entry) { return entry.first.shard == shard; };
    if (absl::erase_if(dealings.pairs, own) > 0) announce(dealings);
  }
}

void LaneWatcher::add(const Ballot& ballot, bool just_created, size_t first_lane) {
  for (const LogId& lane : std::span(ballot.lanes).subspan(first_lane)) {
    Dealings& dealings = cells_[lane.cell];
    Dealings::Use& use = dealings.pairs[{ballot.poll.shard, lane}];
    if (use.battles++ > 0) continue;
    if (just_created) use.begun = node_.now();
    announce(dealings);
    flush_timer_.set_soon();
  }
}

void LaneWatcher::remove(const Ballot& ballot) {
  for (const LogId& lane : ballot.lanes) {
    Dealings& dealings = cells_.at(lane.cell);
    const tally::Pair pair{ballot.poll.shard, lane};
    if (--dealings.pairs.at(pair).battles > 0) continue;
    dealings.pairs.erase(pair);
    announce(dealings);
  }
}

tally::Watch LaneWatcher::Dealings::watch() const {
  tally::Watch watch;
  for (const auto& [pair, use] : pairs) watch.pairs.push_back(pair);
  return watch;
}

// Every change is sent, so that a pair that is dropped and added again gets all its counts again.
void LaneWatcher::announce(const Dealings& dealings) {
  for (const NodeId member : dealings.told) node_.send(member, dealings.watch());
}

bool LaneWatcher::fresh(const Ballot& ballot) const { return current_within(ballot, kFreshFor); }

bool LaneWatcher::current_within(const Ballot& ballot, Duration span) const {
  return std::ranges::all_of(ballot.lanes, [&](const LogId& lane) {
    if (heard_within({ballot.poll.shard, lane}, span)) return true;
    const auto vouched = vouched_.find(lane);
    return vouched != vouched_.end() && vouched->second > node_.now() - span;
  });
}

bool LaneWatcher::lacks_room(const Ballot& ballot, Duration span) const {
  const auto found = refused_.find(ballot.poll);
  return found != refused_.end() && found->second.second - found->second.first >= span;
}

bool LaneWatcher::heard_within(const tally::Pair& pair, Duration span) const {
  const Time since = node_.now() - span;
  const auto heard = heard_.find(pair.lane);
  return (heard != heard_.end() && heard->second > since) ||
         cells_.at(pair.lane.cell).pairs.at(pair).begun > since;
}

LaneOrders& LaneWatcher::orders_for(const LogId& lane) {
  flush_timer_.set_soon();
  return orders_[lane];
}

LaneWatcher::Listener* LaneWatcher::listener_of(const LogId& shard) const {
  const auto found = shards_.find(shard);
  return found != shards_.end() ? found->second : nullptr;
}

void LaneWatcher::note_past(const LogId& shard, const tally::Obeyed& obeyed) {
  auto& [watched_from, led] = pasts_.at(shard);
  led = led.value_or(kLongAgo);
  if (!obeyed.leased_ms_ago) return;
  const Time leased =
      node_.now() - 1ms * static_cast<int64_t>(std::min<uint64_t>(*obeyed.leased_ms_ago, UINT32_MAX));
  if (leased < watched_from) led = std::max(*led, leased);
}

void LaneWatcher::take_room(const tally::Counts& counts) {
  for (const tally::Vacancy& vacancy : counts.vacancies) {
    if (Listener* shard = listener_of(vacancy.pair.shard)) shard->on_vacancy(vacancy);
  }
  const Time now = node_.now();
  for (const tally::Outgrown& outgrown : counts.outgrown) {
    if (outgrown.cause == tally::Outgrown::Cause::refusing)
      refused_.try_emplace({outgrown.pair.shard, outgrown.serial}, now, now).first->second.second = now;
    if (Listener* shard = listener_of(outgrown.pair.shard)) shard->on_outgrown(outgrown);
  }
}

void LaneWatcher::take(NodeId from, const tally::Counts& counts) {
  const bool recent = !catching_up();
  for (const LogId& lane : counts.leading) {
    if (recent) heard_[lane] = node_.now();
  }
  for (const tally::Counts::Group& group : counts.groups) {
    Listener* shard = listener_of(group.reach.pair.shard);
    if (shard == nullptr) continue;
    for_each_report(group.reports, [](const LaneReport& /*checked*/) {});
    if (group.obeyed) note_past(group.reach.pair.shard, *group.obeyed);
    const auto whole = group.obeyed ? std::make_shared<tally::Counts::Group>(group) : nullptr;
    shard->on_reports(group, counts.urgent,
                      [this, from, shard, whole, reach = group.reach](LaneOrders orders) {
                        confirms_[from].items.push_back(
                            {reach, std::move(orders), whole ? shard->unspilled(*whole) : std::nullopt});
                        confirm_timer_.set_soon();
                      });
  }
  take_room(counts);
  for (const auto& [lane, leader] : counts.following) {
    if (recent && !node_.healthy(leader)) vouched_[lane] = node_.now();
  }
  for (const LogId& lane : counts.lost) {
    for (const auto& [shard, listener] : shards_) listener->on_lost(lane);
  }
}

void LaneWatcher::take(NodeId from, const tally::Holdings& holdings) {
  const LogId& asked = holdings.pair.shard;
  for (const auto& [shard, listener] : shards_) {
    if (shard.cell != asked.cell || shard.log != asked.log) continue;
    const LaneOrders orders = listener->review(holdings);
    if (!orders.empty()) node_.send(from, tally::Orders{holdings.pair.lane, orders});
  }
}

void LaneWatcher::take(NodeId from, const tally::AskLease& ask) {
  for (const auto& [cell, dealings] : cells_) {
    if (!dealings.told.contains(from)) continue;
    tally::Lease lease{ask.asked_us};
    for (const auto& [pair, use] : dealings.pairs) {
      const Listener* shard = listener_of(pair.shard);
      if (shard == nullptr || shard->doubts(pair.lane)) {
        lease.unheard.push_back(pair);
      } else if (const uint64_t reports = shard->roster_reports(); reports > 0) {
        lease.roster_reports[pair.shard.log] = reports;
      }
    }
    node_.send(from, lease);
  }
}

void LaneWatcher::confirm() {
  for (const auto& [member, confirm] : std::exchange(confirms_, {})) node_.send(member, confirm);
}

void LaneWatcher::flush() {
  absl::erase_if(cells_, [](const auto& entry) { return entry.second.pairs.empty(); });
  for (auto& [number, dealings] : cells_) {
    const Cell* cell = node_.fleet().find_cell(number);
    if (cell == nullptr) continue;
    // So that the members' sessions last, and the leaders are known when a seal is due.
    leaders_.epoch(number);
    for (const NodeId member : cell->members) {
      if (node_.healthy(member) && dealings.told.insert(member).second) node_.send(member, dealings.watch());
    }
  }
  for (auto& [lane, orders] : std::exchange(orders_, {})) {
    const NodeId member = leaders_.reader(lane);
    if (member != NodeId::none) node_.send(member, tally::Orders{lane, std::move(orders)});
  }
}

// A leader that this node cannot hear may be holding answers. Its followers know the counts too.
void LaneWatcher::recount_silent_lanes() {
  for (const auto& [cell, dealings] : cells_) {
    absl::btree_set<LogId> silent;
    for (const auto& [pair, use] : dealings.pairs) {
      if (!heard_within(pair, World::kLinkSilence) && recount_due(pair.lane)) silent.insert(pair.lane);
    }
    for (const LogId& lane : silent) recounted_[lane] = node_.now();
    if (silent.empty()) continue;
    for (const NodeId member : dealings.told) {
      if (node_.healthy(member)) node_.send(member, tally::Recount{{silent.begin(), silent.end()}});
    }
  }
}

// A leader that is in reach is silent while its commits are slow, and recounts would keep a full link full.
bool LaneWatcher::recount_due(const LogId& lane) {
  const auto last = recounted_.find(lane);
  if (last == recounted_.end() || leaders_.leader(lane) == NodeId::none) return true;
  return node_.now() >= last->second + 2 * node_.hearing().most_slowness(node_.now());
}

// What this node reads just after a pause of its own may be as old as the pause.
bool LaneWatcher::catching_up() {
  const Time now = node_.now();
  if (now > std::exchange(running_at_, now) + kLongPause) caught_up_at_ = now + kWatchTick;
  return now < caught_up_at_;
}

void LaneWatcher::tick() {
  catching_up();
  flush();
  recount_silent_lanes();
  const auto old = [this](const auto& entry) { return node_.now() - entry.second >= kRemembered; };
  absl::erase_if(heard_, old);
  absl::erase_if(vouched_, old);
  absl::erase_if(recounted_, old);
  absl::erase_if(without_way_, [this](const auto& entry) { return node_.now() - entry.second >= kFreshFor; });
  absl::erase_if(refused_,
                 [this](const auto& entry) { return node_.now() - entry.second.second >= kFreshFor; });
  tick_timer_.set_in(kWatchTick);
}

void LaneWatcher::on_peer_health(NodeId /*peer*/) { flush_timer_.set_soon(); }

void LaneWatcher::on_peer_reset(NodeId peer) {
  for (auto& [cell, dealings] : cells_) {
    if (dealings.told.erase(peer) > 0) flush_timer_.set_soon();
  }
}

void LaneWatcher::on_fleet_change() { flush_timer_.set_soon(); }

}  // namespace duelcast
