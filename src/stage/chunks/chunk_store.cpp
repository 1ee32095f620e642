#include "stage/chunks/chunk_store.h"

#include "contracts/model/deadlines.h"
#include "runtime/log/preference.h"

namespace duelcast::stage {
namespace {

// Most searches fill a member's share, so they give way to the chunks and cuts of the moment.
constexpr Window::Limits kWindow{.least_bytes = 64 << 10,
                                 .first_bytes = 1 << 20,
                                 .most_bytes = 4 << 20,
                                 .most_messages = 4096,
                                 .queue = deadline::kBackgroundQueue};
constexpr Budget::Limits kBudget{.share = 0.1, .most = 2 * kWindow.first_bytes};
// Chunks expire in batches.
constexpr Duration kExpireEvery = 50ms;

}  // namespace

ChunkStore::ChunkStore(Node& node, std::function<void()> settled, std::function<void()> doubted)
    : Part(node),
      settled_(std::move(settled)),
      doubted_(std::move(doubted)),
      windows_(node, kWindow),
      budget_(kBudget),
      fetched_(node.metrics().counter("stage_chunks_fetched_total", "Chunks fetched from other members")),
      given_up_(
          node.metrics().counter("stage_chunks_lost_total", "Searches for a chunk that no member had")) {
  const Cell& cell = *node.fleet().find_cell(node.self().cell);
  spares_ = cell.members.size() / 2;
  for (LogNumber log = 0; log < cell.logs; ++log) {
    std::vector<NodeId>& order = others_.emplace_back(raft::preference_for(cell, log));
    ranks_.push_back(std::ranges::find(order, node.id()) - order.begin());
    std::erase(order, node.id());
  }
  node.on<ChunkSearches>([this](NodeId from, ChunkSearches batch) {
    for (auto& item : batch.items) std::visit([&](auto& message) { take(from, std::move(message)); }, item);
  });
  node.metrics().gauge("stage_chunk_bytes", "Hosts' chunks in memory", [this] { return held_bytes_; });
}

void ChunkStore::hold(const Digest& digest, Bytes chunk, Duration window) {
  hold(digest, Piece{kWhole, 0, std::move(chunk)}, window);
}

void ChunkStore::hold(const Digest& digest, Piece piece, Duration window) {
  Held& held = held_[digest];
  held.until = std::max(held.until, expire_later(digest, window));
  if (held.piece.number == kWhole) return;
  held_bytes_ += piece.bytes.size() - held.piece.bytes.size();
  held.piece = std::move(piece);
  if (lost_.erase(digest) > 0 || sought(digest)) advance_.set_soon();
}

void ChunkStore::renew(const Digest& digest, Duration window) {
  if (const auto found = held_.find(digest); found != held_.end())
    found->second.until = expire_later(digest, window);
}

const Bytes* ChunkStore::find(const Digest& digest) const {
  const auto found = held_.find(digest);
  return found != held_.end() && found->second.piece.number == kWhole ? &found->second.piece.bytes : nullptr;
}

bool ChunkStore::holds(const Digest& digest, bool whole) const {
  return whole ? find(digest) != nullptr : held_.contains(digest);
}

bool ChunkStore::lacks_share(LogNumber log, const Digest& digest) const {
  return (splits() || ranks_[log] <= spares_) && !held_.contains(digest);
}

bool ChunkStore::can_have(const Digest& digest) const {
  return (held_.contains(digest) && !lost_.contains(digest)) || sought(digest);
}

ChunkStore::Whereabouts ChunkStore::seek(LogNumber log, const BattleState& battle, ChunkNumber chunk) {
  return seek(log, battle, chunk, /*whole=*/true);
}

ChunkStore::Whereabouts ChunkStore::seek_share(LogNumber log, const BattleState& battle, ChunkNumber chunk) {
  return seek(log, battle, chunk, /*whole=*/!splits());
}

ChunkStore::Whereabouts ChunkStore::seek(LogNumber log, const BattleState& battle, ChunkNumber chunk,
                                         bool whole) {
  const Digest* named = battle.timeline.digest(chunk);
  if (named == nullptr) return Whereabouts::lost;
  const Digest& digest = *named;
  if (holds(digest, whole)) return Whereabouts::here;
  if (lost_.contains(digest)) return Whereabouts::lost;
  if (const auto found = searches_.find(digest); found != searches_.end()) {
    found->second.whole |= whole;
    return Whereabouts::sought;
  }
  Search search{log, battle.battle.spec.media.max_chunk_bytes(), battle.battle.window(), whole};
  budget_.earn(search.bytes);
  if (!advance(digest, search)) return Whereabouts::lost;
  searches_.emplace(digest, std::move(search));
  open_.push_back(digest);
  advance_.set_by(node_.now() + deadline::kLateMember / 2);
  return Whereabouts::sought;
}

// A member that is back in reach may have what the others lacked.
void ChunkStore::on_peer_health(NodeId peer) {
  if (lost_.empty() || !node_.healthy(peer) || place_of(0, peer).none()) return;
  lost_.clear();
  doubted_();
}

void ChunkStore::on_peer_reset(NodeId peer) {
  windows_.reset(peer);
  for (const Digest& digest : open_) {
    Search& search = searches_.at(digest);
    const Members unanswered = search.awaited & place_of(search.log, peer);
    search.asked &= ~unanswered;
    search.awaited &= ~unanswered;
  }
}

void ChunkStore::take(NodeId from, const AskPiece& ask) {
  if (ask.piece >= Piece::kCount) throw Refusal(Code::malformed, "a chunk has no such piece");
  answer(from, ask.digest, ask.piece);
}

void ChunkStore::answer(NodeId to, const Digest& digest, uint8_t piece) {
  const auto found = held_.find(digest);
  if (found == held_.end()) return outbox_.send(to, ChunkAnswered{digest});
  const Piece& held = found->second.piece;
  if (held.number != kWhole) return outbox_.send(to, PieceAnswered{digest, held});
  if (piece != kWhole) return outbox_.send(to, PieceAnswered{digest, Piece::of(held.bytes, piece)});
  outbox_.send(to, ChunkAnswered{digest, held.bytes});
}

ChunkStore::Search* ChunkStore::note_answer(NodeId from, const Digest& digest) {
  windows_.answered(from);
  if (!open_.empty()) advance_.set_soon();
  const auto found = searches_.find(digest);
  if (found == searches_.end()) return nullptr;
  found->second.awaited &= ~place_of(found->second.log, from);
  return &found->second;
}

void ChunkStore::hold_if_sound(const Digest& digest, Bytes chunk, Duration window) {
  if (chunk.empty() || Digest::of(chunk, digest.salt) != digest) return;
  ++fetched_;
  hold(digest, std::move(chunk), window);
}

// It may come after its search has been given up.
void ChunkStore::take(NodeId from, ChunkAnswered answer) {
  const Search* search = note_answer(from, answer.digest);
  hold_if_sound(answer.digest, std::move(answer.chunk),
                search != nullptr ? search->window : node_.settings().cut_window);
}

void ChunkStore::take(NodeId from, PieceAnswered answer) {
  Search* search = note_answer(from, answer.digest);
  if (search == nullptr) return;
  if (answer.piece.number == ranks_[search->log]) {
    // The sender has the chunk, which may be wanted by now.
    search->asked &= ~place_of(search->log, from);
    ++fetched_;
    hold(answer.digest, std::move(answer.piece), search->window);
  } else if (std::ranges::count(search->pieces, answer.piece.number, &Piece::number) == 0) {
    search->pieces.push_back(std::move(answer.piece));
  }
}

// Returns for how many more answers the search should wait at once, which is none once it has succeeded.
size_t ChunkStore::piece_together(const Digest& digest, Search& search) {
  if (holds(digest, search.whole)) return 0;
  const auto own = held_.find(digest);
  const size_t count = search.pieces.size() + (own != held_.end() ? 1 : 0);
  if (count < Piece::kNeeded) return count == 0 ? 1 : Piece::kNeeded - count;
  std::vector<Piece> pieces = std::exchange(search.pieces, {});
  if (own != held_.end()) pieces.push_back(own->second.piece);
  hold_if_sound(digest, join(std::span(pieces).first(Piece::kNeeded)), search.window);
  return holds(digest, search.whole) ? 0 : 1;
}

void ChunkStore::advance_all() {
  const bool was_held_up = std::exchange(held_up_, false);
  const size_t ended = std::erase_if(open_, [this](const Digest& digest) {
    const auto search = searches_.find(digest);
    if (advance(digest, search->second)) return false;
    searches_.erase(search);
    return true;
  });
  if (!open_.empty()) advance_.set_in(deadline::kLateMember / 2);
  if (ended > 0 || (was_held_up && !held_up_)) settled_();
}

// No more members are asked at once than must answer, so that the chunk seldom comes twice. One that is in
// reach is waited for however slow it is, and a further one is asked meanwhile only if it lags.
bool ChunkStore::advance(const Digest& digest, Search& search) {
  const size_t needed = piece_together(digest, search);
  if (needed == 0) return false;
  const std::vector<NodeId>& members = others_[search.log];
  Members in_reach;
  Members prompt;
  for (size_t place = 0; place < members.size(); ++place) {
    in_reach[place] = node_.healthy(members[place]);
    prompt[place] = in_reach[place] && !windows_.lags(members[place]);
  }
  const size_t bytes = search.whole && needed == 1 ? search.bytes : search.bytes / Piece::kNeeded;
  while ((search.awaited & prompt).count() < needed) {
    const size_t awaited = (search.awaited & in_reach).count();
    Members choices = prompt & ~search.asked;
    if (choices.none() && awaited < needed) choices = in_reach & ~search.asked;
    if (choices.none() && awaited > 0) return true;
    if (choices.none()) {
      ++given_up_;
      lost_.insert(digest);
      expire_later(digest, search.window);
      return false;
    }
    const size_t next = std::countr_zero(choices.to_ulong());
    if (!windows_.open(members[next])) return held_up_ = true;
    if (awaited >= needed && !budget_.take(node_.now(), bytes)) return true;
    search.asked[next] = search.awaited[next] = true;
    windows_.send(members[next], bytes);
    search.whole ? outbox_.send(members[next], AskChunk{digest})
                 : outbox_.send(members[next], AskPiece{digest, ranks_[search.log]});
  }
  return true;
}

ChunkStore::Members ChunkStore::place_of(LogNumber log, NodeId peer) const {
  Members place;
  for (size_t i = 0; i < others_[log].size(); ++i) place[i] = others_[log][i] == peer;
  return place;
}

// A chunk waits for two cuts at most, and a cut stays for up to a period beyond the window.
Time ChunkStore::expire_later(const Digest& digest, Duration window) {
  const Time until = node_.now() + window + 2 * deadline::kLongestSegment;
  expiries_.emplace(until, digest);
  expire_.set_by(until + kExpireEvery);
  return until;
}

void ChunkStore::expire() {
  for (; !expiries_.empty() && expiries_.top().first <= node_.now(); expiries_.pop()) {
    const Digest& digest = expiries_.top().second;
    lost_.erase(digest);
    const auto found = held_.find(digest);
    if (found == held_.end() || found->second.until > node_.now()) continue;
    held_bytes_ -= found->second.piece.bytes.size();
    held_.erase(found);
  }
  if (!expiries_.empty()) expire_.set(expiries_.top().first + kExpireEvery);
}

}  // namespace duelcast::stage
