// What release 0.2.0 stored, where it differs from format 1. These copies never change.
#pragma once

#include "contracts/frozen/format1.h"

namespace duelcast::frozen::format2 {

using namespace format1;

struct Digest {
  static constexpr bool kWireRaw = true;
  uint64_t salt = 0;
  uint64_t hash = 0;
};
struct TakeChunk {
  OpenFeed source;
  uint64_t sequence = 0;
  Digest digest;
};
struct MakeCut {
  uint64_t serial = 0;
  bool stale = false;
  uint8_t skips = 0;
  bool stopped = false;
};
struct Finalize {
  uint64_t serial = 0;
  bool notify = false;
};
struct LoseChunk {
  uint64_t serial = 0;
  uint64_t chunk = 0;
};
using Step = std::variant<Run, OpenFeed, TakeChunk, MakeCut, Count, CloseVoting, Finalize, Notified, Settle,
                          Retire, LoseChunk>;

struct Timeline {
  uint32_t window = 0;
  std::array<SeatQueue, 6> seats;
  std::map<uint64_t, KeptCut> cuts;
  uint64_t last_chunk = 0;
  std::map<uint64_t, Digest> chunks;
};
struct BattleState {
  Battle battle;
  Timeline timeline;
  std::vector<std::vector<Points>> maxima;
  uint32_t result_cuts = 0;
  bool ending = false;
  uint64_t sequence = 0;
  uint32_t stopped_cuts = 0;
  uint64_t resumed = 0;
  bool lost = false;
  std::vector<LogId> unheard;
};

// A shard's snapshot has no chunks. It begins with a further piece: this byte, and each battle's ID and reel.
inline constexpr uint8_t kReels = 128 + 1;
struct BareCut {
  CutHeader header;
  std::array<TileState, 6> states{};
};
struct Reel {
  Media media;
  std::vector<std::string> names;
  uint64_t newest = 0;
  bool over = false;
  // In each, one BareCut after another.
  std::map<uint64_t, std::string> pages;
};

struct Standing {
  Poll poll;
  uint64_t position = 0;
};
struct LaneHead {
  bool full = false;
  std::vector<Standing> seal;
  std::vector<Standing> audit;
  std::vector<Poll> expire;
  std::vector<Poll> forget_below;
};

}  // namespace duelcast::frozen::format2
