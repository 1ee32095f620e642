// Judged from the samples that the ffmpeg program decodes.
#include <cmath>
#include <numbers>

#include "base/hash.h"
#include "common/media/h264/chunk.h"
#include "common/media/h264/cmaf.h"
#include "common/media/h264/test_picture.h"
#include "common/media/sound/host_track.h"
#include "common/media/sound/mix.h"
#include "common/media/tracks.h"
#include "video.h"

namespace duelcast::sound {
namespace {

using Wave = std::function<double(int64_t sample)>;
constexpr Index kFirst = 1001;
constexpr Index kCount = 8;

Wave tone(double hz, double level = 6000) {
  return [=](int64_t at) {
    return level * std::sin(2 * std::numbers::pi * hz * static_cast<double>(at) / kSampleRate);
  };
}

Cut cut_with(const Media& media, Index index, const std::vector<Wave>& hosts) {
  std::vector<Bytes> chunks;
  for (const Wave& wave : hosts) {
    Samples span(span_size(media));
    for (int64_t at = 0; at < std::ssize(span); ++at)
      span[at] = static_cast<int16_t>(wave(first_sample(media, index) - kLeadIn + at));
    chunks.push_back(h264::make_chunk(media, {h264::test_picture(64, 64, 0, 0)}, span));
  }
  return cut_of(media, chunks, index);
}

Bytes sound_of(const Cut& cut, Layout layout) {
  return wire::decode<Segment>(mix_afresh(cut, layout).slice(1)).tracks.at(1).data;
}

// Each segment comes from a fresh mixer, and in another layout. It leaves out the first frame, which a
// decoder only fades in.
struct Heard {
  Heard(
      const Media& media, const std::vector<Wave>& hosts,
      const std::function<void(Cut&)>& change = [](Cut&) {})
      : first((first_frame(media, kFirst) + 1) * kFrameSamples) {
    std::string file = h264::cmaf_sound_init();
    for (Index index = kFirst; index < kFirst + kCount; ++index) {
      Cut cut = cut_with(media, index, hosts);
      change(cut);
      file += sound_of(cut, {static_cast<Focus>(index % 3), 0}).view();
    }
    EXPECT_EQ(
        std::stoll(h264::run_on_file(file, "ffprobe -v error -show_entries packet=pts -of csv=p=0 $FILE")),
        first - kFrameSamples);
    const std::string raw = h264::run_on_file(file, "ffmpeg -v error -xerror -i $FILE -f s16le -");
    samples.resize(raw.size() / 2 - kFrameSamples);
    std::memcpy(samples.data(), raw.data() + 2 * kFrameSamples, 2 * samples.size());
    EXPECT_EQ(first + std::ssize(samples), first_frame(media, kFirst + kCount) * kFrameSamples);
  }

  // The largest departure from a wave, on the battle's timeline.
  double error(const Wave& wave, int64_t from = 0, int64_t to = INT64_MAX) const {
    double worst = 0;
    for (int64_t at = std::max(from, first); at < std::min(to, first + std::ssize(samples)); ++at)
      worst = std::max(worst, std::abs(samples[at - first] - wave(at)));
    return worst;
  }
  // A click is a sharp bend.
  int sharpest_bend() const {
    int sharpest = 0;
    for (size_t at = 2; at < samples.size(); ++at)
      sharpest = std::max(sharpest, std::abs(samples[at] - 2 * samples[at - 1] + samples[at - 2]));
    return sharpest;
  }

