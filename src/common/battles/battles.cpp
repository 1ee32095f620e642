#include "common/battles/battles.h"

#include <algorithm>

#include "contracts/model/deadlines.h"

namespace duelcast {
namespace {

// No request waits for the stage much longer than a join or a tap can.
using deadline::kTapAtEdge;

constexpr Duration kSweepPeriod = 500ms;
constexpr Duration kAskEvery = 100ms;
constexpr size_t kMaxWaiting = 200'000;
// A room is in one battle at a time.
constexpr size_t kMaxGuesses = 16;
// It ends the counting if two relays with different fleet files take each other for their parent.
constexpr int64_t kMostViewers = 1'000'000'000;

Error not_opened() { return {Code::forbidden, "the token does not open this battle"}; }

bool serves(const Battle& battle, const Grant* grant, const Battles::Test& test) {
  return (grant == nullptr || (grant->host.empty() && grant->opens(battle))) && (!test || test(battle));
}

}  // namespace

Battles::Entry::Entry(Battles& battles, const BattleId& id)
    : Copy{.meter = battles.usage_.meter_for(id)},
      holder(holder_of(id)),
      since(battles.node_.now()),
      ask(battles.node_, [&battles, id] { battles.ask(id); }) {}

Battles::Battles(Node& node, Leaders& leaders, Listener* listener)
    : Part(node),
      listener_(listener),
      source_(node, leaders, *this),
      waiting_(kMaxWaiting),
      confirmations_(node.metrics().counter("edge_confirmations_total",
                                            "Reads of a battle at its stage, made before a refusal")),
      sweep_(node, [this] { sweep(); }) {
  node.metrics().gauge("edge_battles", "Battles that this edge watches", [this] { return entries_.size(); });
  node.metrics().gauge("edge_battle_waiters", "Requests waiting for a battle",
                       [this] { return waiting_.used(); });
}

const Battle* Battles::find(const BattleId& id) {
  const auto found = entries_.find(id);
  if (found == entries_.end()) return nullptr;
  found->second->last_used = node_.now();
  return found->second->battle.get();
}

void Battles::get(const BattleId& id, const Grant* grant, Test test, Reply<Held> reply) {
  if (grant != nullptr && grant->battle && grant->battle != id) return reply(not_opened());
  const Battle* battle = find(id);
  if (battle != nullptr && serves(*battle, grant, test)) {
    report(id);
    return reply(Held(entries_[id]));
  }
  if (!waiting_.admits(holder_of(id)))
    return reply(Error{Code::overloaded, "too many requests are waiting for the stage"});
  if (source_.cut_off(id))
    return reply(Error{Code::unavailable, "this node cannot reach the battle's stage"});
  if (grant != nullptr && !may_look_up(id, *grant))
    return reply(Error{Code::rate_limited, "this token has named too many unknown battles"});

  const Time now = node_.now();
  EntryPtr& entry = entries_[id];
  if (!entry) entry = std::make_shared<Entry>(*this, id);
  entry->last_used = now;
  entry->waiting.push_back({grant != nullptr ? std::optional(*grant) : std::nullopt, std::move(test),
                            std::move(reply), now + kTapAtEdge, entry->questions + 1});
  waiting_.take(entry->holder);
  if (!entry->asking) entry->ask.set(std::max(now, entry->ask_from));
  sweep_.set_by(now + kSweepPeriod);
}

// A token's own battle is one that the platform has named.
bool Battles::may_look_up(const BattleId& id, const Grant& grant) {
  if (grant.battle == id || entries_.contains(id)) return true;
  sweep_.set_by(node_.now() + kSweepPeriod);
  std::vector<BattleId>& guesses = guesses_[{grant.room, grant.token}];
  std::erase_if(guesses, [&](const BattleId& guess) { return guess == id || find(guess) != nullptr; });
  if (guesses.size() == kMaxGuesses) return false;
  guesses.push_back(id);
  return true;
}

void Battles::ask(const BattleId& id) {
  const EntryPtr& entry = entries_.at(id);
  if (entry->waiting.empty()) return;
  entry->asking = true;
  entry->ask_from = node_.now() + kAskEvery;
  const uint64_t question = ++entry->questions;
  if (!entry->battle) return source_.watch(id, entry->reported = viewers_here(id));
  ++confirmations_;
  source_.confirm(id, [this, asked = std::weak_ptr(entry), question](const auto& battle) {
    if (const EntryPtr alive = asked.lock()) learn(alive, battle, question);
  });
}

void Battles::add_viewers(const BattleId& id, int64_t more) {
  auto& added = added_[id];
  added += more;
  if (added == 0) added_.erase(id);
  report(id);
}

int64_t Battles::holders(const BattleId& id) const {
  const auto entry = entries_.find(id);
  return entry != entries_.end() ? entry->second.use_count() - 1 : 0;
}

Time Battles::watched_since(const BattleId& id) const {
  const auto entry = entries_.find(id);
  return entry != entries_.end() ? entry->second->since : kNever;
}

uint32_t Battles::viewers_here(const BattleId& id) const {
  const auto added = added_.find(id);
  return std::min(holders(id) + (added != added_.end() ? added->second : 0), kMostViewers);
}

uint32_t Battles::viewers(const BattleId& id) const {
  const auto found = entries_.find(id);
  return found != entries_.end() ? found->second->viewers : 0;
}

// At once, so that a rush is known everywhere within milliseconds. Each report is for an eighth more or less,
// so a million joins take about a hundred.
void Battles::report(const BattleId& id) {
  const auto found = entries_.find(id);
  if (found == entries_.end()) return;
  const uint32_t viewers = viewers_here(id);
  const auto [less, more] = std::minmax(viewers, found->second->reported);
  if (more - less <= 1 + less / 8) return;
  source_.count(id, found->second->reported = viewers);
  if (source_.crosses(id)) on_counted(id, viewers);
}

// A gate hears of its whole region's viewers, and a battle is as wide there as they need.
void Battles::on_counted(const BattleId& id, uint32_t viewers) {
  if (source_.crosses(id)) viewers = viewers_here(id);
  if (const auto found = entries_.find(id); found != entries_.end()) found->second->viewers = viewers;
  if (listener_ != nullptr) listener_->on_counted(id, viewers);
}

void Battles::on_unserved(const BattleId& id) {
  if (listener_ != nullptr) listener_->on_unserved(id);
}

// The stage says "unknown" through its log. A battle that it sends may be a deposed leader's old one.
void Battles::on_watched(const BattleId& id, const Result<BattlePtr>& battle) {
  const auto found = entries_.find(id);
  if (found == entries_.end()) return;
  const EntryPtr entry = found->second;
  if (listener_ != nullptr && !battle) listener_->on_watched(id, battle);
  if (!entry->battle) {
    entry->asking = false;
    return learn(entry, battle, battle ? 0 : entry->questions);
  }
  if (battle) return learn(entry, battle, 0);
  // The stage has lost the battle. Those who hold it keep what they have.
  entries_.erase(found);
  usage_.forget(id);
  learn(entry, battle, entry->questions + 1);
}

void Battles::learn(const EntryPtr& entry, const Result<BattlePtr>& battle, uint64_t answered_question) {
  if (battle && (!entry->battle || (*battle)->recency() > entry->battle->recency())) {
    entry->battle = *battle;
    changed_(**battle);
    if (listener_ != nullptr) listener_->on_watched((*battle)->id, battle);
  } else if (battle && answered_question != 0 && (*battle)->recency() == entry->battle->recency() &&
             (*battle)->newest > entry->battle->newest) {
    entry->battle = *battle;
  }
  if (answered_question != 0) entry->asking = false;
  std::vector<Waiter> due;
  for (Waiter& waiter : std::exchange(entry->waiting, {})) {
    const Grant* grant = waiter.grant ? &*waiter.grant : nullptr;
    const bool decided =
        waiter.question <= answered_question || (battle && serves(*entry->battle, grant, waiter.test));
    (decided ? due : entry->waiting).push_back(std::move(waiter));
  }
  waiting_.give_back(entry->holder, due.size());
  entry->ask.set(entry->asking || entry->waiting.empty() ? kNever : std::max(node_.now(), entry->ask_from));
  for (const Waiter& waiter : due) {
    if (!battle) {
      waiter.reply(battle.error());
    } else if (waiter.grant && !waiter.grant->opens(*entry->battle)) {
      waiter.reply(not_opened());
    } else {
      waiter.reply(Held(entry));
    }
  }
}

void Battles::note_loss(const BattleId& id) {
  if (const auto found = entries_.find(id); found != entries_.end()) found->second->lost = node_.now();
}

void Battles::on_leave() {
  if (!node_.self().draining || entries_.empty() || std::exchange(leaving_, true)) return;
  stay_for_calls();
  sweep_.set_soon();
}

void Battles::stay_for_calls() {
  called_until_ = node_.now() + deadline::kCalledAfterLeaving + 2 * deadline::kCallEvery;
}

bool Battles::is_idle(const BattleId& id, const EntryPtr& entry) const {
  const Time now = node_.now();
  const bool unused = now - entry->last_used > (entry->battle ? kKeep : kTapAtEdge);
  const bool given_up = leaving_ && now > entry->lost + deadline::kLossRemembered;
  return entry.use_count() == 1 && (unused || given_up) && !usage_.owes(id);
}

void Battles::sweep() {
  usage_.report_all([this](const BattleId& id) {
    const BattlePtr& battle = entries_.at(id)->battle;
    return battle && battle->phase == Phase::ended;
  });
  const Time now = node_.now();
  guesses_.clear();
  std::vector<BattleId> due;
  std::vector<BattleId> changed;
  for (const auto& [id, entry] : entries_) {
    if (is_idle(id, entry) || !entry->waiting.empty()) due.push_back(id);
    if (entry->reported != viewers_here(id)) changed.push_back(id);
  }
  std::ranges::sort(changed);
  for (const BattleId& id : changed) report(id);
  std::ranges::sort(due);
  std::vector<Reply<Held>> expired;
  for (const BattleId& id : due) {
    auto& waiting = entries_[id]->waiting;
    if (waiting.empty()) {
      source_.unwatch(id);
      entries_.erase(id);
      usage_.forget(id);
      if (leaving_) stay_for_calls();
      continue;
    }
    const auto patient =
        std::ranges::find_if(waiting, [&](const Waiter& waiter) { return waiter.deadline > now; });
    for (auto waiter = waiting.begin(); waiter != patient; ++waiter)
      expired.push_back(std::move(waiter->reply));
    waiting_.give_back(holder_of(id), patient - waiting.begin());
    waiting.erase(waiting.begin(), patient);
  }
  if (!entries_.empty()) sweep_.set_in(kSweepPeriod);
  for (const auto& reply : expired) reply(Error{Code::unavailable, "the battle's stage does not answer"});
}

}  // namespace duelcast
