#include "ingest/media/chunk_encoder.h"

#include <gmock/gmock.h>

#include <cmath>
#include <random>

#include "common/media/codec.h"
#include "common/media/feed_size.h"
#include "common/media/h264/chunk.h"
#include "common/media/h264/test_picture.h"
#include "common/media/tracks.h"

namespace duelcast::ingest {
namespace {

constexpr Media kMedia{.codec = CodecKind::h264};

Take take_of(Index index, int width, bool noisy) {
  Take take{.sound = sound::Samples(sound::span_size(kMedia))};
  std::mt19937 random(index);
  for (size_t k = 0; k < 15; ++k) {
    const h264::Plane luma =
        take.pictures.emplace_back(h264::test_picture(width, 640, 0, 15 * index + k)).planes[0];
    for (int y = 0; noisy && y < luma.height; ++y) std::generate_n(luma.row(y), luma.width, random);
  }
  return take;
}

double mean_error(const h264::Plane& a, const h264::Plane& b) {
  double sum = 0;
  for (int y = 0; y < a.height; ++y) {
    for (int x = 0; x < a.width; ++x) sum += std::abs(a.row(y)[x] - b.row(y)[x]);
  }
  return sum / (a.width * a.height);
}

TEST(ChunkEncoder, EachChunkStandsAloneAndThePictureIsFineAgainSoonAfterNoise) {
  ChunkEncoder encoder(kMedia);
  for (Index index = 0; index < 12; ++index) {
    const Take take = take_of(index, index < 2 ? 288 : 360, index == 4 || index == 5);
    const Bytes chunk = encoder.encode(take, feed_size_for(kMedia));
    ASSERT_NO_THROW(find_codec(kMedia)->check_chunk(kMedia, 0, chunk.view())) << index;
    size_t k = 0;
    h264::decode_chunk(kMedia, chunk.view(), 15, false, [&](const h264::Picture& picture) {
      const double error = mean_error(picture.planes[0], take.pictures[k++].planes[0]);
      EXPECT_TRUE((index >= 4 && index < 8) || error < 1) << index << " " << error;
    });
    EXPECT_EQ(k, 15);
  }
}

TEST(ChunkEncoder, GivesEachSpanItsSoundWhetherOrNotItGoesOnFromTheLast) {
  ChunkEncoder encoder(kMedia);
  Take take = take_of(0, 16, false);
  for (const Index index : {0, 1, 2, 3, 4, 9, 10, 10}) {
    const int64_t first = sound::first_sample(kMedia, index);
    for (int64_t k = 0; k < std::ssize(take.sound); ++k) {
      const auto time = static_cast<double>(first + k) / sound::kSampleRate;
      take.sound[k] = static_cast<int16_t>(8000 * std::sin(time * (2000 + 100 * time)));
    }
    const Bytes chunk = encoder.encode(take, feed_size_for(kMedia));
    const sound::Samples heard =
        sound::decode_host_track(kMedia, *find_track(chunk.view(), TrackKind::sound));
    int worst = 0;
    // A fresh decoder has settled by then, and the last samples lead into silence.
    for (size_t k = sound::kLeadIn * 3 / 4; k < heard.size() - 2 * sound::kSamplesPerMs; ++k)
      worst = std::max(worst, std::abs(heard[k] - take.sound[k]));
    EXPECT_LT(worst, 800) << index;
  }
}

TEST(ChunkEncoder, ShrinksNoiseThatIsTooLargeAtEveryQuantiser) {
  Take take = take_of(0, 1280, false);
  take.pictures.resize(kMedia.frames_in(0));
  std::mt19937 random(take.pictures.size());
  for (const h264::Picture& picture : take.pictures) {
    for (const h264::Plane& plane : picture.planes) {
      for (int y = 0; y < plane.height; ++y)
        std::generate_n(plane.row(y), plane.width, [&] { return random() % 2 * 255; });
    }
  }
  const Bytes chunk = ChunkEncoder(kMedia).encode(take, feed_size_for(kMedia));
  EXPECT_LE(chunk.size(), kMedia.max_chunk_bytes());
  EXPECT_NO_THROW(find_codec(kMedia)->check_chunk(kMedia, 0, chunk.view()));
}

}  // namespace
}  // namespace duelcast::ingest
