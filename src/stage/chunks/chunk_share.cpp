#include "stage/chunks/chunk_share.h"

namespace duelcast::stage {

ChunkShare::ChunkShare(Node& node, const Replica& replica, ChunkStore& store, LogNumber log,
                       const ShardState& state)
    : replica_(replica), store_(store), log_(log), state_(state), fill_(node, [this] { fill(); }) {}

void ChunkShare::on_chunk(const Staged& staged, Seat /*seat*/) {
  const Timeline& timeline = staged.timeline;
  if (const Digest* digest = timeline.digest(timeline.last_chunk))
    want(staged.serial(), timeline.last_chunk, *digest);
}

void ChunkShare::on_cut(const Staged& staged) {
  for (const SeatQueue& queue : staged.timeline.seats) {
    if (const Digest* digest = staged.timeline.digest(queue.shown))
      store_.renew(*digest, staged.battle.window());
    // The store's slack covers the cuts between two of these.
    if (*staged.battle.newest % (deadline::kLongestSegment / staged.period()) != 0) continue;
    for (const ChunkNumber chunk : staged.timeline.earlier(queue.shown))
      store_.renew(*staged.timeline.digest(chunk), staged.battle.window());
  }
}

void ChunkShare::review() {
  wanted_.clear();
  for (const auto& [serial, staged] : state_.battles()) {
    for (const auto& [number, digest] : staged.timeline.chunks) want(serial, number, digest);
  }
}

void ChunkShare::want(uint64_t serial, ChunkNumber number, const Digest& digest) {
  if (!store_.lacks_share(log_, digest)) return;
  wanted_.emplace_back(serial, number);
  fill_.set_soon();
}

void ChunkShare::fill() {
  std::erase_if(sought_, [this](const Digest& digest) { return !store_.sought(digest); });
  for (; !wanted_.empty() && replica_.current(log_) && store_.has_room(); wanted_.pop_front()) {
    const auto [serial, number] = wanted_.front();
    const Staged* staged = state_.find(serial);
    if (staged != nullptr && store_.seek_share(log_, *staged, number) == ChunkStore::Whereabouts::sought)
      sought_.push_back(*staged->timeline.digest(number));
  }
  if (!wanted_.empty()) fill_.set_in(deadline::kLateMember);
}

}  // namespace duelcast::stage
