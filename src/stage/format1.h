// What format 1 of a shard's entries and snapshots had in place of today's types.
#pragma once

#include "stage/steps.h"

namespace duelcast::stage::format1 {

// Its countdown was 2 s short and never stopped, and the cut at the end of the voting time closed the battle.
struct MakeCut {
  uint64_t serial = 0;
  bool stale = false;
  uint8_t skips = 0;
};

// The lanes took votes until they were sealed, and the final was what they then had.
struct Finalize {
  uint64_t serial = 0;
  LanePoints sealed;
  bool lost = false;
  bool notify = false;
};

// Entries and snapshots held the chunks themselves.
using Step = std::variant<step::Run, step::OpenFeed, step::AddChunk, MakeCut, step::Count, step::CloseVoting,
                          Finalize, step::Notified, step::Settle, step::Retire>;

struct Timeline {
  uint32_t window = 1;
  std::array<SeatQueue, kSeats> seats;
  std::map<Index, KeptCut> cuts;
  ChunkNumber last_chunk = 0;
  // In a snapshot these are empty, and the bytes follow as pieces.
  std::map<ChunkNumber, Bytes> chunks;
};

struct BattleState {
  Battle battle;
  Timeline timeline;
  LanePoints maxima;
  uint32_t result_cuts = 0;
  bool ending = false;
  uint64_t sequence = 0;
};

}  // namespace duelcast::stage::format1
