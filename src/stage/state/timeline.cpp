#include "stage/state/timeline.h"

#include "common/battles/rules.h"

namespace duelcast::stage {
namespace {

constexpr Duration kHold = 2s;
constexpr Duration kFirstBench = 10s;
constexpr uint8_t kMostDoublings = 5;
// Above the number of any chunk that a battle had in format 11.
constexpr ChunkNumber kReunited = 1ULL << 32U;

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

std::vector<ChunkNumber> Timeline::earlier(ChunkNumber chunk) const {
  std::vector<ChunkNumber> needed;
  const auto own = streamed.find(chunk);
  if (own == streamed.end()) return needed;
  for (auto each = streamed.lower_bound(own->second.anchor); each != own; ++each) {
    if (each->second.seat == own->second.seat) needed.push_back(each->first);
  }
  return needed;
}

Code Timeline::add_chunk(const Host& host, const Media& media, uint64_t sequence, const Digest& digest,
                         ChunkLink link, Liftings after) {
  const Seat seat = *host.seat;
  SeatQueue& queue = seats[seat];
  if (sequence <= queue.sequence) return Code::ok;
  const bool is_next = std::exchange(queue.sequence, sequence) + 1 == sequence;
  const ChunkNumber anchor = std::exchange(queue.anchor, 0);
  if (queue.bench.cuts_left > 0) return Code::too_large;
  // Synthetic chunks show nobody.
  if (media.codec != CodecKind::h264) after = host.liftings;
  if (!host.blanked && after.picture != host.liftings.picture) return Code::superseded;
  if (link.follows && (!is_next || anchor == 0 || queue.since_anchor > media.most_earlier()))
    return Code::needs_key;
  skip(seat);
  queue.waiting.push_back(++last_chunk);
  chunks.emplace(last_chunk, digest);
  if (after.sound != host.liftings.sound) queue.last_silent = last_chunk;
  if (!link.in_stream()) return Code::ok;
  streamed.emplace(last_chunk, StreamedChunk{seat, link.follows ? anchor : last_chunk});
  if (!host.blanked) queue.anchor = link.has_key ? last_chunk : anchor;
  queue.since_anchor = link.has_key ? 1 : queue.since_anchor + 1;
  return Code::ok;
}

void Timeline::note_lifting(Battle& battle, const command::Command& command) {
  const auto* blank = std::get_if<command::BlankHost>(&command);
  const auto* mute = std::get_if<command::MuteHost>(&command);
  if ((blank == nullptr || blank->blanked) && (mute == nullptr || mute->muted)) return;
  Host& host =
      battle.hosts[find_host(battle, blank != nullptr ? blank->host : mute->host) - battle.hosts.data()];
  ++host.liftings.sound;
  if (blank != nullptr) ++host.liftings.picture;
  if (!host.seat || battle.spec.media.codec != CodecKind::h264) return;
  SeatQueue& queue = seats[*host.seat];
  queue.last_silent = last_chunk;
  if (blank != nullptr) drop_waiting(queue);
}

Loss Timeline::loss_of(Seat seat, ChunkNumber chunk) const {
  if (!streamed.contains(chunk)) return {seat, chunk, chunk + 1};
  const auto is_sound = [&](ChunkNumber each) {
    return each > chunk && std::ranges::count(earlier(each), chunk) == 0;
  };
  const std::vector<ChunkNumber>& waiting = seats[seat].waiting;
  const auto sound = std::ranges::find_if(waiting, is_sound);
  return {seat, chunk, sound != waiting.end() ? *sound : UINT64_MAX};
}

void Timeline::lose(const Loss& loss) {
  SeatQueue& queue = seats[loss.seat];
  const auto is_lost = [&](ChunkNumber each) { return each >= loss.chunk && each < loss.sound; };
  for (const ChunkNumber each : std::exchange(queue.waiting, {}))
    is_lost(each) ? release(each) : queue.waiting.push_back(each);
  if (is_lost(queue.shown)) queue.shown = 0;
  if (queue.anchor <= loss.chunk) queue.anchor = 0;
}

void Timeline::reunite() {
  if (last_chunk >= kReunited) return;
  last_chunk = kReunited;
  for (SeatQueue& queue : seats) {
    drop_waiting(queue);
    queue = {.feed = queue.feed,
             .sequence = queue.sequence,
             .shown = queue.shown,
             .held = queue.held,
             .bench = queue.bench};
  }
}

void Timeline::lose_in_format11(ChunkNumber chunk) {
  const auto is_lost = [&](ChunkNumber each) {
    return each == chunk || std::ranges::count(earlier(each), chunk) > 0;
  };
  for (SeatQueue& queue : seats) {
    for (const ChunkNumber each : std::exchange(queue.waiting, {}))
      is_lost(each) ? release(each) : queue.waiting.push_back(each);
    if (is_lost(queue.shown)) queue.shown = 0;
  }
  if (const auto found = streamed.find(chunk); found != streamed.end()) {
    ChunkNumber& anchor = seats[found->second.seat].anchor;
    if (anchor <= chunk) anchor = 0;
  }
}

void Timeline::bench(const Battle& battle, Seat seat, Index slow_at) {
  Bench& bench = seats[seat].bench;
  if (slow_at <= bench.began) return;
  drop_waiting(seats[seat]);
  seats[seat].shown = seats[seat].anchor = 0;
  bench.began = battle.newest.value_or(0);
  bench.cuts_left = kFirstBench * (1 << bench.times) / battle.spec.media.segment();
  bench.times = std::min<uint8_t>(bench.times + 1, kMostDoublings);
}

void Timeline::skip(Seat seat) {
  if (seats[seat].waiting.size() == SeatQueue::kLength) release(take_oldest(seats[seat]));
}

void Timeline::vacate(Seat seat) {
  drop_waiting(seats[seat]);
  seats[seat] = {};
}

void Timeline::cut(const Battle& battle, CutHeader header, HostSet removed, const EntryRules& rules) {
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
    kept.header.seating[seat] = number;
    kept.states[seat] = advance(seats[seat], host, battle.spec.media);
    const ChunkNumber shown = kept.chunks[seat] = seats[seat].shown;
    if (rules.goes_by_queues && shown == 0) seats[seat].anchor = seats[seat].held = 0;
    if (host.muted || (shown != 0 && shown <= seats[seat].last_silent)) kept.muted |= 1U << seat;
  }
  if (cuts.size() > window) drop_oldest_cut();
  drop_needless_streams(rules);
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
  if (queue.bench.cuts_left > 0) --queue.bench.cuts_left;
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
  while (!queue.waiting.empty()) release(take_oldest(queue));
}

// The cuts that name a chunk are consecutive, so the next cut tells whether it is still needed.
void Timeline::drop_oldest_cut() {
  const auto oldest = cuts.extract(cuts.begin());
  for (Seat seat = 0; seat < kSeats; ++seat) {
    const ChunkNumber chunk = oldest.mapped().chunks[seat];
    if (chunk != cuts.begin()->second.chunks[seat]) release(chunk);
  }
}

void Timeline::release(ChunkNumber chunk) {
  if (!streamed.contains(chunk)) chunks.erase(chunk);
}

// A seat's anchors never fall, so the first chunk of a stream that anything names decides.
ChunkNumber Timeline::oldest_needed(Seat seat) const {
  for (const auto& [index, kept] : cuts) {
    if (const auto found = streamed.find(kept.chunks[seat]); found != streamed.end())
      return found->second.anchor;
  }
  for (const ChunkNumber chunk : seats[seat].waiting) {
    if (const auto found = streamed.find(chunk); found != streamed.end()) return found->second.anchor;
  }
  return last_chunk + 1;
}

void Timeline::drop_needless_streams(const EntryRules& rules) {
  std::array<ChunkNumber, kSeats> needed{};
  std::vector<ChunkNumber> needless;
  for (const auto& [chunk, place] : streamed) {
    if (needed[place.seat] == 0) needed[place.seat] = oldest_needed(place.seat);
    const ChunkNumber anchor = seats[place.seat].anchor;
    const bool may_be_followed = rules.goes_by_queues && anchor != 0 && chunk >= anchor;
    if (chunk < needed[place.seat] && !may_be_followed) needless.push_back(chunk);
  }
  for (const ChunkNumber chunk : needless) {
    ChunkNumber& anchor = seats[streamed.extract(chunk).mapped().seat].anchor;
    // Only before format 12.
    if (anchor == chunk) anchor = 0;
    chunks.erase(chunk);
  }
}

}  // namespace duelcast::stage
