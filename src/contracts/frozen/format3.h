// What release 0.3.0 stored, where it differs from format 2. These copies never change.
#pragma once

#include "contracts/frozen/format2.h"

namespace duelcast::frozen::format3 {

using namespace format2;

// Opens a row of the result store, before its Battle.
inline constexpr std::pair<uint32_t, uint8_t> kRowHead{0, 2};

struct MakeCut {
  uint64_t serial = 0;
  bool stale = false;
  uint8_t skips = 0;
  bool stopped = false;
  uint64_t age_ms = 0;
  uint64_t wait_ms = 0;
};
using Step = std::variant<Run, OpenFeed, TakeChunk, MakeCut, Count, CloseVoting, format2::Finalize, Notified,
                          Settle, Retire, LoseChunk>;

struct BattleState {
  Battle battle;
  format2::Timeline timeline;
  std::vector<std::vector<Points>> maxima;
  uint32_t result_cuts = 0;
  bool ending = false;
  uint64_t sequence = 0;
  uint32_t stopped_cuts = 0;
  uint64_t waited_ms = 0;
  uint64_t age_ms = 0;
  bool lost = false;
  bool capped = false;
  std::vector<LogId> unheard;
};
inline constexpr uint8_t kReels = 128 + 3;

// The votes that follow are as in format 1. One with the serial 0 is a blank, which counts for nobody.
struct LaneHead {
  uint32_t share = 0;
  std::vector<Standing> seal;
  std::vector<Standing> audit;
  std::vector<Poll> expire;
  std::vector<Poll> forget_below;
};

struct SavedBox {
  Poll poll;
  uint8_t status = 0;
  std::vector<Points> points;
  uint64_t pieces = 0;
  bool full = false;
};
struct SavedLane {
  std::map<LogId, uint64_t> marks;
  std::vector<SavedBox> battles;
};

}  // namespace duelcast::frozen::format3
