#include "stage/results/store_worker.h"

#include <spdlog/spdlog.h>

#include "stage/member_messages.h"

namespace duelcast::stage {
namespace {

// However many readers meet the damage.
constexpr Duration kMendEvery = 50ms;
constexpr Duration kWatchEvery = 500ms;
constexpr Duration kSlowFor = 10s;
// An edge waits 3 s for an answer.
constexpr Duration kLongJobWaits = 2s;

RowSent read_row(const ResultStore& store, const StoredRow& row) {
  if (row.gift) return {row, std::nullopt, store.page_for(row)};
  try {
    return {row, store.find(row.battle)};
  } catch (const DamagedRow&) {
    // Asking back would never end if every copy is damaged.
    return {};
  }
}

}  // namespace

StoreWorker::StoreWorker(Node& node, ResultStore& store)
    : Part(node),
      store_(store),
      failures_(node.metrics().counter("stage_store_failures_total", "Failed calls to the result store")) {
  node.metrics().gauge("stage_store_jobs", "Calls that wait for the result store",
                       [this] { return jobs_ + long_jobs_.size(); });
  node.on<AskRow>([this](NodeId from, const AskRow& ask) {
    if (busy() || !speaks_for(ask.row.battle.shard)) return;
    run([ask](ResultStore& own) { return read_row(own, ask.row); },
        [this, from](const std::optional<RowSent>& sent) {
          if (sent && (sent->result || sent->gifts)) node_.send(from, *sent);
        });
  });
  node.on<RowSent>([this](NodeId /*from*/, RowSent sent) {
    if (busy()) return;
    run(
        [sent = std::move(sent)](ResultStore& own) {
          if (sent.result) own.mend(*sent.result);
          if (sent.gifts) own.mend_gifts(sent.row, *sent.gifts);
          return true;
        },
        [](std::optional<bool> /*mended*/) {});
  });
  watch();
}

std::vector<NodeId> StoreWorker::peers() const {
  std::vector<NodeId> peers = members();
  std::erase_if(peers, [this](NodeId peer) { return peer == node_.id() || !node_.healthy(peer); });
  return peers;
}

void StoreWorker::write(size_t cost, std::function<void(ResultStore&)> job, std::function<void(bool)> done) {
  run(
      [job = std::move(job)](ResultStore& store) {
        job(store);
        return true;
      },
      [this, done = std::move(done), began = node_.now()](std::optional<bool> written) {
        if (node_.now() < began + kWatchEvery) slow_until_ = {};
        writes_fail_ = !written;
        done(written.has_value());
      },
      cost);
}

void StoreWorker::watch() {
  watch_.set_in(kWatchEvery);
  if (jobs_ > 0 && !hangs()) ++stuck_ticks_;
  if (hangs()) slow_until_ = node_.now() + kSlowFor;
}

void StoreWorker::start_long() {
  while (!long_job_runs_ && !long_jobs_.empty()) {
    auto [since, task] = std::move(long_jobs_.front());
    long_jobs_.pop_front();
    if (node_.now() > since + kLongJobWaits) {
      task.done();
      continue;
    }
    long_job_runs_ = true;
    start({std::move(task.job), [this, done = std::move(task.done)] {
             long_job_runs_ = false;
             done();
             start_long();
           }});
  }
}

void StoreWorker::start(Task task, size_t cost) {
  ++jobs_;
  auto failure = std::make_shared<std::exception_ptr>();
  const auto guarded = [job = std::move(task.job), failure, &store = store_, format = node_.format()] {
    try {
      store.write_in(format);
      job();
    } catch (const std::runtime_error&) {
      *failure = std::current_exception();
    }
  };
  node_.world().work(Workers::bulk, guarded,
                     [this, done = std::move(task.done), failure, cost, queued = node_.now()] {
                       --jobs_;
                       const Time began = std::max(queued, std::exchange(last_ended_, node_.now()));
                       if (cost > 0 && !*failure) pace_.answered(node_.now(), pace_.send(began, cost));
                       stuck_ticks_ = 0;
                       if (*failure) note(*failure);
                       done();
                     });
}

void StoreWorker::note(const std::exception_ptr& failure) {
  ++failures_;
  try {
    std::rethrow_exception(failure);
  } catch (const std::runtime_error& error) {
    if (trouble_ != error.what()) spdlog::error("{}", trouble_ = error.what());
    if (dynamic_cast<const sqlite::DamagedFile*>(&error) != nullptr) ++damages_;
    const auto* damage = dynamic_cast<const DamagedRow*>(&error);
    if (damage == nullptr) return;
    on_damaged_row(damage->row);
    if (node_.now() < mend_at_) return;
    mend_at_ = node_.now() + kMendEvery;
    for (const NodeId peer : peers()) node_.send(peer, AskRow{damage->row});
  }
}

}  // namespace duelcast::stage
