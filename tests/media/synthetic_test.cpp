#include "common/media/synthetic/frames.h"
#include "common/media/tracks.h"
#include "contracts/protocol/frame.h"
#include "cuts.h"
#include "support/known_bug.h"

namespace duelcast::synthetic {
namespace {

Media thin(uint16_t segment_ms = 500) {
  return {.segment_ms = segment_ms,
          .fps = 8,
          .rung_bits_per_s = {10'000, 15'000, 20'000, 40'000},
          .mix_cpu_us = 0};
}

Cut battle(const Media& media, size_t hosts, Index index = 7) {
  std::vector<Bytes> chunks;
  chunks.reserve(hosts);
  for (size_t host = 0; host < hosts; ++host) {
    chunks.push_back(make_chunk(media, host, 1000 * host, media.frames_in(index), 1).chunk);
  }
  return cut_of(media, chunks, index);
}

// The payloads are left out.
std::vector<MixedFrame> frames_of(const Cut& cut, Layout layout) {
  std::vector<MixedFrame> frames;
  verify_mixed_track(cut.media, layout, cut.header, video_of(mix_afresh(cut, layout)).view(),
                     [&](const MixedFrame& frame) {
                       frames.push_back({frame.layout, frame.tiles});
                     });
  return frames;
}

size_t framed_size(const Bytes& segment) {
  return segment.size() + protocol::frame_header_size(segment.size());
}

Bytes with_flipped_bit(const Bytes& bytes, size_t at) {
  std::string damaged(bytes.view());
  damaged[at] ^= 1;
  return Bytes(damaged);
}

TEST(Synthetic, TheBigTileComesFirstAndQuotesItsHostsFrames) {
  const Media media{.segment_ms = 500};
  const auto frames = frames_of(battle(media, 3), {seat_focus(2), 1});
  const HostChunk sent = make_chunk(media, 2, 2000, 15, 1);
  ASSERT_EQ(frames.size(), 15);
  for (uint32_t k = 0; k < frames.size(); ++k) {
    EXPECT_EQ(frames[k].tiles[0], (MixedTile{2, 2, TileState::live, 2000 + k, sent.checksums[k], 200}));
    EXPECT_EQ(frames[k].tiles[1].host, 0);
  }
}

TEST(Synthetic, FollowingTheLeadShowsTheBestHostOfTheBestTeam) {
  Cut cut = battle(thin(), 4);
  cut.teams = {{"Odd", 0b1010}, {"Even", 0b0101}};
  cut.header.counts = {40, 29, 0, 30};
  const int big = frames_of(cut, {kLeaderFocus, 1}).at(0).tiles[0].host;
  EXPECT_KNOWN_BUG(EXPECT_EQ(big, 3), "big");
}

TEST(Synthetic, TilesShowHeldBlankedDamagedAndEmptySeats) {
  Cut cut = battle(thin(), 4);
  cut.tiles[0].state = TileState::held;
  cut.tiles[1].state = TileState::blanked;
  cut.tiles[2].chunk = with_flipped_bit(cut.tiles[2].chunk, 900);
  cut.tiles[3].chunk = make_chunk(cut.media, 3, 50, 2, 1).chunk;
  const auto frames = frames_of(cut, {seat_focus(5), 0});
  for (size_t k = 0; k < frames.size(); ++k) {
    const auto& tiles = frames[k].tiles;
    EXPECT_EQ(tiles[0], (MixedTile{.seat = 5}));
    EXPECT_EQ(tiles[1].state, TileState::held);
    EXPECT_EQ(tiles[1].frame_number, 3);
    EXPECT_EQ(tiles[2].state, TileState::blanked);
    EXPECT_EQ(tiles[3].state, TileState::placeholder);
    EXPECT_EQ(tiles[4].frame_number, 50 + k / 2);
  }
}

TEST(Synthetic, EveryLayoutFillsItsBudgetExactly) {
  for (const Media& media : {Media{.mix_cpu_us = 0}, thin(250), thin(500), thin(1000)}) {
    Cut cut = battle(media, 6);
    cut.header.counts.assign(6, 30'000'000'000);
    for (Focus focus = 0; focus < kFocuses; ++focus) {
      for (Size size = 0; size < kSizes; ++size) {
        EXPECT_EQ(framed_size(mix_afresh(cut, {focus, size})), media.segment_budget(size % kRungs));
        EXPECT_EQ(frames_of(cut, {focus, size}).size(), media.frames_in(7));
      }
    }
  }
}

TEST(Synthetic, TheThinProfileFitsAtEveryDurationEvenWithHugeCounts) {
  for (uint16_t segment_ms = 250; segment_ms <= 1000; ++segment_ms) {
    const Media media = thin(segment_ms);
    ASSERT_NO_THROW(find_codec(media)->check_media(media)) << segment_ms;
    Cut cut = battle(media, 6);
    for (const auto& counts : {cut.header.counts, std::vector<uint64_t>(kMaxHosts, 1ULL << 34U)}) {
      cut.header.counts = counts;
      ASSERT_EQ(framed_size(mix_afresh(cut, {})), media.segment_budget(0)) << segment_ms;
      ASSERT_FALSE(frames_of(cut, {}).empty());
    }
  }
}

TEST(Synthetic, TheBytesDependOnTheHostsPayloadsAndNotOnTheCpuSpent) {
  Cut cut = battle(thin(), 2);
  const auto last_payload = [&] {
    std::string payload;
    read_mixed_track(video_of(mix_afresh(cut, {})).view(),
                     [&](const auto& frame) { payload = frame.payload; });
    return payload;
  };
  const Bytes cheap = mix_afresh(cut, {});
  const std::string payload = last_payload();
  cut.media.mix_cpu_us = 5000;
  EXPECT_EQ(mix_afresh(cut, {}), cheap);
  cut.tiles[1].chunk = make_chunk(cut.media, 1, 1000, 4, 2).chunk;
  EXPECT_NE(last_payload(), payload);
}

TEST(Synthetic, AChunkTakesAboutTheTopRung) {
  const Media media{.segment_ms = 500};
  EXPECT_NEAR(make_chunk(media, 0, 0, 15, 1).chunk.size(), media.segment_budget(3), 20);
}

TEST(Synthetic, BadChunksAreRefusedWithTheirCause) {
  const Media media = thin();
  const Bytes good = make_chunk(media, 1, 0, 4, 1).chunk;
  const auto checking = [&](const Bytes& chunk, HostNumber host = 1) {
    return [=] { find_codec(media)->check_chunk(media, host, chunk.view()); };
  };
  EXPECT_NO_THROW(checking(good)());
  EXPECT_THAT(checking(good, 2), is_refused(Code::bad_chunk, "tile ID 1"));
  EXPECT_THAT(checking(with_flipped_bit(good, 100)), is_refused(Code::bad_chunk, "checksum"));
  EXPECT_THAT(checking(good.slice(0, 100)), is_refused(Code::bad_chunk, "ends too early"));
  EXPECT_THAT(checking(make_chunk(media, 1, 0, 0, 1).chunk), is_refused(Code::bad_chunk, "no frames"));
  EXPECT_THAT(checking(make_chunk(Media{}, 1, 0, 4, 1).chunk), is_refused(Code::too_large, "allows"));
}

TEST(Synthetic, SettingsThatCannotBeKeptAreRefused) {
  const auto checking = [](Media media) { return [=] { find_codec(media)->check_media(media); }; };
  EXPECT_THAT(checking({.rung_bits_per_s = {10'000, 15'000, 20'000, 40'000}}),
              is_refused(Code::malformed, "too low for 30 frames"));
  EXPECT_THAT(checking({.segment_ms = 250, .fps = 4, .rung_bits_per_s = {9000, 9000, 9000, 9000}}),
              is_refused(Code::malformed, "at least 10000 bit/s"));
  EXPECT_THAT(checking({.segment_ms = 100}), is_refused(Code::malformed, "segment_ms"));
  EXPECT_THAT(checking({.fps = 1}), is_refused(Code::malformed, "fps"));
  EXPECT_EQ(find_codec({.codec_version = 8}), nullptr);
}

TEST(Synthetic, AViewerNoticesFramesThatDisagreeWithTheirSegment) {
  const Cut cut = battle(thin(), 3);
  const Bytes track = video_of(mix_afresh(cut, {}));
  const auto verifying = [&](Layout layout, const CutHeader& header, const Bytes& frames) {
    return [=] { verify_mixed_track(cut.media, layout, header, frames.view(), [](const auto&) {}); };
  };
  CutHeader more_votes = cut.header;
  ++more_votes.counts[1];
  CutHeader swapped = cut.header;
  std::swap(swapped.seating[0], swapped.seating[1]);
  EXPECT_THAT(verifying({0, 1}, cut.header, track), is_refused(Code::malformed, "layout"));
  EXPECT_THAT(verifying({}, more_votes, track), is_refused(Code::malformed, "vote bar"));
  EXPECT_THAT(verifying({}, swapped, track), is_refused(Code::malformed, "wrong seat or host"));
  EXPECT_THAT(verifying({}, cut.header, with_flipped_bit(track, 90)),
              is_refused(Code::malformed, "checksum"));
  EXPECT_THAT(verifying({}, cut.header, track.slice(0, 300)), is_refused(Code::malformed, "ends too early"));
}

TEST(ThinRungs, ThatVersion5TookAreStillTaken) {
  for (const Media& media :
       {Media{.segment_ms = 600, .fps = 10, .rung_bits_per_s = {10'000, 20'000, 20'000, 20'000}},
        Media{.segment_ms = 1000, .fps = 22, .rung_bits_per_s = {20'000, 20'000, 20'000, 20'000}}})
    EXPECT_NO_THROW(find_codec(media)->check_media(media));
}

}  // namespace
}  // namespace duelcast::synthetic
