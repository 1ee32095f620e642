#include "front/door.h"
#include "stage/state/steps.h"

namespace duelcast::test {
namespace {

using Events = Door;

// The battle has had 40 cuts in format 8, and its next comes 3 s later.
TEST_F(Events, AStopThatFormat9CouldNotDateIsAtItsCut) {
  using namespace stage;
  const BattleId id = parse_battle_id(ok("POST", "/v1/battle-ids").at("id").as_string());
  // It is the battle's serial too.
  const WallMs created_ms = sim.wall_ms() - 13'000;
  const auto log = [&](Format format, uint64_t age_ms, const Step& step) {
    replica_of(sim, node_id("stage0"))
        .propose(id.shard.log, Bytes(wire::encode_in(format, format, created_ms + age_ms, step)));
  };
  log(8, 0,
      step::RunCommand{.battle = id, .command = command::Create{{.hosts = {{"a"}, {"b"}}}}, .window = 4});
  for (uint64_t age_ms = 250; age_ms <= 10'000; age_ms += 250)
    log(8, age_ms, step::MakeCut{.serial = created_ms, .age_ms = age_ms});
  log(9, 13'000, step::MakeCut{.serial = created_ms, .age_ms = 13'000});
  sim.run_for(100ms);
  EXPECT_EQ(ok("GET", "/v1/battles/" + to_string(id) + "/events").at("events").at(0),
            (boost::json::object{{"at_ms", created_ms + 10'000}, {"index", 40}, {"kind", "clock_stopped"}}));
}

}  // namespace
}  // namespace duelcast::test
