#include "edge/api/playlists.h"

#include <fmt/chrono.h>

#include "common/media/sound/mix.h"

namespace duelcast::api {
namespace {

// RFC 8216 wants three target durations in a live playlist, and a change within one and a half.
constexpr Duration kShortestList = 3s;
constexpr Duration kLongestStill = 1500ms;
constexpr Duration kWatchEvery = 250ms;

Index fewest_segments(const Media& media) {
  return (kShortestList + media.segment() - 1us) / media.segment();
}

}  // namespace

std::string Playlist::text(const Battle& battle, TrackKind kind) const {
  const bool video = kind == TrackKind::video;
  const Media& media = battle.spec.media;
  std::string text = fmt::format(
      "#EXTM3U\n#EXT-X-VERSION:7\n#EXT-X-TARGETDURATION:1\n#EXT-X-MEDIA-SEQUENCE:{}\n"
      "#EXT-X-INDEPENDENT-SEGMENTS\n#EXT-X-MAP:URI=\"{}.mp4\"\n",
      first, video ? "init" : "sound");
  for (Index index = first; index <= newest; ++index) {
    // By the timeline, so that an index has one date on every edge and in every layout.
    const WallMs date = battle.created_ms + index * media.segment_ms;
    text += fmt::format("#EXT-X-PROGRAM-DATE-TIME:{:%FT%T}.{:03}Z\n",
                        fmt::gmtime(static_cast<time_t>(date / 1000)), date % 1000);
    if (gaps.contains(index)) text += "#EXT-X-GAP\n";
    const int64_t frames = sound::first_frame(media, index + 1) - sound::first_frame(media, index);
    text += video ? fmt::format("#EXTINF:{:.3f},\n{}.m4s\n", to_seconds(media.segment()), index)
                  : fmt::format("#EXTINF:{:.5f},\n{}.m4a\n",
                                1.0 * frames * sound::kFrameSamples / sound::kSampleRate, index);
  }
  if (ended) text += "#EXT-X-ENDLIST\n";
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
  for (auto& [rendition, entry] : entries_) entry.distrusted = entry.distrusted || cut_off_(rendition.battle);
  if (!entries_.empty()) watch_.set_in(kWatchEvery);
}

bool Playlists::may_wait_for_room(const Rendition& rendition) const {
  constexpr size_t kMostWaiting = 5000;
  return knows(rendition) && waiting_.size() < kMostWaiting;
}

void Playlists::try_again(std::function<void()> request) {
  constexpr Duration kRetryAfter = 100ms;
  waiting_.push_back(std::move(request));
  retry_.set_by(node_.now() + kRetryAfter);
}

const Playlist& Playlists::extend(const Rendition& rendition, const Battle& battle, Index newest, bool ended,
                                  Index kept_from) {
  const Media& media = battle.spec.media;
  forget_idle();
  const auto [entry, fresh] = entries_.try_emplace(rendition);
  entry->second.asked = node_.now();
  entry->second.window = battle.window();
  entry->second.distrusted = false;
  watch_.set_by(node_.now() + kWatchEvery);
  Playlist& playlist = entry->second.playlist;
  const Index unlisted = fresh ? 0 : playlist.newest + 1;
  if (newest >= unlisted) entry->second.changed = node_.now();
  playlist.newest = std::max(playlist.newest, newest);
  // A player that opens on gaps never starts, and lines that were given out cannot be marked any more. So
  // what is gone leaves the list, even if that is then as short as a new battle's.
  if (!playlist.ended && kept_from + Playlist::kFewest <= playlist.newest + 1)
    playlist.first = std::max(playlist.first, kept_from);
  playlist.ended = playlist.ended || ended;
  // HLS keeps a segment available for a playlist's length after it leaves the list, so that is half the
  // window.
  const Index count =
      std::max<int64_t>((battle.window() - media.segment()) / 2 / media.segment(), fewest_segments(media));
  playlist.first = std::max(playlist.first, playlist.newest + 1 - std::min(count, playlist.newest + 1));
  keep_moving(entry->second, media);
  playlist.gaps.erase(playlist.gaps.begin(), playlist.gaps.lower_bound(playlist.first));
  for (Index index = std::max(unlisted, playlist.first); index < std::min(kept_from, newest + 1); ++index) {
    playlist.gaps.insert(index);
  }
  return playlist;
}

bool Playlists::lists(const Rendition& rendition, Index index) const {
  const auto entry = entries_.find(rendition);
  return entry != entries_.end() && entry->second.playlist.first <= index &&
         index <= entry->second.playlist.newest;
}

void Playlists::distrust(const Rendition& rendition) {
  if (const auto entry = entries_.find(rendition); entry != entries_.end()) entry->second.distrusted = true;
}

const Playlist* Playlists::repeat(const Rendition& rendition, const Media& media) {
  forget_idle();
  const auto entry = entries_.find(rendition);
  if (entry == entries_.end() || entry->second.distrusted) return nullptr;
  entry->second.asked = node_.now();
  keep_moving(entry->second, media);
  return &entry->second.playlist;
}

// Android's player gives up on a playlist that stands still for 3.5 target durations. While there is nothing
// to add, this one loses its oldest segments, which are the first to go anyway.
void Playlists::keep_moving(Entry& entry, const Media& media) {
  Playlist& playlist = entry.playlist;
  if (playlist.ended || node_.now() - entry.changed < kLongestStill) return;
  if (playlist.newest + 1 - playlist.first <= fewest_segments(media)) return;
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
