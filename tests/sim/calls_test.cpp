// No timely vote is lost when edges fail round zero, also in a backlog and under a deep tree.
#include <fmt/format.h>

#include <ranges>

#include "contracts/placement/homes.h"
#include "sim/contest.h"
#include "support/known_bug.h"

namespace duelcast::test {
namespace {

constexpr Shape kSixEdges{.edges = 6, .relays = 2, .mixers = 2, .stage_cells = 1, .tally_cells = 1};
constexpr Shape kDeepTree{
    .edges = 56, .relays = 56, .mixers = 56, .stage_cells = 2, .tally_cells = 2, .machines = 56};

enum class Fault : uint8_t { freezes, flaps, dies, loses_power, is_cut_off };
constexpr std::array<std::string_view, 5> kFaultNames{"Freezes", "Flaps", "Dies", "LosesPower", "IsCutOff"};

void flap(Cluster& cluster, NodeId id, Time until) {
  if (cluster.now() >= until) return;
  cluster.sim().pause(id, true);
  cluster.sim().after(1300ms, [&cluster, id] { cluster.sim().pause(id, false); });
  cluster.sim().after(1400ms, [&cluster, id, until] { flap(cluster, id, until); });
}

NodeId edge_of(const SimViewer& viewer) { return node_id(fmt::format("edge{}", viewer.client().edge())); }

// The tally's disks then need `length` for the gifts that one viewer's edge holds. Its viewers' votes wait
// behind them.
void start_backlog(Contest& contest, const SimViewer& viewer, Duration length) {
  constexpr uint64_t kGiftsPerSecond = 1000;
  Cluster& cluster = contest.cluster;
  for (const NodeId id : cluster.with_role(Role::tally))
    cluster.sim().hardware(id).disk_bytes_per_s = 21 * kGiftsPerSecond;
  cluster.sim().after(0s, edge_of(viewer), [&contest, edge = edge_of(viewer), length] {
    for (uint64_t id = 0; id < length / 1s * kGiftsPerSecond; ++id)
      contest.cluster.edge(edge)->edge.vote(contest.battle, {{id, 7}, 1, 2}, [](VoteAnswer /*answer*/) {});
  });
}

class Calls : public testing::TestWithParam<Fault> {
 protected:
  static void strike(Cluster& cluster, NodeId id) {
    switch (GetParam()) {
      case Fault::freezes:
        return cluster.pause(id);
      case Fault::flaps:
        return flap(cluster, id, cluster.now() + 7s);
      case Fault::dies:
        return cluster.crash(id, Crash::kill);
      case Fault::loses_power:
        return cluster.crash(id, Crash::power);
      case Fault::is_cut_off:
        return cluster.cut(id);
    }
  }

