#include "stage/results/ages.h"

namespace duelcast::stage {
namespace {

constexpr size_t kRowsAtOnce = 5000;

// If a clock far ahead has dated them, they go with the next result that is due, as a row does.
bool keeps_inherited(const Retention& retention, uint64_t due, WallMs due_before, WallMs now) {
  if (retention.dropped >= retention.inherited) return false;
  if (retention.inherited_ms > now) return due <= retention.inherited;
  return retention.inherited_ms == 0 || retention.inherited_ms >= due_before;
}

}  // namespace

Ages::Ages(Node& node, StoreWorker& store, const StoreBoard& board)
    : node_(node), store_(store), board_(board), scans_(board.logs()) {}

void Ages::start() {
  for (LogNumber log = 0; log < board_.logs(); ++log) forget(log);
}

void Ages::look() {
  const WallMs due_before = board_.due_before();
  const WallMs now = board_.latest_time();
  for (LogNumber log = 0; log < board_.logs(); ++log) look(log, due_before, now);
}

void Ages::look(LogNumber log, WallMs due_before, WallMs now) {
  Scan& scan = scans_[log];
  if (due_before < scan.due_before) forget(log);
  scan.due_before = due_before;
  const LogId shard = board_.id(log);
  if (scan.reading || due_before == 0 || store_.busy() || !store_.speaks_for(shard)) return;
  ResultStore::Aging& aging = scan.aging;
  const uint64_t dropped = board_.state(log).books().retention.dropped;
  if (aging.due < dropped || aging.passed_over <= now) {
    const uint64_t due = std::max(aging.due, dropped);
    aging = {.due = due, .read = due};
  }
  if (aging.read >= board_.own_mark(shard).sequence || due_before <= aging.held_from) return;
  scan.reading = true;
  store_.run([=](ResultStore& store) { return store.age(shard, aging, due_before, now, kRowsAtOnce); },
             [&scan, round = scan.round](std::optional<ResultStore::Aging> further) {
               if (scan.round != round) return;
               scan.reading = false;
               scan.aging = further.value_or(scan.aging);
             });
}

std::vector<uint64_t> Ages::due() const {
  std::vector<uint64_t> due(scans_.size());
  std::ranges::transform(scans_, due.begin(), [](const Scan& scan) { return scan.aging.due; });
  return due;
}

std::optional<step::DropThrough> Ages::drop_for(const LogId& shard) const {
  const ShardBooks& books = board_.state(shard.log).books();
  const auto due_at = [&](NodeId member) -> uint64_t {
    if (member == node_.id()) return scans_[shard.log].aging.due;
    const StoreNews* news = board_.news_of(member);
    return news != nullptr && shard.log < news->due.size() ? news->due[shard.log] : 0;
  };
  uint64_t due = board_.by_majority(
      [&](NodeId member) { return std::min(due_at(member), board_.vouched_by(member, shard)); });
  const Retention& retention = books.retention;
  const WallMs due_before = board_.due_before();
  const WallMs now = board_.latest_time();
  if (keeps_inherited(retention, due, due_before, now)) due = 0;
  const step::DropThrough drop{std::min(due, books.retired), due_before, now};
  const bool dates_inherited = retention.inherited > 0 && retention.inherited_ms == 0 && due_before != 0;
  const bool more =
      dates_inherited || drop.sequence > retention.dropped || retention.any_taken_before(due_before);
  return more ? std::optional(drop) : std::nullopt;
}

}  // namespace duelcast::stage
