#include "stage/results/comparison.h"

namespace duelcast::stage {
namespace {

// 2,500 results a second.
constexpr size_t kStretchResults = 250;
constexpr Duration kStretchEvery = 100ms;
// Members store a result at slightly different times, which is not worth writing it again.
constexpr WallMs kSameDateWithin = 10'000;

// 0 if it has none there.
uint64_t identity_in(const StretchTold& told, uint64_t sequence) {
  const auto found = told.results.identities.find(sequence);
  return found != told.results.identities.end() ? found->second : 0;
}

}  // namespace

Comparison::Comparison(Node& node, StoreWorker& store, const StoreBoard& board, Ages& ages, Decided decided)
    : node_(node), store_(store), board_(board), ages_(ages), decided_(std::move(decided)) {
  node.on<AskStretch>([this](NodeId from, const AskStretch& ask) { answer(from, ask); });
  node.on<StretchTold>([this](NodeId from, StretchTold told) { take(from, std::move(told)); });
}

void Comparison::start() {
  passes_.clear();
  for (const auto& [shard, mark] : board_.own_marks()) {
    if (mark.unchecked || store_.members().size() > 1)
      passes_[shard] = {{shard, mark.sequence, mark.unchecked}};
  }
  if (!passes_.empty()) timer_.set_in(kStretchEvery);
}

void Comparison::check() {
  if (store_.busy() || board_.abandoned()) return;
  for (LogNumber log = 0; log < board_.logs(); ++log) {
    const auto pass = passes_.find(board_.id(log));
    if (pass != passes_.end() && pass->second.stretch.for_mark) ask(pass->second);
  }
}

bool Comparison::passed(const StoredResult& result) const {
  const auto pass = passes_.find(result.battle.id.shard);
  return pass == passes_.end() ||
         (!pass->second.stretch.for_mark && result.sequence > pass->second.stretch.up_to);
}

std::optional<NodeId> Comparison::rival(const LogId& shard) const {
  const auto found = passes_.find(shard);
  if (found == passes_.end() || !found->second.told.contains(node_.id())) return std::nullopt;
  const Pass& pass = found->second;
  for (const auto& [member, told] : pass.told) {
    if (board_.abandoned(shard, told.mark) != false) continue;
    for (const auto& [sequence, own] : pass.told.at(node_.id()).results.identities) {
      const uint64_t other = identity_in(told, sequence);
      if (other != 0 && other != own && judge(pass, sequence, own) == Verdict::undecided) return member;
    }
  }
  return std::nullopt;
}

// A stretch that is undecided is asked about again.
void Comparison::step() {
  if (passes_.empty()) return;
  timer_.set_in(kStretchEvery);
  const auto next = passes_.upper_bound(last_);
  const auto& [shard, pass] = next != passes_.end() ? *next : *passes_.begin();
  last_ = shard;
  if (!store_.busy() && store_.speaks_for(shard)) ask(pass);
}

void Comparison::ask(const Pass& pass) {
  for (const NodeId peer : store_.peers()) node_.send(peer, pass.stretch);
  if (pass.stretch.for_mark || !pass.told.contains(node_.id())) answer(node_.id(), pass.stretch);
}

// To the others, a store that cannot be read has no results. No mark waits for one that cannot answer.
void Comparison::answer(NodeId to, const AskStretch& ask) {
  const StretchTold nothing{ask, board_.own_mark(ask.shard)};
  if (store_.busy() || (ask.for_mark ? board_.abandoned() : !store_.speaks_for(ask.shard))) {
    if (ask.for_mark && to != node_.id()) node_.send(to, nothing);
    return;
  }
  if (!reading_.emplace(to, ask.shard).second) return;
  store_.run([ask](ResultStore& store) { return store.stretch(ask.shard, ask.up_to, kStretchResults); },
             [this, to, nothing](std::optional<ResultStore::Stretch> results) {
               reading_.erase({to, nothing.stretch.shard});
               StretchTold told{nothing.stretch, nothing.mark, results.value_or(nothing.results)};
               if (to != node_.id()) {
                 node_.send(to, told);
               } else if (results || told.stretch.for_mark) {
                 take(to, std::move(told));
               }
             });
}

void Comparison::take(NodeId from, StretchTold told) {
  const auto found = passes_.find(told.stretch.shard);
  if (found == passes_.end() || found->second.stretch != told.stretch) return;
  Pass& pass = found->second;
  pass.told[from] = std::move(told);
  if (!pass.told.contains(node_.id())) return;
  pass.stretch.for_mark ? decide_mark(pass) : decide_stretch(pass);
}

// A mark passes if a majority has its newest result. Otherwise the newest stretch that it shares with another
// store must pass, and that takes a log which can tell which stores are abandoned.
void Comparison::decide_mark(Pass& pass) {
  const LogId shard = pass.stretch.shard;
  const uint64_t newest = board_.own_mark(shard).sequence;
  const uint64_t own = identity_in(pass.told.at(node_.id()), newest);
  const size_t same =
      std::ranges::count(pass.told, own, [&](const auto& told) { return identity_in(told.second, newest); });
  if (own == 0 || same <= store_.members().size() / 2) {
    if (board_.abandoned(shard, board_.own_mark(shard)) != false) return;
    uint64_t others_newest = 0;
    for (auto& [member, told] : pass.told) {
      if (board_.abandoned(shard, told.mark) == true) told.results = {};
      if (member != node_.id() && !told.results.identities.empty())
        others_newest = std::max(others_newest, told.results.identities.rbegin()->first);
    }
    const Verdict verdict = judge(pass);
    if (verdict == Verdict::outvoted) return decided_(shard, true);
    if (verdict == Verdict::undecided || !all_heard(pass)) return;
    if (others_newest != 0 && others_newest < lowest_of(pass))
      return ask(pass = {{shard, others_newest, true}});
  }
  pass = {{shard, newest}};
  if (store_.members().size() == 1) passes_.erase(shard);
  decided_(shard, false);
}

void Comparison::decide_stretch(Pass& pass) {
  const LogId shard = pass.stretch.shard;
  const Verdict verdict = judge(pass);
  if (verdict == Verdict::outvoted) return decided_(shard, true);
  if (verdict == Verdict::undecided) return;
  take_later_dates(pass);
  if (const uint64_t lowest = lowest_of(pass); lowest > 1) {
    pass = {{shard, lowest - 1}};
  } else {
    passes_.erase(shard);
  }
}

// Before format 9, a member that was down at a late take kept the first date, and new disks would copy that.
void Comparison::take_later_dates(const Pass& pass) {
  const LogId shard = pass.stretch.shard;
  const StretchTold& own = pass.told.at(node_.id());
  const WallMs now = board_.latest_time();
  std::map<uint64_t, WallMs> later;
  for (const auto& [sequence, date] : own.results.dates) {
    if (sequence > board_.state(shard.log).books().retention.inherited) break;
    for (const auto& [member, told] : pass.told) {
      if (identity_in(told, sequence) != identity_in(own, sequence)) continue;
      const WallMs other = told.results.dates.at(sequence);
      if (other > date + kSameDateWithin && other <= now) later[sequence] = std::max(later[sequence], other);
    }
  }
  if (later.empty()) return;
  const size_t cost = later.size() * StoreWorker::kRowCost;
  store_.write(
      cost, [shard, later = std::move(later)](ResultStore& store) { store.keep_from(shard, later); },
      [this, shard](bool /*written*/) { ages_.forget(shard.log); });
}

uint64_t Comparison::lowest_of(const Pass& pass) {
  uint64_t lowest = 0;
  for (const auto& [member, told] : pass.told) lowest = std::max(lowest, told.results.lowest);
  return lowest;
}

bool Comparison::all_heard(const Pass& pass) const {
  return pass.told.size() > store_.members().size() / 2 &&
         std::ranges::all_of(store_.peers(), [&](NodeId peer) { return pass.told.contains(peer); });
}

Comparison::Verdict Comparison::judge(const Pass& pass) const {
  const uint64_t lowest = lowest_of(pass);
  Verdict verdict = Verdict::passes;
  for (const auto& [sequence, own] : pass.told.at(node_.id()).results.identities) {
    if (sequence >= lowest) verdict = std::max(verdict, judge(pass, sequence, own));
  }
  return verdict;
}

// A result passes if a majority has it, or if no member in reach has another. It is outvoted if a majority
// has one other. In between, nobody can know which is the present, so it waits.
Comparison::Verdict Comparison::judge(const Pass& pass, uint64_t sequence, uint64_t own) const {
  std::map<uint64_t, size_t> holders;
  for (const auto& [member, told] : pass.told) {
    const uint64_t held = identity_in(told, sequence);
    if (held != 0 && ++holders[held] > store_.members().size() / 2)
      return held == own ? Verdict::passes : Verdict::outvoted;
  }
  return holders.size() == 1 && all_heard(pass) ? Verdict::passes : Verdict::undecided;
}

}  // namespace duelcast::stage
