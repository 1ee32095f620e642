#include "edge/api/playlists.h"

#include <fmt/chrono.h>

namespace duelcast::front {

std::string Playlist::text(const Battle& battle) const {
  const Media& media = battle.spec.media;
  std::string text = fmt::format(
      "#EXTM3U\n#EXT-X-VERSION:7\n#EXT-X-TARGETDURATION:1\n#EXT-X-MEDIA-SEQUENCE:{}\n"
      "#EXT-X-INDEPENDENT-SEGMENTS\n#EXT-X-MAP:URI=\"init.mp4\"\n",
      first);
  for (Index index = first; index <= newest; ++index) {
    // By the timeline, so that an index has one date on every edge and in every layout.
    const WallMs date = battle.created_ms + index * media.segment_ms;
    text += fmt::format("#EXT-X-PROGRAM-DATE-TIME:{:%FT%T}.{:03}Z\n",
                        fmt::gmtime(static_cast<time_t>(date / 1000)), date % 1000);
    if (gaps.contains(index)) text += "#EXT-X-GAP\n";
    text += fmt::format("#EXTINF:{:.3f},\n{}.m4s\n", to_seconds(media.segment()), index);
  }
  if (ended) text += "#EXT-X-ENDLIST\n";
  return text;
}

const Playlist& Playlists::extend(const Rendition& rendition, const Media& media, Index newest, bool ended,
                                  Index kept_from) {
  forget_idle();
  const auto [entry, fresh] = entries_.try_emplace(rendition);
  entry->second.asked = node_.now();
  Playlist& playlist = entry->second.playlist;
  const Index unlisted = fresh ? 0 : playlist.newest + 1;
  playlist.newest = std::max(playlist.newest, newest);
  playlist.ended = playlist.ended || ended;
  // HLS keeps a segment available for a playlist's length after it leaves the list, so that is half the
  // window.
  const Index count = std::max<int64_t>(node_.settings().cut_window / 2 / media.segment() - 1, 1);
  playlist.first = playlist.newest + 1 - std::min(count, playlist.newest + 1);
  playlist.gaps.erase(playlist.gaps.begin(), playlist.gaps.lower_bound(playlist.first));
  for (Index index = std::max(unlisted, playlist.first); index < std::min(kept_from, newest + 1); ++index) {
    playlist.gaps.insert(index);
  }
  return playlist;
}

const Playlist* Playlists::repeat(const Rendition& rendition) {
  forget_idle();
  const auto entry = entries_.find(rendition);
  if (entry == entries_.end()) return nullptr;
  entry->second.asked = node_.now();
  return &entry->second.playlist;
}

void Playlists::forget_idle() {
  const Time long_ago = node_.now() - node_.settings().cut_window;
  if (swept_ > long_ago) return;
  swept_ = node_.now();
  absl::erase_if(entries_, [&](const auto& entry) { return entry.second.asked < long_ago; });
}

}  // namespace duelcast::front
