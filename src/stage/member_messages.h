// What the members of a stage cell say to each other.
#pragma once

#include "contracts/messages/stage.h"
#include "stage/chunks/pieces.h"
#include "stage/results/results.h"
#include "stage/state/digest.h"

namespace duelcast::stage {

struct StoreNews {
  WallMs wall_ms = 0;
  // See Ages::due.
  std::vector<uint64_t> due;
  // The store is open, and not known to be damaged.
  bool sound = false;
  // It has the ledger of every battle in memory that the log calls stored.
  bool has_ledgers = false;
  // The sender has heard that the receiver's store is not sound. So its own news are not older than that.
  bool stands_in = false;
};
// A time on which the sender has seen most members' wall clocks agree. See CellTime.
struct Agreement {
  // What it would read now.
  WallMs now_ms = 0;
  uint64_t began_ms_ago = 0;
  // Since the clocks first agreed on another.
  std::optional<uint64_t> ended_ms_ago{};
};
struct ClockNews {
  WallMs wall_ms = 0;
  // The oldest first.
  std::vector<Agreement> agreements;
};
struct StoredMarks {
  static constexpr uint16_t kType = 230;
  std::map<LogId, ResultsMark> marks;
  StoreNews news;
  ClockNews clock;
};
struct AskResults {
  static constexpr uint16_t kType = 231;
  LogId shard;
  uint64_t after = 0;
  uint64_t up_to = UINT64_MAX;
};
// All the kept results above `after`, up to `mark`.
struct ResultPage {
  static constexpr uint16_t kType = 232;
  LogId shard;
  uint64_t after = 0;
  uint64_t mark = 0;
  std::vector<StoredResult> results;
  Era era = 0;

  // The highest sequence up to `mark` that it has no result for.
  uint64_t last_gap() const {
    uint64_t gap = mark;
    for (auto result = results.rbegin(); result != results.rend() && result->sequence == gap; ++result) --gap;
    return gap;
  }
};
// From a member whose own copy is damaged.
struct AskRow {
  static constexpr uint16_t kType = 233;
  StoredRow row;
};
struct RowSent {
  static constexpr uint16_t kType = 234;
  StoredRow row;
  std::optional<StoredResult> result;
  std::optional<GiftPage> gifts;
};
// The sender has these ledgers, which their battles still await.
struct LedgersHeld {
  static constexpr uint16_t kType = 235;
  std::vector<BattleId> battles;
};
struct AskResult {
  static constexpr uint16_t kType = 236;
  uint64_t request = 0;
  BattleId battle;
};
struct ResultSought {
  static constexpr uint16_t kType = 237;
  uint64_t request = 0;
  std::optional<StoredResult> result;
  ResultsMark mark;
  // The store was read, and is not known to be damaged.
  bool sound = false;
  // The result has passed the store's Comparison.
  bool compared = false;
};
// See Comparison.
struct AskStretch {
  static constexpr uint16_t kType = 270;
  LogId shard;
  uint64_t up_to = 0;
  // The sender's mark is unchecked, so stores answer whose own marks are too.
  bool for_mark = false;

  bool operator==(const AskStretch&) const = default;
};
struct StretchTold {
  static constexpr uint16_t kType = 271;
  AskStretch stretch;
  ResultsMark mark;
  ResultStore::Stretch results{};
};

struct CopyChunk {
  // The sender's own name for the copy.
  uint64_t number = 0;
  Digest digest;
  Bytes chunk;
  // Its battle's.
  uint32_t window_ms = 0;
};
struct ChunkHeld {
  uint64_t number = 0;
};
struct AskChunk {
  Digest digest;
};
struct ChunkAnswered {
  Digest digest;
  // Empty if the sender lacks it.
  Bytes chunk;
};

struct CopyPiece {
  static constexpr Format kSince = 11;
  uint64_t number = 0;
  Digest digest;
  Piece piece;
  uint32_t window_ms = 0;
};
struct PieceHeld {
  static constexpr Format kSince = 11;
  uint64_t number = 0;
};
struct AskPiece {
  static constexpr Format kSince = 11;
  Digest digest;
  uint8_t piece = 0;
};
// The one that was asked for if the sender has the chunk, and otherwise its own. It also answers AskChunk.
struct PieceAnswered {
  static constexpr Format kSince = 11;
  Digest digest;
  Piece piece;
};

using ChunkCopies = Batch<240, CopyChunk, ChunkHeld, CopyPiece, PieceHeld>;
using ChunkSearches = Batch<241, AskChunk, ChunkAnswered, AskPiece, PieceAnswered>;

}  // namespace duelcast::stage
