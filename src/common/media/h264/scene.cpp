#include "common/media/h264/scene.h"

#include "base/error.h"
#include "base/wire.h"
#include "common/media/h264/backdrop.h"
#include "common/media/h264/bridge_fragment.h"
#include "common/media/h264/cards.h"
#include "common/media/h264/cmaf.h"
#include "common/media/h264/collage.h"
#include "common/media/h264/costs.h"
#include "common/media/h264/lean/encoder.h"
#include "common/media/h264/rate_control.h"
#include "common/media/h264/scaler.h"
#include "common/media/tracks.h"

namespace duelcast::h264 {
namespace {

enum class Detail : uint8_t { moving, blurred, mosaic };

struct Step {
  Detail detail;
  int finest_quantiser;
  // Of the room, that the encoder aims at.
  size_t percent = 100;
};

// The encoder's cap is not a guarantee, so a segment that comes out too large is made again one step down.
constexpr Step kLadder[] = {
    {Detail::moving, 25}, {Detail::moving, 25, 80}, {Detail::moving, 38, 80}, {Detail::moving, 51}};
// No quantiser is coarser, so a chain that has been moving gives up the hosts' detail before it freezes.
constexpr Step kLastStepsOfAChain[] = {{Detail::blurred, 51}, {Detail::mosaic, 51}};
// By effort, what a chain aims at after its keyframe, of a plain segment's room. It then looks about as good
// as plain segments of 500 ms.
constexpr std::array<size_t, 3> kChainedPercent = {77, 77, 56};

// Below those comes a still picture. It gives up the names, the hosts' detail and the figures in turn, but
// never the bars.
struct StillStep {
  // For a plain panel, and strips without names.
  std::optional<BridgeText> plain;
  // The side of the squares that the hosts' pictures become, or 0.
  int mosaic = 0;

  bool has_figures() const { return !plain || plain->points; }
  bool is_for(const Media& media, Layout layout) const {
    return !plain || !plain->in_blocks || (media.codec_version >= 7 && layout.rung() >= 2);
  }
};

constexpr BridgeText kFigures{.points = true};
constexpr BridgeText kBlockFigures{.points = true, .status = false, .in_blocks = true};
constexpr StillStep kBarsAlone{BridgeText{.status = false}, 1280};
constexpr StillStep kStillLadder[] = {{},
                                      {kFigures},
                                      {kFigures, 32},
                                      {kFigures, 64},
                                      {BridgeText{.points = true, .small = true}, 128},
                                      {BridgeText{.points = true, .status = false, .small = true}, 128},
                                      {kBlockFigures, 128},
                                      {kBlockFigures, 1280},
                                      {BridgeText(), 128},
                                      kBarsAlone};
constexpr int kStillQuantiser = 30;

constexpr int kLegiblePlainQuantiser = 43;

// The coarsest at which the panel can be read. A single row of cards has large figures.
int legible_quantiser(const Cut& cut, Size size) {
  constexpr std::array<int, kRungs> kForOneRow = {43, 43, 45, 45};
  constexpr std::array<int, kRungs> kForMore = {37, 39, 43, 45};
  const std::array<Card, kSeats> cards = cards_of(cut, lead_in(cut));
  const bool more = std::any_of(cards.begin() + 2, cards.end(), [](const Card& card) { return card.hosts; });
  return (more ? kForMore : kForOneRow)[size % kRungs];
}

Picture with_detail(const Picture& canvas, const std::vector<PlacedTile>& tiles, Detail detail) {
  if (detail != Detail::blurred && detail != Detail::mosaic) return canvas;
  Picture coarse = canvas.copy();
  for (const PlacedTile& tile : tiles) {
    if (detail == Detail::mosaic) {
      make_mosaic(coarse, tile.picture, 32);
    } else if (std::min(tile.picture.width, tile.picture.height) >= 8) {
      stretch(halved(halved(canvas.part(tile.picture))), coarse.part(tile.picture));
    }
  }
  return coarse;
}

// A host's own stream has not been encoded a second time, and that gains more than brisk encoding loses.
bool shows_mostly_streams(const Cut& cut) {
  int lead = 0;
  for (const Tile& tile : cut.tiles) {
    if (!tile.chunk.empty()) lead += claimed_link(cut.media, tile.chunk.view()).in_stream() ? 1 : -1;
  }
  return lead > 0;
}

// A plain segment is the first of a chain that goes no further.
struct VideoChain final : ChainState {
  explicit VideoChain(Effort kept) { effort = kept; }

  bool has_begun() const { return encoder || lean_encoder; }
  void start_afresh() {
    encoder.reset();
    lean_encoder.reset();
  }

