// The lean encoder by itself. h264_chains_test.cpp has it in a scene.
#include <libyuv/compare.h>

#include <random>

#include "common/media/h264/geometry.h"
#include "common/media/h264/lean/encoder.h"
#include "common/media/h264/scaler.h"
#include "common/media/h264/scene.h"
#include "decoders.h"
#include "video.h"

namespace duelcast::h264 {
namespace {

// The pictures of a host, and where they go.
struct Shot {
  Rect place;
  Clip clip;
};

// Feeds an encoder, and keeps its frames with what it expects decoders to show.
class Recording {
 public:
  explicit Recording(const Encoding& encoding) : encoding_(encoding), encoder_(encoding) {}
  Recording(Size size, int finest, bool chained) : Recording(encoding_at(size, finest, chained)) {}

  // Gives the bytes that it took.
  size_t add(const Picture& backdrop, const std::vector<Shot>& shots, size_t count, size_t bytes,
             bool brisk = false) {
    std::vector<lean::Motion> motions(shots.size());
    lean::SharedPanel panel;
    lean::Segment segment{.frames = count, .aim = bytes, .most = bytes, .panel = &panel, .brisk = brisk};
    for (size_t i = 0; i < shots.size(); ++i) {
      motions[i] = lean::find_motion(shots[i].clip, count);
      segment.windows.push_back({shots[i].place, &motions[i]});
    }
    segment.source = [&, canvas = backdrop.copy()](size_t k) {
      k > 0 ? keep_latest() : expected.resize(frames.size());
      for (const auto& [place, clip] : shots)
        scale_to_fill(clip[k * clip.size() / count], canvas.part(place));
      return canvas;
    };
    size_t taken = 0;
    for (const std::string& frame : encoder_.encode(segment)) taken += frames.emplace_back(frame).size();
    keep_latest();
    return taken;
  }

  // The last segment had so many frames.
  void take_back(size_t count) {
    encoder_.take_back();
    frames.resize(frames.size() - count);
  }

  void expect_both_decoders_to_agree() const {
    const Clip by_ffmpeg = decode_with_ffmpeg(parameter_sets(encoding_), frames);
    const Clip by_openh264 = decode_with_openh264(parameter_sets(encoding_), frames);
    ASSERT_EQ(by_ffmpeg.size(), expected.size());
    ASSERT_EQ(by_openh264.size(), expected.size());
    for (size_t k = 0; k < expected.size(); ++k) {
      ASSERT_TRUE(pixels_of(by_ffmpeg[k]) == pixels_of(by_openh264[k])) << "frame " << k;
      // The encoder has no picture of its own for those.
      ASSERT_TRUE(is_disposable(k) || pixels_of(by_ffmpeg[k]) == pixels_of(expected[k])) << "frame " << k;
    }
  }

  bool is_disposable(size_t k) const { return (frames[k].at(4) & 0x60) == 0; }
  Clip decoded() const { return decode_with_ffmpeg(parameter_sets(encoding_), frames); }

  std::vector<std::string> frames;
  Clip expected;

 private:
  static Encoding encoding_at(Size size, int finest, bool chained) {
    Encoding encoding = encoding_of(kVideo, size);
    encoding.finest = finest;
    encoding.chained = chained;
    return encoding;
  }

  void keep_latest() {
    expected.push_back(encoder_.latest().picture().part({0, 0, encoding_.width, encoding_.height}));
  }

  Encoding encoding_;
  lean::Encoder encoder_;
};

Picture filled(Size size, Colour colour) {
  Picture picture = Picture::allocate(picture_bounds(size).width, picture_bounds(size).height);
  picture.fill(colour);
  return picture;
}

// A camera of 160x160 that moves over blurred noise, by so many pixels a frame.
Clip pan(int grain, int across, int down, int frames, uint64_t seed) {
  const Picture scene = Picture::allocate(480, 480);
  stretch(noise(even(480 / grain), even(480 / grain), seed), scene);
  Clip clip;
  for (int k = 0; k < frames; ++k)
    clip.push_back(scene.part({even((3360 + k * across) % 320), even((3360 + k * down) % 320), 160, 160}));
  return clip;
}

class RandomScene {
 public:
  RandomScene(Size size, uint64_t seed) : size_(size), random_(seed) {}

