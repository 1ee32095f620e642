// Short segments of real video, plain and chained.
#include "common/media/h264/backdrop.h"
#include "common/media/h264/chunk.h"
#include "common/media/h264/geometry.h"
#include "common/media/h264/scaler.h"
#include "common/media/tracks.h"
#include "video.h"

namespace duelcast::h264 {
namespace {

constexpr Media kShort{.codec = CodecKind::h264, .segment_ms = 250};
constexpr Layout kBig{seat_focus(0), 0};

// A grainy scene that pans fast, behind a square that has the next seat's colour in each frame.
Picture busy_picture(uint64_t frame, int grain) {
  Picture picture = Picture::allocate(288, 512);
  const Picture scene = Picture::allocate(576, 512);
  stretch(noise(576 / grain, 512 / grain, 1), scene);
  // No quantiser makes colours coarse enough for such noise.
  std::fill_n(scene.planes[1].data, 576 * 512 / 2, kBlack[1]);
  picture.copy_from(scene.part({std::abs(static_cast<int>(frame * 6 % 576) - 288), 0, 288, 512}));
  picture.part({80, 160, 128, 128}).fill(kSeatColours[frame % kSeats]);
  return picture;
}

Cut busy_cut(Index index, Effort effort, int grain = 8, const Media& media = kShort) {
  Clip pictures;
  for (size_t k = 0; k < media.frames_in(index); ++k)
    pictures.push_back(busy_picture(media.first_frame(index) + k, grain));
  Cut cut = cut_of(media, std::vector(2, make_chunk(media, pictures)), index);
  cut.effort = effort;
  return cut;
}

Bytes mix_on(Chain& chain, const Cut& cut) {
  Bytes segment =
      make_segment(*find_codec(cut.media)->open(std::make_shared<Cut>(cut)), cut, kBig.chain(), &chain);
  EXPECT_LE(segment.size(), segment_room(cut.media, kBig.chain(), cut.header.index));
  return segment;
}

std::string file_of(const std::vector<Bytes>& segments) {
  std::string file(find_codec(kShort)->init_segment(kShort, kBig.size).view());
  for (const Bytes& segment : segments) file += video_of(segment).view();
  return file;
}

// The frames, from index 0 on, whose square has another frame's colour.
std::vector<size_t> wrong_frames(const std::vector<Bytes>& segments) {
  const std::string raw = run_on_file(file_of(segments),
                                      "ffmpeg -v error -xerror -i $FILE -vsync 0 -enc_time_base -1 -vf "
                                      "crop=48:48:120:240,scale=2:2 -f rawvideo -");
  EXPECT_EQ(raw.size(), 6 * kShort.first_frame(segments.size()));
  std::vector<size_t> wrong;
  for (size_t frame = 0; frame < raw.size() / 6; ++frame) {
    const auto distance = [&](Colour colour) {
      return std::abs(static_cast<uint8_t>(raw[6 * frame + 4]) - colour[1]) +
             std::abs(static_cast<uint8_t>(raw[6 * frame + 5]) - colour[2]);
    };
    if (std::ranges::min(kSeatColours, {}, distance) != kSeatColours[frame % kSeats]) wrong.push_back(frame);
  }
  return wrong;
}

std::string keyframes_of(const std::vector<Bytes>& segments) {
  return run_on_file(file_of(segments),
                     "ffprobe -v error -fflags +noparse+nofillin -show_entries packet=pts,flags "
                     "-of csv=p=0 $FILE | grep K | cut -d, -f1 | xargs");
}

class Efforts : public testing::TestWithParam<Effort> {};

TEST_P(Efforts, FreezeNoFrameOfABusyScene) {
  for (const int grain : {2, 4, 8, 16}) {
    std::vector<Bytes> segments;
    segments.reserve(3);
    for (Index index = 0; index < 3; ++index)
      segments.push_back(mix_afresh(busy_cut(index, GetParam(), grain), kBig));
    EXPECT_THAT(wrong_frames(segments), testing::IsEmpty()) << grain;
  }
}

TEST_P(Efforts, MakeAChainWithOneKeyframeWhoseBytesDependOnItsCutsAlone) {
  std::vector<Cut> cuts;
  std::vector<Bytes> segments;
  segments.reserve(kShort.group());
  Chain chain;
  for (Index index = 0; index < kShort.group(); ++index)
    segments.push_back(mix_on(chain, cuts.emplace_back(busy_cut(index, GetParam(), 16))));
  EXPECT_THAT(wrong_frames(segments), testing::IsEmpty());
  EXPECT_EQ(keyframes_of(segments), "0\n");

  const NoSimd plain;
  chain.reset();
  for (Cut& cut : cuts) {
    // Only the first cut's effort counts.
    if (cut.header.index > 0) cut.effort = GetParam() == Effort::high ? Effort::lean : Effort::high;
    EXPECT_TRUE(mix_on(chain, cut) == segments[cut.header.index]) << cut.header.index;
  }
}

TEST_P(Efforts, KeepAChainUnderItsCapThroughSuddenNoise) {
  Media thin = kShort;
  thin.rung_bits_per_s[0] = 200'000;
  std::vector<Bytes> segments;
  Chain chain;
  // In these a keyframe's neighbours have less room than the others.
  std::vector<Bytes> real_segments;
  Chain real_chain;
  for (const int grain : {32, 32, 2, 32, 4, 2, 8, 32}) {
    const auto cut = std::make_shared<Cut>(busy_cut(segments.size(), GetParam(), grain, thin));
    real_segments.push_back(mix_on(real_chain, *cut));
    CutHeader usual = cut->header;
    usual.index = segments.empty() ? 0 : 2;
    const size_t budget = tracks_budget(thin, kBig.chain(), usual);
    const auto tracks = find_codec(thin)->open(cut)->mix_chained(kBig.chain(), budget, chain);
    EXPECT_LE(wire::encode(tracks).size(), budget);
    segments.emplace_back(wire::encode(Segment::kType, kBig.chain(), cut->header, tracks));
  }
  const auto only_mid_group = testing::Each(testing::AllOf(testing::Ge(15), testing::Lt(52)));
  EXPECT_THAT(wrong_frames(real_segments), only_mid_group);
  EXPECT_THAT(wrong_frames(segments), only_mid_group);
}

// At a coarse quantiser, a frame that goes on from her picture keeps its outlines.
TEST_P(Efforts, KeepNothingInAChainOfAHostWhoIsBlankedOrReplaced) {
  const auto after = [&](Rect mark, bool replaced) {
    const Picture picture = Picture::allocate(288, 512);
    picture.fill(kBlack);
    const Bytes bare = make_chunk(kShort, {picture});
    picture.part(mark).fill(kWhite);
    Cut cut = cut_of(kShort, {make_chunk(kShort, {picture}), bare}, 0);
    cut.effort = GetParam();
    Chain chain;
    std::vector<Bytes> segments;
    for (; cut.header.index < 2; ++cut.header.index) segments.push_back(mix_on(chain, cut));
    if (replaced) {
      cut.header.seating[0] = 2;
      cut.header.counts.push_back(0);
    }
    cut.tiles[0] = replaced ? Tile{TileState::live, "Guest", bare} : Tile{TileState::blanked};
    segments.push_back(mix_on(chain, cut));
    std::string pixels =
        run_on_file(file_of(segments), "ffmpeg -v error -i $FILE -vf trim=start_frame=15 -f md5 -");
    ++cut.header.index;
    segments.push_back(mix_on(chain, cut));
    EXPECT_EQ(keyframes_of(segments), "0 45000\n");
    return pixels;
  };
  for (const bool replaced : {false, true})
    EXPECT_EQ(after({50, 100, 2, 200}, replaced), after({20, 150, 200, 2}, replaced)) << replaced;
}

TEST_P(Efforts, ShowNewScoresInAChainThoughTheOldOnesLookAlike) {
  std::vector<Bytes> segments;
  Clip drawn;
  Chain chain;
  for (Index index = 0; index < 4; ++index) {
    Cut cut = cut_of(kShort, std::vector(6, busy_cut(index, GetParam(), 32).tiles[0].chunk), index);
    cut.effort = GetParam();
    cut.header.counts = {1333, 1555, 1000, 1666, 1888, 9000};
    if (index == 3) cut.header.counts = {1888, 1666, 1888, 1888, 1999, 9888};
    segments.push_back(mix_on(chain, cut));
    drawn.push_back(draw_backdrop(cut, kBig.size, {}));
  }
  const std::string shown = run_on_file(
      file_of(segments), "ffmpeg -v error -i $FILE -vf trim=start_frame=22 -frames:v 1 -f rawvideo -");
  const Rect panel = panel_bounds(kBig.size);
  int changed = 0;
  int stale = 0;
  for (int y = 0; y < panel.height; ++y) {
    for (int x = 0; x < panel.width; ++x) {
      const int was = drawn[2].planes[0].row(y)[x];
      const int due = drawn[3].planes[0].row(y)[x];
      const int seen = static_cast<uint8_t>(shown.at(y * panel.width + x));
      if (std::abs(due - was) < 64) continue;
      ++changed;
      if (std::abs(seen - was) < std::abs(seen - due)) ++stale;
    }
  }
  EXPECT_LT(stale, changed / 20);
}

// H.264, 7.4.3.
TEST_P(Efforts, NumberKeyframesInARowDifferently) {
  constexpr Media kOneFrame{.codec = CodecKind::h264, .fps = 4};
  std::vector<Bytes> segments;
  for (const int grain : {32, 32, 2, 2, 32})
    segments.push_back(mix_afresh(busy_cut(segments.size(), GetParam(), grain, kOneFrame), kBig));
  segments.push_back(mix_afresh(busy_cut(5, GetParam(), 32, kOneFrame), {kBridgeFocus, kBig.size}));
  EXPECT_EQ(run_on_file(file_of(segments),
                        "ffmpeg -i $FILE -c copy -bsf:v trace_headers -f null - 2>&1 | "
                        "awk '/idr_pic_id/ { print $NF }' | uniq | xargs"),
            "0 1 0 1 0 1\n");
}

INSTANTIATE_TEST_SUITE_P(H264, Efforts, testing::Values(Effort::lean, Effort::standard, Effort::high));

TEST(H264, AViewerPassesBetweenFormsAndEffortsUnderOneInitSegment) {
  std::vector<Bytes> segments;
  Chain chain;
  for (Index index = 0; index < 3 * kShort.group(); ++index) {
    const Cut cut = busy_cut(index, static_cast<Effort>(index % 3), 16);
    if (kShort.starts_group(index)) chain.reset();
    segments.push_back(index % kShort.group() < 5 ? mix_on(chain, cut) : mix_afresh(cut, kBig));
  }
  EXPECT_THAT(wrong_frames(segments), testing::IsEmpty());
}

TEST(H264, AHostsShortChunkHasEveryFrame) {
  for (uint32_t bits_per_s = 300'000; bits_per_s <= 1'200'000; bits_per_s += 50'000) {
    Media media = kShort;
    media.rung_bits_per_s.back() = bits_per_s;
    // The picture suddenly gets busy.
    Clip pictures;
    for (size_t k = 0; k < 7; ++k) pictures.push_back(busy_picture(k, k < 3 ? 32 : 8));
    size_t frame = 0;
    decode_chunk(media, make_chunk(media, pictures).view(), 7, false, [&](const Picture& picture) {
      EXPECT_TRUE(looks_like(picture, 144, 224, kSeatColours[frame % kSeats]))
          << frame << " at " << bits_per_s;
      ++frame;
    });
    EXPECT_EQ(frame, 7);
  }
}

}  // namespace
}  // namespace duelcast::h264
