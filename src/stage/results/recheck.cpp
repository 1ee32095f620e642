#include "stage/results/recheck.h"

namespace duelcast::stage {
namespace {

// 2,500 results a second.
constexpr size_t kStretchResults = 250;
constexpr Duration kStretchEvery = 100ms;

}  // namespace

Recheck::Recheck(Node& node, StoreWorker& store, std::function<void()> outvoted)
    : node_(node), store_(store), outvoted_(std::move(outvoted)) {
  node.on<AskStretch>([this](NodeId from, const AskStretch& ask) { answer(from, ask); });
  node.on<StretchTold>([this](NodeId from, StretchTold told) { take(from, std::move(told)); });
}

void Recheck::start(const std::map<LogId, ResultsMark>& marks) {
  rests_.clear();
  if (store_.members().size() == 1) return;
  for (const auto& [shard, mark] : marks) rests_[shard] = {mark.sequence};
  if (!rests_.empty()) timer_.set_in(kStretchEvery);
}

bool Recheck::passed(const LogId& shard, uint64_t sequence) const {
  const auto rest = rests_.find(shard);
  return rest == rests_.end() || sequence > rest->second.up_to;
}

bool Recheck::tied_with(const LogId& shard, NodeId member) const {
  const auto rest = rests_.find(shard);
  if (rest == rests_.end()) return false;
  const auto& told = rest->second.told;
  if (!told.contains(node_.id()) || !told.contains(member)) return false;
  return std::ranges::any_of(told.at(node_.id()), [&](const auto& own) {
    const auto other = told.at(member).find(own.first);
    return other != told.at(member).end() && other->second != own.second &&
           judge(rest->second, own.first, own.second) == Verdict::undecided;
  });
}

// A stretch that is undecided is asked about again.
void Recheck::step() {
  if (rests_.empty()) return;
  timer_.set_in(kStretchEvery);
  const auto next = rests_.upper_bound(last_);
  const auto& [shard, rest] = next != rests_.end() ? *next : *rests_.begin();
  last_ = shard;
  if (store_.busy() || !store_.speaks_for(shard)) return;
  const AskStretch ask{shard, rest.up_to};
  for (const NodeId peer : store_.peers()) node_.send(peer, ask);
  if (!rest.told.contains(node_.id())) answer(node_.id(), ask);
}

// To the others, a store that cannot be read has no results.
void Recheck::answer(NodeId to, const AskStretch& ask) {
  if (store_.busy() || !store_.speaks_for(ask.shard) || !reading_for_.insert(to).second) return;
  store_.run([ask](ResultStore& store) { return store.identities(ask.shard, ask.up_to, kStretchResults); },
             [this, to, ask](std::optional<ResultStore::Identities> identities) {
               reading_for_.erase(to);
               if (to != node_.id()) {
                 node_.send(to, StretchTold{ask, identities.value_or(ResultStore::Identities())});
               } else if (identities) {
                 take(to, {ask, std::move(*identities)});
               }
             });
}

void Recheck::take(NodeId from, StretchTold told) {
  const auto found = rests_.find(told.stretch.shard);
  if (found == rests_.end() || found->second.up_to != told.stretch.up_to) return;
  Rest& rest = found->second;
  rest.told[from] = std::move(told.identities);
  const auto own = rest.told.find(node_.id());
  if (own == rest.told.end()) return;
  // Below its full stretch, a member has not said what it has.
  uint64_t lowest = 0;
  for (const auto& [member, identities] : rest.told) {
    if (identities.size() == kStretchResults) lowest = std::max(lowest, identities.begin()->first);
  }
  Verdict verdict = Verdict::passes;
  for (const auto& [sequence, identity] : own->second) {
    if (sequence >= lowest) verdict = std::max(verdict, judge(rest, sequence, identity));
  }
  if (verdict == Verdict::outvoted) return outvoted_();
  if (verdict == Verdict::undecided) return;
  if (lowest > 1) {
    rest = {lowest - 1};
  } else {
    rests_.erase(found);
  }
}

// As in Comparison, a result passes if a majority has it, or no member in reach has another.
Recheck::Verdict Recheck::judge(const Rest& rest, uint64_t sequence, uint64_t own) const {
  const size_t half = store_.members().size() / 2;
  std::map<uint64_t, size_t> holders;
  for (const auto& [member, identities] : rest.told) {
    const auto held = identities.find(sequence);
    if (held != identities.end() && ++holders[held->second] > half)
      return held->second == own ? Verdict::passes : Verdict::outvoted;
  }
  const bool all_heard = rest.told.size() > half && std::ranges::all_of(store_.peers(), [&](NodeId peer) {
                           return rest.told.contains(peer);
                         });
  return all_heard && holders.size() == 1 ? Verdict::passes : Verdict::undecided;
}

}  // namespace duelcast::stage