  // Brisk segments and others then take turns at random.
  Recording record(bool partly_brisk) {
    Recording recording(size_, between(lean::kFinestQp, lean::kCoarsestQp), true);
    const Picture backdrop = filled(size_, kBlack);
    for (int segment = 0; segment < 3; ++segment) {
      for (int box = 0; box < 40; ++box) {
        const Picture part = backdrop.part(rect(box < 3 ? 1280 : 24));
        part.fill({byte(), byte(), byte()});
      }
      const size_t frames = between(1, 9);
      std::vector<Shot> shots(between(0, 4));
      for (Shot& shot : shots) {
        const int speed = between(0, 1) == 0 ? 3 : 40;
        const std::array drawn{between(1, 40), between(-speed, speed), between(-speed, speed),
                               between(1, frames)};
        shot = {rect(1280), pan(drawn[0], drawn[1], drawn[2], drawn[3], random_())};
      }
      const size_t bytes = size_t{2000} << between(0, 8);
      recording.add(backdrop, shots, frames, bytes, partly_brisk && between(0, 3) > 0);
    }
    return recording;
  }

 private:
  int between(int least, int most) { return least + static_cast<int>(random_() % (most - least + 1)); }
  uint8_t byte() { return between(0, 255); }

  // Many touch the picture's rim.
  Rect rect(int longest) {
    const Rect bounds = picture_bounds(size_);
    const int width = even(std::min(between(2, longest), bounds.width));
    const int height = even(std::min(between(2, longest), bounds.height));
    const auto start = [&](int room) { return even(std::clamp(between(-room / 2, room * 3 / 2), 0, room)); };
    return {start(bounds.width - width), start(bounds.height - height), width, height};
  }

