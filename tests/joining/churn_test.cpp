// Machines that join, leave, fall silent and return, with no operator.
#include <fmt/format.h>
#include <gmock/gmock.h>

#include "fleet/fleet_edits.h"
#include "fleet/joining/wanted.h"
#include "joining/machines.h"
#include "runtime/node/mixing_threads.h"

namespace duelcast::test {
namespace {

using joining::Watch;
using testing::ElementsAre;
using testing::HasSubstr;

class Churn : public testing::Test {
 protected:
  explicit Churn(const FleetFile& file = planned_file(5, 5)) : sim(file) { settle(); }
  ~Churn() override { EXPECT_THAT(sim.forks, testing::IsEmpty()); }

  void settle(Duration limit = 15s) {
    EXPECT_TRUE(sim.run_until([this] { return sim.is_settled(); }, limit));
  }

  Machines::Machine& join(const std::string& name, bool lasting = false) {
    Machines::Machine& machine = sim.add(name, lasting);
    sim.start(machine);
    return machine;
  }

  std::vector<std::string> nodes_on(const std::string& machine) const {
    std::vector<std::string> names;
    for (const NodeEntry& node : sim.newest().file().nodes) {
      if (node.machine == machine) names.push_back(node.member.name);
    }
    return names;
  }

  bool has_members(const std::string& machine) const {
    const joining::Page* page = sim.newest().find(machine);
    return page != nullptr && page->has_members;
  }

  bool comes_to(const std::string& name, std::optional<MachineState> state, Duration limit) {
    return sim.run_until([&] { return sim.state_of(name) == state; }, limit).has_value();
  }

  void cut_off(const std::set<std::string>& addresses) {
    sim.is_cut = [=](const std::string& from, const std::string& to) {
      return addresses.contains(from) != addresses.contains(to);
    };
  }

