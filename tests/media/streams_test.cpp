// Hosts' streams, whose chunks go on from earlier ones.
#include <fmt/format.h>

#include <random>
#include <thread>

#include "base/hash.h"
#include "common/media/h264/still.h"
#include "common/media/h264/stream_chunk.h"
#include "common/media/h264/test_picture.h"
#include "common/media/h264/test_stream.h"
#include "common/media/h264/units.h"
#include "common/media/sandbox/decoding.h"
#include "video.h"

namespace duelcast::h264 {
namespace {

constexpr Media kStreamed{.codec = CodecKind::h264};
// Keyframes fall within chunks and at their starts.
constexpr auto kLikeObs = "keyint=20:scenecut=0:bframes=3:b-adapt=0:crf=20";

TestStream stream_of(size_t count, const std::string& options, HostNumber host = 0,
                     Rect size = {0, 0, 96, 128}) {
  const auto picture = [&](size_t k) { return test_picture(size.width, size.height, host, k); };
  return {count, picture, kStreamed.fps, options};
}

// Empty for damage.
std::string pixels_at(decoding::HostStream& stream, const Tile& tile, Index index) {
  std::string pixels;
  try {
    for (const Picture& picture : decoding::pictures_of(kStreamed, tile, SIZE_MAX, stream, index))
      pixels += pixels_of(picture);
  } catch (const Refusal&) {
    return "";
  }
  return pixels;
}

std::string pixels_when_cold(const std::vector<Bytes>& chunks, Index index) {
  decoding::HostStream cold;
  return pixels_at(cold, tile_of_stream(kStreamed, chunks, index), index);
}

// A letter for each chunk: whether it shows its pictures, or is damaged.
std::string verdicts_on(const std::vector<Bytes>& chunks) {
  decoding::HostStream warm;
  std::string verdicts;
  for (Index index = 0; index < chunks.size(); ++index) {
    const std::string pixels = pixels_at(warm, tile_of_stream(kStreamed, chunks, index), index);
    EXPECT_TRUE(pixels == pixels_when_cold(chunks, index)) << index;
    verdicts += pixels.empty() ? 'x' : 'o';
  }
  return verdicts;
}

std::string frame_from(const Units& units) {
  std::string frame;
  for (const std::string_view unit : units) frame.append(kStartCode).append(unit);
  return frame;
}

// Each test runs in this process and then in decoders. There is no way back, so later tests have only those.
class Streams : public testing::TestWithParam<bool> {
 protected:
  Streams() {
    if (GetParam()) decoding::use_decoders(2);
  }
};
INSTANTIATE_TEST_SUITE_P(InDecoders, Streams, testing::Bool(), testing::PrintToStringParamName());

TEST_P(Streams, ShowWhatTheFfmpegProgramDoes) {
  for (const char* options : {kLikeObs, "keyint=7:bframes=0:slices=3", "bframes=7:b-adapt=0:ref=5:cabac=0"}) {
    const TestStream stream = stream_of(60, options, 0, {0, 0, 100, 122});
    const std::vector<Bytes> chunks = stream.chunks(kStreamed);
    std::string pixels;
    for (Index index = 0; index < chunks.size(); ++index) {
      EXPECT_NO_THROW(find_codec(kStreamed)->check_chunk(kStreamed, 0, chunks[index].view()));
      pixels += pixels_when_cold(chunks, index);
    }
    const std::string whole = fmt::format("{}", fmt::join(stream.frames, ""));
    EXPECT_TRUE(pixels == run_on_file(whole, "ffmpeg -v error -f h264 -i $FILE -f rawvideo -")) << options;
  }
}

TEST_P(Streams, GiveTheSameSegmentsFromAWarmMixerInAnyOrder) {
  const std::array hosts{stream_of(120, kLikeObs).chunks(kStreamed), stream_of(120, "", 1).chunks(kStreamed)};
  const Codec& codec = *find_codec(kStreamed);
  const auto backstage = codec.open_backstage();
  const Layout layout{kGridFocus, 0};
  for (const Index index : {5, 6, 4, 7, 1, 9, 2, 8, 0, 15, 3, 14, 10, 12, 11, 13, 15}) {
    Cut cut = cut_of(kStreamed, {{}, {}}, index);
    cut.effort = Effort::lean;
    for (Seat seat = 0; seat < 2; ++seat) cut.tiles[seat] = tile_of_stream(kStreamed, hosts[seat], index);
    if (index % 3 == 0) cut.tiles[1].state = TileState::held;
    const auto scene = codec.open_with(backstage, std::make_shared<Cut>(cut));
    std::vector<std::jthread> threads;
    for (const Scene::Chore& chore : scene->chores()) threads.emplace_back(chore.run);
    EXPECT_EQ(make_segment(*scene, cut, layout), mix_afresh(cut, layout)) << index;
    EXPECT_EQ(backstage->damaged_seats(), 0);
  }
}

TEST_P(Streams, KeepThePicturesThatAreStillRead) {
  const std::vector<Bytes> chunks = stream_of(120, kLikeObs).chunks(kStreamed);
  std::optional<decoding::HostStream> stream(std::in_place);
  const Clip kept = decoding::pictures_of(kStreamed, tile_of_stream(kStreamed, chunks, 1), 1, *stream, 1);
  const std::string before = pixels_of(kept[0]);
  for (Index index = 2; index < chunks.size(); ++index)
    pixels_at(*stream, tile_of_stream(kStreamed, chunks, index), index);
  stream.reset();
  verdicts_on(stream_of(60, kLikeObs, 1).chunks(kStreamed));
  EXPECT_TRUE(pixels_of(kept[0]) == before);
}

TEST_P(Streams, OnlyAColdMixerCatchesUp) {
  const std::vector<Bytes> chunks = stream_of(150, "keyint=250:scenecut=0").chunks(kStreamed);
  decoding::HostStream stream;
  std::string behind;
  // A player fetches old cuts between the live ones.
  for (const Index index : {12, 13, 11, 3, 14, 4, 15, 5, 19}) {
    const Tile tile = tile_of_stream(kStreamed, chunks, index);
    behind += stream.is_behind(kStreamed, tile, index) ? 'y' : 'n';
    EXPECT_TRUE(pixels_at(stream, tile, index) == pixels_when_cold(chunks, index));
  }
  EXPECT_EQ(behind, "ynnynnnny");
}

TEST_P(Streams, DamageLastsUntilTheNextKeyframeAndIsReported) {
  TestStream stream = stream_of(75, "keyint=30:scenecut=0:bframes=0");
  stream.frames[10].resize(stream.frames[10].size() / 2);
  const std::vector<Bytes> chunks = stream.chunks(kStreamed);
  EXPECT_EQ(verdicts_on(chunks), "oxxxoooooo");

  const auto backstage = find_codec(kStreamed)->open_backstage();
  for (const auto& [index, damaged] : {std::pair{0, 0}, {2, 2}, {4, 0}, {3, 0}}) {
    Cut cut = cut_of(kStreamed, {test_chunk(kStreamed, 0), {}}, index);
    cut.tiles[1] = tile_of_stream(kStreamed, chunks, index);
    make_segment(*find_codec(kStreamed)->open_with(backstage, std::make_shared<Cut>(cut)), cut,
                 {kGridFocus, 0});
    EXPECT_EQ(backstage->damaged_seats(), damaged) << index;
  }
}

TEST_P(Streams, AMissingFrameIsDamage) {
  TestStream stream = stream_of(45, "keyint=30:scenecut=0:bframes=0");
  stream.frames[10] = stream.frames[11];
  EXPECT_EQ(verdicts_on(stream.chunks(kStreamed)), "oxxxoo");
}

// A host who is blanked starts again with a keyframe.
TEST_P(Streams, NothingFromBeforeTheAnchorsKeyframeIsShown) {
  const TestStream stream = stream_of(30, "keyint=20:scenecut=0:bframes=0");
  std::vector<Bytes> chunks = stream.chunks(kStreamed);
  const StreamChunk last = read_stream_chunk(kStreamed, chunks[3].view());
  for (const auto& [back, verdicts] : {std::pair{9, "oooo"}, {10, "ooox"}}) {
    std::vector<Bytes> changed = chunks;
    changed[3] = make_stream_chunk(last.frames, {static_cast<uint64_t>(back)});
    EXPECT_EQ(verdicts_on(changed), verdicts);
  }
  // A mixer that has the earlier chunks at hand goes by the tile alone.
  decoding::HostStream warm;
  ASSERT_NE(pixels_at(warm, tile_of_stream(kStreamed, chunks, 0), 0), "");
  EXPECT_EQ(pixels_at(warm, {.state = TileState::live, .chunk = chunks[1]}, 1), "");
}

TEST_P(Streams, WhatOverlappingSlicesLeaveUnwrittenHoldsNoOtherPicture) {
  verdicts_on(stream_of(60, kLikeObs, 1).chunks(kStreamed));
  TestStream stream = stream_of(8, "slices=4:bframes=0");
  Units units = units_of(stream.frames[0]);
  units.back() = units[units.size() - 2];
  stream.frames[0] = frame_from(units);
  const std::string pixels = pixels_when_cold(stream.chunks(kStreamed), 0);
  ASSERT_NE(pixels, "");
  EXPECT_TRUE(pixels.substr(size_t{96} * 100, size_t{96} * 28) == std::string(size_t{96} * 28, 0));
}

TEST_P(Streams, MayChangeTheirSizeAtAKeyframe) {
  TestStream stream = stream_of(10, "bframes=0");
  for (const std::string& frame : stream_of(20, "bframes=0", 0, {0, 0, 1280, 720}).frames) {
    stream.order.push_back(stream.frames.size());
    stream.frames.push_back(frame);
  }
  const std::vector<Bytes> chunks = stream.chunks(kStreamed);
  EXPECT_EQ(verdicts_on(chunks), "oooo");
  EXPECT_EQ(pixels_when_cold(chunks, 1).size(), 8 * 1280 * 720 * 3 / 2);
}

TEST_P(Streams, HaveRoomForEveryShape) {
  for (const auto& [width, height] :
       {std::pair{720, 1280}, {722, 1276}, {770, 1196}, {898, 1026}, {1154, 798}}) {
    const auto chunks = stream_of(7, "", 0, {0, 0, width, height}).chunks(kStreamed);
    EXPECT_EQ(pixels_when_cold(chunks, 0).size(), 7 * width * height * 3 / 2);
  }
}

TEST_P(Streams, GiveAStillOfTheLastPicture) {
  const TestStream stream = stream_of(45, "keyint=250:qp=0:bframes=0");
  const Tile tile = tile_of_stream(kStreamed, stream.chunks(kStreamed), 5);
  const TestStream alone(
      7, [](size_t) { return test_picture(96, 128, 0, 44); }, 30, "qp=0");
  EXPECT_EQ(still_of(kStreamed, tile.chunk, tile.earlier), still_of(kStreamed, alone.chunks(kStreamed)[0]));
  EXPECT_THAT([&] { still_of(kStreamed, tile.chunk); }, is_refused(Code::malformed, "no keyframe"));
}

TEST(StreamSegments, AreBriskOnlyWhileMostHostsSendStreamsAndTheirChainsPlay) {
  const std::vector<Bytes> chunks = stream_of(60, kLikeObs).chunks(kStreamed);
  const Codec& codec = *find_codec(kStreamed);
  const Layout layout = Layout{kGridFocus, 0}.chain();
  std::string file(codec.init_segment(kStreamed, 0).view());
  Chain chain;
  for (Index index = 0; index < 4; ++index) {
    Cut cut = cut_of(kStreamed, std::vector(3, test_chunk(kStreamed, 0)), index);
    cut.effort = Effort::lean;
    for (int seat = 0; seat < (index % 3 == 0 ? 1 : 2); ++seat)
      cut.tiles[seat] = tile_of_stream(kStreamed, chunks, index);
    file += video_of(make_segment(*codec.open(std::make_shared<Cut>(cut)), cut, layout, &chain)).view();
  }
  const auto frames = [&](const std::string& options) {
    return run_on_file(file, "ffmpeg -v error -xerror " + options +
                                 " -i $FILE -vsync 0 -enc_time_base -1 -s 2x2 -pix_fmt gray -f rawvideo -")
               .size() /
           4;
  };
  EXPECT_EQ(frames(""), 30);
  EXPECT_EQ(frames("-skip_frame noref"), 30 - 4 - 3);
}

TEST(StreamChunks, ThatBreakARuleAreRefused) {
  const TestStream stream = stream_of(8, "bframes=0");
  const std::vector<std::string_view> frames(stream.frames.begin(), stream.frames.end());
  const auto checking = [](const Bytes& chunk, const Media& media = kStreamed) {
    return [=] { find_codec(media)->check_chunk(media, 0, chunk.view()); };
  };
  const auto is_bad = [](const char* words) { return is_refused(Code::bad_chunk, words); };
  const Bytes later = make_stream_chunk({frames[1]}, {8});
  EXPECT_NO_THROW(checking(later)());
  EXPECT_NO_THROW(checking(make_stream_chunk({}, {0}))());
  EXPECT_THAT(checking(later, {.codec = CodecKind::h264, .codec_version = 6}), is_bad("must start with"));
  EXPECT_THAT(checking(make_stream_chunk({frames[1]}, {9})), is_bad("the 8 before"));
  EXPECT_THAT(checking(make_stream_chunk(frames, {})), is_bad("show 1 to 16"));
  EXPECT_THAT(checking(make_stream_chunk(std::vector(25, frames[1]), {0})), is_bad("send 24 at most"));
  const std::string bare = frame_from(of_types(units_of(frames[0]), {kIdrUnit}));
  EXPECT_THAT(checking(make_stream_chunk({bare}, {0})), is_bad("must bring its SPS"));
  EXPECT_THAT(checking(stream_of(7, "interlaced=1").chunks(kStreamed)[0]), is_bad("progressive"));
  EXPECT_THAT(checking(stream_of(7, "", 0, {0, 0, 1920, 1080}).chunks(kStreamed)[0]), is_bad("1920x1080"));
  auto tracks = wire::decode<std::vector<Track>>(later);
  tracks[1].data = Bytes(wire::encode(Showing{{.follows = true, .has_key = true}, {0}}));
  EXPECT_THAT(checking(Bytes(wire::encode(tracks))), is_bad("is wrong"));
}

void harm_a_frame(TestStream& stream, std::mt19937_64& random) {
  const auto any = [&]() -> std::string& { return stream.frames[random() % stream.frames.size()]; };
  std::string& frame = any();
  Units units = units_of(frame);
  const std::string_view unit = units[random() % units.size()];
  const auto flip = [&](size_t within) {
    frame[unit.data() - frame.data() + random() % std::min(within, unit.size())] ^= 1 << random() % 8;
  };
  switch (unit.empty() ? 0 : random() % 8) {
    case 0:
      return frame.swap(any());
    case 1:
      return void(frame = std::string(any()));
    case 2:
      return frame.resize(unit.data() - frame.data() + 1 + random() % unit.size());
    case 3:
      units[random() % units.size()] = unit;
      return void(frame = frame_from(units));
    case 4:
      return void(any().insert(0, frame_from({unit})));
    case 5:
      return flip(SIZE_MAX);
    default:
      return flip(8);
  }
}

// What a wrong sender may do to a chunk's links.
void harm_a_chunk(std::vector<Bytes>& chunks, std::mt19937_64& random) {
  Bytes& chunk = chunks[random() % chunks.size()];
  auto tracks = wire::decode<std::vector<Track>>(chunk);
  auto showing = wire::decode<Showing>(tracks[1].data);
  const uint64_t harm = random() % 4;
  if (harm == 0) showing.link = {.follows = true, .has_key = !showing.link.has_key};
  if (harm == 1) showing.link = {.follows = !showing.link.follows, .has_key = true};
  if (harm == 2) showing.shown[0] = random() % 18;
  tracks[1].data = Bytes(wire::encode(showing));
  chunk = harm == 3 ? chunks[random() % chunks.size()] : Bytes(wire::encode(tracks));
}

// DAMAGED_STREAMS=100000 gives the full run, and --gtest_random_seed other streams.
TEST_P(Streams, WarmAndColdMixersAgreeOnDamagedOnes) {
  const char* asked = std::getenv("DAMAGED_STREAMS");
  std::mt19937_64 random(mix64(GTEST_FLAG_GET(random_seed), GetParam() ? 1 : 0));
  const Rect size{0, 0, 48, 64};
  const std::array whole{stream_of(45, "keyint=17:scenecut=0:bframes=3:b-adapt=0", 0, size),
                         stream_of(45, "keyint=15:scenecut=0:bframes=0:slices=4:cabac=0", 1, size),
                         stream_of(45, "keyint=11:scenecut=0:bframes=2:ref=4:weightp=2:slices=2", 2, size)};
  // It has had all the earlier streams too.
  decoding::HostStream warm;
  Index cut = 0;
  std::array<size_t, 2> verdicts{};
  size_t altered = 0;
  for (size_t trial = 0; trial < (asked != nullptr ? std::stoul(asked) : 300); ++trial) {
    TestStream stream = whole[trial % whole.size()];
    const std::vector<Bytes> unharmed = stream.chunks(kStreamed);
    std::vector<Bytes> chunks;
    try {
      for (uint64_t harms = 1 + random() % 2; harms > 0; --harms) harm_a_frame(stream, random);
      chunks = stream.chunks(kStreamed);
    } catch (const Refusal&) {
      --trial;
      continue;
    }
    if (random() % 8 == 0) harm_a_chunk(chunks, random);
    for (size_t k = 0; k < chunks.size(); ++k) {
      const std::string pixels = pixels_at(warm, tile_of_stream(kStreamed, chunks, k), ++cut);
      ASSERT_TRUE(pixels == pixels_when_cold(chunks, k)) << "trial " << trial << ", chunk " << k;
      ++verdicts[pixels.empty() ? 0 : 1];
      if (!pixels.empty() && chunks[k] != unharmed[k]) ++altered;
    }
  }
  fmt::print("{} chunks were damaged and {} shown, {} of them with harm\n", verdicts[0], verdicts[1],
             altered);
  EXPECT_GT(verdicts[0], verdicts[1] / 10);
  EXPECT_GT(altered, verdicts[1] / 100);
}

}  // namespace
}  // namespace duelcast::h264
