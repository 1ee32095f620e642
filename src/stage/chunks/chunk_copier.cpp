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
    copying.pieces_sent &= rest;
    copying.piece_holders &= rest;
  }
}

void ChunkCopier::take(NodeId from, CopyChunk copy) {
  store_.hold(copy.digest, std::move(copy.chunk), copy.window_ms * 1ms);
  outbox_.send(from, ChunkHeld{copy.number});
}

void ChunkCopier::take(NodeId from, CopyPiece copy) {
  store_.hold(copy.digest, std::move(copy.piece), copy.window_ms * 1ms);
  outbox_.send(from, PieceHeld{copy.number});
}

ChunkCopier::Copying* ChunkCopier::note_answer(NodeId from, uint64_t number) {
  windows_.answered(from);
  if (!copying_.empty()) advance_.set_soon();
  const uint64_t later = last_number_ - number;
  return later < copying_.size() ? &copying_[copying_.size() - 1 - later] : nullptr;
}

void ChunkCopier::take(NodeId from, const ChunkHeld& held) {
  if (Copying* copying = note_answer(from, held.number))
    copying->holders |= store_.place_of(copying->log, from) & copying->sent;
}

void ChunkCopier::take(NodeId from, const PieceHeld& held) {
  if (Copying* copying = note_answer(from, held.number))
    copying->piece_holders |= store_.place_of(copying->log, from) & copying->pieces_sent;
}

void ChunkCopier::advance() {
  for (; !copying_.empty() && over(copying_.front()); copying_.pop_front()) {
    const Copying& copying = copying_.front();
    backlog_ -= copying.message.chunk.size();
    if (replica_.leads(copying.log)) copying.done(secure(copying));
  }
  for (Copying& copying : copying_) {
    if (copying.since > node_.now()) return advance_.set(copying.since);
    if (!over(copying)) send(copying);
  }
  if (!copying_.empty()) advance_.set_in(deadline::kLateMember / 2);
}

bool ChunkCopier::secure(const Copying& copying) const {
  return copying.holders.count() >= store_.spares() || (copying.holders | copying.piece_holders).all();
}

bool ChunkCopier::over(const Copying& copying) const {
  const bool stale =
      (copying.sent | copying.pieces_sent).none() && node_.now() >= copying.since + deadline::kStageAnswer;
  return stale || secure(copying) || !replica_.leads(copying.log);
}

// Members that get no whole chunk still get their pieces, or they would fetch them.
void ChunkCopier::send(Copying& copying) {
  const std::vector<NodeId>& members = store_.others(copying.log);
  ChunkStore::Members in_reach;
  ChunkStore::Members prompt;
  for (size_t place = 0; place < members.size(); ++place) {
    in_reach[place] = node_.healthy(members[place]);
    prompt[place] = in_reach[place] && !windows_.lags(members[place]);
    // Every chunk would wait for it, and add to its queue.
    if (store_.splits() && windows_.trails(members[place])) prompt[place] = false;
  }
  // A minority has kept the chunk waiting here for half of the time that it has.
  const bool late = node_.now() >= copying.since + deadline::kStageAnswer / 2;
  const bool overdue = late && (copying.holders.count() + 1 == store_.spares() ||
                                copying.piece_holders.count() >= store_.spares());
  if (!store_.splits() || overdue || copying.sent.any() || !(prompt | copying.piece_holders).all())
    send_wholes(copying, in_reach, prompt, overdue);
  if (store_.splits()) send_pieces(copying, prompt & ~copying.sent & ~copying.pieces_sent);
}

void ChunkCopier::send_pieces(Copying& copying, ChunkStore::Members to) {
  const std::vector<NodeId>& members = store_.others(copying.log);
  const auto& [number, digest, chunk, window_ms] = copying.message;
  for (size_t place = 0; place < members.size(); ++place) {
    if (!to[place] || !windows_.open(members[place])) continue;
    Piece piece = Piece::of(chunk, store_.piece_at(copying.log, place));
    copying.pieces_sent[place] = true;
    windows_.send(members[place], piece.bytes.size());
    outbox_.send(members[place], CopyPiece{number, digest, std::move(piece), window_ms});
  }
}

// Sending a chunk elsewhere adds nothing, so only a copy beyond the needed ones draws on the budget.
void ChunkCopier::send_wholes(Copying& copying, ChunkStore::Members in_reach, ChunkStore::Members prompt,
                              bool overdue) {
  const std::vector<NodeId>& members = store_.others(copying.log);
  const size_t bytes = copying.message.chunk.size();
  size_t expected = (copying.holders | (copying.sent & prompt)).count();
  for (size_t place = 0; place < members.size() && expected < store_.spares(); ++place) {
    if (copying.sent[place] || !prompt[place]) continue;
    const bool open = windows_.open(members[place]);
    if (open || !overdue) ++expected;
    if (!open) continue;
    const ChunkStore::Members wholes = copying.holders | (copying.sent & in_reach);
    if (wholes.count() >= store_.spares() ||
        (wholes | copying.piece_holders | (copying.pieces_sent & in_reach)).all()) {
      if (!budget_.take(node_.now(), bytes)) return;
      ++extra_;
    }
    copying.sent[place] = true;
    windows_.send(members[place], bytes);
    outbox_.send(members[place], copying.message);
  }
}

}  // namespace duelcast::stage