  // Those whom its last segment was allowed to show.
  HostSet hosts = 0;
  // One still picture does not end this.
  bool has_moved = false;
  // One of these, once it has its keyframe.
  std::unique_ptr<Encoder> encoder;
  std::unique_ptr<lean::Encoder> lean_encoder;
  // The lean encoder from before a segment that was too large. A new keyframe's panel may leave the hosts
  // nothing.
  std::unique_ptr<lean::Encoder> taken_back;
};

class VideoScene final : public Scene {
 public:
  VideoScene(std::shared_ptr<VideoBackstage> backstage, CutPtr cut)
      : cut_(std::move(cut)),
        frames_(cut_->media.frames_in(cut_->header.index)),
        brisk_(shows_mostly_streams(*cut_)),
        store_(std::move(backstage), *cut_) {}

  std::vector<Chore> chores() override {
    std::vector<Chore> chores = store_.chores();
    chores.push_back({[this] { sound(); }, cost_of_sound(cut_->media)});
    return chores;
  }

  std::vector<Track> mix(Layout layout, size_t budget) override {
    if (layout.is_bridge()) return {{TrackKind::video, Bytes(make_bridge(layout.size, track_room(budget)))}};
    VideoChain alone(cut_->effort_of(layout));
    return mix_on(alone, layout, budget);
  }

  std::vector<Track> mix_chained(Layout layout, size_t budget, Chain& chain) override {
    if (!chain) chain = std::make_unique<VideoChain>(cut_->effort_of(layout));
    auto& video = static_cast<VideoChain&>(*chain);
    // A frame that goes on from a host's picture keeps traces of it.
    const HostSet hosts = hosts_on_show();
    if ((std::exchange(video.hosts, hosts) & ~hosts) != 0) video.start_afresh();
    return mix_on(video, layout, budget);
  }

 private:
  // What the layouts of one size share.
  struct Panel {
    std::once_flag drawn;
    Picture top;
    lean::SharedPanel coded;
  };

  HostSet hosts_on_show() const {
    HostSet hosts = 0;
    for (Seat seat = 0; seat < kSeats; ++seat) {
      const HostNumber host = cut_->header.seating[seat];
      if (host != kNoHost && cut_->tiles[seat].state != TileState::blanked) hosts |= only_host(host);
    }
    return hosts;
  }

  std::vector<Track> mix_on(VideoChain& chain, Layout layout, size_t budget) {
    const size_t room = track_room(budget - std::min(budget, wire::encode(sound()).size()));
    return {{TrackKind::video, Bytes(make_video(chain, layout, room))}, sound()};
  }

  const Track& sound() {
    std::call_once(sound_made_, [&] { sound_ = {TrackKind::sound, Bytes(cmaf_sound_fragment(*cut_))}; });
    return sound_;
  }

  std::string make_video(VideoChain& chain, Layout named, size_t room) {
    chain.taken_back.reset();
    chain.has_moved |= chain.has_begun();
    using Ladder = std::span<const Step>;
    for (const Step step : kLadder) {
      if (auto fragment = make_fragment(chain, named, step, room)) return std::move(*fragment);
    }
    for (const Step step : chain.has_moved ? Ladder(kLastStepsOfAChain) : Ladder()) {
      chain.lean_encoder = std::move(chain.taken_back);
      if (auto fragment = make_fragment(chain, named, step, room)) return std::move(*fragment);
    }
    if (std::string fragment = make_any_still(named, room); fragment.size() <= room) return fragment;
    throw Refusal(Code::too_large, "the segment has no room for the bars");
  }

  std::string make_any_still(Layout named, size_t room) {
    for (const StillStep& step : kStillLadder) {
      if (!step.is_for(cut_->media, named)) continue;
      // The plain segment has more room than a keyframe's neighbours.
      if (named.chained() && !step.has_figures())
        throw Refusal(Code::too_large, "the chain has no room for the figures");
      if (auto fragment = make_still(named.plain(), step, room); fragment && fragment->size() <= room)
        return *fragment;
    }
    return make_bridge(named.plain().size, room);
  }

  // Nothing if its keyframe alone is too large, which is soon found out.
  std::optional<std::string> make_still(Layout layout, const StillStep& step, size_t bytes) {
    const std::vector<PlacedTile> tiles = drawn_tiles(*cut_, layout);
    const Picture canvas = step.plain ? draw_plain_backdrop(*cut_, layout.size, tiles, *step.plain)
                                      : backdrop_for(layout.size, tiles);
    Collage(*cut_, store_, tiles, canvas).frame(0);
    for (const PlacedTile& tile : tiles) {
      if (step.mosaic > 0) make_mosaic(canvas, tile.picture, step.mosaic);
    }
    Encoding encoding = encoding_for(layout.size);
    if (step.plain) encoding.coarsest_text = step.has_figures() ? kLegiblePlainQuantiser : kCoarsestQuantiser;
    const auto still = [&](size_t /*k*/) { return Picture(canvas); };
    encoding.finest = kCoarsestQuantiser;
    if (open_encoder(encoding)->encode(1, bytes, still)[0].size() + fragment_overhead(frames_) > bytes)
      return std::nullopt;
    encoding.finest = kStillQuantiser;
    return encode_fragment(*open_encoder(encoding), encoding, bytes, still);
  }

