// Media tracks, and the records of a log's files.
#include "common/media/h264/chunk.h"
#include "common/media/h264/test_picture.h"
#include "common/media/synthetic/frames.h"
#include "media/cuts.h"
#include "runtime/log/records.h"
#include "support/fuzzer.h"

namespace duelcast::test {
namespace {

const Media kThin{
    .segment_ms = 500, .fps = 6, .rung_bits_per_s = {10'000, 10'000, 10'000, 10'000}, .mix_cpu_us = 0};

TEST(Fuzz, ASyntheticChunkThatAnEdgeAcceptsCanBeMixed) {
  const Bytes other = synthetic::make_chunk(kThin, 1, 0, 3, 1).chunk;
  fuzz({std::string(synthetic::make_chunk(kThin, 0, 0, 3, 1).chunk.view())}, 10'000,
       [&](const std::string& input) {
         find_codec(kThin)->check_chunk(kThin, 0, input);
         EXPECT_NO_THROW(
             EXPECT_LE(mix_afresh(cut_of(kThin, {Bytes(input), other}), {}).size(), kThin.segment_budget(0)));
       });
}

TEST(Fuzz, AnH264ChunkThatAnEdgeAcceptsAlwaysMixesToTheSameBytes) {
  const Media media{.codec = CodecKind::h264, .segment_ms = 500, .fps = 4};
  const Bytes chunk =
      h264::make_chunk(media, {h264::test_picture(64, 64, 0, 0), h264::test_picture(64, 64, 0, 1)});
  fuzz({std::string(chunk.view())}, 500, [&](const std::string& input) {
    find_codec(media)->check_chunk(media, 0, input);
    const Cut cut = cut_of(media, {Bytes(input)});
    EXPECT_NO_THROW(EXPECT_TRUE(mix_afresh(cut, {}) == mix_afresh(cut, {})));
  });
}

TEST(Fuzz, SyntheticSegments) {
  const Cut cut = cut_of(kThin, {synthetic::make_chunk(kThin, 0, 0, 3, 1).chunk});
  fuzz({std::string(mix_afresh(cut, {}).view().substr(1))}, 10'000, [](const std::string& input) {
    const auto segment = wire::decode<Segment>(input);
    for (const Track& track : segment.tracks) {
      synthetic::verify_mixed_track(kThin, segment.layout, segment.header, track.data.view(),
                                    [&](const auto& frame) { EXPECT_EQ(frame.layout, segment.layout); });
    }
  });
}

TEST(Fuzz, ADamagedLogFileGivesOnlyRecordsThatWereWritten) {
  const std::vector<raft::Record> records = {{raft::FileHead{}},
                                             {raft::BallotHead{}},
                                             {raft::EntryHead{}, Bytes("an entry")},
                                             {raft::PieceHead{}, Bytes("a piece")}};
  std::string file;
  for (const Bytes& piece : raft::frame(records)) file += piece.view();
  std::vector<std::string> written;
  written.reserve(records.size());
  for (const raft::Record& record : records) written.push_back(wire::encode(record));
  fuzz({file}, 20'000, [&](const std::string& input) {
    const raft::FileRecords parsed = raft::parse("wal", Bytes(input));
    for (const raft::Record& record : parsed.records)
      EXPECT_THAT(written, testing::Contains(wire::encode(record)));
    if (parsed.damaged || parsed.torn) throw Refusal(Code::malformed, "damaged");
  });
}

}  // namespace
}  // namespace duelcast::test
