#pragma once

#include <absl/container/flat_hash_set.h>

#include <bitset>
#include <queue>

#include "base/budget.h"
#include "common/battles/outbox.h"
#include "stage/member_messages.h"
#include "stage/member_windows.h"
#include "stage/state/battle_state.h"

namespace duelcast::stage {

// The chunks in one member's memory. Each stays for its battle's window after it came or was last cut,
// however far behind the member's logs are. One that is missing is sought among the other members.
//
// A member's *share* is what it must hold for any minority to be lost. In a cell of five, that is its own
// Piece of every chunk, or else the chunk. In a smaller one, a log's first majority holds all its chunks.
class ChunkStore : public Part {
 public:
  // The best first.
  enum class Whereabouts : uint8_t { here, sought, lost };
  // By place in a log's `others`.
  using Members = std::bitset<4>;

  // `settled` is called when searches have ended. `doubted` is called when lost chunks are worth a new
  // search.
  ChunkStore(Node& node, std::function<void()> settled, std::function<void()> doubted);

  // The other members, in the order in which they would lead the log.
  const std::vector<NodeId>& others(LogNumber log) const { return others_[log]; }
  // Empty for a node of another cell.
  Members place_of(LogNumber log, NodeId peer) const;
  // So many members besides one hold each chunk, which is as many as the cell can lose.
  size_t spares() const { return spares_; }
  bool splits() const { return others_.front().size() + 1 == Piece::kCount; }
  // The number of the pieces that the member at that place holds.
  uint8_t piece_at(LogNumber log, size_t place) const { return place + (place >= ranks_[log] ? 1 : 0); }

  void hold(const Digest& digest, Bytes chunk, Duration window);
  void hold(const Digest& digest, Piece piece, Duration window);
  // Starts its time here anew.
  void renew(const Digest& digest, Duration window);
  // Null unless it is here.
  const Bytes* find(const Digest& digest) const;
  // Begins a search unless it is here, sought or lost already.
  Whereabouts seek(LogNumber log, const BattleState& battle, ChunkNumber chunk);
  bool lacks_share(LogNumber log, const Digest& digest) const;
  // As `seek`, for no more than this member's share.
  Whereabouts seek_share(LogNumber log, const BattleState& battle, ChunkNumber chunk);
  // Whether it is here, or a search is likely to bring it.
  bool can_have(const Digest& digest) const;
  bool sought(const Digest& digest) const { return searches_.contains(digest); }
  // Whether a search has found that no member has some chunk.
  bool lost_any() const { return !lost_.empty(); }
  // Whether a new search would begin at once.
  bool has_room() const { return !held_up_; }

  void on_peer_health(NodeId peer) override;
  void on_peer_reset(NodeId peer) override;

 private:
  static constexpr uint8_t kWhole = UINT8_MAX;
  struct Held {
    // With the number `kWhole`, the chunk itself.
    Piece piece;
    Time until;
  };
  struct Search {
    LogNumber log = 0;
    // The most that the chunk can have.
    size_t bytes = 0;
    Duration window{};
    // Otherwise this member's piece will do.
    bool whole = false;
    std::vector<Piece> pieces;
    Members asked;
    // Those that are asked and have not answered.
    Members awaited;
  };

  Whereabouts seek(LogNumber log, const BattleState& battle, ChunkNumber chunk, bool whole);
  bool holds(const Digest& digest, bool whole) const;
  void answer(NodeId to, const Digest& digest, uint8_t piece);
  void take(NodeId from, const AskChunk& ask) { answer(from, ask.digest, kWhole); }
  void take(NodeId from, const AskPiece& ask);
  void take(NodeId from, ChunkAnswered answer);
  void take(NodeId from, PieceAnswered answer);
  // Null if the search has ended.
  Search* note_answer(NodeId from, const Digest& digest);
  void hold_if_sound(const Digest& digest, Bytes chunk, Duration window);
  size_t piece_together(const Digest& digest, Search& search);
  void advance_all();
  // Says whether the search goes on.
  bool advance(const Digest& digest, Search& search);
  Time expire_later(const Digest& digest, Duration window);
  void expire();

  std::function<void()> settled_;
  std::function<void()> doubted_;
  std::vector<std::vector<NodeId>> others_;
  // By log: this member's place in the order in which all would lead it.
  std::vector<uint8_t> ranks_;
  size_t spares_ = 0;

  absl::flat_hash_map<Digest, Held> held_;
  size_t held_bytes_ = 0;
  // No member in reach has these.
  absl::flat_hash_set<Digest> lost_;
  using Expiry = std::pair<Time, Digest>;
  std::priority_queue<Expiry, std::vector<Expiry>, std::greater<>> expiries_;

  absl::flat_hash_map<Digest, Search> searches_;
  // The oldest first.
  std::vector<Digest> open_;
  // Some search waits for a member's window.
  bool held_up_ = false;
  MemberWindows windows_;
  // For asking a further member while one that lags may still answer.
  Budget budget_;

  uint64_t& fetched_;
  uint64_t& given_up_;
  Outbox<ChunkSearches> outbox_{node_};
  Timer advance_{node_, [this] { advance_all(); }};
  Timer expire_{node_, [this] { expire(); }};
};

}  // namespace duelcast::stage
