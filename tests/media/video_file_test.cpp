#include "ingest/media/video_file.h"

#include <fcntl.h>
#include <sys/stat.h>
#include <sys/wait.h>

#include <boost/asio/ip/tcp.hpp>
#include <boost/asio/ip/udp.hpp>
#include <boost/asio/write.hpp>
#include <csignal>
#include <fstream>
#include <future>

#include "base/descriptor.h"
#include "base/files.h"
#include "common/media/h264/chunk.h"
#include "ingest/media/live_source.h"
#include "ingest/ports/srt_port.h"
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

Picture first_picture(const std::string& path) {
  return ingest::VideoFile(path).take(kSlowVideo, 0).pictures[0];
}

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
        ingest::VideoFile(made(name, "-f lavfi -i testsrc=d=0.1:" + arguments)).take(kSlowVideo, 0).pictures;
    EXPECT_EQ(clip[0].bounds(), bounds) << name;
    const Bytes chunk = make_chunk(kSlowVideo, clip);
    EXPECT_NO_THROW(find_codec(kSlowVideo)->check_chunk(kSlowVideo, 0, chunk.view())) << name;
    size_t pictures = 0;
    decode_chunk(kSlowVideo, chunk.view(), 3, false, [&](const Picture&) { ++pictures; });
    EXPECT_EQ(pictures, 3) << name;
  }
}

