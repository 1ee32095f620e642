// Chunks as other encoders make them.
#include <fmt/format.h>

#include "common/media/h264/chunk.h"
#include "common/media/h264/geometry.h"
#include "common/media/h264/still.h"
#include "common/media/sandbox/decoding.h"
#include "common/media/tracks.h"
#include "video.h"

namespace duelcast::h264 {
namespace {

using Frames = std::vector<std::string>;

// Half a second of a filter graph's video, as the ffmpeg program encodes it.
Frames encoded(const std::string& source, const std::string& options) {
  const std::string stream =
      run_on_file("", "ffmpeg -nostdin -v error -f lavfi -i \"" + source +
                          "\" -frames:v 15 -c:v libx264 -threads 1 -aud 1 " + options + " -f h264 -");
  const std::string delimiter("\0\0\0\1\x09", 5);
  Frames frames;
  for (size_t at = 0; at != std::string::npos;) {
    const size_t begin = std::exchange(at, stream.find(delimiter, at + 1));
    frames.push_back(stream.substr(begin, at - begin));
  }
  return frames;
}

Clip shown(const Frames& frames) {
  const Bytes chunk = video_chunk(wire::encode(frames));
  find_codec(kVideo)->check_chunk(kVideo, 0, chunk.view());
  Clip clip;
  decode_chunk(kVideo, chunk.view(), 15, false, [&](const Picture& picture) { clip.push_back(picture); });
  return clip;
}

int error_of(const Picture& picture, Colour colour) {
  int most = 0;
  for (size_t i = 0; i < 3; ++i) most = std::max(most, std::abs(picture.planes[i].row(8)[8] - colour[i]));
  return most;
}

TEST(ChunkForms, AGreyPictureOfOddSizeIsTheSameInTheSandbox) {
  const Bytes chunk = video_chunk(wire::encode(encoded("testsrc=s=65x49", "-pix_fmt gray -color_range tv")));
  const Bytes still = still_of(kVideo, chunk);
  decoding::use_decoders(1);
  EXPECT_EQ(still_of(kVideo, chunk), still);
}

TEST(ChunkForms, ReorderedFramesNeedNoBitstreamRestriction) {
  const Frames declared = encoded("testsrc=s=64x64", "-pix_fmt yuv420p -bf 3 -b_strategy 0");
  Frames silent = declared;
  // The same SPS up to its VUI, which it lacks.
  const size_t sps = silent[0].find(std::string("\0\0\1\x67", 4)) + 4;
  ASSERT_EQ(silent[0].substr(sps, 8), std::string("\x64\x00\x0a\xac\xd9\x44\x26\xc0", 8));
  silent[0].replace(sps + 7, silent[0].find(std::string("\0\0\0\1", 4), sps) - sps - 7, 1, '\x40');
  const Clip expected = shown(declared);
  const Clip clip = shown(silent);
  ASSERT_EQ(clip.size(), 15);
  for (size_t k = 0; k < clip.size(); ++k) EXPECT_TRUE(pixels_of(clip[k]) == pixels_of(expected[k])) << k;
}

TEST(ChunkForms, FullRangeAndBt601AreConverted) {
  for (const auto& [name, colour] :
       {std::pair{"0x10e020", rgb(16, 224, 32)}, {"0xf01040", rgb(240, 16, 64)}}) {
    for (const auto& [matrix, range] :
         {std::pair<std::string, std::string>{"bt709", "pc"}, {"smpte170m", "tv"}, {"bt470bg", "pc"}}) {
      const Frames frames = encoded(
          fmt::format("color={}:s=64x64,format=rgb24,scale=out_color_matrix={}:out_range={},format=yuv420p",
                      name, matrix.substr(0, matrix.find("bg")), range),
          fmt::format("-qp 4 -colorspace {} -color_range {}", matrix, range));
      EXPECT_LE(error_of(shown(frames)[0], colour), 2) << name << matrix << range;
    }
  }
}

TEST(ChunkForms, PixelsBecomeSquare) {
  for (const auto& [shape, bounds] : {std::pair<std::string, Rect>{"4/3", {0, 0, 128, 72}},
                                      {"1/2", {0, 0, 64, 96}},
                                      {"20/1", {0, 0, 128, 16}}}) {
    const Frames frames = encoded("testsrc=s=128x96,setsar=" + shape, "-pix_fmt yuv420p");
    EXPECT_EQ(shown(frames)[0].bounds(), bounds) << shape;
  }
}

TEST(ChunkForms, AnInterlacedPictureShowsOneField) {
  const Frames frames =
      encoded("color=s=64x64,geq=lum='200-150*mod(Y,2)':cb=128:cr=128,setfield=tff", "-qp 4 -flags +ildct");
  const Picture picture = shown(frames)[0];
  ASSERT_EQ(picture.bounds(), (Rect{0, 0, 64, 64}));
  for (int y = 0; y < 64; ++y) EXPECT_NEAR(picture.planes[0].row(y)[8], 200, 2);
}

TEST(ChunkForms, PaddingDoesNotCountTowardsTheSize) {
  for (const auto& [source, options] :
       {std::pair{"color=s=1280x720", "-flags +ildct"}, {"color=s=1106x830", ""}})
    EXPECT_EQ(shown(encoded(source, options)).size(), 15) << source;
  EXPECT_THAT([] { shown(encoded("color=s=1280x722", "")); }, is_refused(Code::bad_chunk, "1280x722"));
}

TEST(ChunkForms, ACroppedPictureCostsWhatIsDecoded) {
  const std::string crop = "-bsf:v h264_metadata=crop_right=1200:crop_bottom=600";
  EXPECT_EQ(pixels_in(video_chunk(wire::encode(encoded("color=s=1280x720", crop))).view()), 15 * 1280 * 720);
  EXPECT_THAT([&] { shown(encoded("color=s=1280x1280", crop)); },
              is_refused(Code::bad_chunk, "cropped from 1280x1280"));
}

TEST(ChunkForms, ACamerasMalformedSeiIsPassedOver) {
  const Frames plain = encoded("testsrc=s=64x64", "-pix_fmt yuv420p");
  for (const std::string sei : {"\5\4user", "\5\x40its size is overstated"}) {
    Frames frames = plain;
    for (std::string& frame : frames) frame.insert(6, std::string("\0\0\1\6", 4) + sei + "\x80");
    EXPECT_TRUE(pixels_of(shown(frames).at(14)) == pixels_of(shown(plain).at(14)));
  }
}

TEST(ChunkForms, TimingThatSaysInterlacedIsHeeded) {
  Frames frames =
      encoded("color=s=64x64,geq=lum='200-150*mod(Y,2)':cb=128:cr=128", "-qp 4 -x264-params pic-struct=1");
  EXPECT_NEAR(shown(frames)[0].planes[0].row(1)[8], 50, 2);
  // Its `pic_struct` becomes "top field, bottom field".
  for (std::string& frame : frames) frame.at(frame.find("\1\6\1\1\4") + 4) = '\x32';
  EXPECT_NEAR(shown(frames)[0].planes[0].row(1)[8], 200, 2);
}

TEST(ChunkForms, TimingIsHeededWhateverSharesItsUnit) {
  const Frames plain =
      encoded("color=s=64x64,geq=lum='200-150*mod(Y,2)':cb=128:cr=128", "-qp 4 -x264-params pic-struct=1");
  const std::string escaped("\5\4\0\0\3\1\7", 7);
  const std::string large = "\5\xff\1" + std::string(256, 'u');
  for (const auto& [before, behind] :
       {std::pair<std::string, std::string>{"", "\5\x40its size is overstated"},
        {"", "\5\4user"},
        {escaped, ""},
        {large, large}}) {
    Frames frames = plain;
    for (std::string& frame : frames)
      frame.replace(frame.find("\1\6\1\1\4") + 2, 3, fmt::format("{}\1\1\x32{}", before, behind));
    EXPECT_NEAR(shown(frames)[0].planes[0].row(1)[8], 200, 2) << before << behind;
  }
  Frames overstated = plain;
  for (std::string& frame : overstated) frame.at(frame.find("\1\6\1\1\4") + 3) = 9;
  EXPECT_NEAR(shown(overstated)[0].planes[0].row(1)[8], 50, 2);
}

TEST(ChunkForms, AVendorsDataDoesNotPassForTiming) {
  const Frames plain = encoded("color=s=64x64", "-x264-params pic-struct=1");
  const std::string timing("\0\0\1\6\1\1\4\x80", 8);
  // Each size leaves out data that reads as bad timing. The second unit even adds up.
  const std::string vendor = std::string("\0\0\1\6\5\x10", 6) + std::string(16, 'u') + "\1\2\xf4\x17";
  Frames frames = plain;
  for (std::string& frame : frames) {
    frame.replace(frame.find(timing), timing.size(), fmt::format("{0}more\x80{1}{0}\x80", vendor, timing));
  }
  EXPECT_TRUE(pixels_of(shown(frames).at(14)) == pixels_of(shown(plain).at(14)));
}

TEST(ChunkForms, AFramesUnitsAreBounded) {
  const Frames plain = encoded("color=s=64x64", "");
  const size_t at = plain[0].find(std::string("\0\0\1\x68", 4));
  const std::string pps = plain[0].substr(at, plain[0].find(std::string("\0\0\1", 3), at + 3) - at);
  const std::string delimiter("\0\0\1\x09\x10", 5);
  const auto with = [&](size_t frame, const std::string& unit, int copies) {
    Frames frames = plain;
    for (int copy = 0; copy < copies; ++copy) frames[frame].insert(frame == 0 ? at : 6, unit);
    return [=] { shown(frames); };
  };
  for (const size_t frame : {0, 3}) {
    EXPECT_NO_THROW(with(frame, pps, 14)());
    EXPECT_THAT(with(frame, pps, 17), is_refused(Code::bad_chunk, "16 parameter sets"));
    EXPECT_NO_THROW(with(frame, delimiter, 50)());
    EXPECT_THAT(with(frame, delimiter, 64), is_refused(Code::bad_chunk, "64 NAL units"));
  }
}

TEST(ChunkForms, ConvertedPicturesAreTheSameWithoutSimd) {
  const Frames frames = encoded("testsrc2=s=202x116,setsar=10/11,setfield=tff",
                                "-pix_fmt yuvj420p -colorspace bt470bg -flags +ildct");
  Cut cut = video_battle(kVideo, 2);
  cut.tiles[0].chunk = video_chunk(wire::encode(frames));
  ASSERT_EQ(shown(frames).size(), 15);
  const Bytes segment = mix_afresh(cut, {kGridFocus, 0});
  const NoSimd plain;
  EXPECT_TRUE(mix_afresh(cut, {kGridFocus, 0}) == segment);
}

}  // namespace
}  // namespace duelcast::h264
