// What a shard makes of its lanes' word after elections by all.
#include "stage/rig.h"
#include "stage/state/shard_state.h"

namespace duelcast::test {
namespace {

class TwoElectionsByAll : public testing::Test {
 protected:
  // Only the first lane is heard between them. A voter comes meanwhile.
  TwoElectionsByAll() {
    apply(stage::step::RunCommand{
        .battle = id_, .command = command::Create{small_spec()}, .lanes = {first_, second_}, .window = 4});
    apply(stage::step::DoubtCounts{});
    hear(first_, 0);
    apply(stage::step::NoteRoster{{.battle = id_}, {0}});
    apply(stage::step::DoubtCounts{});
  }

  void apply(const stage::Step& step) {
    state_.apply(Bytes(wire::encode(kFormat, WallMs{1000}, step)), Time(), {});
  }
  void hear(const LogId& lane, uint64_t reports) {
    apply(stage::step::HearLane{.lane = lane, .roster_reports = reports});
  }
  bool counts_voters() const { return state_.find(id_)->roster.whole; }

  const BattleId id_{.nonce = 1};
  const LogId first_{1, 2, 0};
  const LogId second_{1, 2, 1};
  stage::ShardState state_;
};

TEST_F(TwoElectionsByAll, CostNoCountIfEachLaneKnowsOnlyWhatTheLogHas) {
  hear(first_, 1);
  hear(second_, 0);
  EXPECT_TRUE(counts_voters());
}

TEST_F(TwoElectionsByAll, GiveItUpIfTheHeardLaneKnowsMore) {
  hear(first_, 2);
  EXPECT_FALSE(counts_voters());
}

// Its number is from before the first, so the later report makes up for nothing.
TEST_F(TwoElectionsByAll, GiveItUpIfTheUnheardLaneKnewMoreAtTheFirst) {
  hear(second_, 1);
  EXPECT_FALSE(counts_voters());
}

}  // namespace
}  // namespace duelcast::test
