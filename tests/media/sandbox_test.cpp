// Hosts' chunks in decoders, which are children of this program.
#include <fmt/format.h>

#include <csignal>
#include <thread>

#include "common/media/h264/chunk.h"
#include "common/media/h264/ffmpeg.h"
#include "common/media/h264/golden.h"
#include "common/media/h264/still.h"
#include "common/media/h264/test_picture.h"
#include "common/media/h264/test_stream.h"
#include "common/media/sandbox/decoder.h"
#include "common/media/sandbox/decoding.h"
#include "common/media/sandbox/desk.h"
#include "common/media/tracks.h"
#include "support/system.h"
#include "video.h"

namespace duelcast::h264 {
namespace {

constexpr std::string_view kPoison = "a bug in FFmpeg";
constexpr std::string_view kEndless = "an endless loop in FFmpeg";

[[gnu::constructor]] void serve_if_a_decoder(int count, char** arguments) {
  if (count == 2 && std::string_view(arguments[1]) == decoding::kCommand) decoding::run_decoder();
}

Bytes poisoned(const Bytes& chunk, std::string_view poison = kPoison) {
  auto frames = wire::decode<std::vector<std::string>>(video_track(chunk.view()));
  frames.back() += poison;
  return video_chunk(wire::encode(frames));
}

// The poison is in its second chunk, and the next keyframe in the fifth.
std::vector<Bytes> poisoned_stream(std::string_view poison) {
  const auto picture = [](size_t k) { return test_picture(64, 64, 0, k); };
  TestStream stream(18, picture, kSlowVideo.fps, "keyint=12:scenecut=0:bframes=0");
  stream.frames[4] += poison;
  return stream.chunks(kSlowVideo);
}

std::string last_picture(decoding::HostStream& stream, const std::vector<Bytes>& chunks, Index index) {
  return pixels_of(
      decoding::pictures_of(kSlowVideo, tile_of_stream(kSlowVideo, chunks, index), 3, stream, index).back());
}

// Decoders have the depth 1, and their workers 2.
void signal_descendants(int depth, int signal) {
  std::string ids = std::to_string(getpid());
  for (; depth > 0; --depth) ids = test::shell(fmt::format("pgrep -d, -x decode -P {}", ids)).output;
  std::istringstream list(ids);
  for (pid_t id = 0; list >> id; list.ignore()) ASSERT_EQ(kill(id, signal), 0);
  ASSERT_NE(ids, "");
}

const Layout kSmallGrid{kGridFocus, 0};

TEST(Sandbox, GivesTheSameBytesEvenIfDecodersDieOfSomethingElse) {
  Cut cut = video_battle(kSlowVideo, 2);
  cut.tiles[1].state = TileState::held;
  const Bytes segment = mix_afresh(cut, kSmallGrid);
  const Bytes still = still_of(cut.media, cut.tiles[0].chunk);
  decoding::use_decoders(1);
  EXPECT_EQ(find_difference(), std::nullopt);
  EXPECT_EQ(still_of(cut.media, cut.tiles[0].chunk), still);
  for (const auto& [depth, signal] : {std::pair{2, SIGSEGV}, {2, SIGKILL}, {1, SIGKILL}}) {
    signal_descendants(depth, signal);
    EXPECT_EQ(mix_afresh(cut, kSmallGrid), segment) << depth << " " << signal;
  }
}

TEST(Sandbox, MakesTheSegmentThoughADecoderWasKilledAfterItsWorker) {
  decoding::use_decoders(1);
  const Cut cut = video_battle(kSlowVideo, 2);
  const Bytes segment = mix_afresh(cut, kSmallGrid);
  for (const int depth : {2, 1}) {
    signal_descendants(depth, SIGKILL);
    std::this_thread::sleep_for(100ms);
  }
  EXPECT_EQ(mix_afresh(cut, kSmallGrid), segment);
}

TEST(Sandbox, AChunkThatCrashesItsDecoderCostsOnlyItsTile) {
  decoding::use_decoders(1);
  Cut cut = video_battle(kSlowVideo, 2);
  const Bytes whole = mix_afresh(cut, kSmallGrid);
  const Bytes sound = std::exchange(cut.tiles[0].chunk, video_chunk("damaged"));
  const Bytes without_her = mix_afresh(cut, kSmallGrid);
  ASSERT_NE(whole, without_her);
  cut.tiles[0].chunk = poisoned(sound);
  for (int count = 0; count < 3; ++count) EXPECT_EQ(mix_afresh(cut, kSmallGrid), without_her);
  EXPECT_THAT([&] { still_of(cut.media, cut.tiles[0].chunk); }, is_refused(Code::malformed, "crashes"));
  cut.tiles[0].chunk = sound;
  EXPECT_EQ(mix_afresh(cut, kSmallGrid), whole);
}

TEST(Sandbox, AStreamGoesOnThoughItsDecoderDiesOrIsStopped) {
  decoding::use_decoders(1);
  const auto chunks = poisoned_stream("");
  decoding::HostStream warm;
  Index index = 0;
  for (const auto& [depth, signal] :
       {std::pair{2, SIGSEGV}, {2, SIGSTOP}, {2, SIGKILL}, {1, SIGKILL}, {1, 0}}) {
    decoding::HostStream cold;
    const std::string pixels = last_picture(warm, chunks, index);
    EXPECT_TRUE(pixels == last_picture(cold, chunks, index++)) << depth << " " << signal;
    signal_descendants(depth, signal);
  }
}

// The stream of `poisoned_stream` fails as that matcher says, and only until its next keyframe.
void expect_failure(std::string_view poison, decoding::HostStream& warm, const auto& failure) {
  const auto chunks = poisoned_stream(poison);
  for (Index index = 0; index < chunks.size(); ++index) {
    if (index >= 1 && index < 4) {
      EXPECT_THAT([&] { last_picture(warm, chunks, index); }, failure);
    } else {
      decoding::HostStream cold;
      EXPECT_TRUE(last_picture(warm, chunks, index) == last_picture(cold, poisoned_stream(""), index));
    }
  }
}

TEST(Sandbox, AFrameThatCrashesItsDecoderIsDamageUntilTheNextKeyframe) {
  decoding::use_decoders(1);
  decoding::HostStream warm;
  expect_failure(kPoison, warm, is_refused(Code::malformed, "the decoder"));
  EXPECT_EQ(warm.pace().slow_at(), 0);
}

TEST(Sandbox, AFrameThatHangsItsDecoderGivesNothingUntilTheNextKeyframeAndIsReported) {
  decoding::use_decoders(1);
  decoding::HostStream warm;
  expect_failure(kEndless, warm, testing::Throws<decoding::TooSlow>());
  EXPECT_EQ(warm.pace().slow_at(), 1);
}

// A faster mixer would show her.
TEST(Sandbox, AChunkThatRunsOutOfTimeGivesNoSegment) {
  decoding::use_decoders(1);
  Cut cut = video_battle(kSlowVideo, 2);
  cut.tiles[0].chunk = poisoned(cut.tiles[0].chunk, kEndless);
  EXPECT_THROW(mix_afresh(cut, kSmallGrid), std::runtime_error);
}

TEST(Pace, BlamesOnlyChunksThatKeepTakingLongerThanTheyLast) {
  const Media media{.segment_ms = 250};
  decoding::Pace pace;
  for (Index index = 1; index < 100; ++index)
    pace.note(index, index % 4 == 0 ? 600ms : 100ms, media.segment());
  EXPECT_EQ(pace.slow_at(), 0);
  for (Index index = 100; index < 110; ++index) pace.note(index, 300ms, media.segment());
  EXPECT_EQ(pace.slow_at(), 109);
  pace.note(110, 240ms, media.segment());
  EXPECT_EQ(pace.slow_at(), 109);
}

// Two hosts whose chunks each take two thirds of their time fill one thread, and are no burden to eight.
TEST(Pace, BlamesChunksFarDearerThanTheyLookOnlyOnABusyMixer) {
  const auto chunks = poisoned_stream("");
  const Tile tile = tile_of_stream(kSlowVideo, chunks, 0);
  for (const size_t threads : {1, 64}) {
    decoding::use_decoders(1, threads);
    std::array<decoding::HostStream, 3> seats;
    for (Index index = 1; index <= 8; ++index) {
      for (const size_t seat : {0, 1})
        seats[seat].note_cost(kSlowVideo, tile, index, kSlowVideo.segment() * 2 / 3);
      seats[2].note_cost(kSlowVideo, tile, index, kSlowVideo.segment() / 10);
    }
    EXPECT_EQ(seats[0].pace().slow_at(), threads == 1 ? 8 : 0);
    EXPECT_EQ(seats[2].pace().slow_at(), 0);
  }
}

TEST(Pace, TheDecodersLoadIsWhatTheyHaveLatelyTakenOfACore) {
  decoding::DecodingLoad load;
  Time now{};
  for (int job = 0; job < 1000; ++job) load.add(now += 10ms, 7ms);
  EXPECT_NEAR(load.add(now, 0s), 0.7, 0.01);
  EXPECT_LT(load.add(now + 5s, 0s), 0.01);
}

// Edges read headers without FFmpeg.
TEST(Sandbox, AChunkThatDecodesPassesAnEdgeWhicheverBitOfItsHeadersIsFlipped) {
  const auto frames =
      wire::decode<std::vector<std::string>>(video_track(test_chunk(kSlowVideo, 0, 40, 36).view()));
  for (size_t bit = 0; bit < size_t{8} * 64; ++bit) {
    auto changed = frames;
    changed[0][bit / 8] ^= 1 << bit % 8;
    const Bytes chunk = video_chunk(wire::encode(changed));
    const size_t pixels = pixels_in(chunk.view());
    try {
      decode_chunk(kSlowVideo, chunk.view(), 1, true, [](const Picture& /*picture*/) {});
    } catch (const Refusal&) {
      continue;
    }
    EXPECT_GT(pixels, 0) << bit;
    EXPECT_NO_THROW(find_codec(kSlowVideo)->check_chunk(kSlowVideo, 0, chunk.view())) << bit;
  }
}

}  // namespace

// The linker puts the second in place of FFmpeg's function.
int real_send_packet(AVCodecContext* decoder, const AVPacket* packet) asm("__real_avcodec_send_packet");
int crashing_send_packet(AVCodecContext* decoder, const AVPacket* packet) asm("__wrap_avcodec_send_packet");

int crashing_send_packet(AVCodecContext* decoder, const AVPacket* packet) {
  const auto ends_with = [&](std::string_view poison) {
    return packet != nullptr &&
           std::string_view(reinterpret_cast<const char*>(packet->data), packet->size).ends_with(poison);
  };
  if (ends_with(kPoison)) std::abort();
  for (const volatile bool endless = ends_with(kEndless); endless;) {
  }
  return real_send_packet(decoder, packet);
}

}  // namespace duelcast::h264