  // One that flaps is back, and so is its stake, until the flapping ends.
  static Duration allowed() { return 1s + allowed_for(GetParam() == Fault::flaps ? 7s : 1500ms); }
};

TEST_P(Calls, HalfOfTheEdgesUnderScreensThatAreFarBehind) {
  uint64_t seed = 0;
  for (const Duration when : {kVoting - 1500ms, kVoting + 1s, kVoting + 3500ms, kClose - 200ms}) {
    SCOPED_TRACE(when / 1ms);
    Contest contest(++seed, 4s, kSixEdges);
    contest.run_to(when);
    for (const char* edge : {"edge0", "edge1", "edge2"}) strike(contest.cluster, node_id(edge));
    EXPECT_LE(contest.judge(), kClose + allowed());
  }
}

TEST_P(Calls, TheEdgeThatHoldsABacklog) {
  uint64_t seed = 0;
  for (const Duration when : {kVoting - 500ms, kClose - 500ms, kClose + 4s}) {
    SCOPED_TRACE(when / 1ms);
    Contest contest(++seed, 0s, kSixEdges);
    contest.run_to(1s);
    const NodeId edge = edge_of(*contest.viewers[1]);
    start_backlog(contest, *contest.viewers[1], 15s);
    contest.run_to(when);
    strike(contest.cluster, edge);
    EXPECT_GT(contest.judge(), when + deadline::kQuietAfterLoss);
  }
}

TEST_P(Calls, AFarEdgeWithABacklogOrTheRelaysAboveIt) {
  for (const Role role : {Role::edge, Role::relay}) {
    Contest contest(1, 0s, kDeepTree);
    Cluster& cluster = contest.cluster;
    const Homes& homes = cluster.sim().fleet().homes();
    const SimViewer& far = **std::ranges::max_element(contest.viewers, {}, [&](const SimViewer* viewer) {
      const size_t apart =
          (homes.machine_of(edge_of(*viewer)) + 56 - homes.home_of(contest.battle.nonce)) % 56;
      return std::min(apart, 56 - apart);
    });
    contest.run_to(1s);
    start_backlog(contest, far, 10s);
    contest.run_to(kClose + 1s);
    std::vector<NodeId> struck{edge_of(far)};
    if (role == Role::relay) {
      struck = cluster.with_role(Role::relay);
      std::erase_if(struck, [&](NodeId id) {
        return std::ranges::none_of(cluster.sim().node(id).parts(),
                                    [&](const Part* part) { return part->load_of(contest.battle) > 0; });
      });
      EXPECT_GT(struck.size(), contest.viewers.size());
    }
    for (const NodeId id : struck) strike(cluster, id);
    EXPECT_GT(contest.judge(), kClose + 5s);
  }
}

INSTANTIATE_TEST_SUITE_P(ANode, Calls,
                         testing::Values(Fault::freezes, Fault::flaps, Fault::dies, Fault::loses_power,
                                         Fault::is_cut_off),
                         [](const auto& test) {
                           return std::string(kFaultNames[static_cast<size_t>(test.param)]);
                         });

TEST(Close, WaitsForABacklogAndNoLonger) {
  Contest contest(1, 0s, kSixEdges);
  contest.run_to(1s);
  start_backlog(contest, *contest.viewers[1], 20s);
  const Duration closed = contest.judge();
  EXPECT_GT(closed, 20s);
  EXPECT_LT(closed, 32s);
  EXPECT_EQ(contest.stopped_cuts(), 0);
}

// From 16 edges on, small batches go through relays. With six, this close comes after 12.5 s.
TEST(Close, WaitsNoLongerForABacklogThatGoesThroughRelays) {
  Contest contest(1, 0s, {.edges = 16, .relays = 4, .mixers = 2, .stage_cells = 1, .tally_cells = 1});
  contest.run_to(1s);
  start_backlog(contest, *contest.viewers[1], 10s);
  EXPECT_LT(contest.judge(), 14s);
}

TEST(Close, WaitsForAnEdgeThatDiedWithTheStagesLeader) {
  for (const Duration when : {kVoting + 2s, kVoting + 3900ms}) {
    Contest contest(1, 4s, kSixEdges);
    Cluster& cluster = contest.cluster;
    contest.run_to(when);
    for (const NodeId id : {cluster.stage_leader(contest.battle), node_id("edge0")})
      cluster.crash(id, Crash::power);
    EXPECT_GT(contest.judge(), when + deadline::kQuietAfterLoss);
  }
}

TEST(Close, TakesNoWitnessThatItsViewersWereNotToldOf) {
  Shape shape = kSixEdges;
  shape.edges = shape.machines = 12;
  Contest contest(1, 0s, shape);
  Cluster& cluster = contest.cluster;
  const auto named = cluster.edge(node_id("edge0"))->edge.find_edges(contest.battle, false);
  for (SimViewer* viewer : contest.viewers) viewer->use_edges(named);
  contest.run_to(kVoting - 2s);
  std::vector<NodeId> lost = cluster.with_role(Role::edge);
  std::erase_if(lost, [&](NodeId id) { return std::ranges::count(named, cluster.member(id).url) == 0; });
  for (const NodeId id : lost) cluster.crash(id, Crash::power);
  contest.run_to(kClose + 8s);
  for (const NodeId id : lost) cluster.restart(id);
  EXPECT_GT(contest.judge(), kClose + 8s);
}

TEST(Close, TakesItsOwnEdgesAsWitnessesIfThoseOfItsHomeNeverServedIt) {
  Shape shape = kSixEdges;
  shape.edges = shape.machines = 12;
  Contest contest(1, 0s, shape, 20s, 0);
  Cluster& cluster = contest.cluster;
  const std::vector<NodeId> near =
      cluster.sim().fleet().homes().ranked(contest.battle, Role::edge, Homes::kNamedEdges);
  for (const NodeId id : near) cluster.crash(id);
  std::vector<NodeId> serving;
  for (const NodeId id : cluster.with_role(Role::edge)) {
    if (std::ranges::count(near, id) > 0) continue;
    cluster.join(contest.battle, {}, std::stoul(cluster.member(id).name.substr(4)));
    serving.push_back(id);
  }
  contest.run_to(15s);
  cluster.crash(serving.front());
  cluster.restart(serving.front());
  contest.run_to(35s);
  EXPECT_EQ((*cluster.command(contest.battle, command::Read{}))->outcome, Outcome::exact);
}

TEST(Close, IsNotHeldUpByIdleEdgesThatFlap) {
  Contest contest(1, 0s, kSixEdges);
  for (const char* edge : {"edge2", "edge5"}) flap(contest.cluster, node_id(edge), kNever);
  EXPECT_LE(contest.judge(), kClose + 1s);
}

void fill_door(Cluster& cluster, NodeId edge) {
  for (int tick = 0; tick < 100; ++tick)
    cluster.sim().after(tick * 100ms, edge, [&cluster, edge] { cluster.edge(edge)->edge.turned_away(); });
}

// Nodes see just what they do in HasAFirstVoteThatMeetsFullDoorsWithoutALoss.
TEST(Close, IsNotHeldUpByFullDoorsWithoutALoss) {
  Contest contest(1, 0s, kSixEdges);
  contest.run_to(kVoting - 2s);
  for (const NodeId edge : contest.cluster.with_role(Role::edge)) fill_door(contest.cluster, edge);
  EXPECT_NEAR(contest.judge() / 1ms, kClose / 1ms, 300);
}

// Its connection breaks, and it gets in again once the doors are open.
TEST(Close, HasTheVoteOfAnEnrolledVoterWhoMeetsFullDoorsWithoutALoss) {
  Contest contest(1, 0s, kSixEdges);
  contest.run_to(kVoting - 2s);
  contest.viewers[0]->go_offline(true);
  for (const NodeId edge : contest.cluster.with_role(Role::edge)) fill_door(contest.cluster, edge);
  contest.run_to(kVoting + 9s);
  contest.viewers[0]->go_offline(false);
  EXPECT_LE(contest.judge(), kVoting + 10s);
}

// Nodes see just what they do above, until that voter is back.
TEST(Close, IsNotHeldUpByFullDoorsForAVoterWhoHasGone) {
  Contest contest(1, 0s, kSixEdges);
  SimViewer& unheard = contest.cluster.join(contest.battle, {}, 3);
  contest.run_to(kVoting - 2s);
  unheard.go_offline(true);
  for (const NodeId edge : contest.cluster.with_role(Role::edge)) fill_door(contest.cluster, edge);
  const Duration closed = contest.judge();
  EXPECT_KNOWN_BUG(EXPECT_NEAR(closed / 1ms, kClose / 1ms, 300), "closed");
}

TEST(Close, IsNotForcedByFullDoorsWithoutALoss) {
  Contest contest(1, 0s, kSixEdges);
  Cluster& cluster = contest.cluster;
  cluster.join(contest.battle, {}, 3).go_offline(true);
  for (Duration age = kVoting - 2s; age < kClose + 60s; age += 10s) {
    contest.run_to(age);
    for (const NodeId edge : cluster.with_role(Role::edge)) fill_door(cluster, edge);
  }
  contest.run_to(kClose + 57s);
  EXPECT_EQ((*cluster.command(contest.battle, command::Read{}))->outcome, Outcome::exact);
}

// The edge's stall delays its last ping, whose answer then comes about 0.55 s after the scheduled close.
TEST(Close, WaitsWithinItsSecondForTheLastVoterToBeHeard) {
  Contest contest(1, 0s, kSixEdges);
  SimViewer& far = contest.cluster.add_viewer(5);
  far.line().latency = 400ms;
  far.join(contest.battle, {});
  contest.run_to(kClose - 1050ms);
  contest.cluster.sim().stall(edge_of(far), 700ms);
  EXPECT_NEAR(contest.judge() / 1ms, (kClose + 600ms) / 1ms, 180);
  EXPECT_EQ((*contest.cluster.command(contest.battle, command::Read{}))->voter_count.value().unheard, 0);
}

// Its links are read sooner than its thousands of sockets.
TEST(Close, WaitsForAnEdgeToReadWhatHadReachedIt) {
  Contest contest(1, 0s, kSixEdges);
  Cluster& cluster = contest.cluster;
  contest.run_to(kVoting - 1s);
  const Time stuck_since = cluster.now();
  cluster.edge(node_id("edge0"))->edge.unread_for = [&cluster, stuck_since] {
    return cluster.now() < stuck_since + 13s ? cluster.now() - stuck_since : 0us;
  };
  contest.run_to(kVoting + 11s);
  EXPECT_EQ((*cluster.command(contest.battle, command::Read{}))->outcome, Outcome::pending);
  contest.run_to(kVoting + 12500ms);
  EXPECT_EQ((*cluster.command(contest.battle, command::Read{}))->outcome, Outcome::exact);
}

// These doors leave their clients unread, as in a flood.
TEST(Close, HasAFirstVoteThatMeetsFullDoorsWithoutALoss) {
  Contest contest(1, 0s, kSixEdges);
  contest.run_to(kVoting - 2s);
  for (const NodeId edge : contest.cluster.with_role(Role::edge)) fill_door(contest.cluster, edge);
  // Its sender gets in once the doors are open again.
  contest.run_to(kVoting + 9s);
  const VoteId gift = contest.cluster.gift(contest.battle, 1, 5);
  contest.cluster.await("its answer", [&] { return contest.cluster.gift_answers.contains(gift); });
  EXPECT_KNOWN_BUG(EXPECT_TRUE(contest.cluster.gift_answers.at(gift).saved()), "saved");
}

// An edge is lost, and the doors of three of the other five are full for the next 10 s.
class AFullDoor : public testing::Test {
 protected:
  AFullDoor() {
    contest.run_to(kVoting - 2s);
    cluster.crash(node_id("edge0"));
    for (const char* edge : {"edge1", "edge2", "edge3"}) fill_door(cluster, node_id(edge));
  }

