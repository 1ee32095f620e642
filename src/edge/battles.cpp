#include "edge/battles.h"

#include <algorithm>

namespace duelcast {
namespace {

constexpr Duration kSweepPeriod = 500ms;
constexpr Duration kWait = 1500ms;
constexpr Duration kKeep = 20s;
constexpr size_t kMaxWaiting = 200'000;

}  // namespace

Battles::Battles(Node& node, Leaders& leaders)
    : node_(node),
      stage_(node, leaders,
             [this](const BattleId& id, const Result<BattlePtr>& battle) { on_battle(id, battle); }),
      sweep_(node, [this] { sweep(); }) {
  node.metrics().gauge("edge_battles", "Battles that this edge watches", [this] { return copies_.size(); });
  node.metrics().gauge("edge_battle_waiters", "Requests waiting for a battle", [this] { return waiting_; });
}

const Battle* Battles::find(const BattleId& id) {
  const auto found = copies_.find(id);
  if (found == copies_.end()) return nullptr;
  found->second->last_used = node_.now();
  return found->second->battle.get();
}

void Battles::get(const BattleId& id, Reply<Held> reply) {
  if (find(id) != nullptr) return reply(Held(copies_[id]));
  if (waiting_ >= kMaxWaiting)
    return reply(Error{Code::overloaded, "too many requests are waiting for the stage"});
  auto& copy = copies_[id];
  if (!copy) {
    copy = std::make_shared<Copy>(Copy{.last_used = node_.now()});
    stage_.watch(id);
    sweep_.set_by(node_.now() + kSweepPeriod);
  }
  copy->waiting.emplace_back(node_.now() + kWait, std::move(reply));
  ++waiting_;
}

void Battles::on_battle(const BattleId& id, const Result<BattlePtr>& battle) {
  const auto found = copies_.find(id);
  if (found == copies_.end()) return;
  const std::shared_ptr<Copy> copy = found->second;
  if (battle) {
    copy->battle = *battle;
  } else {
    copies_.erase(found);
  }
  waiting_ -= copy->waiting.size();
  for (const auto& [deadline, reply] : std::exchange(copy->waiting, {})) {
    reply(battle ? Result<Held>(copy) : Result<Held>(battle.error()));
  }
}

void Battles::sweep() {
  const Time now = node_.now();
  std::vector<BattleId> due;
  for (const auto& [id, copy] : copies_) {
    const bool idle = copy.use_count() == 1 && now - copy->last_used > kKeep;
    if (idle || !copy->waiting.empty()) due.push_back(id);
  }
  std::ranges::sort(due);
  std::vector<Reply<Held>> expired;
  for (const BattleId& id : due) {
    auto& waiting = copies_[id]->waiting;
    if (waiting.empty()) {
      stage_.unwatch(id);
      copies_.erase(id);
      continue;
    }
    const auto patient =
        std::ranges::find_if(waiting, [&](const auto& waiter) { return waiter.first > now; });
    for (auto waiter = waiting.begin(); waiter != patient; ++waiter)
      expired.push_back(std::move(waiter->second));
    waiting.erase(waiting.begin(), patient);
  }
  if (!copies_.empty()) sweep_.set_in(kSweepPeriod);
  waiting_ -= expired.size();
  for (const auto& reply : expired) reply(Error{Code::unavailable, "the battle's stage does not answer"});
}

}  // namespace duelcast