  Machines sim;
};

TEST_F(Churn, ANewMachineGetsNodesForItsCoresAndTakesWorkOnceTheyRun) {
  const Machines::Machine& fresh = join("pod.7");
  ASSERT_TRUE(comes_to("pod.7", MachineState::joining, 3s));
  EXPECT_THAT(nodes_on("pod.7"),
              ElementsAre("pod-7-edge0", "pod-7-edge1", "pod-7-relay0", "pod-7-mixer0", "pod-7-mixer1"));
  EXPECT_TRUE(sim.newest().file().fleet()->find(node_id("pod-7-edge0"))->draining);
  ASSERT_TRUE(sim.run_until([&] { return fresh.courier->may_run(); }, 3s));
  for (const Machines::Machine& machine : sim.all())
    EXPECT_NE(machine.courier->edition().find("pod.7"), nullptr);
  settle(3s);
  EXPECT_FALSE(sim.newest().file().fleet()->find(node_id("pod-7-edge0"))->draining);
}

TEST_F(Churn, NoNodeGetsANameThatReadsAsAnOption) {
  join("_x");
  settle();
  EXPECT_THAT(nodes_on("_x"), testing::Contains("x-edge0"));
}

TEST_F(Churn, AMachineMayHaveOneRoleAndAPublicName) {
  for (const Role role : {Role::edge, Role::mixer, Role::ingest}) {
    Machines::Machine& machine = sim.add(std::string(1, name_of(role)[0]));
    machine.self.role = role;
    machine.self.cores = 2;
    machine.self.public_name = "192.0.2.7";
    sim.start(machine);
  }
  settle();
  EXPECT_THAT(nodes_on("e"), ElementsAre("e-edge0", "e-edge1", "e-relay0"));
  EXPECT_THAT(nodes_on("m"), ElementsAre("m-mixer0", "m-mixer1"));
  EXPECT_THAT(nodes_on("i"), ElementsAre("i-ingest0"));
  const FleetFile file = sim.newest().file();
  EXPECT_EQ(file.node("e-edge0").member.url, "http://192.0.2.7:7000");
  EXPECT_EQ(file.node("e-edge0").client_address, "0.0.0.0");
  EXPECT_EQ(file.node("i-ingest0").public_address, "192.0.2.7");
}

TEST_F(Churn, AMachineThatDoesNotFitIsToldWhy) {
  const auto refusal = [this](const std::function<void(joining::Wish&)>& change) {
    Machines::Machine& machine = sim.add("odd");
    change(machine.self);
    sim.start(machine);
    sim.run_for(5s);
    EXPECT_EQ(sim.newest().find("odd"), nullptr);
    return machine.refusal;
  };
  EXPECT_THAT(refusal([](auto& self) { self.zone = ""; }), HasSubstr("needs a --zone"));
  EXPECT_THAT(refusal([](auto& self) { self.region = "eu"; }), HasSubstr("has no regions"));
  EXPECT_THAT(refusal([](auto& self) { self.address = "127.0.0.1"; }), HasSubstr("could not reach"));
  for (const char* name : {"https://live.example/", "live.example:443", "live.example/edge", "a b"})
    EXPECT_THAT(refusal([=](auto& self) { self.public_name = name; }), HasSubstr("--public-name")) << name;
  EXPECT_THAT(refusal([](auto& self) { self.name = "m1"; }),
              HasSubstr("name m1 is in use by the machine at 10.0.0.2"));
  EXPECT_TRUE(sim.is_settled());
}

TEST_F(Churn, OfTwoNewMachinesWithOneNameOneStays) {
  const Machines::Machine& one = join("twin");
  const Machines::Machine& other = join("twin");
  settle();
  EXPECT_THAT(one.refusal + other.refusal, HasSubstr("is in use"));
  EXPECT_NE(one.courier == nullptr, other.courier == nullptr);
}

TEST_F(Churn, AListedMachineKeepsItsNameFromOneThatCannotReachIt) {
  Machines::Machine& twin = sim.add("m1");
  sim.is_cut = [&](const std::string& from, const std::string& to) {
    return from == twin.self.address && to == "10.0.0.2";
  };
  sim.start(twin);
  sim.run_for(1min);
  EXPECT_EQ(sim.newest().find("m1")->address, "10.0.0.2");
  EXPECT_FALSE(twin.courier->may_run());
}

TEST_F(Churn, OneThatLeavesIsDrainedEverywhereBeforeItStopsAndThenForgotten) {
  Machines::Machine& spot = join("spot");
  settle();
  sim.leave(spot);
  ASSERT_TRUE(sim.run_until([&] { return spot.courier == nullptr; }, 4s));
  for (const auto& name : {"m0", "m1", "m2", "m3", "m4"})
    EXPECT_EQ(sim[name].courier->edition().find("spot")->entry.state, MachineState::leaving);
  EXPECT_TRUE(comes_to("spot", std::nullopt, Watch::kSilent + 3s));
}

TEST_F(Churn, ASilentOneIsDrainedAndLaterForgottenAndMayReturnAtAnyTime) {
  const Machines::Machine& spot = join("spot");
  settle();
  const std::vector<std::string> nodes = nodes_on("spot");
  for (const Duration span : {Duration(1min), Watch::kForgotten + 5s}) {
    cut_off({spot.self.address});
    EXPECT_FALSE(comes_to("spot", MachineState::silent, Watch::kSilent - 1s));
    EXPECT_TRUE(comes_to("spot", MachineState::silent, 4s));
    sim.run_for(span - Watch::kSilent);
    EXPECT_EQ(nodes_on("spot").empty(), span > Watch::kForgotten);
    cut_off({});
    settle();
    EXPECT_EQ(nodes_on("spot"), nodes);
  }
}

TEST_F(Churn, OneThatReturnsUnderANewAddressIsItselfAgain) {
  const std::vector<std::string> nodes = nodes_on("m1");
  sim.crash(sim["m1"]);
  sim["m1"].self.address = sim.new_address();
  sim.start(sim["m1"]);
  EXPECT_FALSE(sim["m1"].courier->may_run());
  settle(10s);
  EXPECT_EQ(nodes_on("m1"), nodes);
  EXPECT_EQ(sim.newest().file().node(nodes[0]).member.url, "http://" + sim["m1"].self.address + ":7000");
}

TEST_F(Churn, AllMayReturnAtOnceWithEachOthersAddressesOrNewOnes) {
  join("spot");
  settle();
  for (Machines::Machine& machine : sim.all()) sim.crash(machine);
  std::swap(sim["m0"].self.address, sim["m1"].self.address);
  sim["spot"].self.address = sim["m2"].self.address;
  for (const auto& name : {"m2", "m3", "m4"}) sim[name].self.address = sim.new_address();
  for (Machines::Machine& machine : sim.all()) sim.start(machine);
  settle(30s);
  EXPECT_EQ(std::ranges::count(sim.all(), nullptr, &Machines::Machine::courier), 0);
}

// All five have been stopped, and started at new addresses on images of their disks. A member cannot tell
// such a copy from the original, so an original that ran would close the same battles to other results.
class ChurnAfterAMoveByImages : public Churn {
 protected:
  void move_and_boot_the_originals(const std::function<std::vector<std::string>()>& seeds_of_the_originals) {
    std::vector<Machines::Machine*> originals;
    for (const auto& name : {"m0", "m1", "m2", "m3", "m4"}) {
      Machines::Machine& image = sim[name];
      sim.crash(image);
      originals.push_back(&(sim.all().emplace_back() = image));
      image.self.address = sim.new_address();
      sim.start(image);
    }
    sim.run_for(30s);
    sim.seeds = seeds_of_the_originals;
    for (Machines::Machine* original : originals) sim.start(*original);
    const auto runs = [](const Machines::Machine* one) {
      return one->courier != nullptr && one->courier->may_run();
    };
    EXPECT_FALSE(sim.run_until([&] { return std::ranges::any_of(originals, runs); }, 20s));
    for (const Machines::Machine* original : originals)
      EXPECT_THAT(original->refusal, HasSubstr("is in use"));
  }
};

TEST_F(ChurnAfterAMoveByImages, OriginalsLearnOfItThroughTheNameToJoinBeforeTheyRun) {
  move_and_boot_the_originals([this] { return std::vector{sim["m3"].self.address}; });
}

TEST_F(ChurnAfterAMoveByImages, OriginalsLearnOfItFromAListedMachineBeforeTheyRun) {
  join("spot");
  settle();
  move_and_boot_the_originals([] { return std::vector<std::string>(); });
}

TEST_F(Churn, AMachineWithMembersRestartsAtOnceIfTheFleetAnswersAndSoonIfNobodyDoes) {
  const auto restarts_within = [this](Duration limit) {
    sim.crash(sim["m1"]);
    sim.start(sim["m1"]);
    return sim.run_until([this] { return sim["m1"].courier->may_run(); }, limit).has_value();
  };
  EXPECT_TRUE(restarts_within(joining::kPeriod + 100ms));
  cut_off({sim["m1"].self.address});
  EXPECT_TRUE(restarts_within(1600ms));
}

TEST_F(Churn, KeepersWithNewAddressesFindAMachineThatKnowsOnlyTheOldOnes) {
  const Machines::Machine& spot = join("spot");
  settle();
  cut_off({spot.self.address});
  for (const auto& name : {"m0", "m1", "m2", "m3", "m4"}) {
    sim.crash(sim[name]);
    sim[name].self.address = sim.new_address();
    sim.start(sim[name]);
  }
  sim.run_for(30s);
  sim.seeds = [] { return std::vector<std::string>(); };
  cut_off({});
  settle(5s);
}

TEST_F(Churn, AThirdThatVanishAreDrainedSoonAndNoOthers) {
  for (int i = 0; i < 300; ++i) join(fmt::format("spot{}", i));
  settle(30s);
  for (Machines::Machine& machine : sim.all()) {
    if (!machine.self.lasting && sim.random()() % 3 == 0) sim.crash(machine);
  }
  sim.on_edition = [this](const joining::Edition&, const joining::Edition&) {
    for (const Machines::Machine& machine : sim.all())
      EXPECT_TRUE(machine.courier == nullptr || sim.state_of(machine.self.name) == MachineState::serving);
  };
  sim.run_for(18s);
  for (const Machines::Machine& machine : sim.all())
    EXPECT_EQ(sim.state_of(machine.self.name) == MachineState::silent, machine.courier == nullptr);
  EXPECT_TRUE(sim.is_settled());
}

TEST_F(Churn, ALostMachinesMembersGoToALastingSpareAndToNoOther) {
  join("spot");
  sim.crash(sim["m1"]);
  sim.run_for(Watch::kLost + 1min);
  EXPECT_TRUE(has_members("m1"));
  sim.add("spare", /*lasting=*/true).self.zone = "b";
  sim.start(sim["spare"]);
  ASSERT_TRUE(sim.run_until([&] { return !has_members("m1"); }, 15s));
  EXPECT_TRUE(has_members("spare"));
  EXPECT_FALSE(has_members("spot"));
  EXPECT_NE(sim.newest().seat_of("spare"), nullptr);
  sim.run_for(Watch::kForgotten);
  EXPECT_THAT(nodes_on("m1"), ElementsAre("edge1", "relay1", "mixer1"))
      << "a planned machine is never forgotten";
  sim.start(sim["m1"]);
  settle();
  EXPECT_FALSE(has_members("m1"));
  EXPECT_TRUE(sim.newest().find("m1")->entry.lasting);
}

TEST_F(Churn, ACellGetsOneNewMemberAtATime) {
  for (const auto& name : {"spare0", "spare1", "spare2"}) join(name, /*lasting=*/true);
  settle();
  std::map<CellNumber, std::vector<Time>> moves;
  sim.on_edition = [&](const joining::Edition& before, const joining::Edition& after) {
    for (const auto& [cell, names] : moved_members(before.file(), after.file()))
      moves[cell].insert(moves[cell].end(), names.size(), sim.now());
  };
  const Time lost = sim.now();
  sim.crash(sim["m0"]);
  sim.crash(sim["m1"]);
  sim.run_for(5min);
  ASSERT_EQ(moves.size(), 2U);
  for (const auto& [cell, times] : moves) {
    ASSERT_EQ(times.size(), 2U);
    EXPECT_GE(times[0] - lost, Watch::kLost - 1s);
    EXPECT_GE(times[1] - times[0], Machines::kCatchUp);
  }
}

TEST_F(Churn, NoMemberIsMovedThatRunsOrWhoseZoneWouldGiveAnotherAMajority) {
  Machines::Machine& spare = sim.add("spare", /*lasting=*/true);
  spare.self.zone = "a";
  sim.start(spare);
  settle();
  // m2 is alone in its zone, and only the courier of m0 is cut off.
  sim.crash(sim["m2"]);
  cut_off({sim["m0"].self.address});
  sim.run_for(5min);
  EXPECT_FALSE(has_members("spare"));
}

TEST_F(Churn, EveryMachineKnowsHowFullTheFleetIs) {
  for (int i = 0; i < 35; ++i) join(fmt::format("spot{}", i)).load = 0.8;
  settle();
  sim.run_for(10s);
  for (const Machines::Machine& machine : sim.all()) EXPECT_NEAR(machine.courier->use().at(""), 0.7, 0.03);
  EXPECT_EQ(joining::wanted_machines(sim.newest(), "", 0.7), 47U - 5);
  EXPECT_EQ(joining::wanted_machines(sim.newest(), "", 0.01), 0U);
  for (const auto& name : {"m0", "m1", "m2"}) sim.crash(sim[name]);
  sim.run_for(8s);
  EXPECT_TRUE(sim["spot0"].courier->use().empty());
}

TEST(Mixers, ThatShareTheirMachinesCoresAreOneForEachEight) {
  FleetFile file = planned_file(3, 3);
  file.settings.mixer_threads = kShareOfCores;
  const joining::Wish wish{.name = "big", .address = "10.9.0.1", .zone = "a", .cores = 48};
  const joining::Edition first = joining::Edition::given(file, "fleet.toml");
  const FleetFile next = joining::draft(first, {.wishes = {wish}}, {}).applied_to(first).file();
  EXPECT_NE(next.find("big-mixer2"), nullptr);
  EXPECT_EQ(next.find("big-mixer3"), nullptr);
}

class ChurnBesideAWaitingCell : public Churn {
 protected:
  ChurnBesideAWaitingCell() : Churn(planned_file(6, 3, 2)) {}
};

TEST_F(ChurnBesideAWaitingCell, ACellWithoutAMajorityKeepsItsSeats) {
  join("spare", /*lasting=*/true);
  settle();
  const FleetFile before = sim.newest().file();
  std::vector<std::string> victims;
  for (const NodeEntry& node : before.nodes) {
    if (node.member.cell == 2 && victims.size() < 2) victims.push_back(node.machine);
  }
  for (const std::string& name : victims) sim.crash(sim[name]);
  sim.run_for(Watch::kForgotten + 1min);
  EXPECT_FALSE(moved_members(before, sim.newest().file()).contains(2));
  for (const std::string& name : victims) EXPECT_EQ(sim.state_of(name), MachineState::silent);
}

class ChurnInRegions : public Churn {
 protected:
  ChurnInRegions() : Churn(two_regions()) {}

  static FleetFile two_regions() {
    FleetFile file = planned_file(3, 3);
    for (NodeEntry& node : file.nodes) node.member.region = "eu";
    grow(file, {2, 2, 0, 0, 0}, {}, "us");
    place_on_machines(file, {{"u0", "10.9.0.1", 1, "d", "us"}, {"u1", "10.9.0.2", 1, "e", "us"}});
    return file;
  }
};

TEST_F(ChurnInRegions, ARegionThatIsSilentAsAWholeIsLeftAlone) {
  const joining::Stamp before = sim.newest().stamp;
  cut_off({"10.9.0.1", "10.9.0.2"});
  sim.run_for(Watch::kForgotten + 1min);
  cut_off({"10.9.0.2"});
  sim.run_for(5s);
  cut_off({});
  sim.run_for(1min);
  EXPECT_EQ(sim.newest().stamp, before);
  sim.crash(sim["u0"]);
  EXPECT_TRUE(comes_to("u0", MachineState::silent, 15s));
}

}  // namespace
}  // namespace duelcast::test
