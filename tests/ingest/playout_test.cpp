#include "ingest/media/playout.h"

#include <fmt/format.h>
#include <gmock/gmock.h>

#include <random>

#include "base/files.h"
#include "common/media/feed_size.h"
#include "common/media/h264/stream_decoder.h"
#include "ingest/media/chunk_encoder.h"
#include "support/system.h"
#include "tone.h"

namespace duelcast::ingest {
namespace {

using test::kTone;

constexpr Duration kFrameTime = 33'333us;

// One frame of picture or sound in FLV, and when it is sent.
struct Tag {
  bool is_sound() const { return bytes[0] == 8; }
  Duration stamp() const { return 1ms * (byte(7) << 24 | byte(4) << 16 | byte(5) << 8 | byte(6)); }
  void restamp(Duration time) {
    for (const auto& [at, shift] : {std::pair{4, 16}, {5, 8}, {6, 0}, {7, 24}})
      bytes[at] = static_cast<char>(time / 1ms >> shift);
  }
  int byte(size_t at) const { return static_cast<uint8_t>(bytes[at]); }

  std::string bytes;
  Duration sent{};
};
using Film = std::vector<Tag>;

class FilmPipe final : public Pipe {
 public:
  explicit FilmPipe(Film film) : film_(std::move(film)) {
    std::ranges::stable_sort(film_, {}, &Tag::sent);
    film_.insert(film_.begin(), {std::string("FLV\1\5\0\0\0\x09\0\0\0\0", 13)});
  }

  size_t read(std::span<char> room) override {
    if (next_ == film_.size()) return 0;
    sleep_until(began_ + film_[next_].sent, stop_.get_token());
    std::string& bytes = film_[next_].bytes;
    const size_t count = bytes.copy(room.data(), room.size());
    if (bytes.erase(0, count).empty()) ++next_;
    return count;
  }
  void close(const Error& /*why*/) override { stop_.request_stop(); }

 private:
  Film film_;
  size_t next_ = 0;
  Time began_ = steady_now();
  std::stop_source stop_;
};

class PlayoutTest : public testing::Test {
 protected:
  // 12 s at 30 frames/s. Each frame's brightness counts the frames, up to 200.
  void make_film(const std::string& sound = kTone, const std::string& options = "") {
    const test::Ran ran = test::shell(fmt::format(
        "ffmpeg -nostdin -v error -f lavfi -i \"color=s=64x64:r=30,geq=lum='20+mod(N,200)':cb=128:cr=128\" "
        "-f lavfi -i \"aevalsrc='{}'\" -t 12 -c:v libx264 -qp 4 -bf 2 -g 30 -colorspace bt709 -c:a aac {} {}",
        sound, options, (folder_ / "film.flv").string()));
    ASSERT_EQ(ran.status, 0) << ran.output;
    const std::string file = read_whole_file(folder_ / "film.flv");
    for (size_t at = 13; at < file.size(); at += film.back().bytes.size()) {
      const Tag head{file.substr(at, 11)};
      film.push_back(
          {file.substr(at, 15 + (head.byte(1) << 16 | head.byte(2) << 8 | head.byte(3))), head.stamp()});
    }
  }

  // Keeps what is on air from `from` until `until`.
  void play(Duration from, Duration until, uint16_t segment_ms = 250) {
    const Time began = steady_now();
    const auto stream = std::make_shared<LiveStream>(
        std::make_unique<Demuxer>(std::make_shared<FilmPipe>(film), "flv"), LiveStream::Options{true});
    Playout playout(stream, kLongAgo);
    stream->start();
    const Media media{.codec = CodecKind::h264, .segment_ms = segment_ms};
    Order order{media};
    for (Index index = 0; order.beat < began + until; ++index) {
      order.frames = media.frames_in(index);
      const Take take = playout.take(order, {}).value();
      order.beat = take.beat + media.segment();
      if (take.beat < began + from + media.segment()) continue;
      const Duration step = std::clamp(take.leeway, 0us, to_move);
      order.beat += step;
      to_move -= step;
      sound.insert(sound.end(), take.sound.begin() + sound::kLeadIn, take.sound.end() - sound::kLeadOut);
      for (const h264::Picture& picture : take.pictures) frames.push_back(picture.planes[0].row(8)[8] - 20);
      delay = (take.beat - began - frames.back() * kFrameTime) % (200 * kFrameTime);
    }
  }

  int holes() const { return test::holes_in(sound); }
  // Frames that do not follow the one before.
  int stutters() const {
    int count = 0;
    for (size_t k = 1; k < frames.size(); ++k) count += frames[k] != (frames[k - 1] + 1) % 200 ? 1 : 0;
    return count;
  }

