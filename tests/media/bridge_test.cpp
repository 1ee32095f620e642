#include "common/media/h264/bridge.h"

#include "base/hash.h"
#include "common/media/h264/encoder.h"
#include "common/media/h264/geometry.h"
#include "common/media/h264/lean/core.h"
#include "common/media/scoreboard.h"
#include "common/media/synthetic/frames.h"
#include "contracts/protocol/frame.h"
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

// The most that a bridge takes of its rung's bitrate x duration, at any size.
double largest_share(Cut cut) {
  const Media& media = cut.media;
  double largest = 0;
  for (const Phase phase : {Phase::voting, Phase::result}) {
    cut.header.phase = phase;
    cut.header.flags = phase == Phase::voting ? CutHeader::kClockStopped : 0;
    for (Size size = 0; size < kSizes; ++size) {
      const size_t bytes = mix_afresh(cut, {kBridgeFocus, size}).size();
      const double bits = media.rung_bits_per_s[size % kRungs] * to_seconds(media.segment());
      largest = std::max(largest, static_cast<double>(bytes + protocol::frame_header_size(bytes)) * 8 / bits);
    }
  }
  return largest;
}

double largest_share(const Media& media) { return largest_share(crowded_cut(media)); }

Media shortest_segments(CodecKind codec, uint32_t bits_per_s) {
  Media media{.codec = codec, .segment_ms = 250, .fps = 4};
  media.rung_bits_per_s.fill(bits_per_s);
  return media;
}

