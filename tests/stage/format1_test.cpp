#include <gmock/gmock.h>

#include "contracts/frozen/format4.h"
#include "stage/state/shard_state.h"

namespace duelcast::stage {
namespace {

namespace format1 = frozen::format1;
using testing::ElementsAre;

// A battle of 3 s that was created in format 1.
class Format1 : public testing::Test {
 protected:
  Format1() {
    apply(1, format1::Step{format1::Run{
                 .battle = kOldId, .command = format1::Create{spec}, .lanes = {{7, 101, 0}}, .window = 99}});
  }

  void apply(uint8_t format, const auto& step) {
    shard.apply(Bytes(wire::encode_in(format, format, ++wall_ms, step)), {}, {});
  }
  // Gives the positions at which the lane is told to seal.
  std::vector<uint64_t> report(uint8_t format, const auto& step) {
    struct : Observer {
      void on_counted(const LaneOrders& orders) override {
        for (const Standing& seal : orders.seal) seals.push_back(seal.position);
      }
      std::vector<uint64_t> seals;
    } lane;
    shard.apply(Bytes(wire::encode_in(format, format, ++wall_ms, step)), {}, std::array<Observer*, 1>{&lane});
    return lane.seals;
  }
  static Step count(LaneReport::State state, uint64_t free) {
    return step::Count{{7, 101, 0}, Bytes(wire::encode(LaneReport{1, state, {{free, 0}}}))};
  }
  static format1::Count old_count(uint64_t free) {
    return {{7, 101, 0}, Bytes(wire::encode(format1::LaneReport{1, 0, {{free, 0}}}))};
  }
  uint64_t final_points() {
    EXPECT_THAT(staged().unheard, testing::IsEmpty());
    apply(kFormat, Step{step::Finalize{1}});
    return staged().battle.points.at(0).free;
  }
  const Staged& staged() const { return *shard.find(kId); }
  std::vector<uint64_t> countdowns() const {
    std::vector<uint64_t> shown;
    for (const auto& [index, cut] : staged().timeline.cuts) shown.push_back(cut.header.countdown);
    return shown;
  }

