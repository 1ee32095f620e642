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
  // Whether this member is one of those that keep all the log's chunks.
  bool keeps(LogNumber log) const { return keeps_[log]; }

  void hold(const Digest& digest, Bytes chunk, Duration window);
  // Starts its time here anew.
  void renew(const Digest& digest, Duration window);
  // Null unless it is here.
  const Bytes* find(const Digest& digest) const;
  // Begins a search unless it is here, sought or lost already.
  Whereabouts seek(LogNumber log, const BattleState& battle, ChunkNumber chunk);
  bool sought(const Digest& digest) const { return searches_.contains(digest); }
  // Whether a search has found that no member has some chunk.
  bool lost_any() const { return !lost_.empty(); }
  // Whether a new search would begin at once.
  bool has_room() const { return !held_up_; }

  void on_peer_health(NodeId peer) override;
  void on_peer_reset(NodeId peer) override;

 private:
  struct Held {
    Bytes chunk;
    Time until;
  };
  struct Search {
    LogNumber log = 0;
    // The most that the chunk can have.
    size_t bytes = 0;
    Duration window{};
    Members asked;
    // Those that are asked and have not answered.
    Members awaited;
  };

  void take(NodeId from, const AskChunk& ask);
  void take(NodeId from, ChunkAnswered answer);
  void advance_all();
  // Says whether the search goes on.
  bool advance(const Digest& digest, Search& search);
  Time expire_later(const Digest& digest, Duration window);
  void expire();

  std::function<void()> settled_;
  std::function<void()> doubted_;
  std::vector<std::vector<NodeId>> others_;
  std::vector<bool> keeps_;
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