  int64_t first;
  Samples samples;
};

TEST(Sound, TheHostsAreSummedOnTheTimelineWithNoSeam) {
  const Wave low = tone(223);
  const Wave high = tone(587);
  for (const uint16_t segment_ms : {250, 333, 500, 1000}) {
    const Heard heard({.codec = CodecKind::h264, .segment_ms = segment_ms, .fps = 4}, {low, high});
    EXPECT_LT(heard.error([&](int64_t at) { return low(at) + high(at); }), 900) << segment_ms;
    EXPECT_LT(heard.sharpest_bend(), 200) << segment_ms;
  }
}

TEST(Sound, AHostWhoIsMutedLateOrDamagedFadesWithoutAClick) {
  const std::function<void(Tile&)> causes[] = {
      [](Tile& tile) { tile.muted = true; }, [](Tile& tile) { tile.state = TileState::held; },
      [](Tile& tile) { tile.chunk = tile.chunk.slice(0, tile.chunk.size() - 9); }};
  const Media media = h264::kSlowVideo;
  for (const auto& cause : causes) {
    const Heard heard(media, {tone(223), tone(587)}, [&](Cut& cut) {
      if (cut.header.index % 4 >= 2) cause(cut.tiles[1]);
    });
    EXPECT_LT(heard.error(tone(223), first_sample(media, 1002) + kFrameSamples,
                          first_sample(media, 1004) - kFrameSamples),
              600);
    EXPECT_GT(heard.error(tone(223), first_sample(media, 1004), first_sample(media, 1005)), 5000);
    EXPECT_LT(heard.sharpest_bend(), 300);
  }
}

TEST(Sound, LoudHostsAreTurnedDownWithoutDistortionOrASeam) {
  const Wave low = tone(310, 23'000);
  const Wave high = tone(730, 23'000);
  for (const uint16_t segment_ms : {250, 333, 500}) {
    const Heard heard({.codec = CodecKind::h264, .segment_ms = segment_ms, .fps = 4}, {low, high});
    EXPECT_LT(heard.error([&](int64_t at) { return (low(at) + high(at)) * 24'576 / 46'000; }), 1800)
        << segment_ms;
  }
}

TEST(Sound, SixLoudHostsBendTheMixAndDoNotWrapIt) {
  const Heard heard(h264::kSlowVideo, std::vector(6, tone(223, 30'000)));
  for (int64_t at = 0; at < std::ssize(heard.samples); ++at) {
    const double wave = tone(223, 1)(heard.first + at);
    ASSERT_TRUE(std::abs(wave) < 0.5 || heard.samples[at] * std::copysign(1, wave) > 8000) << at;
  }
}

TEST(Sound, EveryLayoutHasTheSameBytesWithAndWithoutSimd) {
  const Wave hiss = [](int64_t at) {
    return static_cast<int16_t>(mix64(1, at)) / (at % 9000 < 900 ? 2 : 40);
  };
  for (Index index = 0; index < 10; ++index) {
    const Cut cut = cut_with(h264::kSlowVideo, index, {hiss, tone(300)});
    const Bytes sound = sound_of(cut, {seat_focus(1), 5});
    const h264::NoSimd plain;
    EXPECT_TRUE(sound_of(cut, {kGridFocus, 0}) == sound);
  }
}

TEST(Sound, ATrackThatBreaksTheFormatIsRefusedWithItsCause) {
  const auto checking = [](uint64_t start, const std::vector<std::string>& packets) {
    return [=] {
      auto tracks = wire::decode<std::vector<Track>>(h264::test_chunk(h264::kVideo, 0, 64, 64));
      tracks.push_back({TrackKind::sound, Bytes(wire::encode(start, packets))});
      find_codec(h264::kVideo)->check_chunk(h264::kVideo, 0, wire::encode(tracks));
    };
  };
  EXPECT_NO_THROW(checking(0, {})());
  EXPECT_THAT(checking(0, {""}), is_refused(Code::bad_chunk, "Opus packets"));
  EXPECT_THAT(checking(0, std::vector<std::string>(100, "\xf8")), is_refused(Code::bad_chunk, "too long"));
  EXPECT_THAT(checking(UINT64_MAX, {}), is_refused(Code::bad_chunk, "too long"));
}

}  // namespace
}  // namespace duelcast::sound
