#include "stage/state/timeline.h"

namespace duelcast::stage {
namespace {

constexpr Duration kHold = 2s;

ChunkNumber take_oldest(SeatQueue& queue) {
  const ChunkNumber oldest = queue.waiting.front();
  queue.waiting.erase(queue.waiting.begin());
  return oldest;
}

}  // namespace

// 0.4.0 changed the H.264 picture under the same `codec_version`.
void KeptCut::date_back(const Media& media) {
  header.flags &= ~CutHeader::kInexact;
  removed = 0;
  drawable = media.codec != CodecKind::h264;
}

const Digest* Timeline::digest(ChunkNumber chunk) const {
  const auto found = chunks.find(chunk);
  return found != chunks.end() ? &found->second : nullptr;
}

void Timeline::add_chunk(Seat seat, uint64_t sequence, const Digest& digest) {
  SeatQueue& queue = seats[seat];
  if (sequence <= queue.sequence) return;
  queue.sequence = sequence;
  skip(seat);
  queue.waiting.push_back(++last_chunk);
  chunks.emplace(last_chunk, digest);
}

void Timeline::lose(ChunkNumber chunk) {
  for (SeatQueue& queue : seats) {
    if (std::erase(queue.waiting, chunk) > 0) chunks.erase(chunk);
    if (queue.shown == chunk) queue.shown = 0;
  }
}

void Timeline::skip(Seat seat) {
  if (seats[seat].waiting.size() == SeatQueue::kLength) chunks.erase(take_oldest(seats[seat]));
}

void Timeline::vacate(Seat seat) {
  drop_waiting(seats[seat]);
  seats[seat] = {};
}

void Timeline::cut(const Battle& battle, CutHeader header, HostSet removed) {
  KeptCut& kept = cuts[header.index];
  kept.header = std::move(header);
  kept.removed = removed;
  kept.efforts = efforts;
  kept.header.seating.fill(kNoHost);
  kept.states.fill(TileState::placeholder);
  for (size_t number = 0; number < battle.hosts.size(); ++number) {
    const Host& host = battle.hosts[number];
    if (!host.seat) continue;
    const Seat seat = *host.seat;
    if (host.muted) kept.muted |= 1U << seat;
    kept.header.seating[seat] = number;
    kept.states[seat] = advance(seats[seat], host, battle.spec.media);
    kept.chunks[seat] = seats[seat].shown;
  }
  if (cuts.size() > window) drop_oldest_cut();
}

bool Timeline::keeps_any_up_to(Index index, ChunkNumber chunk) const {
  return (!cuts.empty() && cuts.begin()->first <= index) ||
         (!chunks.empty() && chunks.begin()->first <= chunk);
}

Cut Timeline::expand(const Battle& battle, const KeptCut& kept) {
  Cut cut{.media = battle.spec.media,
          .header = kept.header,
          .chunks = kept.drawable ? Chunks::left_out : Chunks::gone,
          .removed = kept.removed,
          .winners = kept.header.phase >= Phase::result ? battle.winners() : 0};
  cut.effort = kept.efforts.usual;
  cut.crowded = kept.efforts.crowded;
  cut.top_rung = kept.efforts.top_rung;
  const auto name_of = [&](HostNumber host) {
    return name_at(kept.header.index, host, battle.hosts[host].spec.name, battle.former_names);
  };
  for (Seat seat = 0; seat < kSeats; ++seat) {
    const HostNumber host = kept.header.seating[seat];
    if (host == kNoHost) continue;
    cut.tiles[seat] = {
        .state = kept.states[seat], .name = name_of(host), .muted = (kept.muted >> seat & 1U) != 0};
  }
  cut.style = battle.spec.style;
  cut.banner = banner_at(kept.header.index, battle.banners);
  cut.bars = kept.bars;
  cut.set_teams(battle.teams());
  cut.name_absent(name_of);
  return cut;
}

TileState Timeline::advance(SeatQueue& queue, const Host& host, const Media& media) {
  if (host.blanked) {
    drop_waiting(queue);
  } else if (!queue.waiting.empty()) {
    queue.shown = take_oldest(queue);
    queue.held = 0;
    return TileState::live;
  } else if (queue.shown != 0 && queue.held * media.segment() < kHold) {
    ++queue.held;
    return TileState::held;
  }
  queue.shown = 0;
  return host.blanked ? TileState::blanked : TileState::placeholder;
}

void Timeline::drop_waiting(SeatQueue& queue) {
  while (!queue.waiting.empty()) chunks.erase(take_oldest(queue));
}

// The cuts that name a chunk are consecutive, so the next cut tells whether it is still needed.
void Timeline::drop_oldest_cut() {
  const auto oldest = cuts.extract(cuts.begin());
  for (Seat seat = 0; seat < kSeats; ++seat) {
    const ChunkNumber chunk = oldest.mapped().chunks[seat];
    if (chunk != cuts.begin()->second.chunks[seat]) chunks.erase(chunk);
  }
}

}  // namespace duelcast::stage
