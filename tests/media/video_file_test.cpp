#include "demo/video_file.h"

#include <boost/asio/ip/udp.hpp>
#include <future>

#include "common/media/h264/chunk.h"
#include "support/system.h"
#include "video.h"

namespace duelcast::h264 {
namespace {

class VideoFileTest : public testing::Test {
 protected:
  std::string made(const std::string& name, const std::string& arguments) {
    const test::Ran ran = test::shell("cd " + folder_.path().string() + " && ffmpeg -nostdin -y -v error " +
                                      arguments + " " + name);
    EXPECT_EQ(ran.status, 0) << ran.output;
    return folder_ / name;
  }

  TempFolder folder_;
};

Picture first_picture(const std::string& path) { return tools::VideoFile(path).clip(kSlowVideo, 0)[0]; }

// Clockwise from the top left.
std::string corners_of(const Picture& picture) {
  std::string corners;
  for (const auto& [x, y] : {std::pair{1, 1}, {3, 1}, {3, 3}, {1, 3}}) {
    corners += picture.planes[0].row(picture.height() * y / 4)[picture.width() * x / 4] > 128 ? '#' : '.';
  }
  return corners;
}

TEST_F(VideoFileTest, RotatedAndMirroredVideoComesOutAsFfmpegShowsIt) {
  made("plain.mp4", "-f lavfi -i color=black:s=128x64:d=0.2,drawbox=0:0:64:32:white:fill");
  for (const std::string turn : {"rotate=90", "rotate=180", "rotate=270", "flip=horizontal", "flip=vertical",
                                 "flip=horizontal:rotate=90"}) {
    std::string option =
        turn.starts_with("rotate") ? "-metadata:s:v " : "-bsf:v h264_metadata=display_orientation=insert:";
    option += turn;
    const Picture ours = first_picture(made("turned.mp4", "-i plain.mp4 -c copy " + option));
    const Picture theirs = first_picture(made("upright.png", "-i turned.mp4 -frames:v 1"));
    EXPECT_EQ(ours.bounds(), theirs.bounds()) << turn;
    EXPECT_EQ(corners_of(ours), corners_of(theirs)) << turn;
    EXPECT_TRUE(corners_of(ours) != "#..." || ours.width() == 64) << turn;
  }
}

TEST_F(VideoFileTest, AnySizeAndFormatBecomesAChunkThatEdgesTake) {
  const std::tuple<std::string, std::string, Rect> cases[] = {
      {"large.mkv", "s=2560x1440 -c:v mjpeg", {0, 0, 1280, 720}},
      {"odd.gif", "s=333x111", {0, 0, 332, 110}},
      {"tiny.avi", "s=4x2 -c:v ffv1 -pix_fmt yuv444p10", {0, 0, 16, 16}},
      {"square.png", "s=1000x1000 -frames:v 1", {0, 0, 720, 720}},
      {"wide-pixels.ts", "s=720x576,setsar=64/45 -f lavfi -i sine=d=0.1", {0, 0, 1024, 576}}};
  for (const auto& [name, arguments, bounds] : cases) {
    const Clip clip =
        tools::VideoFile(made(name, "-f lavfi -i testsrc=d=0.1:" + arguments)).clip(kSlowVideo, 0);
    EXPECT_EQ(clip[0].bounds(), bounds) << name;
    const Bytes chunk = make_chunk(kSlowVideo, clip);
    EXPECT_NO_THROW(find_codec(kSlowVideo)->check_chunk(kSlowVideo, 0, chunk.view())) << name;
    size_t pictures = 0;
    decode_chunk(kSlowVideo, chunk.view(), 3, false, [&](const Picture&) { ++pictures; });
    EXPECT_EQ(pictures, 3) << name;
  }
}

TEST_F(VideoFileTest, AnyFrameRatePlaysAtItsOwnSpeedAndRepeats) {
  for (const std::string rate : {"2", "24", "120"}) {
    tools::VideoFile file(made(
        rate + ".mkv", "-f lavfi -i \"color=black:s=32x32:d=1:r=" + rate + ",negate=enable='gte(t,0.5)'\""));
    std::string shown;
    for (Index index = 0; index < 8; ++index) {
      for (const Picture& picture : file.clip(kSlowVideo, index)) shown += corners_of(picture)[0];
    }
    EXPECT_EQ(shown, "......######......######") << rate;
  }
}

TEST_F(VideoFileTest, OneFrameStampedFarAheadFreezesNothing) {
  tools::VideoFile file(
      made("ahead.mkv",
           "-f lavfi -i \"color=black:s=32x32:d=1:r=12,negate=enable='gte(t,0.5)'\" -c:v libx264 -bf 0 "
           "-bsf:v \"setts=pts='PTS+eq(N,2)*30/TB':dts=DTS\""));
  std::string shown;
  for (Index index = 0; index < 4; ++index) {
    for (const Picture& picture : file.clip(kSlowVideo, index)) shown += corners_of(picture)[0];
  }
  EXPECT_EQ(shown, "......######");
}

TEST_F(VideoFileTest, ColoursSurviveFullRangeAndHighDynamicRange) {
  const std::string hdr =
      ",setparams=color_primaries=bt709:color_trc=bt709,zscale=npl=203:p=2020:m=2020_ncl:r=tv:t=";
  const std::string labels =
      ",format=yuv420p10 -c:v ffv1 -color_primaries bt2020 -colorspace bt2020nc -color_trc ";
  const std::string full = ",scale=out_range=pc:out_color_matrix=";
  const std::pair<std::string, int> cases[] = {
      {full + "bt709,format=yuv420p -c:v libvpx-vp9 -lossless 1 -color_range pc -colorspace bt709", 2},
      {full + "bt601,format=yuv420p -c:v libvpx-vp9 -lossless 1 -color_range pc -colorspace bt470bg", 3},
      {hdr + "smpte2084" + labels + "smpte2084", 4},
      {hdr + "arib-std-b67" + labels + "arib-std-b67", 4}};
  for (const auto& [arguments, tolerance] : cases) {
    const Picture picture =
        first_picture(made("colour.mkv", "-f lavfi -i color=0x501808:s=64x64:d=0.1,format=gbrp" + arguments));
    for (size_t i = 0; i < 3; ++i)
      EXPECT_NEAR(picture.planes[i].row(picture.planes[i].height - 1)[8], rgb(80, 24, 8)[i], tolerance)
          << arguments;
  }
}

TEST_F(VideoFileTest, HighlightsAreCompressedAndNotClipped) {
  // White paper, 1,000 nits and 10,000 nits.
  int darker = 200;
  for (const std::string level : {"143", "181", "235"}) {
    const Picture picture =
        first_picture(made("bright.mkv", "-f lavfi -i color=s=64x64:d=0.1,geq=lum=" + level +
                                             ":cb=128:cr=128 -c:v ffv1 -color_trc smpte2084"));
    EXPECT_GT(picture.planes[0].row(8)[8], darker) << level;
    darker = picture.planes[0].row(8)[8];
  }
  EXPECT_LE(darker, 235);
}

TEST_F(VideoFileTest, InterlacedVideoIsNotCombed) {
  const Picture picture = first_picture(
      made("480i.ts",
           "-f lavfi -i \"color=s=720x480:d=0.2,geq=lum='200-150*mod(Y,2)':cb=128:cr=128,setfield=tff\" "
           "-flags +ildct+ilme -q:v 2"));
  ASSERT_EQ(picture.height(), 480);
  for (int y = 0; y < 480; ++y) ASSERT_NEAR(picture.planes[0].row(y)[8], 200, 6);
}

TEST_F(VideoFileTest, AStreamGoesOnWithItsNextSenderAndAWaitCanBeInterrupted) {
  boost::asio::io_context io;
  const uint16_t port =
      boost::asio::ip::udp::socket(io, {boost::asio::ip::address_v4::loopback(), 0}).local_endpoint().port();
  const std::string url = "srt://127.0.0.1:" + std::to_string(port);
  const auto send = [&](const std::string& size) {
    return std::async(std::launch::async, [=] {
      return test::shell("timeout 60 ffmpeg -nostdin -v error -re -f lavfi -i testsrc=d=1:s=" + size +
                         " -f mpegts '" + url + "?connect_timeout=50000'");
    });
  };
  auto sender = send("64x32");
  tools::VideoFile stream(url + "?mode=listener&listen_timeout=60000000");
  Index index = 0;
  EXPECT_EQ(stream.clip(kSlowVideo, index++)[0].width(), 64);
  sender.wait();
  std::atomic<int> width = 0;
  auto reader = std::async(std::launch::async, [&] {
    while (true) width = stream.clip(kSlowVideo, index++)[0].width();
  });
  EXPECT_TRUE(test::eventually([&] { return send("32x64").get().status == 0; }));
  EXPECT_TRUE(test::eventually([&] { return width == 32; }));
  stream.interrupt();
  EXPECT_EQ(reader.wait_for(30s), std::future_status::ready);
  EXPECT_THROW(reader.get(), Refusal);
}

TEST_F(VideoFileTest, AFileWithoutVideoIsRefusedByName) {
  const std::string sound = made("sound.wav", "-f lavfi -i sine=d=0.1");
  EXPECT_THAT([&] { tools::VideoFile{sound}; }, is_refused(Code::malformed, "cannot find video in " + sound));
  EXPECT_THAT([&] { tools::VideoFile{folder_ / "none"}; }, is_refused(Code::malformed, "No such file"));
}

}  // namespace
}  // namespace duelcast::h264
