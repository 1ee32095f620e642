#include "stage/chunk_copier.h"

namespace duelcast::stage {

ChunkCopier::ChunkCopier(Node& node, const Replica& replica, ChunkStore& store)
    : Part(node), replica_(replica), store_(store) {
  node.on<ChunkCopies>([this](NodeId from, ChunkCopies batch) {
    for (auto& item : batch.items) std::visit([&](auto& message) { take(from, std::move(message)); }, item);
  });
}

void ChunkCopier::copy(LogNumber log, const Digest& digest, Bytes chunk, std::function<void()> taken) {
  backlog_ += chunk.size();
  store_.hold(digest, chunk);
  copying_.push_back({log, {++last_number_, digest, std::move(chunk)}, std::move(taken), node_.now()});
  advance_.set_soon();
}

// The member may have restarted, and so have lost even what it confirmed.
void ChunkCopier::on_peer_reset(NodeId peer) {
  for (Copying& copying : copying_) {
    const ChunkStore::Members rest = ~store_.place_of(copying.log, peer);
    copying.sent &= rest;
    copying.holders &= rest;
  }
}

void ChunkCopier::take(NodeId from, CopyChunk copy) {
  store_.hold(copy.digest, std::move(copy.chunk));
  outbox_.send(from, ChunkHeld{copy.number});
}

void ChunkCopier::take(NodeId from, const ChunkHeld& held) {
  const uint64_t later = last_number_ - held.number;
  if (later >= copying_.size()) return;
  Copying& copying = copying_[copying_.size() - 1 - later];
  copying.holders |= store_.place_of(copying.log, from) & copying.sent;
  advance_.set_soon();
}

void ChunkCopier::advance() {
  for (; !copying_.empty() && done(copying_.front()); copying_.pop_front()) {
    const Copying& copying = copying_.front();
    backlog_ -= copying.message.chunk.size();
    if (copying.holders.count() >= store_.spares()) copying.taken();
  }
  for (Copying& copying : copying_) {
    if (!done(copying)) send(copying);
  }
  if (!copying_.empty()) advance_.set_in(ChunkStore::kPatience / 2);
}

bool ChunkCopier::done(const Copying& copying) const {
  return copying.holders.count() >= store_.spares() || !replica_.leads(copying.log);
}

void ChunkCopier::send(Copying& copying) {
  const std::vector<NodeId>& members = store_.others(copying.log);
  size_t wanted = store_.spares() + (node_.now() - copying.since) / ChunkStore::kPatience;
  for (size_t place = 0; place < members.size() && wanted > 0; ++place) {
    if (!node_.healthy(members[place])) continue;
    --wanted;
    if (copying.sent[place] || node_.world().queued(members[place]) >= ChunkStore::kLinkBytes) continue;
    copying.sent[place] = true;
    outbox_.send(members[place], copying.message);
  }
}

}  // namespace duelcast::stage