  Film film;
  // The beats move later by this, as their takes allow.
  Duration to_move{};
  sound::Samples sound;
  std::vector<int> frames;
  // Of the last picture, from its sending to its beat.
  Duration delay{};

 private:
  TempFolder folder_;
};

class Segments : public PlayoutTest, public testing::WithParamInterface<uint16_t> {};

TEST_P(Segments, OfAnyDurationCarryASteadySenderWhole) {
  make_film();
  play(1s, 6s, GetParam());
  EXPECT_EQ(holes(), 0);
  EXPECT_LE(stutters(), 8) << testing::PrintToString(frames);
  EXPECT_LT(delay, 400ms);
}

INSTANTIATE_TEST_SUITE_P(Playout, Segments, testing::Values(250, 500, 1000));

TEST_F(PlayoutTest, ABeatThatMovesSkipsNoSound) {
  make_film();
  to_move = 600ms;
  play(1s, 4s);
  EXPECT_LT(to_move, 400ms);
  EXPECT_EQ(holes(), 0);
  EXPECT_NEAR(frames.back() - frames.front(), frames.size(), 3);
}

TEST_F(PlayoutTest, ABeatThatMovesShortensPauses) {
  make_film(kTone + "*lt(mod(t,1),0.5)");
  to_move = 500ms;
  play(1s, 5s);
  EXPECT_EQ(to_move, 0ms);
  EXPECT_LT(delay, 400ms);
}

TEST_F(PlayoutTest, TheVoiceGoesOnWhileFramesPauseOrSag) {
  make_film();
  std::erase_if(film, [](const Tag& tag) {
    const bool paused = tag.sent > 1900ms && tag.sent < 4900ms;
    const bool sags = tag.sent > 4900ms && tag.sent < 6900ms && tag.bytes[11] != 0x17;
    return !tag.is_sound() && (paused || sags);
  });
  play(1s, 8s);
  EXPECT_EQ(holes(), 0);
  EXPECT_LT(delay, 400ms);
}

TEST_F(PlayoutTest, TheVoiceGoesOnWhileFramesAreLateOrDamaged) {
  make_film();
  for (Tag& tag : film) {
    if (tag.is_sound() || tag.sent < 2s) continue;
    if (tag.sent > 4s) std::reverse(tag.bytes.begin() + 18, tag.bytes.end() - 4);
    tag.sent = std::max<Duration>(tag.sent, 4s);
  }
  play(1s, 6s);
  EXPECT_EQ(holes(), 0);
}

TEST_F(PlayoutTest, JitterInTheSoundsTimestampsMakesNoHole) {
  make_film();
  std::mt19937 random(1);
  Duration late{};
  for (Tag& tag : film) {
    if (!tag.is_sound()) continue;
    // A frame is stamped when it is read, and those that have waited follow 2 ms apart.
    late = std::max<Duration>(late - 21ms, 1ms * (random() % 30 == 0 ? 35 + random() % 150 : random() % 4));
    tag.restamp(tag.stamp() + late);
  }
  play(1s, 6s);
  EXPECT_EQ(holes(), 0);
}

TEST_F(PlayoutTest, ASendersSlowClockMakesNoHole) {
  make_film();
  for (Tag& tag : film) tag.sent += tag.sent / 500;
  play(1s, 6s);
  EXPECT_EQ(holes(), 0);
}

TEST_F(PlayoutTest, AClockThatIsSetEitherWayCostsUnderASecondEachTime) {
  make_film();
  for (Tag& tag : film) tag.restamp(tag.stamp() + (tag.sent > 4s ? 100s : tag.sent > 2s ? 5000s : 1000s));
  play(1s, 6s);
  EXPECT_LT(holes() * 4ms, 1s);
  EXPECT_EQ(test::holes_in(std::span(sound).last(sound::kSampleRate)), 0);
  EXPECT_LT(delay, 400ms);
}

TEST_F(PlayoutTest, AStallLeavesNoLastingDelay) {
  make_film();
  for (Tag& tag : film) tag.sent = tag.sent > 1s ? std::max<Duration>(tag.sent, 2500ms) : tag.sent;
  play(3s, 7500ms);
  EXPECT_EQ(holes(), 0);
  EXPECT_LT(delay, 400ms);
}

TEST_F(PlayoutTest, PictureAndSoundWithUnrelatedClocksBothPlay) {
  make_film();
  for (Tag& tag : film) tag.restamp(tag.stamp() + (tag.is_sound() ? 1000s : 0s));
  play(1s, 4s);
  EXPECT_EQ(holes(), 0);
  EXPECT_LE(stutters(), 8);
}

TEST_F(PlayoutTest, ASecondOneMayBeginWhileFramesWaitToBeDecoded) {
  make_film();
  for (Tag& tag : film) tag.sent = tag.sent < 6s ? 0s : tag.sent - 5s;
  const auto stream = std::make_shared<LiveStream>(
      std::make_unique<Demuxer>(std::make_shared<FilmPipe>(film), "flv"), LiveStream::Options{});
  Playout first(stream, kLongAgo);
  stream->start();
  ASSERT_TRUE(first.take({{}, 15}, {}));
  // The burst has been read by then.
  std::this_thread::sleep_for(400ms);
  Playout second(stream, kLongAgo);
  EXPECT_GE(second.take({{}, 15}, {}).value().pictures.back().planes[0].row(8)[8], 20 + 170);
}

TEST_F(PlayoutTest, NothingOfABreakIsAiredBehindASteadyLagNotEvenOfATrackThatBeganInIt) {
  make_film("lt(t,4.9)*" + kTone);
  for (Tag& tag : film) tag.sent += tag.sent > 500ms ? 1s : 0s;
  std::erase_if(film, [](const Tag& tag) { return tag.is_sound() && tag.sent > 0s && tag.sent < 2s; });
  const auto stream = std::make_shared<LiveStream>(
      std::make_unique<Demuxer>(std::make_shared<FilmPipe>(film), "flv"), LiveStream::Options{true});
  stream->start();
  std::this_thread::sleep_for(5s);
  Playout playout(stream);
  const Take take = playout.take({{}, 15}, {}).value();
  EXPECT_GE(take.pictures[0].planes[0].row(8)[8], 20 + 145);
  EXPECT_LT(std::ranges::max(take.sound), 100);
}

TEST_F(PlayoutTest, TimestampsThatRestWhileTheSoundFlowsDelayNoBattleAndHideNoLag) {
  make_film("lt(t,4.9)*" + kTone);
  for (Tag& tag : film) {
    tag.restamp(tag.stamp() - std::clamp<Duration>(tag.sent - 1s, 0s, 3s));
    tag.sent += tag.sent > 500ms ? 500ms : 0ms;
  }
  const auto stream = std::make_shared<LiveStream>(
      std::make_unique<Demuxer>(std::make_shared<FilmPipe>(film), "flv"), LiveStream::Options{true});
  const Time battle_begins = steady_now() + 5s;
  Playout playout(stream, battle_begins);
  stream->start();
  const Take take = playout.take({{}, 15}, {}).value();
  EXPECT_THAT(take.pictures[0].planes[0].row(8)[8] - 20, testing::AllOf(testing::Ge(145), testing::Lt(180)));
  EXPECT_LT(std::ranges::max(take.sound), 100);
}

TEST_F(PlayoutTest, ATakeIsAsOldAsSoundThatLagsItsPicture) {
  make_film();
  for (Tag& tag : film) tag.sent += tag.is_sound() && tag.sent > 500ms ? 3s : 0s;
  const auto stream = std::make_shared<LiveStream>(
      std::make_unique<Demuxer>(std::make_shared<FilmPipe>(film), "flv"), LiveStream::Options{true});
  Playout playout(stream, kLongAgo);
  stream->start();
  const Time beat = steady_now() + 5s;
  std::optional<Take> take;
  for (Order order{.beat = beat}; !take || std::ranges::max(take->sound) < 100;
       order.beat += order.media.segment())
    take = playout.take(order, {}).value();
  EXPECT_LT(playout.taken().oldest, take->beat - 2500ms);
}

TEST_F(PlayoutTest, ATakeThatSkipsABacklogIsAsOldAsTheSoundWithWhichItBegins) {
  make_film("lt(t,4.5)*sin(3000*t)/2");
  for (Tag& tag : film) tag.sent = tag.sent > 500ms ? std::max<Duration>(tag.sent, 2500ms) : tag.sent;
  const auto stream = std::make_shared<LiveStream>(
      std::make_unique<Demuxer>(std::make_shared<FilmPipe>(film), "flv"), LiveStream::Options{true});
  const Time began = steady_now();
  Playout playout(stream, kLongAgo);
  stream->start();
  for (Order order; order.beat < began + 6500ms;) {
    const Take take = playout.take(order, {}).value();
    order.beat = take.beat + order.media.segment();
    if (std::ranges::max(take.sound) < 1000) continue;
    EXPECT_LT((take.sound_sent - began) / 1ms, 4700);
  }
}

TEST(Playout, KeepsASecondSoundTrackPrivateThatOutlastsTheFirstAndAChangeOfCodec) {
  const auto part = [](const std::string& tracks) {
    return test::shell(
               "ffmpeg -nostdin -v quiet -f lavfi -i color=s=64x64 -f lavfi -i anullsrc -f lavfi -i sine "
               "-map 0 -c:v libx264 -g 10 -muxrate 600k " +
               tracks + " -f mpegts -")
        .output;
  };
  const std::string bytes =
      part("-map 1 -map 2 -c:a aac -t 1") + part("-map 2 -c:a mp2 -b:a 64k -streamid 1:258 -t 3");
  constexpr size_t kBytesIn20Ms = 8 * 188;
  Film film;
  for (size_t at = 0; at < bytes.size(); at += kBytesIn20Ms)
    film.push_back({bytes.substr(at, kBytesIn20Ms), std::ssize(film) * 20ms});
  const auto stream = std::make_shared<LiveStream>(
      std::make_unique<Demuxer>(std::make_shared<FilmPipe>(film), "mpegts"), LiveStream::Options{true});
  Playout playout(stream, kLongAgo);
  stream->start();
  int takes = 0;
  Order order;
  while (const auto take = playout.take(order, {})) {
    order.beat = take->beat + order.media.segment();
    ASSERT_LT(std::ranges::max(take->sound), 100);
    ++takes;
  }
  EXPECT_GT(takes, 4);
}

TEST_F(PlayoutTest, FramesMayComeBeforeTheirSettings) {
  make_film(kTone, "-ar 32000");
  for (Tag& tag : film) {
    const bool is_settings = tag.byte(0) != 18 && tag.byte(12) == 0;
    if (!is_settings) continue;
    tag.sent = 500ms;
    tag.restamp(tag.sent);
  }
  play(2s, 3500ms);
  EXPECT_EQ(holes(), 0);
  EXPECT_GT(frames.back(), 60);
}

TEST_F(PlayoutTest, DecodesOnlyOnTheWayInAndBackAndSkipsNoFrameThere) {
  make_film();
  const LiveStream::Options options{true};
  const auto stream = std::make_shared<LiveStream>(
      std::make_unique<Demuxer>(std::make_shared<FilmPipe>(film), "flv"), options);
  const auto decoded = [&] { return options.troubles->frames_decoded.exchange(0); };
  stream->start();
  std::this_thread::sleep_for(2500ms);
  EXPECT_LT(decoded(), 10) << "with no battle";

  Playout playout(stream);
  Order order{{.codec = CodecKind::h264}};
  ChunkEncoder encoder(order.media);
  h264::StreamDecoder mixer;
  Index index = 0;
  // Gives how many were passed.
  const auto play_takes = [&](int count) {
    int passed = 0;
    for (; count > 0; --count) {
      order.frames = order.media.frames_in(index++);
      Take take = playout.take(order, {}).value();
      order.beat = take.beat + order.media.segment();
      sound.insert(sound.end(), take.sound.begin() + sound::kLeadIn, take.sound.end() - sound::kLeadOut);
      if (take.passed) {
        const Bytes chunk = encoder.encode(take, feed_size_for(order.media));
        take.pictures.clear();
        for (const auto& shown : mixer.decode(order.media, chunk.view()))
          take.pictures.push_back(shown.picture);
        ++passed;
      }
      for (const h264::Picture& picture : take.pictures) frames.push_back(picture.planes[0].row(8)[8] - 20);
    }
    return passed;
  };
  play_takes(3);
  EXPECT_GE(frames[0], 73) << "from before the battle";
  frames.clear();
  sound.clear();
  playout.allow({1, 2200});
  EXPECT_GT(play_takes(7), 0);
  decoded();
  EXPECT_EQ(play_takes(5), 5);
  EXPECT_EQ(decoded(), 0);
  playout.allow({1, 0});
  play_takes(3);
  EXPECT_EQ(play_takes(2), 0);
  // The lean encoder may be a step of brightness off.
  for (size_t k = 1; k < frames.size(); ++k)
    EXPECT_NEAR((frames[k] - frames[k - 1] + 300) % 200, 101, 1) << k;
  EXPECT_EQ(holes(), 0);
}

class Channels : public PlayoutTest, public testing::WithParamInterface<std::string> {};

TEST_P(Channels, InAnyLayoutAreAsLoud) {
  make_film(kTone + "|" + kTone, "-af 'pan=" + GetParam() + "'");
  play(500ms, 1500ms);
  EXPECT_EQ(holes(), 0);
  EXPECT_NEAR(std::ranges::max(sound), test::kTonePeak, test::kTonePeak * 0.1);
}

INSTANTIATE_TEST_SUITE_P(Playout, Channels,
                         testing::Values("mono|c0=c0", "stereo|c0=c0|c1=c1", "2.1|FL=c0|FR=c1",
                                         "quad|FL=c0|FR=c1", "5.1|FL=c0|FR=c1", "7.1|FL=c0|FR=c1"));

}  // namespace
}  // namespace duelcast::ingest
