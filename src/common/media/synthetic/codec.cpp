#include "common/media/synthetic/codec.h"

#include <fmt/format.h>

#include <algorithm>
#include <mutex>

#include "base/wire.h"
#include "common/media/synthetic/frames.h"
#include "common/media/synthetic/work.h"
#include "common/media/tracks.h"
#include "contracts/model/segment.h"
#include "contracts/protocol/frame.h"

namespace duelcast::synthetic {
namespace {

// For the estimates: what verifying and composing cost beside the configured work.
constexpr Duration kFixedCost = 3us;
constexpr size_t kBytesPerMicrosecond = 3000;
// Of bitrate x duration. With larger bridges, the way back to live would take over a third of the gap.
constexpr size_t kMostBridgePercent = 24;
// What H.264 makes of real footage in a chain, in percent of a plain segment's budget: at the start of a
// group, and after it. See journal/chains.md.
constexpr size_t kFirstPercent = 135;
constexpr size_t kLaterPercent = 59;

struct SyntheticChain final : ChainState {
  Link next = 0;
};

Duration configured_cost(const Media& media, Layout layout) {
  return Duration(uint64_t{media.mix_cpu_us} * media.segment_ms * media.rung_bits_per_s[layout.rung()] /
                  (uint64_t{media.rung_bits_per_s.back()} * 1000));
}

// Repeats `source` over `target`.
void fill_from(std::span<char> target, std::string_view source) {
  size_t filled = source.copy(target.data(), target.size());
  while (filled > 0 && filled < target.size()) {
    const size_t more = std::min(filled, target.size() - filled);
    std::memcpy(&target[filled], target.data(), more);
    filled += more;
  }
}

class SyntheticScene final : public Scene {
 public:
  explicit SyntheticScene(CutPtr cut) : cut_(std::move(cut)) {}

  std::vector<Track> mix(Layout layout, size_t budget) override {
    if (layout.is_bridge()) return {{TrackKind::video, Bytes(bridge_track(layout, cut_->header))}};
    return {{TrackKind::video, Bytes(make_track(layout, track_room(budget), track_room(budget)))}};
  }

  std::vector<Track> mix_chained(Layout layout, size_t budget, Chain& chain) override {
    const Media& media = cut_->media;
    const size_t most = media.segment_budget(layout, cut_->header.index);
    const size_t usual = media.segment_budget(layout.rung()) * (chain ? kLaterPercent : kFirstPercent) / 100;
    const size_t unused = most - std::min(most, usual) + sizeof(Link);
    const size_t room = track_room(budget);
    std::string track = make_track(layout, room, room - std::min(room, unused));
    if (!chain) chain = std::make_unique<SyntheticChain>();
    Link& link = static_cast<SyntheticChain&>(*chain).next;
    wire::Writer(track).put(link);
    link = link_to(track);
    return {{TrackKind::video, Bytes(std::move(track))}};
  }

 private:
  using Payloads = boost::container::static_vector<std::string_view, kSeats>;

  // The frames that fit in `room`, with payloads that bring them to `size` bytes.
  std::string make_track(Layout layout, size_t room, size_t size) {
    std::call_once(verified_, [this] { verify_chunks(); });
    spend_cpu(configured_cost(cut_->media, layout));

    MixedFrame frame = empty_frame(layout, cut_->header);
    const size_t overhead = frame_overhead(frame);
    const size_t frames = frames_that_fit(cut_->media, cut_->header, frame, room);
    std::string track = wire::encode(uint64_t{frames});
    track.reserve(room);
    for (size_t k = 0; k < frames; ++k) {
      const size_t share = (size - std::min(size, track.size())) / (frames - k);
      const Payloads payloads = show(frame, k, frames);
      append_mixed_frame(track, frame, bytes_within(share - std::min(share, overhead)),
                         [&](std::span<char> payload) { compose(payload, payloads); });
    }
    return track;
  }

  void verify_chunks() {
    for (Seat seat = 0; seat < kSeats; ++seat) {
      const Tile& tile = cut_->tiles[seat];
      const HostNumber host = cut_->header.seating[seat];
      if (host == kNoHost || (tile.state != TileState::live && tile.state != TileState::held)) continue;
      try {
        read_host_track(host, video_track(tile.chunk.view()),
                        [&](const HostFrame& frame) { frames_[seat].push_back(frame); });
      } catch (const Refusal&) {
        frames_[seat].clear();
      }
    }
  }

