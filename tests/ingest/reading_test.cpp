// What is known of a live stream's packets as they are read.
#include <gmock/gmock.h>

#include "ingest/media/ages.h"
#include "ingest/media/frame_queue.h"
#include "ingest/media/lateness.h"
#include "ingest/media/sound_decoder.h"
#include "ingest/media/source.h"
#include "support/known_bug.h"
#include "support/system.h"

namespace duelcast::ingest {
namespace {

// MPEG-TS whose video begins well, and goes on with bytes in which no frame ever ends.
class EndlessFramePipe final : public Pipe {
 public:
  size_t read(std::span<char> room) override {
    constexpr size_t kPacketBytes = 188;
    if (given >= 100 << 20) return 0;
    std::string packet = given < start_.size() ? start_.substr(given, kPacketBytes) : "\x47\1";
    if (given >= start_.size()) packet.append({0, static_cast<char>(0x10 | given / kPacketBytes % 16)});
    if (given >= start_.size() && given / kPacketBytes % 500 == 0) {
      packet[1] = 0x41;
      packet.append("\0\0\1\xe0\0\0\x80\0\0", 9);
    }
    packet.resize(kPacketBytes, '\xaa');
    given += kPacketBytes;
    return packet.copy(room.data(), room.size());
  }
  void close(const Error& /*why*/) override {}

  size_t given = 0;

 private:
  std::string start_ =
      test::shell("ffmpeg -nostdin -v quiet -f lavfi -i color=s=64x64 -t 1 -c:v libx264 -f mpegts -").output;
};

TEST(Demuxer, RefusesAFrameThatNeverEnds) {
  const auto pipe = std::make_shared<EndlessFramePipe>();
  Demuxer demuxer(pipe, "mpegts");
  ASSERT_TRUE(demuxer.next());
  const auto read_all = [&] {
    while (demuxer.next()) continue;
  };
  EXPECT_THAT(read_all, testing::ThrowsMessage<Refusal>(testing::HasSubstr("too large")));
  EXPECT_LT(pipe->given, 20 << 20);
}

class BytesPipe final : public Pipe {
 public:
  explicit BytesPipe(std::string bytes) : bytes_(std::move(bytes)) {}

  size_t read(std::span<char> room) override {
    const size_t count = bytes_.copy(room.data(), std::min<size_t>(room.size(), 1316), given);
    given += count;
    return count;
  }
  Duration delay() const override { return 3s; }
  void close(const Error& /*why*/) override {}

  size_t given = 0;

