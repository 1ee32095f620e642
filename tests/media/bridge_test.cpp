#include "base/hash.h"
#include "media/h264/geometry.h"
#include "media/scoreboard.h"
#include "media/synthetic/frames.h"
#include "protocol/frame.h"
#include "video.h"

namespace duelcast::h264 {
namespace {

// Six hosts with long names and no chunks.
Cut crowded_cut(const Media& media) {
  Cut cut = cut_of(media, std::vector<Bytes>(kSeats));
  const std::array names = {
      "Christopher Wolfeschlegelstein", "鬱鬱蔥蔥的龜鑑與鸚鵡的直播間", "欧阳小明和他的朋友们的直播间",
      "محمد عبد الرحمن الطويل",         "🎤🎉🔥🎤🎉🔥🎤🎉🔥",           "Александра Константиновна"};
  for (Seat seat = 0; seat < kSeats; ++seat) {
    cut.tiles[seat].name = names[seat];
    cut.header.counts[seat] = uint64_t{7} << (5 * seat);
  }
  cut.chunks = Chunks::gone;
  return cut;
}

TEST(Bridge, TakesAtMostEightPercentOfEachDefaultRung) {
  for (const Media& media : {Media{}, kVideo}) {
    Cut cut = crowded_cut(media);
    for (const Phase phase : {Phase::voting, Phase::result}) {
      cut.header.phase = phase;
      cut.header.flags = phase == Phase::voting ? CutHeader::kClockStopped : 0;
      for (Size size = 0; size < kSizes; ++size) {
        const size_t bytes = mix_afresh(cut, {kBridgeFocus, size}).size();
        EXPECT_LE((bytes + protocol::frame_header_size(bytes)) * 8,
                  0.08 * media.rung_bits_per_s[size % kRungs] * to_seconds(media.segment()));
      }
    }
  }
}

TEST(Bridge, DependsOnNeitherChunksNorSimd) {
  const Cut cut = video_battle(kSlowVideo, 3);
  Cut bare = cut;
  for (Tile& tile : bare.tiles) tile.chunk = {};
  for (Size size = 0; size < kSizes; ++size) {
    const Bytes bridge = mix_afresh(cut, {kBridgeFocus, size});
    const NoSimd plain;
    EXPECT_TRUE(bridge == mix_afresh(bare, {kBridgeFocus, size}));
  }
  // A change that alters it needs a new codec version.
  EXPECT_EQ(hash64(mix_afresh(crowded_cut(kVideo), {kBridgeFocus, 0}).view()), 0x39ca85c4d319cdb6);
}

TEST(Bridge, ShowsEachHostsBarAndSaysWhenTheClockIsStopped) {
  Cut cut = crowded_cut(kVideo);
  cut.header.flags = CutHeader::kClockStopped;
  const Picture picture = play(cut, {kBridgeFocus, 1});
  EXPECT_TRUE(looks_like(picture, 8, 8, rgb(255, 190, 0)));
  for (Seat seat = 0; seat < kSeats; ++seat) {
    const int end = bar_length(cut.header.counts[seat], picture.width());
    EXPECT_TRUE(looks_like(picture, end - 16, 40 + 32 * seat, kSeatColours[seat])) << +seat;
    EXPECT_FALSE(looks_like(picture, end + 16, 40 + 32 * seat, kSeatColours[seat])) << +seat;
  }
}

TEST(Bridge, FfmpegPlaysItBetweenRealSegments) {
  Cut cut = video_battle(kSlowVideo, 3);
  std::string file(find_codec(cut.media)->init_segment(cut.media, 1).view());
  cut.header.index = 0;
  for (const Focus focus : {kGridFocus, kBridgeFocus, kBridgeFocus, kGridFocus}) {
    file += video_of(mix_afresh(cut, {focus, 1})).view();
    ++cut.header.index;
  }
  EXPECT_EQ(run_on_file(file, "ffprobe -v error -show_entries frame=pts -of csv=p=0 $FILE | xargs"),
            "0 7500 15000 22500 33750 45000 56250 67500 75000 82500\n");
}

TEST(Bridge, ASyntheticOneHasOneFrameOfPlaceholdersAndKeepsABlankedTile) {
  Cut cut = crowded_cut({});
  cut.tiles[2].state = TileState::blanked;
  cut.header.seating[4] = kNoHost;
  const Layout layout{kBridgeFocus, 2};
  std::vector<std::pair<Seat, TileState>> tiles;
  synthetic::verify_mixed_track(cut.media, layout, cut.header, video_of(mix_afresh(cut, layout)).view(),
                                [&](const synthetic::MixedFrame& frame) {
                                  for (const auto& tile : frame.tiles)
                                    tiles.emplace_back(tile.seat, tile.state);
                                });
  using enum TileState;
  EXPECT_EQ(tiles,
            (decltype(tiles){
                {0, placeholder}, {1, placeholder}, {2, blanked}, {3, placeholder}, {5, placeholder}}));
}

}  // namespace
}  // namespace duelcast::h264