  Size size_;
  std::mt19937_64 random_;
};

class LeanAtEverySize : public testing::TestWithParam<int> {};

// LEAN_SEEDS=1000 tries more.
TEST_P(LeanAtEverySize, DecodersShowExactlyWhatItExpectsAndItsBytesNeedNoSimd) {
  const char* asked = std::getenv("LEAN_SEEDS");
  for (int i = 0; i < (asked ? std::stoi(asked) : 2) && !HasFailure(); ++i) {
    const int seed = i * kSizes + GetParam();
    SCOPED_TRACE(seed);
    for (const bool brisk : {false, true}) {
      const Recording recording = RandomScene(GetParam(), seed).record(brisk);
      recording.expect_both_decoders_to_agree();
      if (i % 10 != 0) continue;
      const NoSimd plain;
      EXPECT_TRUE(RandomScene(GetParam(), seed).record(brisk).frames == recording.frames) << brisk;
    }
  }
}

INSTANTIATE_TEST_SUITE_P(H264, LeanAtEverySize, testing::Range<int>(0, kSizes));

TEST(Lean, EveryOtherBriskFrameIsDisposableButForANewSceneAndShowsItsOwnMoment) {
  constexpr Rect kPlace{0, 256, 160, 160};
  Clip clip = pan(8, 2, 4, 8, 1);
  std::ranges::copy(pan(8, 4, 2, 3, 2), clip.begin() + 5);
  Recording recording(0, 25, true);
  for (int segment = 0; segment < 2; ++segment)
    recording.add(filled(0, kBlack), {{kPlace, clip}}, 8, 30'000, true);
  recording.take_back(8);
  recording.add(filled(0, kBlack), {{kPlace, clip}}, 8, 30'000, true);
  recording.expect_both_decoders_to_agree();
  const Clip decoded = recording.decoded();
  std::string kinds;
  for (size_t k = 0; k < 8; ++k) {
    kinds += recording.is_disposable(k) ? 'd' : 'r';
    const Plane shown = decoded[k].part(kPlace).planes[0];
    const Plane filmed = clip[k].planes[0];
    EXPECT_GT(libyuv::CalcFramePsnr(shown.data, shown.stride, filmed.data, filmed.stride, 160, 160), 30) << k;
  }
  EXPECT_EQ(kinds, "rdrdrrrd");
}

Picture black_and_white_noise(Rect bounds, uint64_t seed) {
  Picture picture = noise(bounds.width, bounds.height, seed);
  for (uint8_t& pixel : std::span(picture.planes[0].data, bounds.width * bounds.height * 3 / 2))
    pixel = pixel < 128 ? 0 : 255;
  return picture;
}

// The harshest pictures come nearest to overflowing 16 bits, which FFmpeg's plain code does not imitate.
TEST(Lean, DecodersAgreeOnNoiseAtEveryQp) {
  constexpr Rect kPlace{0, 320, 288, 192};
  for (int qp = lean::kFinestQp; qp <= lean::kCoarsestQp; ++qp) {
    SCOPED_TRACE(qp);
    const auto record = [&] {
      Recording recording(0, qp, false);
      const Clip clip{black_and_white_noise(kPlace, qp), black_and_white_noise(kPlace, 99),
                      noise(288, 192, qp)};
      recording.add(black_and_white_noise(picture_bounds(0), qp), {{kPlace, clip}}, clip.size(), 1 << 24);
      return recording;
    };
    const Recording recording = record();
    const NoSimd plain;
    recording.expect_both_decoders_to_agree();
    EXPECT_TRUE(record().frames == recording.frames);
  }
}

// Stripes and checks put all their energy into a few levels, most of all when they are inverted.
TEST(Lean, DecodersAgreeOnStripesAtEveryQp) {
  constexpr Rect kPlace{0, 256, 256, 256};
  const auto stripes = [](Rect bounds, int inverted) {
    Picture picture = Picture::allocate(bounds.width, bounds.height);
    for (const auto& plane : picture.planes) {
      for (int y = 0; y < plane.height; ++y) {
        for (int x = 0; x < plane.width; ++x) {
          const auto bits = static_cast<unsigned>((x & x / 16 & 15) ^ (y & y / 16 & 15));
          plane.row(y)[x] = std::popcount(bits) % 2 == inverted ? 0 : 255;
        }
      }
    }
    return picture;
  };
  const Clip clip{stripes(kPlace, 0), stripes(kPlace, 1), stripes(kPlace, 0)};
  for (int qp = lean::kFinestQp; qp <= lean::kCoarsestQp; ++qp) {
    SCOPED_TRACE(qp);
    Recording recording(0, qp, false);
    recording.add(stripes(picture_bounds(0), 0), {{kPlace, clip}}, clip.size(), 1 << 24);
    recording.expect_both_decoders_to_agree();
    const NoSimd plain;
    recording.expect_both_decoders_to_agree();
  }
}

// A search found these blocks of black and white, in which the quantiser's errors add up at one pixel.
TEST(Lean, DecodersAgreeOnBlocksWhoseLevelsWouldOverflow) {
  for (const auto& [qp, pixels] :
       {std::pair<int, uint64_t>{50, 0x6b165aab77b7e3a5}, {51, 0x0cfd24ca9a2bffbb}}) {
    SCOPED_TRACE(qp);
    const Picture picture = filled(0, {0, 128, 128});
    for (int at = 0; at < 64; ++at)
      picture.planes[0].row(264 + at / 8)[136 + at % 8] = (pixels >> at & 1U) * 255;
    Recording recording(0, qp, false);
    recording.add(picture, {{picture.bounds(), {picture}}}, 2, 1 << 24);
    recording.expect_both_decoders_to_agree();
    const NoSimd plain;
    recording.expect_both_decoders_to_agree();
  }
}

TEST(Lean, DecodersAgreeOnAStillAndItsRepeat) {
  const Picture picture = filled(1, kBlack);
  picture.part({20, 600, 340, 40}).copy_from(noise(340, 40, 1));
  const Encoding encoding = encoding_of(kVideo, 1);
  const std::vector<std::string> frames = lean::encode_still(encoding, picture, 48);
  const Clip decoded = decode_with_ffmpeg(parameter_sets(encoding), frames);
  EXPECT_TRUE(pixels_of(decoded.at(0)) == pixels_of(decoded.at(1)));
  EXPECT_TRUE(pixels_of(decode_with_openh264(parameter_sets(encoding), frames).at(1)) ==
              pixels_of(decoded[0]));
}

TEST(Lean, ASegmentThatIsTakenBackLeavesNoTrace) {
  constexpr Rect kPlace{0, 96, 288, 416};
  const Picture backdrop = filled(0, kBlack);
  Recording recording(0, 25, true);
  recording.add(backdrop, {{kPlace, pan(8, 3, -5, 4, 1)}}, 4, 20'000);
  backdrop.part({16, 16, 32, 32}).fill(kWhite);
  for (const uint64_t seed : {2, 3, 4}) {
    if (seed > 2) recording.take_back(5);
    recording.add(backdrop, {{kPlace, pan(8, 3, -5, 5, seed)}}, 5, 20'000);
  }
  recording.expect_both_decoders_to_agree();
  EXPECT_GT(recording.expected.back().planes[0].row(32)[32], 180);
}

TEST(Lean, NeedsNoPanel) {
  Recording recording({.width = 288, .height = 512});
  recording.add(filled(0, kBlack), {{picture_bounds(0), pan(8, 3, -5, 4, 1)}}, 4, 20'000);
  recording.expect_both_decoders_to_agree();
}

TEST(Lean, KeepsItsCapThroughASuddenChangeOfSceneAndFreezesNoFrame) {
  constexpr Rect kPlace{0, 96, 288, 416};
  for (const size_t frames : {7, 15, 30}) {
    for (size_t change = 1; change < frames; change += 3) {
      Clip clip = pan(30, 0, 0, change, 1);
      for (const Picture& picture : pan(12, 4, 2, frames - change, 2)) clip.push_back(picture);
      Recording recording(0, 25, false);
      const size_t cap = frames * 1000;
      const size_t taken = recording.add(filled(0, kBlack), {{kPlace, clip}}, frames, cap);
      EXPECT_LE(taken, cap);
      EXPECT_GT(taken, (frames - change) * 400);
      const auto last_rows = [&](size_t k) {
        return pixels_of(recording.expected[k].part({0, 480, 288, 32}));
      };
      for (size_t k = change; k < frames; ++k)
        EXPECT_TRUE(last_rows(k) != last_rows(k - 1)) << k << " of " << frames << ", changed at " << change;
    }
  }
}

TEST(Lean, AChainShowsTheSmallestChangeOfItsTextAndPaysNothingForTheRest) {
  const Picture backdrop = filled(0, kBlack);
  backdrop.part({0, 0, 128, 32}).copy_from(noise(128, 32, 1));
  Recording recording(0, 34, true);
  EXPECT_GT(recording.add(backdrop, {}, 2, 100'000), 1000);
  backdrop.part({200, 20, 2, 2}).fill(kWhite);
  EXPECT_LT(recording.add(backdrop, {}, 2, 100'000), 100);
  EXPECT_GT(recording.expected[2].planes[0].row(20)[200], 180);
}

TEST(Lean, FindsAHostsMotionToAFractionOfAPixel) {
  Clip clip;
  for (const Picture& picture : pan(16, 10, -2, 3, 1)) clip.push_back(halved(halved(picture)));
  const lean::Motion motion = lean::find_motion(clip, 3);
  // The middle one of nine blocks.
  for (const lean::Vector vector : std::span(motion.vectors).subspan(4 * 3, 3)) {
    EXPECT_NEAR(vector.x, 40, 3);
    EXPECT_NEAR(vector.y, -8, 3);
  }
}

TEST(Lean, ALayoutsBytesDoNotDependOnThoseThatShareItsPanelAndItsMotion) {
  Cut cut = video_battle(kSlowVideo, 4);
  cut.effort = Effort::lean;
  const auto scene = find_codec(cut.media)->open(std::make_shared<Cut>(cut));
  for (const Layout layout :
       {Layout{0, 1}, Layout{seat_focus(1), 1}, Layout{seat_focus(2), 1}, Layout{0, 0}, Layout{0, 5}})
    EXPECT_TRUE(make_segment(*scene, cut, layout) == mix_afresh(cut, layout)) << to_string(layout);
}

}  // namespace
}  // namespace duelcast::h264