 private:
  std::string bytes_;
};

// 4 s of H.264, and the sound tracks that the options map from input 1.
std::string encoded(const std::string& options, const std::string& format = "mpegts") {
  return test::shell(
             "ffmpeg -nostdin -v quiet -f lavfi -i color=s=64x64 -f lavfi -i sine=r=48000 -t 4 -ac 2 "
             "-strict -2 -map 0 -c:v libx264 -g 10 " +
             options + " -f " + format + " -")
      .output;
}

TEST(Demuxer, NeverTakesASecondSoundTrackForTheFirst) {
  for (const std::string first : {"flac", "pcm_s16le"}) {
    Demuxer demuxer(std::make_shared<BytesPipe>(encoded("-map 1 -map 1 -c:a:1 aac -c:a:0 " + first)),
                    "mpegts");
    ASSERT_TRUE(demuxer.next());
    EXPECT_EQ(demuxer.first_track(AVMEDIA_TYPE_AUDIO)->index, 1) << first;
  }
}

// MPEG-TS marks both such a track and sound in FLAC only as private data.
TEST(Demuxer, TakesTheSoundBehindAnUnnamedDataTrack) {
  const std::string bytes = test::shell(
                                "echo some data | ffmpeg -nostdin -v quiet -f lavfi -i color=s=64x64 -f data "
                                "-i pipe:0 -f lavfi -i sine "
                                "-t 2 -map 0 -map 1 -map 2 -c:v libx264 -c:d copy -c:a aac -f mpegts -")
                                .output;
  Demuxer demuxer(std::make_shared<BytesPipe>(bytes), "mpegts");
  ASSERT_TRUE(demuxer.next());
  ASSERT_EQ(demuxer.count_tracks(AVMEDIA_TYPE_AUDIO), 1);
  EXPECT_KNOWN_BUG(EXPECT_EQ(demuxer.first_track(AVMEDIA_TYPE_AUDIO)->index, 2), "first_track");
}

TEST(Demuxer, GivesEveryFrameOfBareMjpeg) {
  const std::string frames =
      test::shell(
          "ffmpeg -nostdin -v quiet -f lavfi -i color=s=480x320,noise=alls=99 -frames:v 5 -q:v 2 -f mjpeg -")
          .output;
  Demuxer demuxer(std::make_shared<BytesPipe>(frames), nullptr);
  int count = 0;
  while (demuxer.next()) ++count;
  EXPECT_EQ(count, 5);
}

TEST(Demuxer, RecognizesMjpegOfTinyFramesInTime) {
  const std::string minute =
      test::shell("ffmpeg -nostdin -v quiet -f lavfi -i color=s=64x32:r=10:d=60 -f mjpeg -").output;
  const auto pipe = std::make_shared<BytesPipe>(minute);
  ASSERT_TRUE(Demuxer(pipe, nullptr).next());
  EXPECT_KNOWN_BUG(EXPECT_LT(pipe->given, minute.size() / 6), "pipe->given");
}

TEST(Demuxer, HoldsNothingBackForAFurtherTrack) {
  for (const std::string second : {"s302m", "pcm_s16le"}) {
    const auto pipe = std::make_shared<BytesPipe>(encoded("-map 1 -map 1 -c:a:0 aac -c:a:1 " + second));
    Demuxer demuxer(pipe, "mpegts");
    for (size_t before = 0; demuxer.next(); before = pipe->given)
      ASSERT_LT(pipe->given - before, 50'000) << second;
    EXPECT_GT(pipe->given, 500'000);
  }
}

TEST(Demuxer, FollowsTracksThatChangeTheirCodecsOrNumbers) {
  const std::string bytes = encoded("-map 1 -c:a aac") + encoded("-map 1 -c:a mp2") +
                            encoded("-map 1 -c:a aac -mpegts_start_pid 65");
  Demuxer demuxer(std::make_shared<BytesPipe>(bytes), "mpegts");
  std::map<std::pair<int, AVCodecID>, int> frames;
  while (const auto packet = demuxer.next()) {
    const AVStream* track = demuxer.first_track(AVMEDIA_TYPE_AUDIO);
    if (packet->stream_index == track->index) ++frames[{track->id, track->codecpar->codec_id}];
  }
  for (const auto& track : {std::pair{257, AV_CODEC_ID_AAC}, {257, AV_CODEC_ID_MP2}, {66, AV_CODEC_ID_AAC}})
    EXPECT_GT(frames[track], 130) << track.first << " in " << avcodec_get_name(track.second);
}

TEST(SoundDecoder, RefusesAPacketWithMinutesOfSound) {
  Demuxer demuxer(std::make_shared<BytesPipe>(encoded("-map 1 -c:a aac -af volume=0", "flv")), "flv");
  av::Ptr<AVPacket> frame;
  while (auto packet = demuxer.next()) {
    if (demuxer.format().streams[packet->stream_index] == demuxer.first_track(AVMEDIA_TYPE_AUDIO))
      frame = std::move(packet);
  }
  constexpr int kFrames = 20'000;
  const auto many = av::own(av_packet_alloc());
  ASSERT_EQ(av_new_packet(many.get(), kFrames * frame->size), 0);
  for (int at = 0; at < many->size; at += frame->size) std::copy_n(frame->data, frame->size, many->data + at);
  SoundDecoder decoder(*demuxer.first_track(AVMEDIA_TYPE_AUDIO));
  EXPECT_EQ(decoder.decode(*frame).size(), 1);
  EXPECT_THROW(decoder.decode(*many), Refusal);
}

TEST(SoundDecoder, KeepsTheSilencesThatOpusLeavesOut) {
  Demuxer demuxer(std::make_shared<BytesPipe>(encoded("-map 1 -c:a libopus -pes_payload_size 0 -muxdelay 0")),
                  "mpegts");
  std::optional<SoundDecoder> decoder;
  int decoded = 0;
  for (int count = 0; const auto packet = demuxer.next();) {
    const AVStream* track = demuxer.format().streams[packet->stream_index];
    if (track != demuxer.first_track(AVMEDIA_TYPE_AUDIO) || count++ % 20 >= 8) continue;
    if (!decoder) decoder.emplace(*track);
    for (const SoundPiece& piece : decoder->decode(*packet)) {
      EXPECT_LT(std::chrono::abs(time_of(piece.place) - *time_of(packet->pts, track->time_base)), 10ms);
      ++decoded;
    }
  }
  EXPECT_GT(decoded, 8);
}

TEST(Lateness, OfSoundWithoutItsSilencesForgetsAStallWithThePictures) {
  Lateness sound;
  Lateness picture;
  for (Duration time{}; time < 8s; time += 20ms) {
    const Duration late = time < 100ms ? 2s : 0s;
    picture.note(Time(1h) + time, late);
    if (time % 800ms >= 400ms) continue;
    sound.note(Time(1h) + time, late);
    ASSERT_EQ(sound.worst(), picture.worst()) << time / 1ms;
  }
}

TEST(Pace, TellsThatAConnectionHasBegunWithABacklogAlsoIfThatStalls) {
  for (const int percent : {115, 150, 500, 10'000}) {
    for (const Duration stall : {0s, 1s}) {
      Pace pace;
      for (Duration made{}; made < 70s; made += 33ms) {
        const Duration behind = 6s + made * 100 / percent + (made > 2s ? stall : 0s);
        const Time now = Time(1h) + std::max(made, behind) + made % 7ms;
        pace.note(now.time_since_epoch() - made, now);
        ASSERT_TRUE(pace.caught_up(now) > now || behind < made + 100ms) << percent << "% at " << made / 1ms;
        ASSERT_TRUE(pace.caught_up(now) < now || behind > made - 1s) << percent << "% at " << made / 1ms;
      }
    }
  }
}

TEST(Pace, HoldsUpAPromptOrASlowSenderForOnlyHalfASecond) {
  for (const int percent : {100, 70}) {
    Pace pace;
    for (Duration made{}; made < 10s; made += 33ms) {
      const Duration arrival = made * 100 / percent + (made == 0s ? 30ms : made % 20ms);
      pace.note(arrival - made, Time(1h) + arrival);
      ASSERT_TRUE(arrival < 650ms || pace.caught_up(Time(1h) + arrival) == kLongAgo) << made / 1ms;
    }
  }
}

TEST(Arrivals, CountTheTimeThatTheTransportKeepsAPacket) {
  Demuxer demuxer(std::make_shared<BytesPipe>(encoded("", "flv")), "flv");
  ASSERT_TRUE(demuxer.next());
  const Time now = demuxer.earliest_arrival();
  EXPECT_EQ(Arrivals().note_sound(demuxer, 0s, 20ms, now).sent, now - 3s);
  EXPECT_EQ(Arrivals().note_frame(demuxer, 0s, Arrivals(), now).sent, now - 3s);
}

// Made-up packets of sound and picture, 40 ms apart, by a clock that lies far behind the demuxer's.
class ArrivalsTest : public testing::Test {
 protected:
  using Clock = std::function<Duration(Duration made)>;

  // For each packet from `from` on, how much later it is held to have been sent than it was made.
  std::vector<Duration> errors(
      Duration from, const Clock& arrival, const Clock& stamp = [](Duration made) { return made; }) {
    const Time began = steady_now() - 1000s;
    Arrivals sound;
    Arrivals frames;
    std::vector<Duration> errors;
    for (Duration made{}; made < 200s; made += 40ms) {
      const Time now = began + arrival(made);
      const Time heard = sound.note_sound(demuxer, stamp(made), 40ms, now).sent;
      const Time seen = frames.note_frame(demuxer, frames_keep_time ? made : stamp(made), sound, now).sent;
      if (made < from) continue;
      for (const Time sent : {heard, seen}) errors.push_back(std::chrono::abs(sent - (began + made)));
    }
    return errors;
  }

  void SetUp() override { ASSERT_TRUE(demuxer.next()); }

  bool frames_keep_time = false;
  Demuxer demuxer{std::make_shared<EndlessFramePipe>(), "mpegts"};
};

TEST_F(ArrivalsTest, ABacklogKeepsItsAgeHoweverLongItIsAndHoweverSlowlyItDrains) {
  for (const Duration stall : {2s, 6s, 25s}) {
    for (const int percent : {105, 115, 200, 10'000}) {
      const auto arrival = [&](Duration made) {
        return made < 5s ? made : std::max<Duration>(made, 5s + stall + (made - 5s) * 100 / percent);
      };
      EXPECT_LT(std::ranges::max(errors(0s, arrival)), 100ms) << stall / 1s << " s, " << percent << "%";
    }
  }
  const auto too_narrow = [](Duration made) { return made < 5s ? made : made + (made - 5s) / 5; };
  EXPECT_LT(std::ranges::max(errors(0s, too_narrow)), 100ms);
}

TEST_F(ArrivalsTest, ASteadyLagKeepsItsAgeAlsoIfTheClockIsSetOrATimestampStrays) {
  const auto lagging = [](Duration made) { return made < 5s ? made : made + 4s; };
  for (const Duration change : {0s, -5000s, -2s, 5000s}) {
    const auto set = [&](Duration made) { return made < 50s ? made : made + change; };
    EXPECT_LT(std::ranges::max(errors(0s, lagging, set)), 100ms) << change / 1s;
    const auto stray = [&](Duration made) { return made == 50s ? made + change : made; };
    EXPECT_LT(std::ranges::max(errors(0s, lagging, stray)), 100ms) << change / 1s;
  }
}

TEST_F(ArrivalsTest, AClockThatIsSetMakesNoPacketOld) {
  const auto at_once = [](Duration made) { return made; };
  for (const Duration change : {-5000s, -2s, 5000s}) {
    const auto set = [&](Duration made) { return made < 5s ? made : made + change; };
    EXPECT_LT(std::ranges::max(errors(0s, at_once, set)), 100ms) << change / 1s;
    const auto strays = [&](Duration made) { return made % 5s == 1s ? made + change : made; };
    EXPECT_LT(std::ranges::max(errors(0s, at_once, strays)), 100ms) << change / 1s;
  }
}

TEST_F(ArrivalsTest, PacketsThatComeOutOnlyAtAnEncodersRestartMakeNoLaterOneOld) {
  Arrivals sound;
  Arrivals frames;
  const Time began = steady_now() - 1000s;
  const auto ages = [&](Duration stamp, Duration arrival) {
    const Time now = began + arrival;
    const Time heard = sound.note_sound(demuxer, stamp, 40ms, now).sent;
    return std::pair(now - heard, now - frames.note_frame(demuxer, stamp, sound, now).sent);
  };
  for (Duration stamp{}; stamp < 5s; stamp += 40ms) ages(stamp, stamp < 4920ms ? stamp : 30s);
  for (Duration stamp{}; stamp < 1s; stamp += 40ms) ages(stamp, 30s + stamp);
  EXPECT_THAT(ages(1s, 31s), testing::Pair(0s, 0s));
}

Duration rests(Duration made) { return made - std::clamp<Duration>(made - 5s, 0s, 20s); }
Duration drifts(Duration made) { return made - made / 200; }

TEST_F(ArrivalsTest, AClockThatRestsOrDriftsMakesNoPacketOldForLong) {
  const auto at_once = [](Duration made) { return made; };
  EXPECT_LT(std::ranges::max(errors(30s, at_once, rests)), 100ms);
  EXPECT_LT(std::ranges::max(errors(0s, at_once, drifts)), 100ms);
}

TEST_F(ArrivalsTest, AClockThatRestsDriftsOrJittersHidesNoLag) {
  const auto lagging = [](Duration made) { return made < 2s ? made : made + 4s; };
  const auto jitters = [](Duration made) { return made % 200ms == 40ms ? made + 35ms : made; };
  for (const bool only_the_sounds : {false, true}) {
    frames_keep_time = only_the_sounds;
    for (const Clock& stamp : {Clock(rests), Clock(drifts), Clock(jitters)})
      EXPECT_LT(std::ranges::max(errors(0s, lagging, stamp)), 100ms);
  }
}

TEST_F(ArrivalsTest, ADelayThatEveryPacketHasHadKeepsItsAge) {
  const auto delayed = [](Duration made) { return made + 20s; };
  EXPECT_KNOWN_BUG(EXPECT_LT(std::ranges::max(errors(0s, delayed)), 100ms), "delayed");
}

TEST_F(ArrivalsTest, AClockThatRestsTogetherWithTheSoundMakesNoPacketOld) {
  Arrivals sound;
  const Time began = steady_now() - 1000s;
  Duration age{};
  for (Duration stamp{}; stamp < 10s; stamp += 40ms) {
    const Time made = began + stamp + (stamp < 5s ? 0s : 20s);
    age = made - sound.note_sound(demuxer, stamp, 40ms, made).sent;
  }
  EXPECT_KNOWN_BUG(EXPECT_LT(age, 100ms), "age");
}

TEST(FrameQueue, OfHugeFramesKeepsToItsBytesAndThinsThemEvenly) {
  const std::shared_ptr<AVFrame> huge = av::own(av_frame_alloc());
  huge->format = AV_PIX_FMT_YUV444P10;
  huge->width = 4096;
  huge->height = 2304;
  FrameQueue queue;
  for (Duration place{}; place <= 4s; place += 40ms) add_frame(queue, {place, huge});
  EXPECT_LE(queue.size() * 4096 * 2304 * 6, 512 << 20);
  EXPECT_EQ(queue.front().place, 0s);
  EXPECT_EQ(queue.back().place, 4s);
  for (size_t k = 1; k < queue.size(); ++k) EXPECT_LT(queue[k].place - queue[k - 1].place, 1s);
}

// Frames come at their pace for 5 s, and the sound as late as is given. Says since when both are dated.
Duration dated_from(const std::function<Duration(Duration)>& sound_late) {
  const Time start(1h);
  Pace video;
  Pace sound;
  for (Duration at{}; at < 5s; at += 50ms) {
    video.note(0s, start + at);
    sound.note(sound_late(at), start + at);
  }
  return std::clamp(Pace::both_caught_up(video, sound, start + 5s), start, start + 1h) - start;
}

TEST(Pace, OfBundledSoundHoldsUpNoFrames) {
  EXPECT_LT(dated_from([](Duration at) { return Duration(160ms - at / 250ms % 3 * 80ms); }), 1s);
}

TEST(Pace, OfFramesDatesNoBacklogOfSound) {
  const Duration from = dated_from([](Duration at) { return std::max<Duration>(3s - at, 0s); });
  EXPECT_GE(from, 3s);
  EXPECT_LT(from, 4s);
}

}  // namespace
}  // namespace duelcast::ingest
