#include "stage/results/pruner.h"

namespace duelcast::stage {
namespace {

constexpr Duration kPause = 5s;

}  // namespace

Pruner::Pruner(Node& node, StoreWorker& store, const StoreBoard& board)
    : node_(node), store_(store), board_(board), sweeps_(board.logs()) {}

// Until the logs have caught up, it does not know which ledgers are awaited.
void Pruner::prune() {
  if (node_.now() < step_at_ || !board_.is_open() || !board_.logs_caught_up()) return;
  for (LogNumber log = 0; log < board_.logs(); ++log) {
    const Retention& retention = board_.state(log).books().retention;
    if (sweeps_[log].releases != retention.releases) sweeps_[log] = {.releases = retention.releases};
    if (sweeps_[log].after < retention.dropped && store_.speaks_for(board_.id(log))) return sweep(log);
  }
  if (node_.now() >= ledgers_at_) remove({}, [] {});
}

void Pruner::sweep(LogNumber log) {
  step_at_ = kNever;
  const uint64_t up_to = board_.state(log).books().retention.dropped;
  const size_t limit = rows();
  store_.run([shard = board_.id(log), after = sweeps_[log].after, up_to,
              limit](ResultStore& store) { return store.names(shard, after, up_to, limit); },
             [this, log, up_to, limit](std::optional<ResultStore::Names> names) {
               if (!names) return go_on(false);
               const uint64_t last = names->size() < limit ? up_to : names->back().first;
               const ShardBooks& books = board_.state(log).books();
               std::erase_if(*names, [&](const auto& row) {
                 return row.first > books.retention.dropped || books.spares(row.second);
               });
               const auto advance = [this, log, last] { sweeps_[log].after = last; };
               if (!names->empty()) return remove(std::move(*names), advance);
               advance();
               go_on(true);
             });
}

void Pruner::remove(ResultStore::Names results, std::function<void()> deleted) {
  step_at_ = kNever;
  // After a step that has deleted something, ledgers may fill this one.
  const size_t cost = StoreWorker::kRowCost * (ledgers_at_ == kLongAgo ? rows() : results.size());
  store_.run([results = std::move(results), before = board_.due_before(), limit = rows(),
              awaited = battles_in_memory()](
                 ResultStore& store) { return store.prune(results, before, limit, awaited); },
             [this, deleted = std::move(deleted)](std::optional<bool> any) {
               if (any) {
                 deleted();
                 ledgers_at_ = *any ? kLongAgo : node_.now() + kPause;
               }
               go_on(any.has_value());
             },
             cost);
}

void Pruner::go_on(bool worked) {
  const bool pauses = !worked && rows_ == 1;
  if (!worked) rows_ = pauses ? kMostRows : std::max<size_t>(rows() / 2, 1);
  step_at_ = node_.now() + (pauses ? kPause : 0s);
  prune();
  if (step_at_ != kNever) rows_ = kMostRows;
}

ResultStore::Serials Pruner::battles_in_memory() const {
  ResultStore::Serials battles;
  for (LogNumber log = 0; log < board_.logs(); ++log) {
    for (const auto& [serial, staged] : board_.state(log).battles()) battles[staged.battle.id] = serial;
  }
  return battles;
}

}  // namespace duelcast::stage
