// An edge whose fleet file is older than the stage's must not refuse a new key for good.
#include "contracts/placement/homes.h"
#include "front/door.h"

namespace duelcast::test {
namespace {

using testing::StartsWith;

class NewKeys : public Door {
 protected:
  static inline const TokenKey kNewTokenKey{"two", "the next token secret"};
  static inline const Keys kBoth{{kKey, "the-new-key"}, {kTokenKey, kNewTokenKey}};
  static constexpr const char* kGift =
      R"({"id": "11111111111111111111111111111111", "host": "ana", "points": 5})";

  const std::string battle = create();
};

TEST_F(NewKeys, AGiftUnderOneThatTheEdgeLacksIsPutOffAndThenCounts) {
  stages_keys->set(kBoth);
  EXPECT_THAT(refusal("POST", battle + "/votes", "the-new-key", kGift),
              StartsWith("503 unavailable: this edge's fleet file lacks that key"));
  door->set_keys(kBoth);
  EXPECT_EQ(call_if("", "POST", battle + "/votes", kGift, "the-new-key").result_int(), 200);
}

TEST_F(NewKeys, ATokenUnderOneThatTheEdgeLacksIsPutOff) {
  const std::string viewer = token({id_of(battle)}, kNewTokenKey);
  EXPECT_THAT(refusal("GET", battle, viewer), StartsWith("401 unauthorized: the token's kid"));
  stages_keys->set(kBoth);
  EXPECT_THAT(refusal("GET", battle, viewer), StartsWith("503 unavailable"));
  EXPECT_THAT(refusal("GET", battle, "a-wrong-key"), StartsWith("401 unauthorized"));
}

TEST_F(NewKeys, OneThatOnlyTheEdgeHasDroppedOpensNothing) {
  door->set_keys({{"the-new-key"}, {kNewTokenKey}});
  EXPECT_THAT(refusal("GET", battle), StartsWith("503 unavailable"));
  stages_keys->set({{"the-new-key"}, {kNewTokenKey}});
  EXPECT_THAT(refusal("GET", battle), StartsWith("401 unauthorized"));
}

TEST_F(NewKeys, NoneIsCalledWrongWhileTheStageIsSilent) {
  sim.pause(sim.fleet().find_cell(1)->members.front(), true);
  EXPECT_THAT(refusal("GET", battle, "the-new-key"), StartsWith("503 unavailable"));
}

TEST(NewKeysInCellsOfOne, AnEdgeAsksAnotherMachine) {
  Sim sim{make_fleet({.edges = 3, .stage_cells = 3, .tally_cells = 1, .cell_size = 1, .machines = 3})};
  const Keys old{{"the-old-key"}};
  const Keys both{{"the-old-key", "the-new-key"}};
  const NodeId edge = node_id("edge0");
  const Homes& homes = sim.fleet().homes();
  for (const NodeId member : sim.fleet().with_role(Role::stage))
    sim.start<KeyWitness>(member, homes.machine_of(member) == homes.machine_of(edge) ? old : both);
  Code code = Code::ok;
  sim.start<KeyInquiry>(edge).judge({names_of(both).back(), "it is unknown"},
                                    [&](const Error& refusal) { code = refusal.code; });
  sim.run_for(500ms);
  EXPECT_EQ(code, Code::unavailable);
}

}  // namespace
}  // namespace duelcast::test
