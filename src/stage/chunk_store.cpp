#include "stage/chunk_store.h"

#include "contracts/model/deadlines.h"
#include "runtime/log/preference.h"

namespace duelcast::stage {

ChunkStore::ChunkStore(Node& node, std::function<void()> settled, std::function<void()> doubted)
    : Part(node),
      settled_(std::move(settled)),
      doubted_(std::move(doubted)),
      fetched_(node.metrics().counter("stage_chunks_fetched_total", "Chunks fetched from other members")),
      given_up_(
          node.metrics().counter("stage_chunks_lost_total", "Searches for a chunk that no member had")) {
  const Cell& cell = *node.fleet().find_cell(node.self().cell);
  spares_ = cell.members.size() / 2;
  for (LogNumber log = 0; log < cell.logs; ++log) {
    std::vector<NodeId>& order = others_.emplace_back(raft::preference_for(cell, log));
    keeps_.push_back(std::ranges::count(std::span(order).first(spares_ + 1), node.id()) > 0);
    std::erase(order, node.id());
  }
  node.on<ChunkSearches>([this](NodeId from, ChunkSearches batch) {
    for (auto& item : batch.items) std::visit([&](auto& message) { take(from, std::move(message)); }, item);
  });
  node.metrics().gauge("stage_chunk_bytes", "Hosts' chunks in memory", [this] { return held_bytes_; });
}

void ChunkStore::hold(const Digest& digest, Bytes chunk) {
  Held& held = held_[digest];
  held_bytes_ += chunk.size() - held.chunk.size();
  held = {std::move(chunk), expire_later(digest)};
  if (lost_.erase(digest) > 0 || sought(digest)) advance_.set_soon();
}

void ChunkStore::renew(const Digest& digest) {
  if (const auto found = held_.find(digest); found != held_.end()) found->second.until = expire_later(digest);
}

const Bytes* ChunkStore::find(const Digest& digest) const {
  const auto found = held_.find(digest);
  return found != held_.end() ? &found->second.chunk : nullptr;
}

ChunkStore::Whereabouts ChunkStore::seek(LogNumber log, const BattleState& battle, ChunkNumber chunk) {
  const Digest* named = battle.timeline.digest(chunk);
  if (named == nullptr) return Whereabouts::lost;
  const Digest& digest = *named;
  if (held_.contains(digest)) return Whereabouts::here;
  if (lost_.contains(digest)) return Whereabouts::lost;
  if (searches_.try_emplace(digest, Search{log, battle.battle.spec.media.max_chunk_bytes()}).second) {
    queued_.push_back(digest);
    open_queued();
    advance_.set_soon();
  }
  return Whereabouts::sought;
}

// A member that is back in reach may have what the others lacked.
void ChunkStore::on_peer_health(NodeId peer) {
  if (lost_.empty() || !node_.healthy(peer) || place_of(0, peer).none()) return;
  lost_.clear();
  doubted_();
}

void ChunkStore::on_peer_reset(NodeId peer) {
  for (const Digest& digest : open_) {
    Search& search = searches_.at(digest);
    const Members unanswered = search.awaited & place_of(search.log, peer);
    search.asked &= ~unanswered;
    search.awaited &= ~unanswered;
  }
}

void ChunkStore::take(NodeId from, const AskChunk& ask) {
  const Bytes* chunk = find(ask.digest);
  outbox_.send(from, ChunkAnswered{ask.digest, chunk != nullptr ? *chunk : Bytes()});
}

void ChunkStore::take(NodeId from, ChunkAnswered answer) {
  if (!answer.chunk.empty() && Digest::of(answer.chunk, answer.digest.salt) == answer.digest) {
    ++fetched_;
    hold(answer.digest, std::move(answer.chunk));
  } else if (const auto found = searches_.find(answer.digest); found != searches_.end()) {
    found->second.awaited &= ~place_of(found->second.log, from);
    advance_.set_soon();
  }
}

void ChunkStore::open_queued() {
  for (; !queued_.empty() && open_bytes_ < kLinkBytes; queued_.pop_front()) {
    open_.push_back(queued_.front());
    open_bytes_ += searches_.at(queued_.front()).bytes;
  }
}

void ChunkStore::advance_all() {
  const size_t ended = std::erase_if(open_, [this](const Digest& digest) {
    const auto search = searches_.find(digest);
    if (advance(digest, search->second)) return false;
    open_bytes_ -= search->second.bytes;
    searches_.erase(search);
    return true;
  });
  if (!open_.empty()) advance_.set_in(kPatience);
  if (ended == 0) return;
  if (!queued_.empty()) advance_.set_soon();
  open_queued();
  settled_();
}

// Members are asked one after another, so that the chunk seldom comes twice.
bool ChunkStore::advance(const Digest& digest, Search& search) {
  if (held_.contains(digest)) return false;
  const std::vector<NodeId>& members = others_[search.log];
  Members in_reach;
  for (size_t place = 0; place < members.size(); ++place) in_reach[place] = node_.healthy(members[place]);
  const Members unasked = in_reach & ~search.asked;
  const Duration patience = unasked.any() ? kPatience : World::kLinkSilence;
  if ((in_reach & search.awaited).any() && node_.now() < search.asked_at + patience) return true;
  if (unasked.none()) {
    ++given_up_;
    lost_.insert(digest);
    expire_later(digest);
    return false;
  }
  const size_t next = std::countr_zero(unasked.to_ulong());
  search.asked[next] = search.awaited[next] = true;
  search.asked_at = node_.now();
  outbox_.send(members[next], AskChunk{digest});
  return true;
}

ChunkStore::Members ChunkStore::place_of(LogNumber log, NodeId peer) const {
  Members place;
  for (size_t i = 0; i < others_[log].size(); ++i) place[i] = others_[log][i] == peer;
  return place;
}

// A chunk waits for two cuts at most, and a cut stays for up to a period beyond the window.
Time ChunkStore::expire_later(const Digest& digest) {
  const Time until = node_.now() + node_.settings().cut_window + 2 * deadline::kLongestSegment;
  expiries_.emplace_back(until, digest);
  if (!expire_.pending()) expire_.set(until);
  return until;
}

void ChunkStore::expire() {
  for (; !expiries_.empty() && expiries_.front().first <= node_.now(); expiries_.pop_front()) {
    const Digest& digest = expiries_.front().second;
    lost_.erase(digest);
    const auto found = held_.find(digest);
    if (found == held_.end() || found->second.until > node_.now()) continue;
    held_bytes_ -= found->second.chunk.size();
    held_.erase(found);
  }
  if (!expiries_.empty()) expire_.set(expiries_.front().first + kPatience);
}

}  // namespace duelcast::stage
