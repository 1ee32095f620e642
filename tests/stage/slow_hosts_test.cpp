// Only the log takes a host out of the picture whose chunks are too slow to decode.
#include "stage/studio.h"

namespace duelcast::test {
namespace {

class SlowHost : public Studio {
 protected:
  explicit SlowHost(Format format = kFormat) : Studio(1, 1, format) {
    wait_for([this] { return !cuts(battle).empty() && is_live(); });
  }

  bool is_live() { return newest(battle).tiles[0].state == TileState::live; }
  void report(Index index) { mixers[0]->source.wish({.battle = battle, .slow_at = {index}}); }
  Duration time_out_after_a_report() {
    report(newest(battle).header.index);
    if (!sim.run_until([this] { return newest(battle).tiles[0].state == TileState::placeholder; }, 600ms))
      return 0s;
    const Time out = sim.now();
    wait_for([this] { return is_live(); }, 60s);
    return sim.now() - out;
  }

  SimEncoder& obs = encoder("obs");
  const BattleId battle = open_battle(true);
};

TEST_F(SlowHost, IsLeftOutForLongerEachTimeAndThenReturns) {
  for (const Duration expected : {10s, 20s, 40s}) {
    EXPECT_LT(std::chrono::abs(time_out_after_a_report() - expected), 1s);
    sim.run_for(2s);
    EXPECT_TRUE(is_live()) << "the same report has counted twice";
  }
}

TEST_F(SlowHost, CostsHerSuccessorInTheSeatNothing) {
  const Index hers = newest(battle).header.index;
  must(battle, command::UnseatHost{"host0"});
  ASSERT_EQ(must(battle, command::SeatHost{{.id = "guest"}}).hosts.back().seat, 0);
  report(hers);
  sim.run_for(1s);
  EXPECT_EQ(sim.node(leader(battle)).metrics().value("stage_slow_hosts_total"), 0);
}

class SlowHostInAnUpgrade : public SlowHost {
 protected:
  SlowHostInAnUpgrade() : SlowHost(11) {}
};

TEST_F(SlowHostInAnUpgrade, StaysUntilItIsFinalized) { EXPECT_EQ(time_out_after_a_report(), 0s); }

}  // namespace
}  // namespace duelcast::test
