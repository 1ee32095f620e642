// Her own frames on their way into chunks, without a clock.
#include "ingest/media/passage.h"

#include <fmt/format.h>
#include <gmock/gmock.h>

#include "base/files.h"
#include "common/media/codec.h"
#include "common/media/feed_size.h"
#include "common/media/h264/stream_decoder.h"
#include "common/media/tracks.h"
#include "ingest/media/chunk_encoder.h"
#include "ingest/media/demuxer.h"
#include "support/system.h"

namespace duelcast::ingest {
namespace {

constexpr Passage::Pictures kReady{.ready = true, .plain = true};
constexpr Passage::Pictures kNotReady{.plain = true};
constexpr Media kMedia{.codec = CodecKind::h264};
constexpr Permit kPermit{1, 10'100};
constexpr int kDarkest = 20;

class PassageTest : public testing::Test {
 protected:
  // Each frame's brightness counts the frames, up to 200.
  void film(const std::string& options, const std::string& name = "film.flv") {
    const std::string path = folder_ / name;
    const test::Ran ran = test::shell(fmt::format(
        "ffmpeg -nostdin -v error -f lavfi -i \"color=s=64x64:r=30,geq=lum='{}+mod(N,200)':cb=128:"
        "cr=128\" -t 20 -c:v libx264 -qp 4 -g 60 -sc_threshold 0 -b_strategy 0 {} {}",
        kDarkest, options, path));
    ASSERT_EQ(ran.status, 0) << ran.output;
    demuxer_.emplace(path);
    coded_.set_codec(*track().codecpar);
    next_ = demuxer_->next();
    first_ = *time_of(next_->pts, track().time_base);
  }

  Time now() const { return Time(kMedia.segment() * index_); }

  // Plays takes up to that time, and decodes them as a mixer does. Gives a letter for each: Transcoded, the
  // Start of a run, or Following.
  std::string play_until(Duration until, Passage::Pictures pictures = kReady) {
    std::string letters;
    for (; now() < Time(until); ++index_) {
      receive_until(now() + kMedia.segment() + 100ms);
      const Duration from = first_ + Duration(1s) * kMedia.first_frame(index_) / 30 - 16ms;
      Take take{.sound = sound::Samples(sound::span_size(kMedia)),
                .passed = passage.take({kMedia, kMedia.frames_in(index_)}, from, pictures)};
      for (size_t k = 0; k < (take.passed ? take.passed->lead : kMedia.frames_in(index_)); ++k) {
        const auto luma = static_cast<uint8_t>(kDarkest + (kMedia.first_frame(index_) + k) % 200);
        take.pictures.emplace_back(h264::Picture::allocate(64, 64)).fill({luma, 128, 128});
      }
      letters += show(take);
    }
    return letters;
  }

  // Of the pictures of runs, those that are over a frame off their time.
  int out_of_step = 0;
  // When the oldest frame that has left was sent.
  Time oldest = kNever;
  std::string all_bytes;
  std::function<bool(Time)> is_damaged = [](Time /*sent*/) { return false; };
  std::function<void(AVPacket&)> change = [](AVPacket& /*packet*/) {};
  Passage passage;

 private:
  const AVStream& track() { return *demuxer_->first_track(AVMEDIA_TYPE_VIDEO); }

  void receive_until(Time until) {
    for (; next_; next_ = demuxer_->next()) {
      const Duration place = *time_of(next_->dts, track().time_base);
      const Time sent(place - first_);
      if (sent > until) return;
      change(*next_);
      passage.see(
          coded_.take(*next_, {place, time_of(next_->pts, track().time_base), sent}, is_damaged(sent)));
    }
  }

  char show(const Take& take) {
    const Bytes chunk = encoder_.encode(take, feed_size_for(kMedia));
    find_codec(kMedia)->check_chunk(kMedia, 0, chunk.view());
    if (!take.passed) return 'T';
    all_bytes += chunk.view();
    for (const auto& frame : take.passed->frames) oldest = std::min(oldest, frame->sent);
    const bool follows = link_of(kMedia, chunk.view()).follows;
    if (!follows) decoder_.emplace();
    auto number = static_cast<int>(kMedia.first_frame(index_));
    for (const h264::Decoded& shown : decoder_.value().decode(kMedia, chunk.view()))
      out_of_step +=
          std::abs(shown.picture.planes[0].row(8)[8] - kDarkest - number++ % 200) % 199 > 1 ? 1 : 0;
    EXPECT_EQ(number, kMedia.first_frame(index_ + 1));
    return follows ? 'F' : 'S';
  }

  TempFolder folder_;
  std::optional<Demuxer> demuxer_;
  av::Ptr<AVPacket> next_;
  Duration first_{};
  CodedFrames coded_;
  int64_t index_ = 0;
  ChunkEncoder encoder_{kMedia};
  std::optional<h264::StreamDecoder> decoder_;
};

using testing::MatchesRegex;

class Passable : public PassageTest,
                 public testing::WithParamInterface<std::pair<const char*, const char*>> {};

TEST_P(Passable, StreamsGoOnFromTheFirstKeyframeAfterThePermitWithoutAHitch) {
  film(GetParam().first, GetParam().second);
  EXPECT_EQ(play_until(3s), "TTTTTTTTTTTT");
  const Time permitted = now();
  passage.allow(kPermit, permitted);
  EXPECT_THAT(play_until(19s), MatchesRegex("T*S[SF]{20,}"));
  EXPECT_EQ(out_of_step, 0);
  EXPECT_GE(oldest, permitted);
  EXPECT_EQ(all_bytes.find("x264"), std::string::npos) << "a message of hers has left";
}

INSTANTIATE_TEST_SUITE_P(Passage, Passable,
                         testing::Values(std::pair("-bf 0", "film.flv"), std::pair("-bf 3 -g 67", "film.flv"),
                                         std::pair("-bf 7 -g 250", "film.flv"),
                                         std::pair("-bf 2 -g 1", "film.ts"),
                                         std::pair("-bf 2 -g 47 -slices 4 -aud 1", "film.ts")));

struct Hindered {
  const char* options;
  Hindrance hindrance;
};
class Unpassable : public PassageTest, public testing::WithParamInterface<Hindered> {};

TEST_P(Unpassable, StreamsAreTranscodedForTheirCause) {
  film(GetParam().options, "film.ts");
  passage.allow(kPermit, kLongAgo);
  EXPECT_EQ(play_until(19s), std::string(76, 'T'));
  EXPECT_EQ(passage.hindrance(), GetParam().hindrance);
}

INSTANTIATE_TEST_SUITE_P(
    Passage, Unpassable,
    testing::Values(
        Hindered{"-c:v mpeg2video -qp -1", Hindrance::codec},
        Hindered{"-vf scale=1920:64", Hindrance::format}, Hindered{"-pix_fmt yuv420p10le", Hindrance::format},
        Hindered{"-flags +ildct", Hindrance::format}, Hindered{"-vf fps=60", Hindrance::frame_rate},
        Hindered{"-vf scale=320:320,noise=alls=40:allf=t -preset ultrafast", Hindrance::bitrate},
        Hindered{"-g 300", Hindrance::long_groups}, Hindered{"-intra-refresh 1", Hindrance::long_groups},
        Hindered{"-bf 8", Hindrance::frame_order}, Hindered{"-bf 16", Hindrance::frame_order},
        Hindered{"-s 64x640 -slices 20", Hindrance::slices},
        Hindered{"-x264-params open-gop=1 -g 62", Hindrance::long_groups}));

TEST_F(PassageTest, FramesThatAreStampedInTheOrderOfDecodingAreTranscoded) {
  film("-bf 2");
  change = [](AVPacket& packet) { packet.pts = packet.dts; };
  passage.allow(kPermit, kLongAgo);
  EXPECT_EQ(play_until(10s), std::string(40, 'T'));
  EXPECT_EQ(passage.hindrance(), Hindrance::frame_order);
}

TEST_F(PassageTest, APictureThatMustBeFittedIsTranscoded) {
  film("");
  passage.allow(kPermit, kLongAgo);
  EXPECT_EQ(play_until(10s, {.ready = true}), std::string(40, 'T'));
  EXPECT_EQ(passage.hindrance(), Hindrance::picture);
}

TEST_F(PassageTest, AfterALossHerSoundGoesOnUntilThereArePicturesAndACleanGroupMustPass) {
  film("-bf 2");
  is_damaged = [](Time sent) { return sent > Time(5100ms) && sent < Time(5150ms); };
  passage.allow(kPermit, kLongAgo);
  play_until(4500ms);
  EXPECT_FALSE(passage.needs_pictures());
  EXPECT_EQ(play_until(5750ms, kNotReady), "FFFFF");
  EXPECT_TRUE(passage.needs_pictures());
  EXPECT_GT(std::exchange(out_of_step, 0), 10) << "the last whole picture stands";
  EXPECT_EQ(play_until(7750ms), "TTTTTTTT");
  EXPECT_EQ(passage.hindrance(), Hindrance::loss);
  EXPECT_THAT(play_until(10s), MatchesRegex("T?T?S[SF]+"));
  EXPECT_EQ(out_of_step, 0);
}

TEST_F(PassageTest, LongGroupsGoOnWithoutAHitchUntilThereArePictures) {
  film("-bf 2 -g 250");
  passage.allow(kPermit, kLongAgo);
  play_until(12s);
  passage.allow({kPermit.number, 2200}, now());
  EXPECT_EQ(play_until(13s, kNotReady), "FFFF");
  EXPECT_EQ(play_until(19s), std::string(24, 'T'));
  EXPECT_EQ(passage.hindrance(), Hindrance::long_groups);
  EXPECT_EQ(out_of_step, 0);
}

TEST_F(PassageTest, ARunBeginsThoughTheDecoderNeverCatchesUp) {
  film("-bf 2 -g 65");
  passage.allow(kPermit, kLongAgo);
  EXPECT_THAT(play_until(5s, kNotReady), MatchesRegex("T{8}SF+"));
  EXPECT_LT(out_of_step, 8);
}

TEST_F(PassageTest, UnderANewPermitNothingLeavesThatWasSentBeforeIt) {
  film("-bf 2");
  passage.allow(kPermit, kLongAgo);
  play_until(5750ms);
  // The keyframe of 6 s has come, and has yet to be shown.
  const Time permitted = now() + 300ms;
  passage.allow({2, 2200}, permitted);
  oldest = kNever;
  EXPECT_THAT(play_until(10s), MatchesRegex("T{8,}S[SF]+"));
  EXPECT_GE(oldest, permitted);
}

}  // namespace
}  // namespace duelcast::ingest
