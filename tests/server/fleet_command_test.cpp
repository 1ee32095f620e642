// No node runs here, so the edits ask none.
#include <gmock/gmock.h>

#include <future>

#include "base/files.h"
#include "contracts/placement/homes.h"
#include "fleet/capacity.h"
#include "fleet/fleet_file.h"
#include "fleet/fleet_plan.h"
#include "fleet/zone_loss.h"
#include "runtime/node/mixing_threads.h"
#include "server/command.h"

namespace duelcast::test {
namespace {

using testing::HasSubstr;

class FleetCommand : public testing::Test {
 protected:
  static std::string machines(int first, int last) {
    std::vector<std::string> names;
    for (int i = first; i <= last; ++i)
      names.push_back(fmt::format("m{}=127.9.{}.{}", i, i / 200, 1 + i % 200));
    return fmt::format(" --machines {} ", fmt::join(names, ","));
  }

  // Listed zone by zone.
  static std::string zones(const std::vector<int>& sizes) {
    std::vector<std::string> names;
    for (size_t zone = 0; zone < sizes.size(); ++zone) {
      for (int i = 1; i <= sizes[zone]; ++i)
        names.push_back(fmt::format("z{0}/m{0}-{1}=127.9.{0}.{1}", zone, i));
    }
    return fmt::format(" --machines {} ", fmt::join(names, ","));
  }

  Ran run(const std::string& arguments) {
    return duelcast_in(folder, "fleet fleet.toml " + asking + arguments);
  }

  FleetFile write(const std::string& arguments) {
    const Ran ran = run(arguments);
    EXPECT_EQ(ran.status, 0) << ran.output;
    return FleetFile::load(folder / "fleet.toml");
  }

  void expect_refusal(const std::string& arguments, const std::string& cause) {
    const std::string before = version_of_files({folder / "fleet.toml"});
    const Ran ran = run(arguments);
    EXPECT_EQ(ran.status, 2);
    EXPECT_THAT(ran.output, HasSubstr(cause));
    EXPECT_EQ(version_of_files({folder / "fleet.toml"}), before);
  }

