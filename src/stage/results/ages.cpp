#include "stage/results/ages.h"

namespace duelcast::stage {
namespace {

constexpr size_t kRowsAtOnce = 5000;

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
  // One member's date may be all that is left of a late take that the log does not know.
  for (const NodeId member : store_.members()) {
    const bool heard = board_.sound(member) && (member == node_.id() || node_.healthy(member));
    if (heard && due_at(member) < std::min(books.retention.inherited, board_.mark_of(member, shard).sequence))
      due = std::min(due, due_at(member));
  }
  const step::DropThrough drop{std::min(due, books.retired), board_.due_before()};
  const bool more =
      drop.sequence > books.retention.dropped || books.retention.any_taken_before(drop.taken_before);
  return more ? std::optional(drop) : std::nullopt;
}

}  // namespace duelcast::stage
