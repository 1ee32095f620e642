#include "demo/video_file.h"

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

TEST_F(VideoFileTest, AFileWithoutVideoIsRefusedByName) {
  const std::string sound = made("sound.wav", "-f lavfi -i sine=d=0.1");
  EXPECT_THAT([&] { tools::VideoFile{sound}; }, is_refused(Code::malformed, "cannot find video in " + sound));
  EXPECT_THAT([&] { tools::VideoFile{folder_ / "none"}; }, is_refused(Code::malformed, "No such file"));
}

}  // namespace
}  // namespace duelcast::h264
