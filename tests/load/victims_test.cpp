#include "load/victims.h"

#include <gmock/gmock.h>

#include "fleet/fleet_plan.h"
#include "load/excuses.h"
#include "load/sizing.h"

namespace duelcast::load {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;
using Outage = check::Fault::Kind;

class Victims : public testing::Test {
 protected:
  Victims() { grow(fleet_, {.edges = 4, .tally_cells = 2}); }

  std::vector<std::string> pick(Event::Role role, Event::Pick pick,
                                const std::set<std::string>& failed = {}) {
    return pick_victims({.kind = Event::Kind::kill, .role = role, .pick = pick}, {1, 1}, fleet_, failed,
                        loads_);
  }

  FleetFile fleet_;
  Loads loads_ = {{"edge0", {{2, 99}}}, {"edge1", {{1, 5}}},  {"edge2", {{1, 9}}},
                  {"edge3", {{1, 1}}},  {"tally1", {{1, 3}}}, {"tally5", {{1, 4}}},
                  {"stage2", {{1, 2}}}, {"mixer1", {{1, 1}}}, {"relay1", {{1, 1}}}};
};

TEST_F(Victims, TheBusiestHealthyNodesForThoseBattlesComeFirst) {
  EXPECT_THAT(pick(Event::Role::edge, Event::Pick::one), ElementsAre("edge2"));
  EXPECT_THAT(pick(Event::Role::edge, Event::Pick::one, {"edge2"}), ElementsAre("edge1"));
  EXPECT_THAT(pick(Event::Role::edge, Event::Pick::majority), ElementsAre("edge2", "edge1"));
  EXPECT_THAT(pick(Event::Role::edge, Event::Pick::all), ElementsAre("edge2", "edge1", "edge3"));
  EXPECT_THAT(pick(Event::Role::other, Event::Pick::one), ElementsAre("relay1", "stage2"));
  EXPECT_THAT(pick(Event::Role::relay, Event::Pick::one), ElementsAre("relay1"));
  EXPECT_THAT(pick(Event::Role::stage, Event::Pick::one), ElementsAre("stage2"));
}

TEST_F(Victims, AReplicatedRoleIsPickedWithinEachCell) {
  EXPECT_THAT(pick(Event::Role::tally, Event::Pick::one), ElementsAre("tally5"));
  EXPECT_THAT(pick(Event::Role::tally, Event::Pick::minority), ElementsAre("tally5", "tally1"));
  EXPECT_THAT(pick(Event::Role::tally, Event::Pick::majority),
              ElementsAre("tally5", "tally3", "tally1", "tally0"));
}

TEST_F(Victims, AMachineHasOneMemberOfEachCellAndTheHomeComesFirst) {
  EXPECT_THAT(pick(Event::Role::machine, Event::Pick::one),
              ElementsAre("edge1", "relay1", "mixer1", "stage1", "tally1", "tally4"));
  loads_["edge2"][1] = 1000;
  EXPECT_THAT(pick(Event::Role::machine, Event::Pick::minority, {"mixer1"}),
              ElementsAre("edge1", "relay1", "stage1", "tally1", "tally4"));
  EXPECT_THAT(pick(Event::Role::machine, Event::Pick::majority),
              ElementsAre("edge1", "relay1", "mixer1", "stage1", "tally1", "tally4", "edge2", "stage2",
                          "tally2", "tally5"));
  EXPECT_EQ(pick(Event::Role::machine, Event::Pick::all).size(), fleet_.nodes.size());
}

TEST_F(Victims, AFleetsOwnMachinesAreTakenAsTheyAre) {
  for (NodeEntry& node : fleet_.nodes)
    node.machine = node.member.name.ends_with('1') ? "one" : node.member.name;
  EXPECT_THAT(pick(Event::Role::machine, Event::Pick::one),
              ElementsAre("edge1", "relay1", "mixer1", "stage1", "tally1"));
}

TEST_F(Victims, ARoleWithNoHealthyNodeCannotBeHit) {
  EXPECT_THROW(pick(Event::Role::mixer, Event::Pick::one, {"mixer0", "mixer1"}), std::runtime_error);
  std::erase_if(fleet_.nodes, [](const NodeEntry& node) { return node.member.role == Role::relay; });
  EXPECT_THROW(pick(Event::Role::relay, Event::Pick::one), std::runtime_error);
  EXPECT_THAT(pick(Event::Role::other, Event::Pick::one), ElementsAre("stage2"));
}

TEST_F(Victims, OnlyAMajorityOrAWholeRoleIsAnOutage) {
  EXPECT_THAT(outages_from(fleet_, {"edge0", "mixer0", "stage0", "tally0", "tally3"}), IsEmpty());
  const auto cell = [&](const char* node) { return fleet_.node(node).member.cell; };
  EXPECT_THAT(outages_from(fleet_, {"mixer0", "mixer1"}), ElementsAre(Loss{Outage::picture, 0}));
  EXPECT_THAT(outages_from(fleet_, {"stage0", "stage1"}),
              ElementsAre(Loss{Outage::role, cell("stage0")}, Loss{Outage::no_stage, cell("stage0")}));
  EXPECT_THAT(outages_from(fleet_, {"tally0", "tally1"}), ElementsAre(Loss{Outage::lanes, cell("tally0")}));
  EXPECT_THAT(outages_from(fleet_, {"tally0", "tally1", "tally3", "tally4"}),
              testing::Contains(Loss{Outage::tally, 0}));
}

TEST_F(Victims, AZoneIsThatOfTheBattlesBusiestMixer) {
  deal_to_zones(fleet_, 3);
  EXPECT_THAT(pick(Event::Role::zone, Event::Pick::one),
              ElementsAre("edge1", "relay1", "mixer1", "stage1", "tally1", "tally4"));
}

TEST_F(Victims, AnApartIsAnOutageOnlyIfItLeavesNoWay) {
  std::vector<Cut> cuts;
  const auto apart = [&](std::string_view these, std::string_view those) {
    for (const NodeEntry& one : fleet_.nodes) {
      for (const NodeEntry& other : fleet_.nodes) {
        if (one.member.name.starts_with(these) && other.member.name.starts_with(those)) {
          cuts.emplace_back(one.member.name, other.member.name);
        }
      }
    }
    return outages_from(fleet_, {}, cuts);
  };
  const auto cell = [&](const char* node) { return fleet_.node(node).member.cell; };
  EXPECT_THAT(apart("edge", "tally"), IsEmpty());
  EXPECT_THAT(apart("relay0", "tally"), IsEmpty());
  EXPECT_THAT(apart("tally", "relay"),
              ElementsAre(Loss{Outage::lanes, cell("tally0")}, Loss{Outage::lanes, cell("tally3")}));
  cuts.clear();
  EXPECT_THAT(apart("stage", "tally"), testing::Contains(Loss{Outage::tally, 0}));
  cuts.clear();
  EXPECT_THAT(apart("edge", "mixer"), IsEmpty());
  EXPECT_THAT(apart("mixer", "stage"), ElementsAre(Loss{Outage::picture, cell("stage0")}));
  cuts.clear();
  EXPECT_THAT(apart("edge", "stage"), ElementsAre(Loss{Outage::role, cell("stage0")}));
}

TEST_F(Victims, AMemberOfACellHasNewWorkOnlyIfItLeads) {
  const auto took = [&](const char* name, std::map<Rank, uint64_t> now) {
    return took_new_work(fleet_.node(name).member, loads_, {{name, now}});
  };
  EXPECT_FALSE(took("edge1", {{1, 4}}));
  EXPECT_TRUE(took("edge1", {{1, 4}, {2, 1}}));
  EXPECT_FALSE(took("stage2", {{1, 1}, {2, 1}}));
  EXPECT_TRUE(took("stage2", {{1, 2}}));
}

TEST(VictimsInRegions, ARegionsLossIsAnOutageOfItsOwnCellsAndATwinsIsNone) {
  FleetFile fleet;
  lay_out_regions(fleet, {.regions = {.count = 3}}, {.edges = 3, .relays = 3, .mixers = 3});
  const Loads loads = {{"relay3", {{2, 9}}}, {"relay6", {{2, 1}}}, {"relay7", {{2, 5}}}};
  const auto victims = [&](Event::Role role) {
    const auto names = pick_victims({.kind = Event::Kind::kill, .role = role}, {2, 2}, fleet, {}, loads);
    return std::set(names.begin(), names.end());
  };
  EXPECT_THAT(victims(Event::Role::twin), ElementsAre("edge7", "mixer7", "relay7", "stage7", "tally7"));
  EXPECT_THAT(outages_from(fleet, victims(Event::Role::twin)), IsEmpty());
  EXPECT_EQ(victims(Event::Role::region).size(), 15);
  const CellNumber stage = fleet.node("stage3").member.cell;
  using Kind = check::Fault::Kind;
  EXPECT_THAT(outages_from(fleet, victims(Event::Role::region)),
              ElementsAre(Loss{Kind::tally, stage}, Loss{Kind::role, stage}, Loss{Kind::lanes, stage + 1},
                          Loss{Kind::picture, stage}, Loss{Kind::no_stage, stage}));
}

}  // namespace
}  // namespace duelcast::load