  // Sets the tiles to frame `k` of `n`, and returns the payloads that they show.
  Payloads show(MixedFrame& frame, size_t k, size_t n) const {
    Payloads payloads;
    for (MixedTile& tile : frame.tiles) {
      const std::vector<HostFrame>& frames = frames_[tile.seat];
      const TileState state = cut_->tiles[tile.seat].state;
      if (frames.empty()) {
        tile.state = state == TileState::blanked ? state : TileState::placeholder;
        continue;
      }
      const HostFrame& shown = state == TileState::held ? frames.back() : frames[k * frames.size() / n];
      tile.state = state;
      tile.frame_number = shown.number;
      tile.checksum = shown.checksum;
      payloads.push_back(shown.payload);
    }
    return payloads;
  }

  // Each picture gets an equal stretch of the payload.
  static void compose(std::span<char> payload, const Payloads& sources) {
    for (size_t i = 0; i < sources.size(); ++i) {
      const size_t share = payload.size() / (sources.size() - i);
      fill_from(payload.first(share), sources[i]);
      payload = payload.subspan(share);
    }
  }

  CutPtr cut_;
  std::once_flag verified_;
  // By seat, and empty where there is no picture or the chunk is damaged.
  std::array<std::vector<HostFrame>, kSeats> frames_;
};

class SyntheticCodec final : public Codec {
 public:
  std::shared_ptr<Scene> open_with(std::shared_ptr<Backstage> /*backstage*/, CutPtr cut) const override {
    return std::make_shared<SyntheticScene>(std::move(cut));
  }
  Bytes init_segment(const Media& /*media*/, Size /*size*/) const override { return {}; }
  Duration decode_cost(const Cut& cut) const override {
    return kFixedCost + Duration(cut.media.segment_budget(kRungs - 1) / kBytesPerMicrosecond);
  }
  Duration mix_cost(const Media& media, Layout layout) const override {
    if (layout.is_bridge()) return kFixedCost;
    return configured_cost(media, layout) + kFixedCost +
           Duration(media.segment_budget(layout.rung()) / kBytesPerMicrosecond);
  }

 private:
  // The lowest rung must hold a segment's frames and have room to pass a gap with bridges, for six hosts with
  // billions of points in a long battle.
  void check_rungs(const Media& media) const override {
    const CutHeader header{.index = 1U << 27U,
                           .cut_ms = 1ULL << 41U,
                           .countdown = 1U << 20U,
                           .version = 1U << 13U,
                           .seating = {0, 1, 2, 3, 4, 5},
                           .counts = std::vector<uint64_t>(kSeats, 1ULL << 34U)};
    const size_t needed = 1 + media.first_frame(1) * (frame_overhead(empty_frame({}, header)) + 1);
    // Where later versions leave more room to answers, the largest battles get fewer frames instead of a
    // refusal.
    Media roomiest = media;
    roomiest.codec_version = 5;
    if (track_room(tracks_budget(roomiest, {}, header)) < needed) {
      throw Refusal(Code::malformed, fmt::format("a rung of {} bit/s is too low for {} frames a second",
                                                 media.rung_bits_per_s[0], media.fps));
    }
    const std::vector<Track> tracks{{TrackKind::video, Bytes(bridge_track({}, header))}};
    const size_t bridge = wire::encode(Segment::kType, Layout{}, header, tracks).size();
    const size_t least_bits_per_s =
        (bridge + protocol::frame_header_size(bridge)) * 800'000 / (kMostBridgePercent * media.segment_ms);
    if (media.rung_bits_per_s[0] < least_bits_per_s) {
      throw Refusal(Code::malformed, fmt::format("segments of {} ms need rungs of at least {} bit/s",
                                                 media.segment_ms, least_bits_per_s));
    }
  }

  void check_tracks(const Media& /*media*/, HostNumber host, std::string_view chunk) const override {
    read_host_track(host, video_track(chunk), [](const HostFrame&) {});
  }
};

}  // namespace

const Codec& codec() {
  static const SyntheticCodec codec;
  return codec;
}

}  // namespace duelcast::synthetic