  void expect_wait() {
    EXPECT_NEAR(contest.judge() / 1ms, (kVoting + 8s + deadline::kQuietAfterLoss) / 1ms, 300);
  }
  void expect_wait_for(SimViewer& viewer) {
    viewer.go_offline(true);
    contest.run_to(kVoting + 8s);
    viewer.go_offline(false);
    expect_wait();
  }

  Contest contest{1, 0s, kSixEdges};
  Cluster& cluster = contest.cluster;
};

// It may keep out a first vote, whose sender is in no roster.
TEST_F(AFullDoor, HoldsTheCloseThoughAllVotersAreHeard) { expect_wait(); }

TEST_F(AFullDoor, HoldsTheCloseForOneVoterOfTheLostEdge) { expect_wait_for(*contest.viewers[0]); }

TEST_F(AFullDoor, HoldsTheCloseForOneVoterWhoseEdgeStillHasItsSocket) {
  contest.run_to(kVoting - 600ms);
  expect_wait_for(*contest.viewers[2]);
}

TEST_F(AFullDoor, HoldsTheCloseForAVoterWhoStaysUnheard) {
  cluster.join(contest.battle, {}, 3).go_offline(true);
  expect_wait();
}

TEST_F(AFullDoor, HoldsTheCloseForAnAudienceOverHls) {
  cluster.edge(node_id("edge1"))->edge.note_poll(contest.battle, nullptr, {});
  expect_wait();
}

// The sender of a first vote over HTTP is in no roster.
TEST_F(AFullDoor, HoldsTheCloseIfNoOtherIsOpen) {
  for (const char* edge : {"edge4", "edge5"}) fill_door(cluster, node_id(edge));
  expect_wait();
}

// For 10 s it ignores a crowd, and the battle's voters with it.
void shut_door(Cluster& cluster, NodeId edge) {
  cluster.edge(edge)->shut_until = cluster.now() + 10s;
  fill_door(cluster, edge);
}

constexpr Shape kSevenMachines{
    .edges = 14, .relays = 7, .mixers = 7, .stage_cells = 1, .tally_cells = 1, .machines = 7};

TEST(ShutDoors, HoldNoCloseWhileMostAreOpen) {
  for (const Shape& shape : {kSixEdges, kSevenMachines}) {
    Contest contest(1, 0s, shape);
    const std::vector<NodeId> edges = contest.cluster.with_role(Role::edge);
    contest.run_to(kVoting - 2s);
    contest.cluster.crash(edges[0]);
    for (size_t place = 1; place < edges.size() / 2; ++place) shut_door(contest.cluster, edges[place]);
    EXPECT_NEAR(contest.judge() / 1ms, kClose / 1ms, 300) << edges.size();
  }
}

TEST(ShutDoors, LoseNoTimelyVoteHoweverManyTheyAre) {
  uint64_t seed = 0;
  for (const Shape& shape : {kSixEdges, kSevenMachines}) {
    for (size_t shut = 1; shut < shape.edges; shut += shape.edges / 6) {
      for (const Duration when : {kVoting - 1s, kVoting + 3500ms}) {
        SCOPED_TRACE(fmt::format("{} of {} at {} ms", shut, shape.edges, when / 1ms));
        Contest contest(++seed, 4s, shape);
        const std::vector<NodeId> edges = contest.cluster.with_role(Role::edge);
        contest.run_to(when);
        contest.cluster.crash(edges[0]);
        for (size_t place = 1; place <= shut; ++place) shut_door(contest.cluster, edges[place]);
        contest.judge();
      }
    }
  }
}

// Three doors of fourteen are shut. In the second play the edge is so crowded that it lists only a sample.
TEST(ShutDoors, LoseNoTimelyVoteOfALostEdgesVoterWhoMeetsOnlyThose) {
  for (const size_t audience : {14, 1400}) {
    Contest contest(1, 0s, kSevenMachines, 8s, audience);
    Cluster& cluster = contest.cluster;
    const std::vector<NodeId> edges = cluster.with_role(Role::edge);
    SimViewer& unlucky = *contest.viewers[0];
    std::vector<std::string> urls{cluster.member(edge_of(unlucky)).url};
    contest.run_to(7s);
    for (const NodeId edge : edges | std::views::filter([&](NodeId id) { return id != edge_of(unlucky); }) |
                                 std::views::take(3)) {
      urls.push_back(cluster.member(edge).url);
      shut_door(cluster, edge);
    }
    unlucky.use_edges(urls);
    cluster.crash(edge_of(unlucky));
    // The close comes as soon as it is in.
    EXPECT_LE(contest.judge(), 17s + 2500ms) << audience;
  }
}

// In the second play no shut edge has a voter.
TEST(ShutDoors, LoseNoTimelyVoteOfViewersWhoseEdgeDrains) {
  for (const size_t audience : {4, 1}) {
    SCOPED_TRACE(audience);
    Contest contest(1, 4s, kSixEdges, 10s, audience);
    Cluster& cluster = contest.cluster;
    const NodeId drained = edge_of(*contest.viewers[0]);
    contest.run_to(7s);
    for (const NodeId edge : cluster.with_role(Role::edge)) {
      if (edge != drained) shut_door(cluster, edge);
    }
    cluster.drain(drained);
    contest.judge();
  }
}

void overload(Contest& contest, NodeId edge, Duration until) {
  Cluster& cluster = contest.cluster;
  while (cluster.now() < contest.created + until) {
    cluster.sim().node(edge).add_busy(80ms);
    cluster.sim().pause(edge, true);
    cluster.run_for(79ms);
    cluster.sim().pause(edge, false);
    cluster.run_for(1ms);
  }
}

// One voter stays unheard, as in any real audience.
TEST(ShutDoors, HoldNoCloseForViewersOfAnotherBattleWhoAreHandedOn) {
  constexpr Duration kZero = 10s;
  Contest contest(1, 0s, kSixEdges, kZero, 6);
  Cluster& cluster = contest.cluster;
  const BattleId other = cluster.create(thin_battle(2, 600s));
  for (int viewer = 0; viewer < 300; ++viewer, cluster.run_for(1ms)) cluster.add_viewer(0).join(other, {});
  cluster.add_viewer(0, {.only_watches = true}).join(contest.battle, {});
  contest.viewers[0]->use_edges({cluster.member(node_id("edge5")).url});
  contest.viewers[0]->line().reset_at_edges(Socket::Ending::broken);
  cluster.join(contest.battle, {}, 3).go_offline(true);
  contest.run_to(kZero + 2800ms);
  shut_door(cluster, node_id("edge1"));
  overload(contest, node_id("edge0"), kZero + 4200ms);
  EXPECT_GT(cluster.total(Role::edge, "viewers_shed_total"), 20);
  EXPECT_LE(contest.judge(), kZero + deadline::kGrace + 1s);
}

// The last door stays shut, and one voter of another edge stays unheard.
TEST(ShutDoors, HoldNoCloseOnceThoseWhoWereSentOnHaveArrived) {
  Contest contest(1, 0s, kSevenMachines, 10s, 28);
  Cluster& cluster = contest.cluster;
  cluster.join(contest.battle, {}, 3).go_offline(true);
  contest.run_to(12s);
  shut_door(cluster, node_id("edge13"));
  cluster.drain(node_id("edge0"));
  EXPECT_LE(contest.judge(), 16s);
}

TEST(ShutDoors, HoldNoCloseForAVoterWhoseEdgeWasLostLongBefore) {
  Contest contest(1, 0s, kSevenMachines, 65s, 28);
  Cluster& cluster = contest.cluster;
  cluster.join(contest.battle, {}, 3).go_offline(true);
  cluster.crash(node_id("edge3"));
  contest.run_to(65s);
  shut_door(cluster, node_id("edge13"));
  EXPECT_LE(contest.judge(), 71s);
}

// With its own edge, four of six take nobody. It gets to an open one only after 9 s.
TEST(ShutDoors, LoseNoTimelyVoteOfOneWhoIsSentOnAndStaysOut) {
  Contest contest(1, 4s, kSixEdges);
  Cluster& cluster = contest.cluster;
  contest.run_to(kVoting);
  for (const char* edge : {"edge1", "edge2", "edge3"}) shut_door(cluster, node_id(edge));
  SimViewer& mover = *contest.viewers[0];
  cluster.drain(node_id("edge0"));
  cluster.await("its move", [&] { return !mover.client().connected(); });
  mover.line().offline = true;
  contest.run_to(kVoting + 9s);
  mover.line().offline = false;
  contest.judge();
}

// A hand-on is no loss, so it brings no quiet time by itself. The screens are 4 s behind.
TEST(ShutDoors, LoseNoTimelyVoteOfViewersWhoAreHandedOnInTheGrace) {
  constexpr Duration kZero = 10s;
  Contest contest(12, 4s, kSixEdges, kZero, 1800);
  Cluster& cluster = contest.cluster;
  std::vector<NodeId> edges = cluster.with_role(Role::edge);
  std::ranges::shuffle(edges, cluster.sim().rng());
  contest.run_to(kZero + 2800ms);
  for (const NodeId edge : std::span(edges).subspan(1, 3))
    cluster.sim().after(1ms, [&cluster, edge] { shut_door(cluster, edge); });
  overload(contest, edges[0], kZero + 4200ms);
  EXPECT_GT(cluster.total(Role::edge, "viewers_shed_total"), 20);
  contest.judge();
}

void jam(Cluster& cluster, NodeId edge) {
  cluster.black_out_machine(edge);
  cluster.run_for(180ms);
  cluster.black_out_machine(edge, false);
}

// Only an edge with many connections looks for jams, so the other shows that nothing else is a loss here.
TEST(Close, TakesAJamAtAnEdgeWithViewersForALoss) {
  for (const size_t connections : {0, 1000}) {
    Contest contest(1, 0s, kSmallCluster, kVoting, 18);
    Cluster& cluster = contest.cluster;
    const NodeId edge = node_id("edge0");
    cluster.sim().after(0s, edge,
                        [&] { cluster.edge(edge)->edge.count_connections(connections, 1'000'000, 0); });
    contest.run_to(kVoting + 3s);
    jam(cluster, edge);
    const Duration due = connections > 0 ? kVoting + 3300ms + deadline::kQuietAfterLoss : kClose;
    EXPECT_NEAR(contest.judge() / 1ms, due / 1ms, 300);
  }
}

TEST(Close, IsNotHeldUpByANewcomerAtAnEdgeThatWasJammedLongBefore) {
  Shape shape = kSixEdges;
  shape.edges = shape.machines = 12;
  constexpr Duration kLength = 40s;
  Contest contest(1, 0s, shape, kLength, 0);
  Cluster& cluster = contest.cluster;
  // No witness is called until there is a loss.
  const auto named = cluster.edge(node_id("edge0"))->edge.find_edges(contest.battle, false);
  std::vector<client::EdgeNumber> far;
  const std::vector<NodeId> edges = cluster.with_role(Role::edge);
  for (client::EdgeNumber edge = 0; edge < edges.size(); ++edge) {
    if (std::ranges::count(named, cluster.member(edges[edge]).url) == 0) far.push_back(edge);
  }
  cluster.join(contest.battle, {}, far[0]);
  const NodeId jammed = edges[far[1]];
  for (int other = 0; other < 12; ++other) cluster.join(cluster.create(), {}, far[1]);
  cluster.sim().after(0s, jammed, [&] { cluster.edge(jammed)->edge.count_connections(1000, 1'000'000, 0); });
  contest.run_to(kLength - 10s);
  jam(cluster, jammed);
  contest.run_to(kLength + 3s);
  cluster.join(contest.battle, {}, far[1]);
  contest.run_to(kLength + deadline::kGrace + 300ms);
  EXPECT_EQ((*cluster.command(contest.battle, command::Read{}))->outcome, Outcome::exact);
}

TEST(Close, WaitsWhileNoClientReachesAnyEdge) {
  Contest contest(1, 0s, kSmallCluster, kVoting, 18);
  contest.run_to(kVoting - 1s);
  for (SimViewer* viewer : contest.viewers) viewer->line().offline = true;
  contest.cluster.run_for(7s);
  for (SimViewer* viewer : contest.viewers) viewer->go_offline(false);
  EXPECT_LE(contest.judge(), kClose + 1s + allowed_for(7s));
}

TEST(Close, ThatRunsOutOfTimeSaysSoInTheResultAndThePicture) {
  Contest contest(1, 0s, kSixEdges);
  Cluster& cluster = contest.cluster;
  contest.run_to(1s);
  start_backlog(contest, *contest.viewers[1], 80s);
  contest.run_to(kClose + deadline::kLatestClose + 1s);
  const BattlePtr result = *cluster.command(contest.battle, command::Read{});
  EXPECT_EQ(result->outcome, Outcome::forced);
  EXPECT_GT(result->points.at(1).gift, 0);
  EXPECT_TRUE(contest.on_screen().has(CutHeader::kForced));
}

}  // namespace
}  // namespace duelcast::test
