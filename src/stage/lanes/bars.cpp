#include "stage/lanes/bars.h"

namespace duelcast::stage {

Bar bar_of(const Battle& battle) {
  Bar bar{.poll = battle.ballot.poll, .added_ms = battle.created_in >= 10 ? battle.added_ms() : 0};
  for (size_t host = 0; host < battle.hosts.size(); ++host) {
    if (battle.hosts[host].removed) bar.hosts |= 1U << host;
  }
  return bar;
}

void Bars::on_change(const Battle& battle) {
  const Bar bar = bar_of(battle);
  if (bar == Bar{bar.poll} || battle.phase != Phase::voting) {
    entries_.erase(bar.poll.serial);
    return;
  }
  Entry& entry = entries_[bar.poll.serial];
  if (entry.bar.hosts != bar.hosts) entry.logged.clear();
  if (entry.bar != bar) entry.current.clear();
  entry.bar = bar;
  insist(battle);
}

void Bars::on_barred(const LogId& lane, const Bar& bar) {
  const auto found = entries_.find(bar.poll.serial);
  if (found == entries_.end()) return;
  Entry& entry = found->second;
  if (entry.bar.hosts == bar.hosts) entry.logged.insert(lane);
  if (entry.bar == bar) entry.current.insert(lane);
}

void Bars::on_obeyed(const LogId& lane, const tally::Obeyed& obeyed) {
  for (auto& [serial, entry] : entries_) {
    const tally::Obeyed::Item has = obeyed.of(serial);
    const bool lacks_hosts = (entry.bar.hosts & ~has.barred) != 0;
    if (lacks_hosts) entry.logged.erase(lane);
    if (lacks_hosts || has.added_ms < entry.bar.added_ms) entry.current.erase(lane);
  }
}

std::vector<Bar> Bars::due_in(const LogId& lane) const {
  std::vector<Bar> bars;
  for (const auto& [serial, entry] : entries_) {
    const std::vector<LogId>& lanes = term_.state.find(serial)->battle.ballot.lanes;
    if (!entry.current.contains(lane) && std::ranges::count(lanes, lane) > 0) bars.push_back(entry.bar);
  }
  return bars;
}

HostSet Bars::logged(const Battle& battle) const {
  const auto found = entries_.find(battle.ballot.poll.serial);
  if (found == entries_.end() || found->second.logged.size() < battle.ballot.lanes.size()) return 0;
  return found->second.bar.hosts;
}

bool Bars::insist(const Battle& battle) {
  const auto found = entries_.find(battle.ballot.poll.serial);
  if (found == entries_.end()) return true;
  const auto& [bar, logged, current] = found->second;
  for (const LogId& lane : battle.ballot.lanes) {
    if (!current.contains(lane)) lanes_.orders_for(lane).bar.push_back(bar);
  }
  return bar.hosts == 0 || logged.size() == battle.ballot.lanes.size();
}

}  // namespace duelcast::stage
