// One battle's replicated picture: the hosts' queues, the kept cuts and the digests of the chunks that either
// names.
#pragma once

#include <absl/container/btree_map.h>

#include <map>

#include "contracts/messages/stage.h"
#include "contracts/model/cut.h"
#include "contracts/placement/fleet.h"
#include "stage/state/digest.h"
#include "stage/state/entry_rules.h"

namespace duelcast::stage {

// From 1 in each battle. 0 names no chunk.
using ChunkNumber = uint64_t;

// A seat whose chunks hold up its battle's mixers takes none for a while, and twice as long each further
// time.
struct Bench {
  // The newest cut when it last began.
  Index began = 0;
  uint32_t cuts_left = 0;
  uint8_t times = 0;
};

struct SeatQueue {
  static constexpr size_t kLength = kWaitingChunks;

  Feed feed;
  // The feed's newest chunk so far. A resent one is not above it.
  uint64_t sequence = 0;
  std::vector<ChunkNumber> waiting;
  // The newest cut's chunk, and in how many cuts it has been held.
  ChunkNumber shown = 0;
  uint8_t held = 0;
  wire::Since<11> since11{};
  // That of a chunk which would follow the newest, or 0 if none may. It would need so many earlier chunks.
  ChunkNumber anchor = 0;
  uint8_t since_anchor = 0;
  // Those up to this one may have sound from a time in which she was muted.
  ChunkNumber last_silent = 0;
  wire::Since<12> since12{};
  Bench bench{};
};

// A chunk of a stream needs all such chunks of its seat from its anchor on.
struct StreamedChunk {
  Seat seat = 0;
  // Its own number if it follows none.
  ChunkNumber anchor = 0;
};

// As in Cut.
struct Efforts {
  Effort usual = Effort::standard;
  std::vector<Layout> crowded{};
  uint8_t top_rung = kRungs - 1;

  bool operator==(const Efforts&) const = default;
};

struct KeptCut {
  CutHeader header;
  std::array<TileState, kSeats> states{};
  std::array<ChunkNumber, kSeats> chunks{};
  // One bit for each such seat, and for each such host.
  uint8_t muted = 0;
  uint64_t removed = 0;
  // False if the release that made it drew its pictures otherwise, so that only its bridges can be made
  // again.
  bool drawable = true;
  wire::Since<9> since9{};
  Efforts efforts{};
  std::vector<uint8_t> bars{};

  // Leaves what a release before 0.4.0 made of it.
  void date_back(const Media& media);
};

// No member has `chunk` any more. It takes the seat's waiting and shown chunks with it, up to `sound`.
struct Loss {
  Seat seat = 0;
  ChunkNumber chunk = 0;
  // The first that is known not to need it.
  ChunkNumber sound = UINT64_MAX;
};

// An outline leaves out `cuts`, `chunks` and `streamed`. So nothing else may ever depend on those.
struct Timeline {
  // How many cuts are kept.
  uint32_t window = 1;
  std::array<SeatQueue, kSeats> seats;
  std::map<Index, KeptCut> cuts;
  ChunkNumber last_chunk = 0;
  absl::btree_map<ChunkNumber, Digest> chunks;
  wire::Since<9> since9{};
  // For the cuts to come.
  Efforts efforts{};
  // For a host who has been without a seat: the last ticket of the feeds that have ended by that.
  std::map<HostNumber, uint64_t> ended_tickets{};
  wire::Since<11> since11{};
  // Those of `chunks` that belong to streams. They stay for as long as a later one may need them.
  absl::btree_map<ChunkNumber, StreamedChunk> streamed{};

  // The `cut_window_s` that gave that many.
  uint32_t window_ms(const Media& media) const {
    return ((window - 1) * media.segment_ms + 999) / 1000 * 1000;
  }
  // Null for a chunk that nothing names, or that a cell of one member has lost with a damaged disk.
  const Digest* digest(ChunkNumber chunk) const;
  // Those that it needs, the oldest first.
  std::vector<ChunkNumber> earlier(ChunkNumber chunk) const;
  // The host has a seat. Gives `needs_key` for a chunk that cannot follow the last. None follows a chunk of a
  // time in which she was blanked. One that may have a picture of such a time is `superseded` once that is
  // over. A seat on the bench gets `too_large`.
  Code add_chunk(const Host& host, const Media& media, uint64_t sequence, const Digest& digest,
                 ChunkLink link, Liftings after = {});
  // Counts the lifting if that command, which has just changed the battle, is one.
  void note_lifting(Battle& battle, const command::Command& command);
  // For the leader, which has the whole window.
  Loss loss_of(Seat seat, ChunkNumber chunk) const;
  void lose(const Loss& loss);
  void lose_in_format11(ChunkNumber chunk);
  // Members that format 11 has parted have equal queues within 2 s of this, and equal cuts from then on. Each
  // stream has to start anew. It does nothing the second time.
  void reunite();
  // For the chunk of the cut at `slow_at`. It does nothing if the seat has been on the bench since.
  void bench(const Battle& battle, Seat seat, Index slow_at);
  // Drops the older of two waiting chunks.
  void skip(Seat seat);
  void vacate(Seat seat);
  // Completes the header's seating and takes a chunk for each seated host. See Cut::removed.
  void cut(const Battle& battle, CutHeader header, HostSet removed, const EntryRules& rules = {});
  bool keeps_any_up_to(Index index, ChunkNumber chunk) const;
  // The cut as mixers get it, with its chunks left out.
  static Cut expand(const Battle& battle, const KeptCut& kept);

 private:
  TileState advance(SeatQueue& queue, const Host& host, const Media& media);
  void drop_waiting(SeatQueue& queue);
  void drop_oldest_cut();
  // Neither a cut nor a queue names it any more.
  void release(ChunkNumber chunk);
  // Of the seat's streams. Beyond the last chunk if none is needed.
  ChunkNumber oldest_needed(Seat seat) const;
  void drop_needless_streams(const EntryRules& rules);
};

}  // namespace duelcast::stage
