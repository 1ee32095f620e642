#include "edge/api/hls/playlists.h"

#include <fmt/chrono.h>

#include "common/media/sound/mix.h"
#include "edge/api/hls/bundles.h"

namespace duelcast::api {
namespace {

// RFC 8216 wants three target durations in a live playlist, and a change within one and a half.
constexpr Duration kShortestList = 3s;
constexpr Duration kLongestStill = 1500ms;
// A rendition is mixed for 3 s after a request, and the next may wait a second before it is given the old
// list.
constexpr Duration kLongestPause = 4s;
constexpr Duration kWatchEvery = 250ms;

// The first piece that has no index before this one.
Index piece_from(Index index, Index step) { return (index + step - 1) / step; }

}  // namespace

Index Listing::step(const Battle& battle) const { return bundled ? bundled_segments(battle) : 1; }

Index Listing::long_enough_at(const Battle& battle, Index kept_from) const {
  return (piece_from(kept_from, step(battle)) + Playlist::kFewest) * step(battle) - 1;
}

std::string Playlist::text(const Battle& battle, Carries carries) const {
  const Media& media = battle.spec.media;
  const bool bundled = carries == Carries::bundles;
  const bool sound = carries == Carries::sound;
  const Index step = bundled ? bundled_segments(battle) : 1;
  std::string text = fmt::format(
      "#EXTM3U\n#EXT-X-VERSION:7\n#EXT-X-TARGETDURATION:1\n#EXT-X-MEDIA-SEQUENCE:{}\n"
      "#EXT-X-INDEPENDENT-SEGMENTS\n#EXT-X-MAP:URI=\"{}.mp4\"\n",
      first, bundled ? "av" : (sound ? "sound" : "init"));
  for (Index piece = first; piece <= newest; ++piece) {
    const Index from = piece * step;
    const Index to = std::min(from + step, length.value_or(from + step));
    // By the timeline, so that an index has one date on every edge and in every layout.
    const WallMs date = battle.created_ms + from * media.segment_ms;
    text += fmt::format("#EXT-X-PROGRAM-DATE-TIME:{:%FT%T}.{:03}Z\n",
                        fmt::gmtime(static_cast<time_t>(date / 1000)), date % 1000);
    if (gaps.contains(piece)) text += "#EXT-X-GAP\n";
    const int64_t frames = sound::first_frame(media, to) - sound::first_frame(media, from);
    text += sound ? fmt::format("#EXTINF:{:.5f},\n{}.m4a\n",
                                1.0 * frames * sound::kFrameSamples / sound::kSampleRate, piece)
                  : fmt::format("#EXTINF:{:.3f},\n{}{}.m4s\n", to_seconds(media.segment() * (to - from)),
                                bundled ? "av/" : "", piece);
  }
  if (length) text += "#EXT-X-ENDLIST\n";
  return text;
}

Playlists::Playlists(Node& node, std::function<bool(const BattleId&)> cut_off)
    : node_(node),
      retry_(node,
             [this] {
               for (const auto& request : std::exchange(waiting_, {})) request();
             }),
      cut_off_(std::move(cut_off)),
      watch_(node, [this] { watch_for_cuts(); }) {}

void Playlists::watch_for_cuts() {
  forget_idle();
  for (auto& [listing, entry] : entries_)
    entry.distrusted = entry.distrusted || cut_off_(listing.rendition.battle);
  if (!entries_.empty()) watch_.set_in(kWatchEvery);
}

bool Playlists::may_wait_for_room(const Listing& listing) const {
  constexpr size_t kMostWaiting = 5000;
  return entries_.contains(listing) && waiting_.size() < kMostWaiting;
}

void Playlists::try_again(std::function<void()> request) {
  constexpr Duration kRetryAfter = 100ms;
  waiting_.push_back(std::move(request));
  retry_.set_by(node_.now() + kRetryAfter);
}

const Playlist* Playlists::extend(const Listing& listing, const Battle& battle, Index newest, bool ended,
                                  Index kept_from) {
  const Media& media = battle.spec.media;
  const Index step = listing.step(battle);
  const Duration piece_lasts = media.segment() * step;
  const Index whole = ended ? piece_from(newest + 1, step) : (newest + 1) / step;
  const Index first_kept = piece_from(kept_from, step);
  if (whole == 0) return nullptr;
  forget_idle();
  const auto [place, fresh] = entries_.try_emplace(listing);
  Entry& entry = place->second;
  entry.asked = node_.now();
  entry.window = battle.window();
  entry.fewest = std::max<Index>((kShortestList + piece_lasts - 1us) / piece_lasts, Playlist::kFewest);
  entry.distrusted = false;
  watch_.set_by(node_.now() + kWatchEvery);
  Playlist& playlist = entry.playlist;
  const Index unlisted = fresh ? 0 : playlist.newest + 1;
  if (whole > unlisted) entry.changed = node_.now();
  playlist.newest = std::max(playlist.newest, whole - 1);
  // A player that opens on gaps never starts, and lines that were given out cannot be marked any more. So
  // what is gone leaves the list, even if that is then as short as a new battle's.
  if (!playlist.length && first_kept + Playlist::kFewest <= playlist.newest + 1)
    playlist.first = std::max(playlist.first, first_kept);
  if (ended) playlist.length = newest + 1;
  // HLS keeps a segment available for a playlist's length after it leaves the list, so that is half the
  // window.
  const Index count = std::max<int64_t>((battle.window() - piece_lasts) / 2 / piece_lasts, entry.fewest);
  playlist.first = std::max(playlist.first, playlist.newest + 1 - std::min(count, playlist.newest + 1));
  keep_moving(entry);
  playlist.gaps.erase(playlist.gaps.begin(), playlist.gaps.lower_bound(playlist.first));
  for (Index piece = std::max(unlisted, playlist.first); piece < std::min(first_kept, whole); ++piece) {
    playlist.gaps.insert(piece);
  }
  return &playlist;
}

bool Playlists::lists(const Listing& listing, Index piece) const {
  const auto entry = entries_.find(listing);
  return entry != entries_.end() && entry->second.playlist.first <= piece &&
         piece <= entry->second.playlist.newest;
}

bool Playlists::is_current(const Listing& listing) const {
  const auto entry = entries_.find(listing);
  return entry != entries_.end() && node_.now() < entry->second.asked + kLongestPause;
}

void Playlists::distrust(const Listing& listing) {
  if (const auto entry = entries_.find(listing); entry != entries_.end()) entry->second.distrusted = true;
}

const Playlist* Playlists::repeat(const Listing& listing) {
  forget_idle();
  const auto entry = entries_.find(listing);
  if (!is_current(listing) || entry->second.distrusted) return nullptr;
  entry->second.asked = node_.now();
  keep_moving(entry->second);
  return &entry->second.playlist;
}

// Android's player gives up on a playlist that stands still for 3.5 target durations. While there is nothing
// to add, this one loses its oldest segments, which are the first to go anyway.
void Playlists::keep_moving(Entry& entry) {
  Playlist& playlist = entry.playlist;
  if (playlist.length || node_.now() - entry.changed < kLongestStill) return;
  if (playlist.newest + 1 - playlist.first <= entry.fewest) return;
  ++playlist.first;
  entry.changed = node_.now();
}

void Playlists::forget_idle() {
  const Time now = node_.now();
  if (swept_ > now - node_.settings().cut_window) return;
  swept_ = now;
  absl::erase_if(entries_, [&](const auto& entry) { return entry.second.asked < now - entry.second.window; });
}

}  // namespace duelcast::api