// A share s repays an interruption of t in about t x s / (0.96 - s), and t / 10 is promised.
TEST(Bridge, TakesAtMostEightPercentFrom300KbitUp) {
  for (const Media& media : {Media{}, kVideo, shortest_segments(CodecKind::synthetic, 300'000),
                             shortest_segments(CodecKind::h264, 300'000)}) {
    EXPECT_LE(largest_share(media), 0.08);
  }
}

// There t / 3 is promised.
TEST(Bridge, TakesAtMost24PercentOfTheLowestRungs) {
  EXPECT_LE(largest_share(shortest_segments(CodecKind::synthetic, 10'000)), 0.24);
  EXPECT_LE(largest_share(shortest_segments(CodecKind::h264, 100'000)), 0.24);
}

TEST(Bridge, ASyntheticOneIsAsLargeAsARealOneExceptInCodecVersion1) {
  for (Size size = 0; size < kRungs; ++size) {
    const auto bytes = [size](const Media& media) {
      return static_cast<double>(mix_afresh(crowded_cut(media), {kBridgeFocus, size}).size());
    };
    EXPECT_NEAR(bytes({.segment_ms = 500}) / bytes(kVideo), 1, 0.1) << +size;
    EXPECT_LE(bytes({.codec_version = 1}), 75);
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
  EXPECT_EQ(hash64(mix_afresh(crowded_cut(kVideo), {kBridgeFocus, 0}).view()), 8026359253381019020U);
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

Cut styled_cut(const Media& media) {
  Cut cut = crowded_cut(media);
  cut.style.top_percent = 20;
  cut.style.colours = {0xff2d55, 0x20d5ec};
  cut.style.background = 0xfff0c0;
  cut.style.words = {{"Final", "结束"}};
  cut.teams = {{.name = "Red", .hosts = 0b010101}, {.name = "Blue", .hosts = 0b101010}};
  cut.bars = {51, 204, 51, 204, 51, 204};
  return cut;
}

TEST(Bridge, HasTheStyleTheTeamsAndTheBarsOfThePanel) {
  Cut cut = styled_cut(kVideo);
  const Picture picture = play(cut, {kBridgeFocus, 1});
  for (const int y : {40, 120, 232, 600}) EXPECT_TRUE(looks_like(picture, 24, y, rgb(255, 240, 192))) << y;
  for (const auto& [end, y, colour] :
       {std::tuple{72, 168, rgb(255, 45, 85)}, {288, 200, rgb(32, 213, 236)}}) {
    EXPECT_TRUE(looks_like(picture, end - 16, y, colour)) << y;
    EXPECT_FALSE(looks_like(picture, end + 16, y, colour)) << y;
  }
  cut.header.phase = Phase::result;
  const std::string in_chinese = pixels_of(draw_bridge(cut, 1, {}));
  cut.style.words = {{"Final", "Ende"}};
  EXPECT_TRUE(pixels_of(draw_bridge(cut, 1, {})) != in_chinese);
}

// A thin rung passes between the two panels from one segment to the next.
TEST(Bridge, ThePlainPanelsBarsAreAsLongAsTheCards) {
  const Picture picture = Picture::allocate(360, 640);
  draw_plain_panel(picture, styled_cut(kVideo), 1, {});
  const Rect bar = plain_bar(1, 0);
  EXPECT_TRUE(looks_like(picture, bar.x + bar.width / 5 - 4, 128 + bar.y + 8, rgb(255, 45, 85)));
  EXPECT_FALSE(looks_like(picture, bar.x + bar.width / 5 + 4, 128 + bar.y + 8, rgb(255, 45, 85)));
}

TEST(Bridge, AStyleLeavesItWithinItsShare) {
  for (const auto& [bits_per_s, share] : {std::pair{300'000, 0.08}, {100'000, 0.24}}) {
    Cut cut = styled_cut(shortest_segments(CodecKind::h264, bits_per_s));
    cut.teams.clear();
    EXPECT_LE(largest_share(cut), share);
  }
}

TEST(Bridge, NoStyleTakesTheLargestSizesOverTheirShare) {
  Cut cut = crowded_cut(shortest_segments(CodecKind::h264, 300'000));
  cut.header.counts.assign(kSeats, 1ULL << 34U);
  for (uint64_t seed = 0; seed < 42; ++seed) {
    cut.style = {.top_percent = static_cast<uint8_t>(seed % 21), .background = mix64(seed, 9) & 0xffffffU};
    cut.bars.clear();
    for (Seat seat = 0; seat < kSeats; ++seat) {
      cut.style.colours.push_back(mix64(seed, seat) & 0xffffffU);
      cut.bars.push_back(mix64(seed, seat) >> 56U);
    }
    for (const Size size : {3, 7}) EXPECT_LE(mix_afresh(cut, {kBridgeFocus, size}).size() + 4, 750) << seed;
  }
}

// A viewer who returns needs over 40 a second. The quickest of many tries leaves out what else the machine
// does.
TEST(Bridge, TakesUnderHalfTheCpuThatX264Would) {
#ifdef __SANITIZE_ADDRESS__
  GTEST_SKIP() << "sanitizers slow the lean encoder, and not x264";
#endif
  if (&lean::core() == &lean::kPortableCore) GTEST_SKIP() << "the lean encoder is slow without AVX2";
  Cut cut = crowded_cut({.codec = CodecKind::h264});
  std::array<std::clock_t, 2> quickest{INT_MAX, INT_MAX};
  for (int turn = 0; turn < 60; ++turn) {
    const std::clock_t began = std::clock();
    if (turn % 2 == 1) {
      mix_afresh(cut, {kBridgeFocus, 2});
    } else {
      Picture picture = draw_bridge(cut, 2, {16, true});
      open_encoder({.width = picture.width(), .height = picture.height(), .finest = 46})
          ->encode(2, INT_MAX, [&](size_t /*k*/) { return picture; });
    }
    quickest[turn % 2] = std::min(quickest[turn % 2], std::clock() - began);
  }
  EXPECT_LT(2 * quickest[1], quickest[0]);
}

TEST(Bridge, IsChargedByItsSize) {
  const Codec& codec = *find_codec(kVideo);
  EXPECT_GT(codec.mix_cost(kVideo, {kBridgeFocus, 3}), 4 * codec.mix_cost(kVideo, {kBridgeFocus, 0}));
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

TEST(Bridge, ASyntheticOneIsOneFrameThatSealsTheHeader) {
  Cut cut = crowded_cut({});
  const Layout layout{kBridgeFocus, 2};
  const Bytes track = video_of(mix_afresh(cut, layout));
  const size_t frames = synthetic::read_mixed_track(track.view(), [&](const synthetic::MixedFrame& frame) {
    EXPECT_EQ(frame.layout, layout);
    EXPECT_TRUE(frame.tiles.empty());
    EXPECT_EQ(wire::decode<uint32_t>(frame.payload), crc32(wire::encode(cut.header)));
  });
  EXPECT_EQ(frames, 1);
  const auto verify = [&] {
    synthetic::verify_mixed_track(cut.media, layout, cut.header, track.view(), [](const auto&) {});
  };
  EXPECT_NO_THROW(verify());
  ++cut.header.counts[3];
  EXPECT_THAT(verify, is_refused(Code::malformed, "header"));
}

}  // namespace
}  // namespace duelcast::h264
