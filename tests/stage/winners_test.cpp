#include "contracts/protocol/battle_json.h"
#include "stage/rig.h"
#include "stage/state/shard_state.h"

namespace duelcast::test {
namespace {

class Winners : public StageTest {
 protected:
  // Host 0 has the most points, and host 1 the next most.
  BattleId play() {
    BattleSpec spec = small_spec(3);
    spec.result_ms = 60'000;
    const BattleId id = create(spec);
    vote(id, 0, 1, 300);
    vote(id, 1, 1, 100);
    return id;
  }
  void remove(const BattleId& id, size_t host) { must(id, command::UnseatHost{id_of(host), true}); }
  static std::string id_of(size_t host) { return small_spec(3).hosts[host].id; }
  static boost::json::value listed(const Battle& battle) {
    return battle_to_json(battle, true).at("winners");
  }
};

TEST_F(Winners, StayWhenAModeratorRemovesThemAfterTheFinal) {
  const BattleId id = play();
  EXPECT_EQ(listed(must(id, command::Read{})), boost::json::array());
  must(id, command::Close{});
  EXPECT_EQ(wait_for_final(id).winners(), only_host(0));
  remove(id, 0);
  sim.run_for(2s);
  EXPECT_EQ(newest(id).header.seating[0], kNoHost);
  EXPECT_EQ(newest(id).winners, only_host(0));
  EXPECT_EQ(newest(id).removed, 0) << "pictures of earlier codec versions go by it";
  EXPECT_THAT(newest(id).absent, testing::ElementsAre(testing::Pair(0, small_spec(3).hosts[0].name)));

  must(id, command::End{});
  sim.run_for(5min);
  const Battle stored = stores.at(leader(id)).find(id).value().battle;
  EXPECT_TRUE(stored.hosts[0].removed);
  EXPECT_EQ(listed(stored), boost::json::array({id_of(0)}));
  EXPECT_EQ(battle_from_json(battle_to_json(stored, false)).winners(), only_host(0));
}

TEST_F(Winners, LeaveOutAHostWhoWasRemovedBeforeTheCloseAndIncludeAllWhoAreLevel) {
  const BattleId id = play();
  vote(id, 2, 1, 100);
  remove(id, 0);
  must(id, command::Close{});
  EXPECT_EQ(listed(wait_for_final(id)), boost::json::array({id_of(1), id_of(2)}));
}

// A shard's log, in which host 0 has the most points.
class WinnersInALog : public testing::Test {
 protected:
  static constexpr BattleId kId{{1, 1, 0}, 1};
  static constexpr LogId kLane{7, 101, 0};

  void play(Format format) {
    apply(format,
          stage::step::RunCommand{
              .battle = kId, .command = command::Create{small_spec()}, .lanes = {kLane}, .window = 9});
    std::string report;
    wire::Writer(report, format).put(LaneReport{serial(), LaneReport::State::open, {{3, 0}, {1, 0}}});
    apply(format, stage::step::Count{kLane, Bytes(std::move(report))});
    apply(format, stage::step::CloseVoting{serial()});
  }
  void finalize(Format format) { apply(format, stage::step::Finalize{serial()}); }
  void remove_host_0(Format format) {
    apply(format, stage::step::RunCommand{.battle = kId,
                                          .command = command::UnseatHost{small_spec().hosts[0].id, true},
                                          .seen = shard.find(kId)->revisions.tag(kId)});
    EXPECT_TRUE(shard.find(kId)->battle.hosts[0].removed);
  }
  HostSet winners() const { return shard.find(kId)->battle.winners(); }
  uint64_t serial() const { return shard.find(kId)->serial(); }
  void apply(Format format, const stage::Step& step) {
    std::string entry = wire::encode(format, WallMs{1000});
    wire::Writer(entry, format).put(step);
    shard.apply(Bytes(std::move(entry)), {}, {});
    shard.restore(shard.snapshot(), {});
  }

  stage::ShardState shard;
};

TEST_F(WinnersInALog, AreFixedByTheCloseThoughTheFinalComesLater) {
  play(kFormat);
  remove_host_0(kFormat);
  finalize(kFormat);
  EXPECT_EQ(winners(), only_host(0));
}

TEST_F(WinnersInALog, OfAnEarlierReleaseHaveTheMostPointsAmongThoseNotRemoved) {
  play(8);
  finalize(8);
  remove_host_0(8);
  EXPECT_EQ(winners(), only_host(1));
}

TEST_F(WinnersInALog, OfAnEarlierReleaseStayOnceItIsUpgraded) {
  play(8);
  finalize(8);
  remove_host_0(kFormat);
  EXPECT_EQ(winners(), only_host(0));
}

}  // namespace
}  // namespace duelcast::test
