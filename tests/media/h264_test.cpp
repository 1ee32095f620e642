#include <fmt/format.h>

#include <future>

extern "C" {
#include <libavutil/cpu.h>
}

#include "base/files.h"
#include "base/hash.h"
#include "common/media/h264/chunk.h"
#include "common/media/h264/geometry.h"
#include "common/media/h264/golden.h"
#include "common/media/h264/scaler.h"
#include "common/media/tracks.h"
#include "support/system.h"
#include "video.h"

namespace duelcast::h264 {
namespace {

constexpr Layout kFirstSeat{seat_focus(0), 0};

Cut noisy_battle(Media media) {
  Media generous = media;
  generous.rung_bits_per_s.back() = 20'000'000;
  Clip pictures;
  for (size_t k = 0; k < media.frames_in(0); ++k) pictures.push_back(noise(96, 160, k));
  sound::Samples roar(sound::span_size(media));
  for (size_t at = 0; at < roar.size(); ++at) roar[at] = static_cast<int16_t>(mix64(1, at));
  return cut_of(media, std::vector(6, make_chunk(generous, pictures, roar)));
}

TEST(H264, TheGoldenSegmentIsTheSameWithAndWithoutSimd) {
  EXPECT_EQ(check_codecs(), std::nullopt);
  const NoSimd plain;
  EXPECT_EQ(golden_hash(), kGoldenHash);
}

TEST(H264, OfAnEarlierVersionIsKnownButNotMixed) {
  constexpr Media kEarlier{.codec = CodecKind::h264, .codec_version = 5};
  EXPECT_NE(find_codec(kEarlier), nullptr);
  EXPECT_FALSE(can_mix(kEarlier));
  EXPECT_TRUE(can_mix({.codec = CodecKind::h264}));
  EXPECT_TRUE(can_mix({.codec_version = 1}));
}

TEST(H264, ADecoderThatOverflowsDifferentlyIsNoticed) {
  const NoSimd plain;
  EXPECT_THAT(find_difference(), testing::Optional(testing::HasSubstr("damaged chunk")));
  av_force_cpu_flags(AV_CPU_FLAG_MMX | AV_CPU_FLAG_MMXEXT | AV_CPU_FLAG_SSE | AV_CPU_FLAG_SSE2);
  EXPECT_EQ(find_difference(), std::nullopt);
}

TEST(H264, BytesDependOnNeitherSimdNorThreadsNorWhatElseWasMixed) {
  Cut cut = video_battle(kSlowVideo, 4);
  cut.tiles[1].chunk = test_chunk(cut.media, 1, 1280, 720);
  cut.tiles[2].chunk = test_chunk(cut.media, 2, 202, 114);
  cut.tiles[3].chunk = noisy_battle(cut.media).tiles[0].chunk;
  const auto scene = find_codec(cut.media)->open(std::make_shared<Cut>(cut));
  std::map<Layout, std::future<Bytes>> shared;
  for (Size size = 0; size < kSizes; ++size) {
    for (const Layout layout :
         {Layout{static_cast<Focus>(size % 5), size}, Layout{pair_focus(size % 3, 3), 1}}) {
      shared[layout] =
          std::async(std::launch::async, [&, layout] { return make_segment(*scene, cut, layout); });
    }
  }
  for (auto& [layout, segment] : shared) segment.wait();
  const NoSimd plain;
  for (auto& [layout, segment] : shared)
    EXPECT_TRUE(segment.get() == mix_afresh(cut, layout)) << to_string(layout);
}

TEST(H264, NoiseStaysUnderTheCapAtTheLowestBitrate) {
  for (const auto& [segment_ms, fps] : {std::pair<uint16_t, uint8_t>{250, 60}, {250, 4}, {1000, 10}}) {
    const Media media{.codec = CodecKind::h264,
                      .segment_ms = segment_ms,
                      .fps = fps,
                      .rung_bits_per_s = {100'000, 100'000, 100'000, 100'000}};
    Cut cut = noisy_battle(media);
    cut.header.counts.assign(kMaxHosts, UINT64_MAX);
    for (const Layout layout : {Layout{kGridFocus, 0}, Layout{seat_focus(1), 3}}) {
      EXPECT_LE(mix_afresh(cut, layout).size(), segment_room(media, layout));
      play(cut, layout);
    }
  }
}

TEST(H264, ASuddenChangeOfSceneIsShownWithinTheCap) {
  Cut cut = video_battle(kSlowVideo, 2);
  Clip pictures = {Picture::allocate(360, 640), Picture::allocate(360, 640)};
  pictures[0].fill(kSeatColours[0]);
  scale_to_fill(noise(90, 160, 1), pictures[1]);
  pictures[1].part({100, 240, 160, 160}).fill(kSeatColours[2]);
  cut.tiles[0].chunk = make_chunk(cut.media, pictures);
  const Layout layout{seat_focus(0), 1};
  EXPECT_LE(mix_afresh(cut, layout).size(), segment_room(cut.media, layout));
  EXPECT_TRUE(looks_like(play(cut, layout), 180, 390, kSeatColours[2]));
}

TEST(H264, FfmpegPlaysAcrossSwitchesUnderOneInitSegment) {
  Cut cut = video_battle(kSlowVideo, 3);
  std::string file(find_codec(cut.media)->init_segment(cut.media, 1).view());
  std::string expected;
  for (cut.header.index = 3'000'000'000; cut.header.index < 3'000'000'004; ++cut.header.index) {
    file += video_of(mix_afresh(cut, {static_cast<Focus>(cut.header.index % 4), 1})).view();
    for (int k = 0; k < 3; ++k) {
      expected += (k == 0 ? "1," : "0,") + std::to_string(cut.header.index * 22'500 + k * 7500) + "\n";
    }
  }
  EXPECT_EQ(run_on_file(file, "ffprobe -v error -show_entries frame=key_frame,pts -of csv=p=0 $FILE"),
            expected);
}

TEST(H264, EachTileShowsItsHostAboveItsSeatsColour) {
  Cut cut = video_battle(kSlowVideo, 5);
  cut.tiles[0].chunk = test_chunk(cut.media, 5);
  for (const Layout layout : {Layout{kGridFocus, 0}, Layout{seat_focus(3), 1}, Layout{pair_focus(4, 1), 5},
                              Layout{kLeaderFocus, 2}}) {
    const Picture picture = play(cut, layout);
    const int below_panel = (panel_bounds(layout.size).height + 15) / 16 * 16;
    for (const auto& [seat, at, strip, shared, inset] : place_tiles(layout, cut.header)) {
      SCOPED_TRACE(fmt::format("seat {} of {}", seat, to_string(layout)));
      // A picture of 9:16 loses half its height at most, so it fills no more than 9/8 of the tile's height.
      const int height = at.y + at.height - std::max(at.y, below_panel);
      const int side_bar = std::max(at.width - height * 9 / 8, 0) / 2;
      const int outermost = side_bar + 6;
      const int quarter = std::max(at.width / 4, outermost);
      for (const int x : {outermost, quarter, at.width - outermost})
        EXPECT_TRUE(looks_like(picture, at.x + x, at.y + at.height / 2, kSeatColours[seat == 0 ? 5 : seat]))
            << x;
      EXPECT_TRUE(
          looks_like(picture, strip.x + strip.width - 4, strip.y + strip.height / 2, kSeatColours[seat]));
    }
  }
}

TEST(H264, AnInsetStaysInFrontOfAMovingPictureWithOrWithoutItsOwn) {
  Cut cut = video_battle(kSlowVideo, 2);
  const Rect inset = place_tiles(kFirstSeat, cut.header)[1].picture;
  for (const TileState state : {TileState::held, TileState::placeholder}) {
    cut.tiles[1].state = state;
    EXPECT_TRUE(looks_like(play(cut, kFirstSeat), inset.x + 12, inset.y + inset.height - 8,
                           state == TileState::held ? kSeatColours[1] : dimmed(kSeatColours[1])));
  }
}

TEST(H264, AHeldTileShowsTheLastFrameAndABlankedOneNothing) {
  Cut cut = video_battle(kSlowVideo, 2);
  Clip pictures;
  for (const Seat seat : {1, 2, 3}) pictures.emplace_back(Picture::allocate(64, 64)).fill(kSeatColours[seat]);
  cut.tiles[0] = {TileState::held, "Ana", make_chunk(cut.media, pictures)};
  EXPECT_TRUE(looks_like(play(cut, kFirstSeat), 20, 200, kSeatColours[3]));
  cut.tiles[0].state = TileState::blanked;
  EXPECT_TRUE(looks_like(play(cut, kFirstSeat), 20, 200, dimmed(kSeatColours[0])));
}

TEST(H264, AChunkThatWillNotDecodeGivesThePlaceholder) {
  Cut cut = video_battle(kSlowVideo, 2);
  auto frames = wire::decode<std::vector<std::string>>(video_track(cut.tiles[0].chunk.view()));
  frames[0].resize(frames[0].size() / 2);
  cut.tiles[0].state = TileState::placeholder;
  const Bytes placeholder = mix_afresh(cut, kFirstSeat);
  for (const Bytes& chunk : {video_chunk(wire::encode(frames)), video_chunk("junk"), Bytes(),
                             test_chunk(cut.media, 0, 1920, 1088)}) {
    cut.tiles[0].state = TileState::live;
    cut.tiles[0].chunk = chunk;
    EXPECT_TRUE(mix_afresh(cut, kFirstSeat) == placeholder);
  }
}

TEST(H264, EachFlippedBitOfATestChunkIsRefusedOrDecodesAlikeWithoutSimd) {
  const Bytes chunk = test_chunk(kSlowVideo, 0, 96, 160);
  const auto decoded = [](const std::string& damaged) {
    std::string pixels;
    try {
      decode_chunk(kSlowVideo, damaged, 3, false,
                   [&](const Picture& picture) { pixels += pixels_of(picture); });
    } catch (const Refusal&) {
      pixels = "refused";
    }
    return pixels;
  };
  size_t refused = 0;
  for (size_t at = 0; at < chunk.size(); ++at) {
    std::string damaged(chunk.view());
    damaged[at] ^= 1 << at % 8;
    const std::string with_simd = decoded(damaged);
    refused += with_simd == "refused" ? 1 : 0;
    const NoSimd plain;
    EXPECT_TRUE(decoded(damaged) == with_simd) << "byte " << at;
  }
  EXPECT_GT(refused, chunk.size() / 2);
}

TEST(H264, ChunksThatBreakTheFormatAreRefusedWithTheirCause) {
  const auto frames_of = [](const Bytes& chunk) {
    return wire::decode<std::vector<std::string>>(video_track(chunk.view()));
  };
  const auto checking = [](const std::vector<std::string>& frames) {
    return
        [=] { find_codec(kSlowVideo)->check_chunk(kSlowVideo, 0, video_chunk(wire::encode(frames)).view()); };
  };
  const auto good = frames_of(test_chunk(kSlowVideo, 0));
  const auto huge = frames_of(test_chunk(kSlowVideo, 0, 1920, 1088));
  EXPECT_NO_THROW(checking(good)());
  EXPECT_THAT(checking({}), is_refused(Code::bad_chunk, "0 frames"));
  EXPECT_THAT(checking(std::vector(9, good[1])), is_refused(Code::bad_chunk, "send 1 to 8"));
  EXPECT_THAT(checking({good[1]}), is_refused(Code::bad_chunk, "IDR"));
  EXPECT_THAT(checking({good[0], "junk"}), is_refused(Code::bad_chunk, "start code"));
  std::string sliced;
  for (int slice = 0; slice < 17; ++slice) sliced += good[1];
  EXPECT_THAT(checking({good[0], sliced}), is_refused(Code::bad_chunk, "16 slices"));
  EXPECT_THAT(checking({good[0] + good[1]}), is_refused(Code::bad_chunk, "one whole picture"));
  EXPECT_THAT(checking({good[0], std::string("\0\0\1\x09\x10", 5)}),
              is_refused(Code::bad_chunk, "one whole picture"));
  EXPECT_THAT(checking(huge), is_refused(Code::bad_chunk, "1920x1088"));
  EXPECT_THAT(checking({good[0], huge[0]}), is_refused(Code::bad_chunk, "SPS must not change"));
}

// Chromium's encoder lists the parameter sets of every size that it has had.
TEST(H264, AChunkMayListParameterSetsThatItDoesNotUse) {
  const TempFolder folder;
  const auto keyframe = [&](int id, const std::string& size) {
    const std::string file = folder / (std::to_string(id) + ".h264");
    const std::string command =
        "ffmpeg -nostdin -v error -f lavfi -i color=s=" + size + " -frames:v 1 -x264-params sps-id=";
    EXPECT_EQ(test::shell(command + std::to_string(id) + " " + file).status, 0);
    return read_whole_file(file);
  };
  const auto sets_of = [](const std::string& frame) {
    return frame.substr(0, frame.find(std::string_view("\0\0\1\6", 4)));
  };
  const auto widths_of = [](const std::vector<std::string>& frames) {
    std::vector<int> widths;
    decode_chunk(kSlowVideo, video_chunk(wire::encode(frames)).view(), frames.size(), false,
                 [&](const Picture& picture) { widths.push_back(picture.width()); });
    return widths;
  };
  const std::string wide = keyframe(0, "128x64");
  const std::string narrow = keyframe(1, "64x64");
  const std::string huge = keyframe(31, "1920x1088");
  const std::string all = sets_of(wide) + sets_of(narrow) + sets_of(huge);
  EXPECT_THAT(widths_of({all + wide}), testing::ElementsAre(128));
  EXPECT_THAT(widths_of({all + narrow, all + narrow}), testing::ElementsAre(64, 64));
  EXPECT_THAT([&] { widths_of({all + huge}); }, is_refused(Code::malformed, "1920x1088"));
  EXPECT_THAT(([&] { widths_of({all + narrow, huge}); }), is_refused(Code::malformed, "cannot decode"));
}

TEST(H264, ThinRungsAreRefused) {
  const Media thin{.codec = CodecKind::h264, .rung_bits_per_s = {10'000, 15'000, 20'000, 40'000}};
  EXPECT_THAT([&] { find_codec(thin)->check_media(thin); }, is_refused(Code::malformed, "at least 100"));
}

}  // namespace
}  // namespace duelcast::h264
