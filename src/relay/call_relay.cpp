#include "relay/call_relay.h"

#include "contracts/model/deadlines.h"

namespace duelcast {

CallRelay::CallRelay(Node& node, WatchersOf watchers_of)
    : node_(node),
      watchers_of_(std::move(watchers_of)),
      post_(
          node, [this](const auto& from, const calls::Call& call) { take(from, call); },
          [this](const auto& from, const calls::Mark& mark) { take(from, mark); }) {}

// The watchers of a relay that stands still notice that by their next report, and move. Whoever is lost after
// that is missed by its new parent.
Time CallRelay::watchers_moved(Time last_tap) const {
  const Time stalled = node_.now() - stalls_.unread();
  const Time report = std::clamp(last_tap, stalled, stalled + roster::kReportEvery - roster::kReportAtEnd) +
                      roster::kReportAtEnd;
  return report + World::kLinkReset;
}

void CallRelay::lose_watcher(const BattleId& id) {
  Time& lost = entry_for(id).lost;
  lost = std::max(lost, std::min(node_.now(), watchers_moved()));
}

CallRelay::Entry& CallRelay::entry_for(const BattleId& id) {
  if (!sweep_.pending()) sweep_.set_in(deadline::kGrace);
  return entries_.try_emplace(id, Entry{RollCall(node_, post_)}).first->second;
}

// A silent watcher delays an answer only until the next call, so this relay never seems silent itself.
void CallRelay::take(const CallPost::Address& from, const calls::Call& call) {
  Entry& entry = entry_for(call.battle);
  const calls::Call& last = entry.roll.last_call();
  if (call.leader != last.leader || call.stamp > last.stamp) {
    answer(entry);
    if (call.overtime && !last.overtime) entry.roll.begin_anew();
    entry.roll.call(call, watchers_of_(call.battle), entry.lost);
  }
  if (std::ranges::count(entry.callers, from) == 0) entry.callers.push_back(from);
  if (entry.roll.complete()) answer(entry);
}

void CallRelay::take(const CallPost::Address& from, const calls::Mark& mark) {
  const auto found = entries_.find(mark.battle);
  if (found == entries_.end()) return;
  RollCall& roll = found->second.roll;
  const calls::Call& call = roll.last_call();
  roll.take(from, mark, watchers_moved(call.time_of(call.hear_from, roll.called())));
  std::ranges::copy(mark.reports, std::back_inserter(found->second.reports));
  if (roll.complete()) answer(found->second);
}

void CallRelay::answer(Entry& entry) {
  if (entry.callers.empty()) return;
  const std::vector<roster::Report> reports = std::exchange(entry.reports, {});
  for (const CallPost::Address& caller : std::exchange(entry.callers, {})) {
    calls::Mark sum = entry.roll.sum(caller.node);
    sum.reports = reports;
    sum.movers = entry.roll.movers(caller.node);
    post_.send(caller, sum);
  }
}

void CallRelay::sweep() {
  const Time old = node_.now() - deadline::kLossRemembered;
  std::erase_if(entries_, [&](const auto& entry) {
    return std::max(entry.second.lost, entry.second.roll.called()) < old;
  });
  if (!entries_.empty()) sweep_.set_in(deadline::kGrace);
}

}  // namespace duelcast
