// One node that is alive, but has lost whole roles.
#include <fmt/format.h>
#include <spdlog/spdlog.h>

#include <bit>

#include "contracts/messages/delivery.h"
#include "contracts/model/deadlines.h"
#include "contracts/protocol/frame.h"
#include "sim/live_battle.h"

namespace duelcast::test {
namespace {

// A set of roles, one bit each.
constexpr unsigned bit_of(Role role) { return 1U << static_cast<unsigned>(role); }

// The longest time in which a count did not rise.
struct Pause {
  void see(Time now, size_t count) {
    if (rose == kNever || std::exchange(last, count) != count) rose = now;
    longest = std::max(longest, now - rose);
  }

  size_t last = 0;
  Time rose = kNever;
  Duration longest{};
};

class Starved : public LiveBattle {
 protected:
  void part(NodeId victim, unsigned roles, bool parted) {
    for (const auto& [id, member] : cluster->sim().fleet().members()) {
      if (id == victim || (roles & bit_of(member.role)) == 0) continue;
      cluster->sim().block(victim, id, parted);
      cluster->sim().block(id, victim, parted);
    }
  }

  NodeId victim_in(Role role) {
    return role == Role::stage ? leader_of(role) : cluster->busiest(role, battle);
  }

  // No viewer's picture and no host's feed pauses for 2 s, and every vote is saved within that.
  void expect_service_for(Duration span) {
    std::map<std::string, Pause> pauses;
    std::vector<std::tuple<SimViewer*, VoteId, Time>> open;
    Duration slowest_vote{};
    for (int step = 0; step * 20ms < span; ++step, cluster->run_for(20ms)) {
      const Time now = cluster->now();
      for (size_t i = 0; i < viewers.size(); ++i) {
        const auto real = [](const Segment& segment) { return segment.layout.focus != kBridgeFocus; };
        pauses[fmt::format("viewer {}", i)].see(now, std::ranges::count_if(viewers[i]->segments, real));
        if (step % 25 == 0) open.emplace_back(viewers[i], viewers[i]->vote(0), now);
      }
      for (const char* host : {"host0", "host1"})
        pauses[host].see(now, cluster->host(battle, host).chunks_saved);
      std::erase_if(open, [&](const auto& vote) {
        const auto& [viewer, id, cast] = vote;
        slowest_vote = std::max(slowest_vote, now - cast);
        return viewer->answers.contains(id) && viewer->answers.at(id).saved();
      });
    }
    for (const auto& [who, pause] : pauses) EXPECT_LE(pause.longest / 1ms, deadline::kSwitch / 1ms) << who;
    EXPECT_LE(slowest_vote / 1ms, deadline::kSwitch / 1ms);
  }

  void starve(const Shape& shape, Role role, unsigned lost) {
    if (cluster) TearDown();
    start(shape);
    const NodeId victim = victim_in(role);
    std::string event = cluster->member(victim).name + " loses:";
    for (const Role each : kRoles) {
      if ((lost & bit_of(each)) != 0) event += fmt::format(" {}", name_of(each));
    }
    SCOPED_TRACE(event);
    cluster->note(event);
    part(victim, lost, true);
    expect_service_for(5s);
    part(victim, lost, false);
    expect_service_for(3s);
    expect_exact_final();
  }

  double sum_of(const std::string& name, std::initializer_list<Role> roles) {
    double sum = 0;
    for (const Role role : roles) sum += cluster->total(role, name);
    return sum;
  }