TEST_F(VideoFileTest, AHoleInAFileIsNotItsEnd) {
  const std::string part = "-f lavfi -i color=s=32x32:d=8:c=";
  std::ofstream(folder_ / "both.ts")
      << std::ifstream(made("dark.ts", part + "black")).rdbuf() << std::string(188'000, '\0')
      << std::ifstream(made("light.ts", part + "white -output_ts_offset 8")).rdbuf();
  ingest::Demuxer file(folder_ / "both.ts");
  size_t frames = 0;
  while (file.next()) ++frames;
  EXPECT_EQ(frames, 2 * 8 * 25);
}

TEST_F(VideoFileTest, AnyFrameRatePlaysAtItsOwnSpeedAndRepeats) {
  for (const std::string rate : {"2", "24", "120"}) {
    ingest::VideoFile file(made(
        rate + ".mkv", "-f lavfi -i \"color=black:s=32x32:d=1:r=" + rate + ",negate=enable='gte(t,0.5)'\""));
    std::string shown;
    for (Index index = 0; index < 8; ++index) {
      for (const Picture& picture : file.take(kSlowVideo, index).pictures) shown += corners_of(picture)[0];
    }
    EXPECT_EQ(shown, "......######......######") << rate;
  }
}

TEST_F(VideoFileTest, OneFrameStampedFarAheadFreezesNothing) {
  ingest::VideoFile file(
      made("ahead.mkv",
           "-f lavfi -i \"color=black:s=32x32:d=1:r=12,negate=enable='gte(t,0.5)'\" -c:v libx264 -bf 0 "
           "-bsf:v \"setts=pts='PTS+eq(N,2)*30/TB':dts=DTS\""));
  std::string shown;
  for (Index index = 0; index < 4; ++index) {
    for (const Picture& picture : file.take(kSlowVideo, index).pictures) shown += corners_of(picture)[0];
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

TEST_F(VideoFileTest, AFileThatChangesItsShapeIsNotSqueezed) {
  made("wide.ts", "-f lavfi -i testsrc=d=1:s=128x64 -c:v libx264");
  made("tall.ts", "-f lavfi -i testsrc=d=1:s=64x128 -c:v libx264");
  ingest::VideoFile file(made("both.ts", "-i 'concat:wide.ts|tall.ts' -c copy"));
  std::array<int, 7> widths{};
  for (Index index = 0; index < widths.size(); ++index)
    widths[index] = file.take(kSlowVideo, index).pictures[0].width();
  EXPECT_EQ(widths.front(), 128);
  EXPECT_EQ(widths.back(), 64);
}

TEST_F(VideoFileTest, SoundOfAnyFormStaysWithItsPictureAlsoWhenTheFileRepeats) {
  for (const auto& [name, form] : {std::pair{"a.mp4", "-ar 44100 -ac 2"},
                                   {"b.ts", "-c:v libx264 -c:a aac"},
                                   {"c.mkv", "-c:a pcm_s24le -ar 96000 -ac 6"},
                                   {"d.webm", ""}}) {
    ingest::VideoFile file(
        made(name, std::string("-f lavfi -i \"color=black:s=32x32:d=1:r=12,negate=enable='gte(t,0.5)'\" "
                               "-f lavfi -i \"aevalsrc='gte(t,0.5)*sin(3000*t)/2':d=1\" ") +
                       form));
    for (Index index = 0; index < 8; ++index) {
      const auto [pictures, span, beat, leeway, passed, sent, is_dated] = file.take(kSlowVideo, index);
      // From 40 ms after its start to 40 ms before its end.
      for (int64_t at = 40; at < 210; at += 10) {
        const auto part = std::span(span).subspan(sound::kLeadIn + at * sound::kSamplesPerMs, 480);
        ASSERT_EQ(std::ranges::max(part) > 1000, corners_of(pictures[1])[0] == '#')
            << name << " " << index << " " << at;
      }
    }
  }
}

TEST_F(VideoFileTest, FewPicturesOrOnlyACoverKeepTheirSound) {
  made("cover.jpg", "-f lavfi -i testsrc=s=32x32 -frames:v 1");
  for (const auto& [name, picture] :
       {std::pair{"slides.mp4", "-f lavfi -i testsrc=s=32x32:r=1/5:d=60"},
        {"one.mp4", "-i cover.jpg"},
        {"song.mp3", "-i cover.jpg -map 0 -map 1 -c:v copy -disposition:v attached_pic"}}) {
    // Silent at first, so that a file which only repeats its start fails.
    ingest::VideoFile file(made(
        name, std::string("-f lavfi -i \"aevalsrc='gte(t,0.5)*sin(3000*t)/2':d=60:s=16000\" ") + picture));
    for (Index index = 0; index < 48; ++index) {
      const sound::Samples span = file.take(kSlowVideo, index).sound;
      ASSERT_TRUE(index < 4 || std::ranges::max(span) > 1000) << name << " " << index;
    }
  }
}

TEST_F(VideoFileTest, OnlyTheFirstPictureAndTheFirstSoundTrackAreTaken) {
  ingest::VideoFile file(
      made("tracks.ts",
           "-f lavfi -i color=white:s=32x32:d=1 -f lavfi -i testsrc=s=64x64:d=1:r=50 "
           "-f lavfi -i anullsrc=cl=mono:d=1 -f lavfi -i anoisesrc=d=1 -map 0 -map 1 -map 2 "
           "-map 3 -c:v libx264 -c:a aac -ac:a:1 2"));
  const auto [pictures, span, beat, leeway, passed, sent, is_dated] = file.take(kSlowVideo, 0);
  EXPECT_EQ(pictures[0].width(), 32);
  EXPECT_LT(std::ranges::max(span), 100);
}

// Its brightness counts its tenths of a second, in steps of two.
class Sender {
 public:
  Sender(const std::string& url, const std::string& size, const std::string& format = "-f mpegts") {
    const std::string command =
        "exec ffmpeg -nostdin -y -v fatal -re -f lavfi -i \"color=d=60:r=10:s=" + size +
        ",geq=lum='16+mod(2*N,200)':cb=128:cr=128\" -f lavfi -i sine -c:v libx264 -tune zerolatency -g 5 "
        "-c:a aac -pes_payload_size 0 -flush_packets 1 " +
        format + " '" + url + "'";
    id_ = fork();
    if (id_ == 0) _exit(execl("/bin/sh", "sh", "-c", command.c_str(), nullptr));
  }
  Sender(const Sender&) = delete;
  Sender& operator=(const Sender&) = delete;
  ~Sender() {
    kill(id_, SIGKILL);
    waitpid(id_, nullptr, 0);
  }

  void signal(int number) const { kill(id_, number); }
  bool gave_up() const {
    siginfo_t info{};
    return waitid(P_PID, id_, &info, WEXITED | WNOHANG | WNOWAIT) == 0 && info.si_pid != 0;
  }

 private:
  pid_t id_ = 0;
};

// Takes from a listening address at a host's pace.
class Listener {
 public:
  explicit Listener(const std::function<std::shared_ptr<ingest::Source>()>& open)
      : thread_([=, this](const std::stop_token& stop) {
          const std::shared_ptr<ingest::Source> stream = open();
          ingest::Order order{kSlowVideo, kSlowVideo.frames_in(0)};
          while (const auto take = stream->take(order, stop)) {
            const Picture& last = take->pictures.back();
            width = last.width();
            tenths = (last.planes[0].row(8)[8] - 15) / 2;
            order.beat = take->beat + kSlowVideo.segment();
          }
        }) {
    std::this_thread::sleep_for(200ms);
  }

  std::atomic<int> width = 0;
  std::atomic<int> tenths = 0;

 private:
  std::jthread thread_;
};

template <class Protocol>
std::string free_address() {
  boost::asio::io_context io;
  const typename Protocol::socket socket(io, {boost::asio::ip::address_v4::loopback(), 0});
  return "127.0.0.1:" + std::to_string(socket.local_endpoint().port());
}

TEST(LiveSource, OverSrtOnlyTheKeyOpensAndTheNewestSenderWins) {
  auto senders = std::make_shared<ingest::LiveSource>();
  const ingest::SrtPort port(
      {boost::asio::ip::address_v4::loopback(), 0}, [](std::string_view /*id*/) { return "the right key"; },
      [&](const std::string& /*id*/, std::shared_ptr<ingest::Pipe> pipe) {
        senders->add(std::make_unique<ingest::Demuxer>(std::move(pipe), nullptr));
      });
  const Listener listener([&] { return senders; });
  const std::string url = "srt://127.0.0.1:" + std::to_string(port.port());
  const std::string keyed = url + "?passphrase=the right key";
  const Sender first(keyed, "64x32");
  ASSERT_TRUE(test::eventually([&] { return listener.width == 64; }));
  for (const char* query : {"", "?passphrase=another long key"}) {
    const Sender stranger(url + query, "48x48");
    EXPECT_TRUE(test::eventually([&] { return stranger.gave_up(); }));
  }
  EXPECT_EQ(listener.width, 64);
  const Sender second(keyed, "32x64");
  EXPECT_TRUE(test::eventually([&] { return listener.width == 32; }));
  EXPECT_TRUE(test::eventually([&] { return first.gave_up(); }));
}

TEST(LiveSource, ABacklogIsSkippedAndASilentSenderLocksNobodyOut) {
  const std::string url = "tcp://" + free_address<boost::asio::ip::tcp>();
  const Listener listener([&] { return ingest::open_source(url + "?listen=1"); });
  test::shell("ffmpeg -nostdin -v fatal -re -f lavfi -i sine=d=0.3 -f mpegts " + url);
  std::this_thread::sleep_for(200ms);
  const Sender first(url, "64x32");
  ASSERT_TRUE(test::eventually([&] { return listener.tenths > 0; }));
  const auto began = std::chrono::steady_clock::now() - listener.tenths.load() * 100ms;
  // On waking it sends what it has missed.
  first.signal(SIGSTOP);
  std::this_thread::sleep_for(3s);
  first.signal(SIGCONT);
  const auto behind = [&] {
    return ((std::chrono::steady_clock::now() - began) / 100ms - listener.tenths + 120) % 100 - 20;
  };
  EXPECT_GE(behind(), 15);
  EXPECT_TRUE(test::eventually([&] { return behind() <= 3; }));

  first.signal(SIGSTOP);
  const Sender second(url, "32x64");
  EXPECT_TRUE(test::eventually([&] { return listener.width == 32; }));
}

// A stream whose sender is this test, in pieces of 3 s.
class FedStream : public VideoFileTest {
 protected:
  FedStream() {
    auto opened = std::async(std::launch::async, [this] {
      stream = ingest::open_source("tcp://127.0.0.1:" + std::to_string(door_.local_endpoint().port()));
    });
    door_.accept(socket_);
    for (int count = 0; count < 3; ++count) send(piece("white"));
    opened.get();
  }

  std::string piece(const std::string& colour) {
    return read_whole_file(
        made("piece.ts", "-f lavfi -i color=" + colour +
                             ":s=32x32:r=12:d=3 -c:v libx264 -tune zerolatency -output_ts_offset " +
                             std::to_string(10 + 3 * pieces_++)));
  }

  void send(std::string_view bytes) { boost::asio::write(socket_, boost::asio::buffer(bytes)); }

  // Nothing, if it takes over 5 s.
  std::string next_corners() {
    Media media = kSlowVideo;
    media.segment_ms = 1000;
    std::stop_source stop;
    auto taken = std::async(std::launch::async, [&] {
      return stream->take({media, media.frames_in(0)}, stop.get_token());
    });
    if (taken.wait_for(5s) == std::future_status::ready) return corners_of(taken.get().value().pictures[0]);
    stop.request_stop();
    return "";
  }

  boost::asio::io_context io_;
  boost::asio::ip::tcp::acceptor door_{io_, {boost::asio::ip::address_v4::loopback(), 0}};
  boost::asio::ip::tcp::socket socket_{io_};
  int pieces_ = 0;
  std::unique_ptr<ingest::Source> stream;
};

TEST_F(FedStream, NothingThatCameBeforeItWentOnAirIsGiven) {
  EXPECT_EQ(next_corners(), "####");
  // The demuxer holds a stream's last frames back until the next come.
  send(piece("black"));
  std::this_thread::sleep_for(1s);
  stream->go_on_air();
  send(piece("black"));
  EXPECT_EQ(next_corners(), "....");
}

// The demuxer gives them out only when the next ones come.
TEST_F(FedStream, TheLastFramesBeforeASendersPauseAreNotGivenLater) {
  EXPECT_EQ(next_corners(), "####");
  std::this_thread::sleep_for(1s);
  stream->go_on_air();
  send(piece("black"));
  EXPECT_EQ(next_corners(), "....");
}

TEST_F(FedStream, APipesBacklogIsNotGivenAndItsEndIsTold) {
  int ends[2];
  ASSERT_EQ(pipe2(ends, O_CLOEXEC), 0);
  const Descriptor reading(ends[0]);
  Descriptor writing(ends[1]);
  const auto put = [&](const std::string& bytes) {
    ASSERT_GT(write(ends[1], bytes.data(), bytes.size()), 0);
  };
  for (int count = 0; count < 2; ++count) put(piece("white"));
  auto opened = std::async(std::launch::async, ingest::open_source, "pipe:" + std::to_string(ends[0]));
  put(piece("white"));
  stream = opened.get();
  ASSERT_TRUE(stream->live());
  std::this_thread::sleep_for(1s);
  stream->go_on_air();
  put(piece("black"));
  EXPECT_EQ(next_corners(), "....");
  writing = Descriptor();
  EXPECT_THROW(for (int count = 0; count < 50; ++count) next_corners(), Refusal);
}

TEST_F(VideoFileTest, AFifoTakesOneWriterAfterAnother) {
  const std::string fifo = folder_ / "fifo";
  ASSERT_EQ(mkfifo(fifo.c_str(), 0600), 0);
  const Listener listener([&] { return ingest::open_source(fifo); });
  for (const int width : {64, 32}) {
    const Sender sender(fifo, std::to_string(width) + "x32");
    ASSERT_TRUE(test::eventually([&] { return listener.width == width; }));
  }
  // FFmpeg needs many bytes to recognize it.
  const Sender webcam(fifo, "480x320", "-vf noise=alls=99 -q:v 2 -c:v mjpeg -pix_fmt yuvj420p -f mjpeg");
  EXPECT_TRUE(test::eventually([&] { return listener.width == 480; }, 20s));
}

// Its camera turns from white to black at frame 36.
class LossyStream : public FedStream, public testing::WithParamInterface<std::string> {
 protected:
  void air_after_frame_30(int seconds, int resumed_at) {
    made("whole.ts", "-f lavfi -i \"color=white:s=320x64:r=12:d=" + std::to_string(seconds) +
                         ",drawbox=c=black:t=fill:enable='gte(n,36)'\" -c:v libx264 -threads 1 -g 24 "
                         "-sc_threshold 0 " +
                         GetParam());
    const auto without = [&](const std::string& frames) {
      return read_whole_file(
          made("part.ts", "-i whole.ts -c copy -bsf:v \"noise=drop='" + frames + "'\" -output_ts_offset 19"));
    };
    send(without("gte(n,30)"));
    for (int count = 0; count < 10; ++count) ASSERT_EQ(next_corners(), "####");
    std::this_thread::sleep_for(500ms);
    stream->go_on_air();
    send(without("lt(n," + std::to_string(resumed_at) + ")"));
    std::this_thread::sleep_for(500ms);
  }
};

TEST_P(LossyStream, NothingThatIsDrawnOverThePictureBeforeALossIsGiven) {
  air_after_frame_30(14, 55);
  EXPECT_EQ(next_corners(), "....");
}

TEST_P(LossyStream, NorOverTheOneBeforeADroppedBacklog) {
  air_after_frame_30(28, 30);
  EXPECT_EQ(next_corners(), "....");
}

INSTANTIATE_TEST_SUITE_P(Encoders, LossyStream,
                         testing::Values("-bf 0", "-bf 0 -intra-refresh 1",
                                         "-bf 2 -b_strategy 0 -intra-refresh 1",
                                         "-bf 4 -b_strategy 0 -x264-params open-gop=1"));

TEST_F(FedStream, ASenderThatRestsKeepsItsPicture) {
  // Two frames a second at most, so a take's twelve would need over 5 s.
  const std::jthread trickle([this, rest = piece("white")](const std::stop_token& stop) {
    for (size_t at = 0; at < rest.size() && !stop.stop_requested(); at += 188) {
      send(std::string_view(rest).substr(at, 188));
      std::this_thread::sleep_for(500ms);
    }
  });
  for (int count = 0; count < 11; ++count) ASSERT_EQ(next_corners(), "####") << count;
}

TEST_F(VideoFileTest, AFileWithoutVideoIsRefusedByName) {
  const std::string sound = made("sound.wav", "-f lavfi -i sine=d=0.1");
  EXPECT_THAT([&] { ingest::VideoFile{sound}; },
              is_refused(Code::malformed, "cannot find video in " + sound));
  EXPECT_THAT([&] { ingest::VideoFile{folder_ / "none"}; }, is_refused(Code::malformed, "No such file"));
}

}  // namespace
}  // namespace duelcast::h264
