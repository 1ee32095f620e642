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
    keeps_.push_back(std::ranges::count(std::span(order).first(spares_ + 1), node.id()) > 0);
    std::erase(order, node.id());
  }
  node.on<ChunkSearches>([this](NodeId from, ChunkSearches batch) {
    for (auto& item : batch.items) std::visit([&](auto& message) { take(from, std::move(message)); }, item);
  });
  node.metrics().gauge("stage_chunk_bytes", "Hosts' chunks in memory", [this] { return held_bytes_; });
}

void ChunkStore::hold(const Digest& digest, Bytes chunk, Duration window) {
  Held& held = held_[digest];
  held_bytes_ += chunk.size() - held.chunk.size();
  held = {std::move(chunk), std::max(held.until, expire_later(digest, window))};
  if (lost_.erase(digest) > 0 || sought(digest)) advance_.set_soon();
}

void ChunkStore::renew(const Digest& digest, Duration window) {
  if (const auto found = held_.find(digest); found != held_.end())
    found->second.until = expire_later(digest, window);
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
  if (sought(digest)) return Whereabouts::sought;
  Search search{log, battle.battle.spec.media.max_chunk_bytes(), battle.battle.window()};
  budget_.earn(search.bytes);
  if (!advance(digest, search)) return Whereabouts::lost;
  searches_.emplace(digest, search);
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

void ChunkStore::take(NodeId from, const AskChunk& ask) {
  const Bytes* chunk = find(ask.digest);
  outbox_.send(from, ChunkAnswered{ask.digest, chunk != nullptr ? *chunk : Bytes()});
}

void ChunkStore::take(NodeId from, ChunkAnswered answer) {
  windows_.answered(from);
  if (!open_.empty()) advance_.set_soon();
  const auto found = searches_.find(answer.digest);
  if (!answer.chunk.empty() && Digest::of(answer.chunk, answer.digest.salt) == answer.digest) {
    ++fetched_;
    // It may come after its search has been given up.
    hold(answer.digest, std::move(answer.chunk),
         found != searches_.end() ? found->second.window : node_.settings().cut_window);
  } else if (found != searches_.end()) {
    found->second.awaited &= ~place_of(found->second.log, from);
  }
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

// Members are asked one after another, so that the chunk seldom comes twice. One that is in reach is waited
// for however slow it is, and a further one is asked meanwhile only if it lags.
bool ChunkStore::advance(const Digest& digest, Search& search) {
  if (held_.contains(digest)) return false;
  const std::vector<NodeId>& members = others_[search.log];
  Members in_reach;
  Members prompt;
  for (size_t place = 0; place < members.size(); ++place) {
    in_reach[place] = node_.healthy(members[place]);
    prompt[place] = in_reach[place] && !windows_.lags(members[place]);
  }
  if ((search.awaited & prompt).any()) return true;
  const bool awaits = (search.awaited & in_reach).any();
  Members choices = prompt & ~search.asked;
  if (choices.none() && awaits) return true;
  if (choices.none()) choices = in_reach & ~search.asked;
  if (choices.none()) {
    ++given_up_;
    lost_.insert(digest);
    expire_later(digest, search.window);
    return false;
  }
  const size_t next = std::countr_zero(choices.to_ulong());
  if (!windows_.open(members[next])) return held_up_ = true;
  if (awaits && !budget_.take(node_.now(), search.bytes)) return true;
  search.asked[next] = search.awaited[next] = true;
  windows_.send(members[next], search.bytes);
  outbox_.send(members[next], AskChunk{digest});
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
    held_bytes_ -= found->second.chunk.size();
    held_.erase(found);
  }
  if (!expiries_.empty()) expire_.set(expiries_.top().first + kExpireEvery);
}

}  // namespace duelcast::stage