  Encoding encoding_for(Size size) const {
    Encoding encoding = encoding_of(cut_->media, size);
    encoding.sharp_rows = lines_above_hosts(*cut_, size);
    encoding.coarsest_text = legible_quantiser(*cut_, size);
    // After a segment of one frame, two keyframes follow each other, and H.264 wants their numbers to differ.
    if (cut_->media.first_frame(1) < 2) encoding.keyframe_id = cut_->header.index % 2;
    return encoding;
  }

  size_t for_frames(size_t bytes) const { return bytes - std::min(bytes, fragment_overhead(frames_)); }

  std::string encode_fragment(Encoder& encoder, const Encoding& encoding, size_t bytes,
                              const FrameSource& source) const {
    return cmaf_fragment(cut_->media, cut_->header.index, encoding,
                         encoder.encode(frames_, for_frames(bytes), source));
  }

  std::string make_bridge(Size size, size_t room) const {
    return bridge_fragment(*cut_, size, encoding_for(size), room);
  }

  // Nothing if it comes out too large. The chain then starts afresh.
  std::optional<std::string> make_fragment(VideoChain& chain, Layout named, Step step, size_t room) {
    const Layout layout = named.plain();
    const Detail detail = step.detail;
    const std::vector<PlacedTile> tiles = drawn_tiles(*cut_, layout);
    Collage collage(*cut_, store_, tiles, backdrop_for(layout.size, tiles));
    Encoding encoding = encoding_for(layout.size);
    encoding.finest = step.finest_quantiser;
    encoding.effort = chain.effort;
    encoding.chained = named.chained();
    const bool goes_on = chain.has_begun();
    const size_t bytes = goes_on ? chained_aim(named, chain.effort, room) : room * step.percent / 100;
    const FrameSource source = [&](size_t k) { return with_detail(collage.frame(k), tiles, detail); };
    std::string fragment;
    if (chain.effort == Effort::lean) {
      if (!goes_on) chain.lean_encoder = std::make_unique<lean::Encoder>(encoding);
      const lean::Segment segment{frames_, for_frames(bytes), for_frames(room),
                                  source,  collage.windows(), &panels_[layout.size].coded,
                                  brisk_};
      fragment =
          cmaf_fragment(cut_->media, cut_->header.index, encoding, chain.lean_encoder->encode(segment));
    } else {
      if (!goes_on) chain.encoder = open_encoder(encoding);
      fragment = encode_fragment(*chain.encoder, encoding, bytes, source);
    }
    if (fragment.size() <= room) return fragment;
    if (goes_on && chain.lean_encoder) {
      chain.lean_encoder->take_back();
      chain.taken_back = std::move(chain.lean_encoder);
    }
    chain.start_afresh();
    return std::nullopt;
  }

  size_t chained_aim(Layout layout, Effort effort, size_t room) const {
    const Media& media = cut_->media;
    const size_t plain_room =
        room + media.segment_budget(layout.rung()) - media.segment_budget(layout, cut_->header.index);
    // Only the lean encoder can make a frame again, so x264 needs a margin.
    return std::min(plain_room * kChainedPercent[static_cast<size_t>(effort)],
                    room * (effort == Effort::lean ? 100 : 90)) /
           100;
  }

  Picture backdrop_for(Size size, const std::vector<PlacedTile>& tiles) {
    Panel& panel = panels_[size];
    std::call_once(panel.drawn, [&] { panel.top = draw_top(*cut_, size); });
    return draw_backdrop_below(panel.top, *cut_, size, tiles, Collage::covered_seats(store_, tiles));
  }

  CutPtr cut_;
  size_t frames_;
  bool brisk_;
  TileStore store_;
  std::array<Panel, kSizes> panels_;
  std::once_flag sound_made_;
  Track sound_;
};

}  // namespace

Encoding encoding_of(const Media& media, Size size) {
  const Rect bounds = picture_bounds(size);
  return {.width = bounds.width,
          .height = bounds.height,
          .fps = media.fps,
          .sharp_rows = panel_bounds(size).height};
}

std::shared_ptr<Scene> open_scene(std::shared_ptr<VideoBackstage> backstage, CutPtr cut) {
  return std::make_shared<VideoScene>(std::move(backstage), std::move(cut));
}

}  // namespace duelcast::h264