  static constexpr BattleId kId{{1, 1, 0}, 1};
  static constexpr format1::BattleId kOldId{{1, 1, 0}, 1};
  const format1::BattleSpec spec{.hosts = {{"ana", "Ana", "r1"}, {"bo", "Bo", "r2"}},
                                 .media = {0, 1, 500, 30, {300'000, 600'000, 1'200'000, 2'500'000}},
                                 .voting_ms = 3000,
                                 .result_ms = 10'000,
                                 .focuses = 1,
                                 .sizes = 1};
  std::map<Digest, Bytes> found;
  ShardState shard{[this](const Digest& digest, Bytes chunk) { found[digest] = std::move(chunk); }};
  WallMs wall_ms = 0;
};

TEST_F(Format1, EntriesGiveTheShortCountdownAndCloseWithoutAGrace) {
  for (int cut = 1; cut <= 6; ++cut) {
    EXPECT_EQ(staged().battle.phase, Phase::voting);
    apply(1, format1::Step{format1::MakeCut{1, true}});
  }
  EXPECT_THAT(countdowns(), ElementsAre(2, 1, 0, 0, 0, 0, 0));
  EXPECT_EQ(staged().battle.closed_ms, wall_ms);
  EXPECT_EQ(staged().timeline.cuts.at(6).header.phase, Phase::counting);
  EXPECT_EQ(staged().timeline.cuts.at(3).header.flags, CutHeader::kStale);
}

TEST_F(Format1, ARunningBattleGoesOnWithTheFairClock) {
  apply(1, format1::Step{format1::MakeCut{1}});
  for (const bool stopped : {false, true, false, false})
    apply(kFormat, Step{step::MakeCut{.serial = 1, .stopped = stopped}});
  EXPECT_THAT(countdowns(), ElementsAre(2, 1, 4, 3, 3, 2));
  EXPECT_EQ(staged().voting_left(), 6s);

  shard.restore(shard.snapshot(), {});
  EXPECT_EQ(staged().voting_left(), 6s);
}

TEST_F(Format1, ALaneThatIsStillOpenAddsNothingAfterACloseFromBeforeTheUpgrade) {
  apply(1, format1::Step{old_count(3)});
  apply(1, format1::Step{format1::CloseVoting{1}});
  EXPECT_THAT(report(kFormat, count(LaneReport::State::open, 5)), ElementsAre(3));
  EXPECT_EQ(final_points(), 3);
}

TEST_F(Format1, ALaneThatIsStillOpenAddsNothingAfterACloseJustAfterTheUpgrade) {
  apply(1, format1::Step{old_count(3)});
  apply(kFormat, Step{step::CloseVoting{1}});
  EXPECT_THAT(report(kFormat, count(LaneReport::State::open, 5)), ElementsAre(3));
  EXPECT_EQ(final_points(), 3);
}

TEST_F(Format1, ALaneThatWasSealedBeforeTheUpgradeCountsWhole) {
  apply(1, format1::Step{old_count(3)});
  apply(1, format1::Step{format1::CloseVoting{1}});
  apply(kFormat, count(LaneReport::State::sealed, 5));
  EXPECT_EQ(final_points(), 5);
}

TEST_F(Format1, AReportThatFormat2TookAfterTheCloseStaysInTheFinal) {
  apply(1, format1::Step{format1::CloseVoting{1}});
  apply(2, frozen::format2::Step{old_count(5)});
  EXPECT_EQ(final_points(), 5);
}

TEST_F(Format1, CutsFromBeforeFormat4KeepTheirBytesOrHaveNoPicture) {
  format1::BattleSpec video = spec;
  video.media.codec = 1;
  constexpr BattleId kVideo{{1, 1, 0}, 2};
  constexpr format1::BattleId kOldVideo{{1, 1, 0}, 2};
  apply(1,
        format1::Step{format1::Run{
            .battle = kOldVideo, .command = format1::Create{video}, .lanes = {{7, 101, 0}}, .window = 99}});
  apply(1, format1::Step{format1::Run{.battle = kOldVideo, .command = format1::UnseatHost{"bo", true}}});
  apply(kFormat,
        Step{step::Count{{7, 101, 0}, Bytes(wire::encode(LaneReport{2, LaneReport::State::full, {}}))}});
  apply(kFormat, Step{step::CloseVoting{2}});
  apply(kFormat,
        Step{step::Count{{7, 101, 0}, Bytes(wire::encode(LaneReport{2, LaneReport::State::sealed, {}}))}});
  apply(kFormat, Step{step::Finalize{2}});
  const auto newest_of = [&](const BattleId& id) {
    const Staged& battle = *shard.find(id);
    return Timeline::expand(battle.battle, battle.timeline.cuts.rbegin()->second);
  };

  apply(3, frozen::format3::Step{frozen::format3::MakeCut{.serial = 2}});
  EXPECT_EQ(newest_of(kVideo).chunks, Chunks::gone);
  EXPECT_EQ(newest_of(kVideo).removed, 0);
  EXPECT_EQ(newest_of(kVideo).header.flags, 0);
  EXPECT_EQ(newest_of(kId).chunks, Chunks::left_out);
  shard.restore(shard.snapshot(), {});
  EXPECT_EQ(newest_of(kVideo).chunks, Chunks::gone);

  apply(4, frozen::format4::Step{frozen::format4::MakeCut{.serial = 2}});
  EXPECT_EQ(newest_of(kVideo).chunks, Chunks::left_out);
  EXPECT_EQ(newest_of(kVideo).removed, 2);
  EXPECT_EQ(newest_of(kVideo).header.flags, uint8_t{CutHeader::kCapped});

  const format1::BattleState old{{.id = kOldVideo, .spec = video},
                                 {99, {}, {{0, {.header = {.seating = {255, 255, 255, 255, 255, 255}}}}}}};
  shard.restore({Bytes(wire::encode(uint8_t{1}, format1::ShardBooks{}, old))}, {});
  EXPECT_EQ(newest_of(kVideo).chunks, Chunks::gone);
}

TEST_F(Format1, ChunksInEntriesAndSnapshotsAreHandedOverUnderOneDigest) {
  const Bytes chunk("a chunk");
  apply(1, format1::Step{format1::AddChunk{{kOldId, 0, {.ticket = 1}}, 1, chunk}});
  const Digest digest = staged().timeline.chunks.at(1);
  EXPECT_EQ(found.at(digest), chunk);

  found.clear();
  const format1::BattleState old{{.id = kOldId, .spec = spec}, {99, {}, {}, 1, {{1, Bytes()}}}};
  shard.restore({Bytes(wire::encode(uint8_t{1}, format1::ShardBooks{}, old)), chunk}, {});
  EXPECT_EQ(staged().timeline.chunks.at(1), digest);
  EXPECT_EQ(found.at(digest), chunk);
}

}  // namespace
}  // namespace duelcast::stage
