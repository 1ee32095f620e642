#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/flat_hash_map.h>

#include "base/error.h"
#include "contracts/messages/lane_report.h"
#include "contracts/model/deadlines.h"
#include "runtime/log/replica.h"
#include "stage/state/battle_state.h"
#include "stage/state/early_bans.h"
#include "stage/state/reservations.h"
#include "stage/state/retention.h"
#include "stage/state/seating.h"

namespace duelcast::stage {

// A battle on one replica.
struct Staged : BattleState {
  // When this replica learnt of the newest cut and of the final. They are not replicated, and are never
  // earlier than the events, so a new leader that goes by them is never early.
  Time cut_at;
  Time final_at;
  // When the newest cut was proposed, if a running member remembers.
  Time cut_proposed = kLongAgo;
  // When its age was 0, if that cut is dated. See `note_proposal`.
  Time born = kLongAgo;
  // The same as `cut_proposed`, for its first step::DoubtCounts.
  Time doubt_proposed = kLongAgo;
  // Of the newest cut, for those who observe it. See step::MakeCut.
  WallMs cut_latest_ms = 0;
  // The newest cut's slot, by the cut of which this replica learnt most promptly. See Cutter.
  Time slot{};
  // By seat, for stills. A blanked host's is in no cut.
  std::array<std::optional<Digest>, kSeats> newest_chunks{};
  std::array<ChunkNumber, kSeats> newest_numbers{};
  // When this replica last applied a chunk of the seat.
  std::array<Time, kSeats> chunks_came{};

  // Whether a member that has kept running told this one when the newest cut was made.
  bool is_dated(Time now) const { return cut_proposed > now - deadline::kCutsKept; }
  // After each cut.
  void note_proposal(Time proposed);
  // After each cut but the first. The slots begin `anew` at one from which a promised time counts.
  void note_cut(Time now, bool anew);
};

// Hears what committed steps did. Most are a leader's duties.
class Observer {
 public:
  virtual ~Observer() = default;
  // `ticket` is higher than that of any earlier command.
  virtual void on_answer(uint64_t /*request*/, const Result<const Battle*>& /*result*/, uint64_t /*ticket*/) {
  }
  // A battle is new, settled, has heard its last lane, has its ledger decided, or has a new version.
  virtual void on_change(const Staged& /*staged*/) {}
  // Also for a battle that is settled or retired, and so cannot record it.
  virtual void on_take_down(const BattleId& /*id*/) {}
  virtual void on_retire(const Staged& /*staged*/) {}
  // After each Count step: what its lane must do before it answers the votes that it reported. Those to
  // expire lack their shard, which the state does not know.
  virtual void on_counted(const LaneOrders& /*orders*/) {}
  virtual void on_reported(const roster::Reported& /*reported*/) {}
  virtual void on_usage_taken(const UsageTaken& /*taken*/) {}
  virtual void on_cut(const Staged& /*staged*/) {}
  // A final that is only in the stores is to be announced.
  virtual void on_unnotified(uint64_t /*serial*/) {}
  // Before format 10: too many finals wait for the platform, so this one will never be announced.
  virtual void on_given_up(const BattleId& /*battle*/) {}
  virtual void on_chunk(const Staged& /*staged*/, Seat /*seat*/) {}
  // A feed is open and has had its chunks taken up to `sequence`, or with any other code than ok it is over.
  virtual void on_feed(const Feed& /*feed*/, uint64_t /*sequence*/, Code /*code*/) {}
};

// What a shard replicates besides its battles.
struct ShardBooks {
  uint64_t last_serial = 0;
  uint64_t last_ticket = 0;
  // Results up to `retired` are only in the stores. The rest, up to `settled`, are in memory too.
  uint64_t retired = 0;
  uint64_t settled = 0;
  // Finals that the platform has not taken, by serial.
  absl::btree_map<uint64_t, BattleId> unnotified;
  // See step::DropResults.
  WallMs dropped_before = 0;
  uint64_t created = 0;
  Eras eras{};
  // The battles that have had step::DoubtCounts, in rising order.
  std::vector<uint64_t> doubted{};
  wire::Since<9> since9{};
  Retention retention{};
  EarlyBans early_bans{};
  wire::Since<10> since10{};
  Reservations reservations{};
  // The nexts that its battles have named, and that their own shards may not have reserved.
  Reservations unreserved{};
  wire::Since<11> since11{};
  PastDevices past_devices{};
  // How many it has taken. Lanes remember that, so it shows whether a restore has lost any.
  uint64_t roster_reports = 0;

  // Whether that result is kept, even if its sequence is dropped.
  bool spares(const FinalName& name) const;
};

// The state that one shard's log drives.
class ShardState {
 public:
  // With so many finals that the platform has not taken, the shard takes no new battle. Before format 10, it
  // gives up the oldest beyond them.
  static constexpr size_t kMaxUnnotified = 100'000;

  // `found` gets the chunks that entries and snapshots of format 1 hold.
  using Found = std::function<void(const Digest&, Bytes)>;
  explicit ShardState(Found found = [](const Digest&, const Bytes&) {}) : found_(std::move(found)) {}

  void apply(const Bytes& entry, Time now, std::span<Observer* const> observers, Time proposed = kLongAgo);
  // The log has had an election by all.
  void doubt() { books_.eras.in_doubt = true; }
  std::vector<Bytes> snapshot(Format format = kFormat) const;
  // Without the cuts and digests, which are in the log already. It is ripe once they have left the window.
  Outline outline(Format format = kFormat);
  void restore(std::vector<Bytes> pieces, Time now);

  const Staged* find(const BattleId& id) const;
  const Staged* find(uint64_t serial) const;
  // It has had step::DoubtCounts, and has yet to hear a lane.
  bool doubts(const Staged& staged) const {
    return !staged.unheard.empty() && std::ranges::binary_search(books_.doubted, staged.serial());
  }
  // Whether votes can still join its final.
  bool counts_on(const Staged& staged) const {
    return staged.battle.phase == Phase::voting || doubts(staged);
  }
  // Null unless that result is settled and not retired.
  const Staged* find_result(uint64_t sequence) const;
  const std::map<uint64_t, Staged>& battles() const { return battles_; }
  const absl::btree_map<BattleId, Staged*>& by_id() const { return by_id_; }
  const ShardBooks& books() const { return books_; }

 private:
  class Applier;

  Staged& add(BattleState state, Time now);
  Digest set_aside(Bytes chunk) const;

  Found found_;
  ShardBooks books_;
  // By serial.
  std::map<uint64_t, Staged> battles_;
  absl::flat_hash_map<uint64_t, Staged*> by_serial_;
  absl::btree_map<BattleId, Staged*> by_id_;
  absl::btree_map<uint64_t, Staged*> by_sequence_;
};

}  // namespace duelcast::stage
