#include "stage/chunks/chunk_copier.h"

namespace duelcast::stage {
namespace {

constexpr Window::Limits kWindow{.least_bytes = 256 << 10,
                                 .first_bytes = 2 << 20,
                                 .most_bytes = 16 << 20,
                                 .most_messages = 16'384,
                                 .queue = deadline::kFlowQueue};
// Enough for what is under way to two members when they fail.
constexpr Budget::Limits kBudget{.share = 0.1, .most = 2 * kWindow.first_bytes};
// After a beat with so many chunks, copies wait for the next one and share its packets with the log's
// entries.
constexpr Duration kBeat = deadline::kStageBatch;
constexpr size_t kManyInBeat = 8;

}  // namespace

ChunkCopier::ChunkCopier(Node& node, const Replica& replica, ChunkStore& store)
    : Part(node),
      replica_(replica),
      store_(store),
      windows_(node, kWindow),
      budget_(kBudget),
      extra_(node.metrics().counter("stage_extra_copies_total", "Chunks copied again as a member lagged")) {
  node.on<ChunkCopies>([this](NodeId from, ChunkCopies batch) {
    for (auto& item : batch.items) std::visit([&](auto& message) { take(from, std::move(message)); }, item);
  });
}

void ChunkCopier::copy(LogNumber log, const Digest& digest, Bytes chunk, uint32_t window_ms, Done done) {
  backlog_ += chunk.size();
  budget_.earn(chunk.size() * store_.spares());
  store_.hold(digest, chunk, window_ms * 1ms);
  const Time since = next_start();
  copying_.push_back({log, {++last_number_, digest, std::move(chunk), window_ms}, std::move(done), since});
  advance_.set_by(since);
}

Time ChunkCopier::next_start() {
  const Time now = node_.now();
  if (now >= beat_) {
    many_ = in_beat_ >= kManyInBeat && now < beat_ + kBeat;
    in_beat_ = 0;
    beat_ = now + kBeat - now.time_since_epoch() % kBeat;
  }
  ++in_beat_;
  return many_ ? beat_ : now;
}

// The member may have restarted, and so have lost even what it confirmed.
void ChunkCopier::on_peer_reset(NodeId peer) {
  windows_.reset(peer);
  for (Copying& copying : copying_) {
    const ChunkStore::Members rest = ~store_.place_of(copying.log, peer);
    copying.sent &= rest;
    copying.holders &= rest;
  }
}

void ChunkCopier::take(NodeId from, CopyChunk copy) {
  store_.hold(copy.digest, std::move(copy.chunk), copy.window_ms * 1ms);
  outbox_.send(from, ChunkHeld{copy.number});
}

void ChunkCopier::take(NodeId from, const ChunkHeld& held) {
  windows_.answered(from);
  if (!copying_.empty()) advance_.set_soon();
  const uint64_t later = last_number_ - held.number;
  if (later >= copying_.size()) return;
  Copying& copying = copying_[copying_.size() - 1 - later];
  copying.holders |= store_.place_of(copying.log, from) & copying.sent;
}

void ChunkCopier::advance() {
  for (; !copying_.empty() && over(copying_.front()); copying_.pop_front()) {
    const Copying& copying = copying_.front();
    backlog_ -= copying.message.chunk.size();
    if (replica_.leads(copying.log)) copying.done(copying.holders.count() >= store_.spares());
  }
  for (Copying& copying : copying_) {
    if (copying.since > node_.now()) return advance_.set(copying.since);
    if (!over(copying)) send(copying);
  }
  if (!copying_.empty()) advance_.set_in(deadline::kLateMember / 2);
}

bool ChunkCopier::over(const Copying& copying) const {
  const bool stale = copying.sent.none() && node_.now() >= copying.since + deadline::kStageAnswer;
  return stale || copying.holders.count() >= store_.spares() || !replica_.leads(copying.log);
}

// Sending a chunk elsewhere adds nothing, so only a copy beyond the needed ones draws on the budget.
void ChunkCopier::send(Copying& copying) {
  const std::vector<NodeId>& members = store_.others(copying.log);
  // One member alone has kept the chunk waiting here for half of the time that it has.
  const bool overdue = copying.holders.count() + 1 == store_.spares() &&
                       node_.now() >= copying.since + deadline::kStageAnswer / 2;
  ChunkStore::Members in_reach;
  ChunkStore::Members prompt;
  for (size_t place = 0; place < members.size(); ++place) {
    in_reach[place] = node_.healthy(members[place]);
    prompt[place] = in_reach[place] && !windows_.lags(members[place]);
  }
  const size_t bytes = copying.message.chunk.size();
  size_t expected = (copying.holders | (copying.sent & prompt)).count();
  for (size_t place = 0; place < members.size() && expected < store_.spares(); ++place) {
    if (copying.sent[place] || !prompt[place]) continue;
    const bool open = windows_.open(members[place]);
    if (open || !overdue) ++expected;
    if (!open) continue;
    if ((copying.holders | (copying.sent & in_reach)).count() >= store_.spares()) {
      if (!budget_.take(node_.now(), bytes)) return;
      ++extra_;
    }
    copying.sent[place] = true;
    windows_.send(members[place], bytes);
    outbox_.send(members[place], copying.message);
  }
}

}  // namespace duelcast::stage