  size_t lost_connections() const {
    size_t lost = 0;
    for (const SimViewer* viewer : viewers) lost += viewer->lost_connections;
    return lost;
  }
};

TEST_P(Starved, PictureFeedsAndVotesGoOnWhicheverNodeLosesWhicheverRoles) {
  for (const Role role : kRoles) {
    for (unsigned lost = 1; lost < 1U << kRoles.size(); ++lost) {
      // Three seeds share the sets of several roles.
      if (std::has_single_bit(lost) || lost % 3 == GetParam() % 3) starve(kSmallCluster, role, lost);
    }
  }
}

TEST_P(Starved, HostsLeaveAnEdgeThatLosesOnlyTheirStagesLeader) {
  start();
  const NodeId leader = leader_of(Role::stage);
  for (const NodeId edge : cluster->with_role(Role::edge)) {
    for (const bool parted : {true, false}) {
      cluster->sim().block(edge, leader, parted);
      cluster->sim().block(leader, edge, parted);
      expect_service_for(4s);
    }
  }
  EXPECT_EQ(leader_of(Role::stage), leader);
  EXPECT_EQ(lost_connections(), 0U);
}

// From 16 edges on, votes go through relays.
TEST_P(Starved, AlsoWhereRelaysCarryTheVotes) {
  Shape shape = kSmallCluster;
  shape.edges = 16;
  const NodeId relay = make_fleet(shape)->own_relays(node_id("edge0"))[0];
  start(shape);
  part(relay, bit_of(Role::tally), true);
  expect_service_for(7s);
  part(relay, bit_of(Role::tally), false);
  starve(shape, Role::tally, bit_of(Role::relay));
  starve(shape, Role::tally, bit_of(Role::relay) | bit_of(Role::edge));
}

TEST_P(Starved, AMemberThatLostTheTallyWhileIdleSoonHandsItsShardOnAgain) {
  for (Duration idle = 4s; idle < 6s; idle += 400ms) {
    if (cluster) TearDown();
    start();
    const NodeId member = leader_of(Role::stage);
    cluster->pause(member);
    cluster->run_for(idle);
    cluster->pause(member, false);
    cluster->run_for(1s);
    part(member, bit_of(Role::tally), true);
    expect_service_for(6s);
    part(member, bit_of(Role::tally), false);
  }
}

TEST_P(Starved, NothingIsPassedRoundWhenAWholeRoleGoesAndComesBack) {
  using enum Role;
  for (const unsigned gone : {bit_of(tally), bit_of(stage), bit_of(edge), bit_of(relay) | bit_of(mixer),
                              bit_of(relay) | bit_of(tally), bit_of(relay) | bit_of(edge)}) {
    for (const Duration span : {600ms, 1100ms, 5000ms}) {
      if (cluster) TearDown();
      start();
      SCOPED_TRACE(fmt::format("roles {:#b} for {} ms", gone, span / 1ms));
      // The leaders have found their places.
      cluster->run_for(3s);
      const double handovers = sum_of("log_handovers_total", {stage, tally});
      // The roles keep their own links, so no cell has an election. The others find them again one by one.
      std::vector<NodeId> nodes;
      for (const auto& [id, member] : cluster->sim().fleet().members()) {
        if ((gone & bit_of(member.role)) == 0) nodes.push_back(id);
      }
      const auto stays_put = [&](Duration time) {
        EXPECT_FALSE(cluster->sim().run_until([&] { return sum_of("starved", {stage, tally}) > 0; }, time));
      };
      for (const NodeId id : nodes) part(id, gone, true);
      const bool stops_the_picture = (gone & (bit_of(stage) | bit_of(edge) | bit_of(mixer))) != 0;
      if (stops_the_picture) set_outage(stage, true);
      stays_put(span);
      for (const NodeId id : nodes) {
        part(id, gone, false);
        stays_put(cluster->sim().between(0ms, 30ms));
      }
      if (stops_the_picture) set_outage(stage, false);
      stays_put(4s);
      EXPECT_EQ(sum_of("log_handovers_total", {stage, tally}), handovers);
      EXPECT_EQ(lost_connections(), 0U);
    }
  }
}

TEST_P(Starved, ALeaderWhoseLinksFlapHandsOverEveryFewSecondsAtMost) {
  start();
  const NodeId victim = leader_of(Role::stage);
  for (int flap = 0; flap < 10; ++flap) {
    part(victim, bit_of(Role::tally), true);
    expect_service_for(1200ms);
    part(victim, bit_of(Role::tally), false);
    expect_service_for(800ms);
  }
  EXPECT_GE(metric(victim, "log_handovers_total"), 1);
  EXPECT_LE(sum_of("log_handovers_total", {Role::stage}), 20s / 3s);
}

TEST_P(Starved, ALeaderHandsOverOnlyToAMemberThatLacksLess) {
  start();
  const std::vector<NodeId> stage = leader_first(Role::stage);
  part(stage[0], bit_of(Role::tally), true);
  part(stage[1], bit_of(Role::edge), true);
  expect_service_for(5s);
  EXPECT_EQ(leader_of(Role::stage), stage[2]);
  // Now each lacks something, and the leaders stay wherever their preference has put them.
  set_outage(Role::tally, true);
  part(stage[2], bit_of(Role::tally), true);
  cluster->run_for(5s);
  const double handovers = sum_of("log_handovers_total", {Role::stage});
  expect_picture_for(8s);
  EXPECT_EQ(sum_of("log_handovers_total", {Role::stage}), handovers);
  for (const NodeId member : stage) part(member, bit_of(Role::tally) | bit_of(Role::edge), false);
  set_outage(Role::tally, false);
}

// Keeps the types of the messages.
struct Listening : Socket {
  void send(std::string_view frames, const SharedFrame* /*shared*/) override {
    if (frames.starts_with('\x89')) return void(++pings);
    types.push_back(wire::decode<uint8_t>(protocol::frame_payload(Bytes::copy(frames))));
  }
  size_t unsent() override { return 0; }
  void close() override {}