  TempFolder folder;
  std::string asking = "--unchecked ";
};

TEST_F(FleetCommand, CountsIngestByTheSendersWhoAreTranscoded) {
  const std::string words = "--plain --viewers 1000 --battles 4 --senders 12 --transcoded-percent ";
  EXPECT_THAT(run(machines(1, 5) + words + "0").output, HasSubstr("0.3 ingest"));
  EXPECT_THAT(run(words + "100").output, HasSubstr("2.4 ingest"));
  expect_refusal(words + "101", "transcoded-percent");
}

TEST_F(FleetCommand, PlansIngestNodesForCallersByTheMachinesCores) {
  const auto ingests = [&](const std::string& list) {
    remove(folder / "fleet.toml");
    return write(list + "--cell-size 1 --callers 192").fleet()->with_role(Role::ingest).size();
  };
  EXPECT_EQ(ingests(machines(1, 5)), 1 + 2);
  EXPECT_EQ(ingests("--machines a=127.9.0.1@4,b=127.9.0.2@32 "), 1 + 3);
  EXPECT_THAT(run("--viewers 1000 --battles 4 --callers 100").output, HasSubstr("3.2 ingest"));
  remove(folder / "fleet.toml");
  expect_refusal("--machines a=127.9.0.1@16 --cell-size 1 --callers 300", "cores");
}

TEST_F(FleetCommand, CountsAHostsStreamAsDearerToDecodeThanLoneChunks) {
  const auto cores = [](double senders, double transcoded) {
    return 0.6 * mixing_threads({.battles = 100, .senders = senders, .transcoded_percent = transcoded}, {});
  };
  // `bench/run feeds` measures 0.055 cores for a transcoded host of 720p, and 0.1 for a passed one.
  EXPECT_NEAR((cores(375, 0) - cores(375, 100)) / 375, 0.06, 0.02);
  EXPECT_GT(cores(0, 0), cores(375, 100) * 1.5);
  EXPECT_DOUBLE_EQ(cores(750, 0), cores(375, 0));
}

TEST_F(FleetCommand, LeavesTheMixersThreadsToEachMachinesCores) {
  EXPECT_EQ(write(machines(1, 5) + "--viewers 100 --battles 2").settings.mixer_threads, kShareOfCores);
  EXPECT_EQ(share_of_cores(32, /*mixers=*/2, /*others=*/6), 13);
  EXPECT_EQ(share_of_cores(4, 1, 4), 2);
  EXPECT_EQ(share_of_cores(2, 3, 1), 1);
}

TEST_F(FleetCommand, EditsAtOnceAllTakeEffect) {
  constexpr int kEdits = 24;
  write(machines(1, 5) + fmt::format("--edges {}", kEdits + 1));
  std::vector<std::future<Ran>> edits(kEdits);
  for (int edge = 0; edge < kEdits; ++edge)
    edits[edge] =
        std::async(std::launch::async, [=, this] { return run(fmt::format("--drain edge{}", edge)); });
  for (std::future<Ran>& edit : edits) EXPECT_EQ(edit.get().status, 0);
  const FleetFile file = FleetFile::load(folder / "fleet.toml");
  EXPECT_EQ(std::ranges::count_if(file.nodes, [](const NodeEntry& node) { return node.member.draining; }),
            kEdits);
  EXPECT_FALSE(exists(folder / "fleet.toml.lock"));
}

TEST_F(FleetCommand, NoCellHasTwoMembersOnOneMachine) {
  for (const int count : {5, 6, 7, 23}) {
    remove(folder / "fleet.toml");
    std::set<std::pair<CellNumber, std::string>> places;
    for (const NodeEntry& node :
         write(machines(1, count) + "--edges 9 --stage-cells 3 --tally-cells 4").nodes) {
      if (node.member.cell != 0) places.emplace(node.member.cell, node.machine);
    }
    EXPECT_EQ(places.size(), 7 * 5);
  }
}

TEST_F(FleetCommand, TooFewMachinesAreRefused) { expect_refusal(machines(1, 4), "too few machines"); }

TEST_F(FleetCommand, AWantedLoadSizesEveryRoleUnlessACountIsGiven) {
  const FleetPtr fleet = write(machines(1, 1000) +
                               "--viewers 8e6 --battles 40000 --votes-per-s 3e6 "
                               "--viewer-kbit 20 --feed-kbit 40 --codec synthetic --relays 7")
                             .fleet();
  EXPECT_GT(fleet->with_role(Role::edge).size() * fleet->settings().edge_viewers, 8'000'000);
  EXPECT_EQ(fleet->with_role(Role::relay).size(), 7);
  EXPECT_GT(fleet->with_role(Role::mixer).size(), 100);
  const size_t homes = std::min<size_t>(fleet->with_role(Role::edge).size(), 1000);
  EXPECT_EQ(fleet->with_role(Role::tally).size(), 5 * ((homes + 15) / 16));
  EXPECT_EQ(fleet->with_role(Role::stage).size(), 5 * (homes / 5));
}

TEST_F(FleetCommand, ShorterSegmentsNeedMoreEdges) {
  WantedLoad load{.viewers = 1e6, .battles = 5000, .viewer_kbit = 20, .feed_kbit = 40, .segment_ms = 500};
  const FleetShape shape = shape_for(load, {}, {}, {});
  EXPECT_NEAR(needs_of(load, {}, shape, 1).cores[Role::edge] / static_cast<double>(shape.edges), 0.6, 0.05);
  load.segment_ms = 250;
  EXPECT_GT(shape_for(load, {}, {}, {}).edges, shape.edges * 3 / 2);
}

TEST_F(FleetCommand, FieldCaseTheSampleFleetHasTheThreadsForRealVideo) {
  const auto threads = [&](const std::string& codec, double viewer_kbit = WantedLoad().viewer_kbit) {
    remove(folder / "fleet.toml");
    const std::string words = fmt::format("--viewers 1000 --battles 20 --viewer-kbit {} ", viewer_kbit);
    const FleetPtr fleet = write(machines(1, 6) + words + codec).fleet();
    const WantedLoad load{.viewers = 1000, .battles = 20, .viewer_kbit = viewer_kbit};
    return fleet->with_role(Role::mixer).size() * threads_of_a_mixer(load, fleet->settings(), 6);
  };
  // A battle takes a fifth of a core to decode. Each of its 20 layouts takes a sixth with x264, and a third
  // of that with the lean encoder.
  EXPECT_GT(threads(""), 20 * (0.2 + 20.0 / 18) / 0.6);
  // With the peak's tastes, it takes 1,080 viewers to watch that many.
  const WantedLoad twenty_layouts{.viewers = 1080, .battles = 20};
  EXPECT_NEAR(renditions_of(twenty_layouts), 20 * 20, 2);
  EXPECT_GT(mixing_threads(twenty_layouts, {.lean_encoder = 0}), 20 * (0.2 + 20.0 / 6) / 0.6);
  const WantedLoad load{.viewers = 1000, .battles = 20};
  EXPECT_LT(mixing_threads(load, {.viewers_for_540p = 100}), mixing_threads(load, {}) * 0.8);
  EXPECT_LT(threads("", 300), threads("") / 2);
  EXPECT_LT(threads("--codec synthetic"), 10);
  EXPECT_LT(threads("--mix-cpu-ms 1"), 10);
}

TEST_F(FleetCommand, EveryMachineWithEdgesIsAWholeHomeWhoseViewersFitOnItsNeighbours) {
  for (const auto& [list, viewers] : std::initializer_list<std::pair<std::string, double>>{
           {machines(1, 2), 1e5},
           {machines(1, 3), 3e5},
           {machines(1, 9), 1e3},
           {machines(1, 250), 8e6},
           {"--machines a=127.9.0.1@32,b=127.9.0.2@8,c=127.9.0.3@8,d=127.9.0.4@16 ", 2e5}}) {
    remove(folder / "fleet.toml");
    const FleetPtr fleet =
        write(list + fmt::format("--cell-size 1 --viewer-kbit 20 --viewers {}", viewers)).fleet();
    const Homes& homes = fleet->homes();
    const double each = viewers / static_cast<double>(fleet->with_role(Role::edge).size());
    const auto count = [&](MachineNumber machine, Role role) {
      return homes.machines()[machine].with_role(role).size();
    };
    for (MachineNumber dead = 0; dead < homes.machines().size(); ++dead) {
      if (count(dead, Role::edge) == 0) continue;
      EXPECT_EQ(count(dead, Role::relay), 1) << list;
      EXPECT_GE(count(dead, Role::mixer), 1) << list;
      size_t heirs = 0;
      for (const MachineNumber heir : homes.neighbours(dead, Role::edge)) heirs += count(heir, Role::edge);
      EXPECT_LE(each * (heirs + count(dead, Role::edge)), heirs * fleet->settings().edge_viewers) << list;
    }
  }
}

TEST_F(FleetCommand, MachinesGetNodesByTheirCores) {
  expect_refusal("--machines a=127.9.0.1@24,b=127.9.0.2", "the cores of every machine");
  expect_refusal("--machines a=127.9.0.1@0", "needs a number of cores");
  const FleetPtr fleet =
      write("--machines a=127.9.0.1@24,b=127.9.0.2@8 --cell-size 1 --edges 12 --mixers 4").fleet();
  for (const Homes::Site& site : fleet->homes().machines()) {
    EXPECT_EQ(site.with_role(Role::edge).size(), site.name == "a" ? 9 : 3);
    EXPECT_EQ(site.with_role(Role::mixer).size(), site.name == "a" ? 3 : 1);
  }
}

TEST_F(FleetCommand, ANewMachineWithSeveralEdgesGetsARelay) {
  write(machines(1, 5));
  const FleetPtr fleet = write(machines(6, 6) + "--edges 5").fleet();
  EXPECT_EQ(fleet->find(fleet->own_relays(node_id("edge4"))[0])->machine, "m6");
}

TEST_F(FleetCommand, GrowingKeepsWhatRunsAndUsesTheNewMachines) {
  const FleetFile before = write(machines(1, 5));
  const FleetFile after = write(machines(6, 10) + "--edges 4 --tally-cells 2");
  EXPECT_NO_THROW(before.check_change(after));
  EXPECT_EQ(after.secrets.node, before.secrets.node);
  ASSERT_EQ(after.nodes.size(), before.nodes.size() + 2 + 5);
  for (const NodeEntry& node : after.nodes) {
    const NodeEntry* old = before.find(node.member.name);
    EXPECT_TRUE(old ? old->same_process(node) : std::stoi(node.machine.substr(1)) > 5) << node.member.name;
  }
}

TEST_F(FleetCommand, OnlyWhatHasDrainedCanBeRemoved) {
  write(machines(1, 5) + "--tally-cells 2");
  expect_refusal("--remove edge1", "drain edge1 before removing it");
  expect_refusal("--remove 3", "drain cell 3 before removing it");
  expect_refusal("--drain tally0", "tally0 is a member of cell 2");
  expect_refusal("--drain nobody", "no node, machine or cell \"nobody\"");

  const FleetFile draining = write("--drain edge1,3");
  EXPECT_TRUE(draining.node("edge1").member.draining && draining.fleet()->find_cell(3)->draining);
  const FleetFile after = write("--remove edge1,3");
  EXPECT_EQ(after.nodes.size(), draining.nodes.size() - 1 - 5);
  EXPECT_EQ(after.cells.size(), 2);
}

TEST_F(FleetCommand, ARemovedCellsNumberAndMembersAreNeverGivenOutAgain) {
  const FleetFile running = write(machines(1, 5) + "--tally-cells 2");
  write("--drain 3");
  write("--remove 3");
  const FleetFile next = write("--tally-cells 2 --stage-cells 2");
  EXPECT_EQ(next.fleet()->find_cell(3), nullptr);
  EXPECT_NO_THROW(running.check_change(next));
  for (const NodeEntry& node : running.nodes)
    EXPECT_EQ(next.find(node.member.name) == nullptr, node.member.cell == 3) << node.member.name;
}

TEST_F(FleetCommand, ADeadMachinesNodesMoveUnderTheirOwnNames) {
  const FleetFile before = write(machines(1, 5));
  expect_refusal("--replace m1 m2=127.9.0.3", "m2 already runs");
  const FleetFile after = write("--replace m1 spare=127.9.9.9");
  EXPECT_NO_THROW(before.check_change(after));
  EXPECT_EQ(after.node("edge0").member.url, "http://127.9.9.9:7000");
  EXPECT_EQ(std::ranges::count(after.nodes, "spare", &NodeEntry::machine),
            std::ranges::count(before.nodes, "m1", &NodeEntry::machine));
}

TEST_F(FleetCommand, MostMembersOfACellMoveOnlyWithTheirFolders) {
  const std::string only = write(machines(1, 3) + "--cell-size 1").node("stage0").machine;
  const std::string move = "--replace " + only + " spare=127.9.9.9";
  expect_refusal(move, "whose data would be LOST");
  EXPECT_THAT(run(move + " --carry-folders").output, HasSubstr("carry their folders"));
  EXPECT_EQ(write("").node("stage0").machine, "spare");

  remove(folder / "fleet.toml");
  write(machines(1, 3) + "--cell-size 3");
  expect_refusal("--replace m1 m8=127.9.9.8 --replace m2 m9=127.9.9.9",
                 "most members of cell 1 and of cell 2");
  write("--replace m1 m8=127.9.9.8");
}

TEST_F(FleetCommand, UndrainingARegionLeavesACellThatIsBeingRetired) {
  write(machines(1, 3) + "--region eu --cell-size 3 --tally-cells 2");
  const std::string retiring = write("--drain 3").digest();
  write("--drain region:eu");
  EXPECT_EQ(write("--undrain region:eu").digest(), retiring);
  const std::string serving = write("--undrain 3").digest();
  write("--drain region:eu");
  EXPECT_EQ(write("--undrain region:eu").digest(), serving);
}

TEST_F(FleetCommand, AnEditThatCanLoseDataIsRefusedIfNoNodeAnswers) {
  asking = "";
  write(machines(1, 3) + "--cell-size 3 --tally-cells 2");
  write("--drain 3");
  expect_refusal("--remove 3", "no node answers");
  expect_refusal("--replace m1 m8=127.9.9.8", "no node answers");
  expect_refusal("--replace m1 m8=127.9.9.8 --replace m2 m9=127.9.9.9 --carry-folders", "no node answers");
}

TEST_F(FleetCommand, ItSaysWhatARemovedCellTakesWithItAndSparesTheOperatorsDraft) {
  replace_file(folder / "fleet.toml.new", "mine");
  write(machines(1, 5) + "--stage-cells 2");
  EXPECT_THAT(run("--drain 1 --remove 1").output, HasSubstr("cell 1 is gone, with its battles, results"));
  EXPECT_EQ(read_whole_file(folder / "fleet.toml.new"), "mine");
}

TEST_F(FleetCommand, EachEdgeBehindAProxyHasAPathOfItsOwn) {
  expect_refusal(machines(1, 5) + "--proxy live.example", "is not an address like");
  write(machines(1, 5) + "--edges 1 --proxy https://live.example/");
  EXPECT_THAT(write("--edges 2").edge_urls(),
              testing::ElementsAre("https://live.example/edge0", "https://live.example/edge1"));
}

TEST_F(FleetCommand, ANewEdgeJoinsThePublicNameThatAllOthersAreBehind) {
  FleetFile file = write(machines(1, 5) + "--edges 2");
  EXPECT_NE(file.edge_urls()[0], file.edge_urls()[1]);
  for (NodeEntry& node : file.nodes) {
    if (node.member.role == Role::edge) node.member.url = "https://live.example/duel/";
  }
  file.save(folder / "fleet.toml");
  EXPECT_EQ(write(machines(6, 7) + "--edges 4").edge_urls(),
            std::vector<std::string>(4, "https://live.example/duel"));
}

TEST_F(FleetCommand, FieldCaseMachinesListedZoneByZoneSurviveTheLossOfAnyWithRoomForItsViewers) {
  for (const std::vector<int>& sizes : {std::vector{2, 2, 1}, {8, 8, 8}, {12, 3, 2}, {4, 4, 4, 4, 4, 4}}) {
    for (const size_t viewers : {1, 40'000, 500'000, 3'000'000}) {
      SCOPED_TRACE(fmt::format("{} viewers on {}", viewers, fmt::join(sizes, "+")));
      remove(folder / "fleet.toml");
      const FleetPtr fleet =
          write(zones(sizes) + fmt::format("--viewers {} --viewer-kbit 20 --tally-cells 4", viewers)).fleet();
      EXPECT_THAT(zone_weaknesses(*fleet), testing::IsEmpty());
      EXPECT_GE(edges_after_zone_loss(*fleet) * fleet->settings().edge_viewers, viewers);
    }
  }
}

TEST_F(FleetCommand, APlanThatNeedsOneOfItsZonesIsRefused) {
  expect_refusal(zones({4, 4}), "cell 1 would have its majority in zone");
  expect_refusal(zones({6, 1, 1}), "cell 1 would have its majority in zone z0");
  expect_refusal(zones({1, 1, 1}) + "--cell-size 1", "it needs 3 or 5 members");
  expect_refusal(zones({2, 2, 2}) + machines(9, 9), "on m9 needs a zone");
  expect_refusal("--machines /m1=127.9.0.1", "must be ZONE/MACHINE");
  EXPECT_THAT(run(zones({2, 2, 2}) + "--edges 6 --viewer-kbit 1000").output,
              HasSubstr("After the loss of any one zone, its edges have room for 2400 viewers"));
  expect_refusal("--replace m0-1 spare=127.9.9.9", "on spare needs a zone");
  EXPECT_EQ(write("--replace m0-1 z0/spare=127.9.9.9").node("edge0").member.zone, "z0");
}

TEST_F(FleetCommand, AFileThatCannotSurviveAZoneSaysSoWhenItIsRead) {
  write(machines(1, 5));
  const std::string weakness = "would not survive the loss of zone a: cell 1 has its majority there";
  EXPECT_THAT(
      run("--machines a/m1=127.9.0.2,a/m2=127.9.0.3,a/m3=127.9.0.4,b/m4=127.9.0.5,c/m5=127.9.0.6").output,
      HasSubstr(weakness));
  EXPECT_THAT(duelcast_in(folder, "found --fleet fleet.toml 9").output, HasSubstr(weakness));

  FleetFile file = FleetFile::load(folder / "fleet.toml");
  EXPECT_THAT(zone_weaknesses(*file.fleet()), testing::ElementsAre(HasSubstr("no edge serves outside it")));
  file.nodes[0].member.zone = "b";
  file.save(folder / "fleet.toml");
  expect_refusal("", "is in zone a, but its machine m1 is in b");
}

TEST_F(FleetCommand, FieldCaseTheMachineThatReplacesADrainedOneTakesWork) {
  write(machines(1, 5));
  for (const NodeEntry& node : write("--drain m1").nodes)
    EXPECT_EQ(node.member.draining, node.machine == "m1");
  for (const NodeEntry& node : write("--replace m1 spare=127.9.9.9").nodes)
    EXPECT_FALSE(node.member.draining) << node.member.name;
}

TEST_F(FleetCommand, FieldCaseACountOfEdgesStillMakesEveryMachineAWholeHome) {
  for (const std::string counts : {"--edges 6 --mixers 6", "--edges 6"}) {
    remove(folder / "fleet.toml");
    const FleetPtr fleet = write(machines(1, 6) + counts).fleet();
    for (const Homes::Site& site : fleet->homes().machines()) {
      for (const Role role : {Role::edge, Role::relay, Role::mixer})
        EXPECT_EQ(site.with_role(role).size(), 1) << counts << ": " << name_of(role) << " on " << site.name;
    }
  }
}

TEST_F(FleetCommand, ANewFleetBeyondLoopbackAsksForTlsUnlessItIsPlain) {
  const FleetFile file = write("--machines m1=192.0.2.1 --cell-size 1");
  EXPECT_EQ(file.link_tls.value().ca, folder / "fleet-ca.crt");
  EXPECT_THAT(file.edge_urls(), testing::Each(testing::StartsWith("https://")));
  remove(folder / "fleet.toml");
  EXPECT_FALSE(write("--machines m1=192.0.2.1 --cell-size 1 --plain").client_tls);
  EXPECT_FALSE(write("--machines m2=192.0.2.2 --edges 4").link_tls);
}

TEST_F(FleetCommand, APlanWithTlsOpensNoPlainRtmp) {
  const std::string words = "--machines m1=192.0.2.1 --cell-size 1 --ingests 1";
  EXPECT_EQ(write(words).node("ingest0").rtmp_port, 0);
  remove(folder / "fleet.toml");
  EXPECT_EQ(write(words + " --plain").node("ingest0").rtmp_port, 1935);
}

TEST_F(FleetCommand, ANameWithTwoMeaningsIsAvoidedOrRefused) {
  EXPECT_EQ(write("--machines edge1=127.9.0.1,m2=127.9.0.2 --cell-size 1").find("edge1"), nullptr);
  write("--machines edge0=127.9.0.3 --mixers 9");
  expect_refusal("--drain edge0", "two meanings");
  for (const NodeEntry& node : write("--drain machine:edge0").nodes)
    EXPECT_EQ(node.member.draining, node.machine == "edge0");
  EXPECT_THAT(run("--drain node:edge0,edge2").output, HasSubstr("no edge takes new work"));
}

TEST_F(FleetCommand, PathsStayAsTheyWereWritten) {
  write(machines(1, 5));
  const std::string tls =
      fmt::format("[client_tls]\ncert = \"../ssl/edge.crt\"\nkey = \"{}\"\n", (folder / "edge.key").string());
  replace_file(folder / "fleet.toml", read_whole_file(folder / "fleet.toml") + tls);
  write("--drain edge0");
  EXPECT_THAT(read_whole_file(folder / "fleet.toml"), HasSubstr(tls));
}

TEST_F(FleetCommand, AReplacedMachinesEdgeLosesItsOldAddresses) {
  FleetFile file = write(machines(1, 5));
  NodeEntry& edge = *std::ranges::find(file.nodes, Role::edge, [](auto& node) { return node.member.role; });
  edge.member.url = fmt::format("https://{}.live.example:7000", edge.machine);
  edge.client_address = "127.9.1.1";
  file.save(folder / "fleet.toml");
  const NodeEntry moved = write("--replace " + edge.machine + " m9=127.9.0.9").node(edge.member.name);
  EXPECT_EQ(moved.member.url, "https://m9.live.example:7000");
  EXPECT_EQ(moved.client_address, "");
}

TEST_F(FleetCommand, ASuccessorNeedsAnotherNameOrAddress) {
  write(machines(1, 5));
  expect_refusal("--replace m3 m3=127.9.0.4", "could not tell the new m3 from the old");
  write("--replace m3 m3b=127.9.0.4");
  write("--replace m3b m3b=127.9.0.40");
}

TEST_F(FleetCommand, APlanLeavesRoomForTheHandshakesOfLostViewers) {
  const auto edges_for = [&](const std::string& words) {
    remove(folder / "fleet.toml");
    return write(words + " --viewers 28500 --viewer-kbit 20 --codec synthetic --cell-size 3")
        .edge_urls()
        .size();
  };
  const std::string three = "--machines m1=192.0.2.1,m2=192.0.2.2,m3=192.0.2.3";
  const std::string zoned =
      "--machines a/m1=192.0.2.1,a/m2=192.0.2.2,b/m3=192.0.2.3,b/m4=192.0.2.4,c/m5=192.0.2.5,c/m6=192.0.2.6";
  // 9,500 viewers turn to two thirds of the edges, and there is a spare.
  EXPECT_EQ(edges_for(three + " --segment-ms 500 --plain"), 4);
  EXPECT_EQ(edges_for(three + " --segment-ms 500"), 11);
  EXPECT_EQ(edges_for(three + " --plain"), 6);
  EXPECT_EQ(edges_for(three), 11);
  EXPECT_GE(edges_for(zoned), 11);
  for (const auto& [key, edges] : {std::pair{"ec -pkeyopt ec_paramgen_curve:P-256", 7}, {"rsa:3072", 30}}) {
    ASSERT_EQ(
        shell(fmt::format("cd '{}' && openssl req -x509 -newkey {} -nodes -subj /CN=edge -keyout edge.key "
                          "-out edge.crt",
                          folder.path().string(), key))
            .status,
        0);
    EXPECT_EQ(edges_for(three), edges) << key;
  }
}

TEST_F(FleetCommand, WhatWouldGiveABrokenFleetLeavesTheFileAlone) {
  write(machines(1, 5));
  expect_refusal("--proxy https://user:password@live.example", "no user or password");
  expect_refusal("--replace m3 =127.9.0.9", "has no name");
  for (const std::string misread : {"m6=127.9.0.010", "127.9.0.6,8"})
    expect_refusal("--edges 9 --machines " + misread, "no address like");
  expect_refusal("--machines m6=127.9.0.6,m7=127.9.0.7,m8=127.9.0.8 --tally-cells 9", "--cell-size");
  expect_refusal("--machines m6=127.9.0.6,m6=127.9.0.7 --edges 9", "cannot be at both");
  expect_refusal("--replace m3 m9=192.0.2.9", "could not reach each other");
  expect_refusal("--replace m3 m9=::1", "could not reach each other");
  remove(folder / "fleet.toml");
  expect_refusal("--machines m1=0.0.0.0 --cell-size 1", "one that other nodes can dial");
  expect_refusal("--machines m1=127.9.0.1@96 --cell-size 1 --battles 100 --viewers 5000",
                 "and the machines have 96");
}

TEST_F(FleetCommand, AListOfMachinesMayHaveComments) {
  replace_file(folder / "machines", "# rack one\r\nm1=127.9.0.1  # the old one\r\n");
  EXPECT_EQ(write("--machines-file machines --cell-size 1").nodes[0].machine, "m1");
}

TEST_F(FleetCommand, EachRegionIsPlannedByItself) {
  const FleetFile first = write(machines(1, 5));
  expect_refusal("--region us" + machines(6, 10), "first name that of its present machines");
  expect_refusal("--region 'e u'", "--region must be");
  write("--region eu --proxy https://eu.example");
  expect_refusal("--region us" + machines(6, 7), "too few machines");
  expect_refusal("--region us" + machines(5, 9), "machine m5");
  write("--region us" + machines(6, 10));
  write("--region asia --no-battles" + machines(11, 12));
  expect_refusal("--edges 4", "needs a --region: asia, eu, us");
  write("--region asia --viewers 1000");
  const FleetFile file = write("--region eu --edges 4");
  EXPECT_NO_THROW(first.check_change(file));

  std::map<std::string, std::map<Role, size_t>> counts;
  for (const NodeEntry& node : file.nodes) {
    const Member& member = node.member;
    ++counts[member.region][member.role];
    EXPECT_EQ(member.url.starts_with("https://eu.example/"),
              member.region == "eu" && member.role == Role::edge);
  }
  EXPECT_EQ(counts["eu"][Role::edge], 4);
  EXPECT_EQ(counts["us"][Role::edge], 2);
  EXPECT_EQ(counts["us"][Role::tally], 5);
  EXPECT_GT(counts["asia"][Role::edge], 2);
  EXPECT_EQ(counts["asia"].size(), 2);
}

TEST_F(FleetCommand, ARegionHasZonesOfItsOwnAndCanBeRetired) {
  write("--region eu --cell-size 3" + zones({1, 1, 1}));
  const Ran added =
      run("--region us --cell-size 3 --machines z0/u0=127.8.0.1,z1/u1=127.8.0.2,z2/u2=127.8.0.3");
  EXPECT_EQ(added.status, 0);
  EXPECT_THAT(added.output, testing::Not(HasSubstr("Warning")));
  EXPECT_THAT(run("--drain u0,u1,u2").output, HasSubstr("no mixer in region us takes new work"));
  expect_refusal("--remove region:us", "drain cell");
  expect_refusal("--drain region:mars", "no region \"mars\"");
  write("--drain region:us");
  EXPECT_THAT(write("--remove region:us").regions(), testing::ElementsAre("eu"));
}

TEST_F(FleetCommand, AnEditByHandIsJudgedLikeAnyOther) {
  write(machines(1, 3) + "--joinable --cell-size 3 --tally-cells 2");
  const auto by_hand = [](const std::string& script) {
    setenv("EDITOR", ("sed -i '" + script + "'").c_str(), 1);
  };
  by_hand(R"(s/"m1"/"m8"/;s/"m2"/"m9"/)");
  expect_refusal("--edit", "give --carry-folders");
  EXPECT_NE(write("--edit --carry-folders").node("stage0").carry, "");
  by_hand("s/^link_port = 7001/link_port = 6990/");
  expect_refusal("--edit", "which is its machine's own");
  by_hand("s/^logs = .*/logs = 2/");
  expect_refusal("--edit", "cannot change its role, logs or members");
  unsetenv("EDITOR");
}

TEST_F(FleetCommand, ACopyThatIsEditedWithoutItsFleetBecomesTheLaterOne) {
  EXPECT_EQ(write(machines(1, 3) + "--cell-size 3").edit, 0U);
  const uint64_t first = write("--joinable").edit;
  EXPECT_GT(first, 0U);
  EXPECT_EQ(write("").edit, first);
  EXPECT_THAT(run("--drain m1").output, HasSubstr("DROPS any edit that the file lacks"));
  EXPECT_GT(write("").edit, first);
}

TEST_F(FleetCommand, AReplacedMachinesIngestNodeLosesItsPublicAddress) {
  FleetFile file = write(machines(1, 3) + "--cell-size 3 --ingests 1");
  file.nodes.back().public_address = "192.0.2.7";
  file.save(folder / "fleet.toml");
  EXPECT_THAT(run("--replace " + file.nodes.back().machine + " m9=127.9.0.9").output,
              HasSubstr("ingest0 has lost its public_address"));
  EXPECT_EQ(write("").node("ingest0").public_address, "");
}

TEST_F(FleetCommand, AFleetBecomesJoinableOnlyWithOneCertificateForAllEdges) {
  write("--machines m1=10.0.0.1,m2=10.0.0.2 --cell-size 1");
  asking = "";
  expect_refusal("--joinable", "all machines would share one edge.crt");
  write("--joinable --proxy https://live.example");
}

TEST_F(FleetCommand, NewNodesGoOnlyToMachinesThatStay) {
  write(machines(1, 3) + "--joinable --cell-size 3 --edges 3");
  FleetFile file = write(machines(4, 4) + "--edges 4");
  file.machines["m4"] = {.number = 1};
  file.save(folder / "fleet.toml");
  for (const NodeEntry& node : write("--ingests 6").nodes)
    EXPECT_FALSE(node.member.role == Role::ingest && node.machine == "m4");
}

}  // namespace
}  // namespace duelcast::test
