// What a node reads at its start. The mutants have good checksums, so they reach the code behind those.
#include <gtest/gtest.h>

#include "base/wire.h"
#include "contracts/messages/vote_batch.h"
#include "runtime/log/inspect.h"
#include "runtime/log/records.h"
#include "stage/state/shard_state.h"
#include "support/fuzzer.h"
#include "support/sim_disk.h"
#include "tally/lane_state.h"

namespace duelcast::test {
namespace {

TEST(Fuzz, DataFolders) {
  using namespace raft;
  // A snapshot file and a write-ahead file.
  using Files = std::array<std::vector<Record>, 2>;
  const Record head{FileHead{.epoch = 7, .cell = 1, .logs = 2}};
  const Files sample = {
      {{head, {SnapshotHead{1, {2, 5}, 2, 1}}, {PieceHead{}, Bytes("state")}},
       {head,
        {BallotHead{0, {3, true}}},
        {EntryHead{0, {0, 0}, 3, Kind::opening}, Bytes(wire::encode(std::vector<Admission>(1)))},
        {EntryHead{1, {2, 5}, 2}, Bytes("first")},
        {EntryHead{1, {2, 5}, 3}, Bytes("in its place")}}}};
  fuzz({wire::encode(sample)}, 10'000, [](const std::string& input) {
    const auto files = wire::decode<Files>(input);
    SimDisk disk;
    disk.append(snapshot_name(1), frame(files[0]));
    disk.append(wal_name(1), frame(files[1]));
    EXPECT_NE(describe_logs(disk, true), "");
  });
}

// Whatever is restored must give a snapshot that restores to itself. `reload` does both steps.
void fuzz_snapshots(const std::vector<Bytes>& sample, const auto& reload) {
  fuzz({wire::encode(sample)}, 5000, [&](const std::string& input) {
    const auto pieces = wire::decode<std::vector<Bytes>>(input);
    // These stop the node, as they should.
    if (pieces.empty() || !pieces[0].view().starts_with(sample[0].view()[0])) return;
    std::vector<Bytes> again;
    try {
      again = reload(pieces);
    } catch (const std::out_of_range&) {
      throw Refusal(Code::malformed, "a piece is missing");
    }
    EXPECT_NO_THROW(EXPECT_EQ(reload(again), again));
  });
}

TEST(Fuzz, LaneSnapshots) {
  BatchWriter batch;
  for (uint32_t vote = 0; vote < 6; ++vote) batch.add({{1, 1, 0}, 2 + vote / 3}, {{vote, 1}, 1, vote % 2});
  LaneState lane(1);
  std::vector<VoteAnswer> answers;
  lane.count(batch.take().view(), {}, answers);
  lane.obey({.seal = {{{{1, 1, 0}, 2}, 2}}, .forget_below = {{{1, 1, 0}, 1}}});
  fuzz_snapshots(lane.snapshot(), [](const std::vector<Bytes>& pieces) {
    LaneState restored(1);
    restored.restore(pieces);
    return restored.snapshot();
  });
}

TEST(Fuzz, ShardSnapshots) {
  using namespace stage;
  const BattleId id{{1, 1, 0}, 1};
  const BattleSpec spec{.hosts = {{"ana", "Ana", "r1"}, {"bo", "Bo", "r2"}}};
  ShardState shard;
  for (const Step& step :
       {Step{step::RunCommand{.battle = id, .command = command::Create{spec}, .window = 4}},
        Step{step::TakeChunk{{id, 0, {.ticket = 1}}, 1, {1, 2}}}, Step{step::MakeCut{1}}}) {
    shard.apply(Bytes(wire::encode(kFormat, WallMs{1}, step)), {}, {});
  }
  fuzz_snapshots(shard.snapshot(), [](const std::vector<Bytes>& pieces) {
    ShardState restored;
    restored.restore(pieces, {});
    return restored.snapshot();
  });
}

}  // namespace
}  // namespace duelcast::test
