// What the clients of one thread sent and received, reduced to what the promises need. Records merge in any
// order, across threads and machines, so all their times are wall times.
#pragma once

#include <absl/container/btree_map.h>

#include "check/promises.h"
#include "check/timings.h"
#include "model/cut.h"

namespace duelcast::check {

// Points or viewers over time, by host, in steps of kStepMs.
struct Series {
  static constexpr WallMs kStepMs = 10;

  // The key is the step times 256, plus the host.
  absl::btree_map<uint64_t, uint64_t> amounts;

  void add(WallMs at, HostNumber host, uint64_t amount) { amounts[at / kStepMs * 256 + host] += amount; }
  void merge(const Series& other);
};

// The first copy of one layout's segment.
struct Copy {
  Layout layout;
  uint32_t hash = 0;
};

struct IndexRecord {
  CutHeader header;
  WallMs first_received = 0;
  // The latest time from which a receipt's 3 s count back, or 0 if every receipt is exempt.
  WallMs fresh_at = 0;
  // The first frame number of each live tile.
  std::vector<uint32_t> live_frames;
  // A digest of the hosts' frames that were verified, which spares the other layouts that work.
  uint64_t pictures = 0;
  std::vector<Copy> copies;
};

// A segment fetched from a named mixer.
struct Sample {
  Index index = 0;
  Copy copy;
  std::string mixer;
};

struct BattleRecord {
  absl::btree_map<Index, IndexRecord> indexes;
  // Copies that were compared, and then dropped from `indexes`.
  uint64_t pruned_copies = 0;
  std::vector<Sample> samples;
  // Points of distinct votes: when first sent, and when first answered as saved.
  Series sent;
  Series saved;
  // Points that were answered as not counted, by host.
  Series rejected;
  // When viewers who had seen the voting were shown the final.
  Series finals_shown;
  // Every final that was read over HTTP, by host.
  std::vector<std::vector<uint64_t>> finals;
  // These are 0 if unknown.
  WallMs scheduled_close = 0;
  WallMs actual_close = 0;
  WallMs first_closed_answer = 0;
};

struct Outage {
  enum class Kind : uint8_t {
    // Every tally cell is without its majority.
    tally,
    // All edges, relays or mixers are gone, or a stage cell's majority.
    role,
    // Links fail so that it is unclear who is reachable. The bar is judged as of each cut.
    partition,
  };
  Kind kind = Kind::tally;
  WallMs from = 0;
  WallMs until = 0;

  bool operator==(const Outage&) const = default;
};

struct Record {
  Scores scores;
  Timings timings;
  std::map<BattleId, BattleRecord> battles;
  std::vector<Outage> outages;
  // Distinct votes.
  uint64_t votes_sent = 0;
  uint64_t votes_answered = 0;
  uint64_t votes_counted = 0;
  uint64_t segments_received = 0;
  uint64_t bytes_received = 0;

  void merge(const Record& other);
};

// Adds a copy to what is known of its index, and says whether its bytes are new. Other bytes for a known
// layout are a violation.
bool add_copy(const BattleId& battle, IndexRecord& index, const Copy& copy, Scores& scores);
// For the times where 0 means unknown.
void keep_earliest(WallMs& kept, WallMs other);
// Such as "segment 12 of 5e1c...", for messages.
std::string describe(const BattleId& battle, Index index);

}  // namespace duelcast::check
