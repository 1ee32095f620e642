#include "stage/store_worker.h"

#include <spdlog/spdlog.h>

#include "stage/member_messages.h"

namespace duelcast::stage {
namespace {

// However many readers meet the damage.
constexpr Duration kMendEvery = 50ms;

RowSent read_row(const ResultStore& store, const StoredRow& row) {
  if (row.gift) return {row.battle, std::nullopt, store.page_at(row.battle, *row.gift)};
  try {
    return {row.battle, store.find(row.battle)};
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
  node.metrics().gauge("stage_store_jobs", "Calls that wait for the result store", [this] { return jobs_; });
  node.on<AskRow>([this](NodeId from, const AskRow& ask) {
    if (busy()) return;
    run([ask](ResultStore& own) { return read_row(own, ask.row); },
        [this, from](const std::optional<RowSent>& sent) {
          if (sent && (sent->result || sent->gifts)) node_.send(from, *sent);
        });
  });
  node.on<RowSent>([this](NodeId /*from*/, RowSent sent) {
    run(
        [sent = std::move(sent), now = node_.world().wall_ms()](ResultStore& own) {
          if (sent.result) own.add(sent.battle.shard, {&*sent.result, 1}, 0);
          if (sent.gifts) own.add_gifts(sent.battle, {&*sent.gifts, 1}, now);
          return true;
        },
        [](std::optional<bool> /*mended*/) {});
  });
}

std::vector<NodeId> StoreWorker::peers() const {
  std::vector<NodeId> peers = members();
  std::erase_if(peers, [this](NodeId peer) { return peer == node_.id() || !node_.healthy(peer); });
  return peers;
}

void StoreWorker::start(std::function<void()> job, std::function<void()> done) {
  ++jobs_;
  auto failure = std::make_shared<std::exception_ptr>();
  const auto guarded = [job = std::move(job), failure] {
    try {
      job();
    } catch (const std::runtime_error&) {
      *failure = std::current_exception();
    }
  };
  node_.world().work(Workers::bulk, guarded, [this, done = std::move(done), failure] {
    --jobs_;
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
    damaged_ |= dynamic_cast<const sqlite::DamagedFile*>(&error) != nullptr;
    const auto* damage = dynamic_cast<const DamagedRow*>(&error);
    if (damage == nullptr || node_.now() < mend_at_) return;
    mend_at_ = node_.now() + kMendEvery;
    for (const NodeId peer : peers()) node_.send(peer, AskRow{damage->row});
  }
}

}  // namespace duelcast::stage
