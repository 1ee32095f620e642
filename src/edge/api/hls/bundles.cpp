#include "edge/api/hls/bundles.h"

#include <fmt/format.h>

#include "base/hash.h"
#include "contracts/model/segment.h"
#include "edge/api/hls/joined_mp4.h"

namespace duelcast::api {
namespace {

// As long as a playlist names it by default.
constexpr Duration kBundleKept = 8s;

Segment segment_of(const Edge::Fetched& fetched) { return wire::decode<Segment>(fetched.segment.slice(1)); }

}  // namespace

Tagged::Tagged(Bytes content)
    : bytes(std::move(content)), tag(fmt::format("\"{:x}\"", hash64(bytes.view()))) {}

Bytes track_of(const Edge::Fetched& fetched, TrackKind kind) {
  for (const Track& track : segment_of(fetched).tracks) {
    if (track.kind == kind) return track.data;
  }
  throw Refusal(Code::not_found, "the segment has no such track");
}

Bundles::Bundles(Node& node, Edge& edge) : node_(node), edge_(edge) {}

void Bundles::fetch(const Grant& grant, const Rendition& rendition, const Battle& battle, Index number,
                    Reply<Tagged> reply) {
  const Key key{rendition, number};
  const Index count = bundled_segments(battle);
  // The first segment is the first to go, so it tells whether the bundle may still be shown. A host may have
  // been removed by any of them.
  if (const auto known = joined_.find(key); known != joined_.end() && grant.host.empty()) {
    return edge_.fetch_for(grant, rendition, number * count,
                           [bundle = known->second, reply = std::move(reply)](const auto& first) {
                             first ? reply(bundle) : reply(first.error());
                           });
  }
  struct Gathering {
    Segments segments;
    Index missing;
    Reply<Tagged> reply;
  };
  const auto gathering =
      std::make_shared<Gathering>(Gathering{Segments(count, Error{}), count, std::move(reply)});
  for (Index place = 0; place < count; ++place) {
    edge_.fetch_for(grant, rendition, number * count + place,
                    [this, key, gathering, place](const Result<Edge::Fetched>& fetched) {
                      gathering->segments[place] = fetched;
                      if (--gathering->missing == 0) gathering->reply(join(key, gathering->segments));
                    });
  }
}

Result<Tagged> Bundles::join(const Key& key, const Segments& segments) try {
  std::vector<std::string_view> video;
  std::vector<std::string_view> sound;
  for (const Result<Edge::Fetched>& fetched : segments) {
    if (!fetched) return fetched.error();
    // These are views into `segments`.
    video.push_back(track_of(*fetched, TrackKind::video).view());
    sound.push_back(track_of(*fetched, TrackKind::sound).view());
    if (segment_of(*fetched).header.has(CutHeader::kLast)) break;
  }
  if (const auto known = joined_.find(key); known != joined_.end()) return known->second;
  Tagged bundle(Bytes(join_fragments(key.second % INT_MAX + 1, video, sound)));
  joined_.emplace(key, bundle);
  forget_.set_by(expiries_.emplace_back(node_.now() + kBundleKept, key).first);
  return bundle;
} catch (const Refusal& refusal) {
  return refusal.error();
}

void Bundles::forget_old() {
  for (; !expiries_.empty() && expiries_.front().first <= node_.now(); expiries_.pop_front())
    joined_.erase(expiries_.front().second);
  if (!expiries_.empty()) forget_.set_in(1s);
}

}  // namespace duelcast::api