  std::vector<uint8_t> types;
  size_t pings = 0;
};

TEST_P(Starved, AnEdgeThatNoStageAnswersWelcomesNoHostUntilOneDoes) {
  start();
  const NodeId victim = cluster->member(node_id("edge0")).id();
  Edge& edge = cluster->edge(victim)->edge;
  Listening first;
  const auto feed = edge.open_host(first, {battle, "", "host0"});
  EXPECT_THAT(first.types, testing::ElementsAre(protocol::Ready::kType));
  part(victim, bit_of(Role::stage), true);
  feed->on_message(protocol::encode(protocol::StartFeed{battle}));
  cluster->run_for(1200ms);
  EXPECT_EQ(metric(victim, "starved"), 1);
  first.types.clear();
  Listening second;
  const auto raced = edge.open_host(second, {});
  cluster->run_for(1s);
  EXPECT_THAT(first.types, testing::IsEmpty());
  EXPECT_THAT(second.types, testing::IsEmpty());
  part(victim, bit_of(Role::stage), false);
  cluster->run_for(2s);
  EXPECT_THAT(second.types, testing::ElementsAre(protocol::Ready::kType));
  EXPECT_EQ(sum_of("starved", {Role::edge}), 0);
}

TEST(ASilentStageCell, SilencesNoIdleHostOfAnother) {
  spdlog::set_level(spdlog::level::critical);
  Cluster cluster({.edges = 2, .relays = 1, .mixers = 1, .stage_cells = 2, .tally_cells = 1}, 1);
  const BattleId healthy = cluster.create(thin_battle(2));
  BattleId stuck = healthy;
  while (stuck.shard.cell == healthy.shard.cell) {
    if (stuck != healthy) cluster.end(stuck);
    stuck = cluster.create(thin_battle(2));
  }
  cluster.run_for(2s);
  for (const char* host : {"host0", "host1"}) cluster.host(healthy, host).go_offline(true);
  Edge& edge = cluster.edge(node_id("edge0"))->edge;
  std::array<Listening, 3> hosts;
  const auto idle = edge.open_host(hosts[0], {healthy, "", "host0"});
  idle->on_message(protocol::encode(protocol::StartFeed{healthy}));
  cluster.run_for(2s);
  for (const NodeId member : cluster.sim().fleet().find_cell(stuck.shard.cell)->members)
    cluster.sim().pause(member, true);
  const auto waiting = edge.open_host(hosts[1], {stuck, "", "host0"});
  waiting->on_message(protocol::encode(protocol::StartFeed{stuck}));
  cluster.run_for(1200ms);
  for (Listening& host : hosts) host.types.clear();
  const auto newcomer = edge.open_host(hosts[2], {});
  cluster.run_for(1s);
  EXPECT_THAT(hosts[0].types, testing::Contains(protocol::Hold::kType));
  EXPECT_THAT(hosts[1].types, testing::IsEmpty());
  EXPECT_THAT(hosts[2].types, testing::ElementsAre(protocol::Ready::kType));
}

TEST_P(Starved, AnEdgeWithoutSegmentsGoesQuietAndKeepsItsViewersIfNoOtherIsBetterOff) {
  start();
  set_outage(Role::mixer, true);
  for (const NodeId edge : cluster->with_role(Role::edge))
    part(edge, bit_of(Role::relay) | bit_of(Role::mixer), true);
  // One edge may have had a segment more than the others, and so have seemed better off.
  cluster->run_for(2s);
  EXPECT_EQ(sum_of("starved", {Role::edge}), 3);
  const size_t moves = lost_connections();
  Listening racer;
  const auto session = cluster->edge(node_id("edge0"))->edge.open_viewer(racer, {battle});
  cluster->run_for(40s);
  EXPECT_THAT(racer.types, testing::IsEmpty());
  EXPECT_EQ(racer.pings, 0);
  EXPECT_EQ(lost_connections(), moves);
  for (const NodeId edge : cluster->with_role(Role::edge))
    part(edge, bit_of(Role::relay) | bit_of(Role::mixer), false);
  set_outage(Role::mixer, false);
  cluster->run_for(5s);
  EXPECT_THAT(racer.types, testing::ElementsAre(protocol::Ready::kType));
}

TEST_P(Starved, TheFirstEdgeWithSegmentsAgainDrawsNoViewerBeforeTheOthersHaveAskedAgain) {
  for (Duration span = 2s; span < 2s + deadline::kAskAgain; span += 60ms) {
    if (cluster) TearDown();
    start();
    const auto part_mixers = [&](bool parted) {
      for (const NodeId mixer : cluster->with_role(Role::mixer))
        part(mixer, bit_of(Role::relay) | bit_of(Role::edge), parted);
      set_outage(Role::mixer, parted);
    };
    const NodeId edge = node_id("edge0");
    part_mixers(true);
    cluster->run_for(span);
    Listening racer;
    const auto session = cluster->edge(edge)->edge.open_viewer(racer, {battle});
    part_mixers(false);
    const double sent = metric(edge, "segments_sent_total") + metric(edge, "bridges_sent_total");
    cluster->await("a segment", [&] {
      return metric(edge, "segments_sent_total") + metric(edge, "bridges_sent_total") > sent;
    });
    cluster->run_for(deadline::kAskAgain + deadline::kHoldAfter);
    EXPECT_THAT(racer.types, testing::IsEmpty()) << span / 1ms;
    cluster->run_for(1s);
    EXPECT_THAT(racer.types, testing::ElementsAre(protocol::Ready::kType));
  }
}

TEST_P(Starved, AHealthyFleetSendsNoProbes) {
  start({.edges = 24, .relays = 8, .mixers = 8, .stage_cells = 2, .tally_cells = 2});
  std::set<uint16_t> types;
  const auto tap = std::exchange(
      cluster->sim().tap, [&](NodeId, NodeId, const Bytes& message) { types.insert(type_in(message)); });
  cluster->run_for(4s);
  cluster->sim().tap = tap;
  EXPECT_FALSE(types.empty());
  EXPECT_FALSE(types.contains(delivery::Ping::kType));
  // Those below 20 are complaints.
  for (const uint16_t type : types) EXPECT_GE(type & ~(kNotice | kReply), 20);
}

INSTANTIATE_TEST_SUITE_P(Seed, Starved, story_seeds(), testing::PrintToStringParamName());

}  // namespace
}  // namespace duelcast::test
