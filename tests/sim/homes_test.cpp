// A battle that is watched on every machine of a fleet which is wide enough for a tree of relays.
#include "contracts/placement/homes.h"

#include "contracts/messages/delivery.h"
#include "contracts/messages/stage.h"
#include "sim/failures.h"
#include "sim/live_battle.h"
#include "support/known_bug.h"

namespace duelcast::test {
namespace {

constexpr Shape kHomes{
    .edges = 20, .relays = 10, .mixers = 20, .stage_cells = 1, .tally_cells = 1, .machines = 10};

class WideBattle : public LiveBattle {
 protected:
  const Homes& homes() { return cluster->sim().fleet().homes(); }
  // The home has rank 0, and the relay of rank 1 feeds those from 7 on.
  Homes::Site machine(size_t rank) {
    return homes()
        .machines()[homes().around(homes().home_of(battle.nonce), Role::edge, battle.nonce, 10)[rank]];
  }
  double sum(const Homes::Site& site, Role role, const std::string& name) {
    double total = 0;
    for (const NodeId id : site.with_role(role)) total += metric(id, name);
    return total;
  }
  void cut_power(const Homes::Site& site) {
    for (const auto& nodes : site.nodes) {
      for (const NodeId id : nodes) cluster->crash(id, Crash::power);
    }
  }
  // Every node takes the new fleet at a time of its own.
  void change_fleet(const std::function<void(std::vector<Member>&)>& change) {
    std::vector<Member> members;
    std::vector<Cell> cells;
    for (const auto& [id, member] : cluster->sim().fleet().members()) members.push_back(member);
    for (const auto& [number, cell] : cluster->sim().fleet().cells()) cells.push_back(cell);
    change(members);
    const auto fleet = std::make_shared<const Fleet>(members, cells, cluster->sim().fleet().settings());
    for (const Member& member : members) {
      cluster->sim().after(cluster->sim().between(0s, 1s), member.id(),
                           [=, this] { cluster->sim().node(member.id()).change_fleet(fleet); });
    }
  }
};

TEST_P(WideBattle, IsMixedAtItsHomeAndThenAtItsFirstFallback) {
  start(kHomes);
  for (size_t rank = 0; rank < 10; ++rank)
    EXPECT_EQ(sum(machine(rank), Role::mixer, "subscriptions") > 0, rank == 0) << rank;
  cut_power(machine(0));
  cluster->run_for(4s);
  expect_picture_for(3s);
  for (size_t rank = 1; rank < 10; ++rank)
    EXPECT_EQ(sum(machine(rank), Role::mixer, "subscriptions") > 0, rank == 1) << rank;
  expect_exact_final();
}

// Each relay next to the home has the same layouts, and came by them in an order of its own.
TEST_P(WideBattle, IsMixedOnceWhileItsRenditionsGoBackHome) {
  constexpr size_t kLayouts = 100;
  start(kHomes);
  battle = cluster->create(thin_battle(6));
  const std::vector<NodeId> edges = cluster->with_role(Role::edge);
  for (size_t rank = 1; rank <= Homes::kNeighbours; ++rank) {
    const size_t edge = std::ranges::find(edges, machine(rank).with_role(Role::edge)[0]) - edges.begin();
    for (size_t i = 0; i < kLayouts; ++i) {
      const size_t layout = (i + 7 * rank) % kLayouts;
      cluster->add_viewer(edge).join(battle, {static_cast<Focus>(layout / 4), static_cast<Size>(layout % 4)});
    }
  }
  // No part of the way back are the first battle's segments, and what a mixer that returns makes of the cuts
  // that have waited on its links, before it hears that its subscribers have left.
  const Homes::Site home = machine(0);
  bool returned = false;
  Index newest_before = 0;
  std::set<Index> waited;
  std::set<std::tuple<NodeId, Rendition, Index>> apart;
  const auto tap = std::exchange(cluster->sim().tap, [&](NodeId from, NodeId, const Bytes& message) {
    wire::Reader reader(message);
    if (take_type(reader) != delivery::Deliver::kType) return;
    const auto segment = reader.get<delivery::Deliver>();
    if (segment.mixer != from) return;
    const bool wide = segment.rendition.battle == battle;
    if (wide && !returned) newest_before = std::max(newest_before, segment.index);
    const bool at_home = std::ranges::count(home.with_role(Role::mixer), from) > 0;
    const bool has_waited = wide && returned && at_home && segment.index <= newest_before;
    if (has_waited) waited.insert(segment.index);
    if (!wide || has_waited) apart.emplace(from, segment.rendition, segment.index);
  });
  const auto mixed_in = [&](Duration span) {
    const auto mixed = [&] {
      return cluster->total(Role::mixer, R"(segments_mixed_total{for="viewers"})") -
             static_cast<double>(apart.size());
    };
    const double before = mixed();
    cluster->run_for(span);
    return mixed() - before;
  };
  cluster->run_for(4s);
  const double calm = mixed_in(8s);
  for (const NodeId id : home.with_role(Role::mixer)) cluster->cut(id);
  cluster->run_for(4s);
  returned = true;
  for (const NodeId id : home.with_role(Role::mixer)) cluster->cut(id, false);
  const double on_the_way_back = mixed_in(8s);
  cluster->sim().tap = tap;
  EXPECT_LE(waited.size(), 2);
  // Without common turns it is over a quarter more.
  EXPECT_LT(on_the_way_back, 1.2 * calm);
  EXPECT_KNOWN_BUG(EXPECT_LT(on_the_way_back, 1.1 * calm), "on_the_way_back");
  // The first battle may have its home there.
  const Homes::Site fallback = machine(1);
  for (const NodeId id : fallback.with_role(Role::mixer)) EXPECT_EQ(load_of(cluster->sim(), id, battle), 0);
}

TEST_P(WideBattle, KeepsItsPaceWhenARelayInsideTheTreeLosesPower) {
  start(kHomes);
  cluster->crash(machine(1).with_role(Role::relay)[0], Crash::power);
  expect_picture_for(3s);
  for (size_t rank = 0; rank < 10; ++rank)
    EXPECT_EQ(sum(machine(rank), Role::edge, "segments_late_total"), 0);
}

TEST_P(WideBattle, ItsNewsAndItsAudienceTravelAlongTheTree) {
  Shape shape = kHomes;
  // One more edge for each viewer.
  shape.settings.edge_viewers = 64;
  start(shape);
  const NodeId far = machine(9).with_role(Role::edge)[0];
  std::set<NodeId> asked;
  const auto tap = std::exchange(cluster->sim().tap, [&](NodeId from, NodeId to, const Bytes& message) {
    if (from == far && type_in(message) == stage::ClientRequests::kType) asked.insert(to);
  });
  std::set<std::string> named;
  for (int asker = 0; asker < 40; ++asker)
    named.insert(cluster->edge(far)->edge.find_edges(battle, false)[0]);
  cluster->run_for(1s);
  cluster->sim().tap = tap;
  EXPECT_GT(named.size(), 10);
  EXPECT_THAT(asked, testing::IsEmpty());
}

TEST_P(WideBattle, EveryViewerHearsOfTheNextBattleThoughTheRelaysBringTheNewsLate) {
  start(kHomes);
  const BattleId next = cluster->create();
  quiet = true;
  for (const NodeId relay : cluster->with_role(Role::relay)) {
    for (const NodeId member : cluster->with_role(Role::stage)) cluster->sim().block(member, relay, true);
  }
  ASSERT_TRUE(cluster->command(battle, command::End{next}));
  cluster->run_for(3s);
  for (const NodeId relay : cluster->with_role(Role::relay)) {
    for (const NodeId member : cluster->with_role(Role::stage)) cluster->sim().block(member, relay, false);
  }
  cluster->run_for(3s);
  for (const SimViewer* viewer : viewers) EXPECT_EQ(viewer->next_battle, next);
}

TEST_P(WideBattle, BreaksNoRunWhenItsHomeIsDrained) {
  start(kHomes);
  change_fleet([home = machine(0).name](std::vector<Member>& members) {
    for (Member& member : members) member.draining = member.machine == home;
  });
  expect_picture_for(7s);
  EXPECT_EQ(sum(machine(0), Role::edge, "viewers"), 0);
  EXPECT_EQ(sum(machine(0), Role::mixer, "subscriptions"), 0);
  EXPECT_EQ(sum(machine(0), Role::relay, "subscriptions"), 0);
}

TEST_P(WideBattle, ItsHostsLeaveEveryEdgeThatIsDrained) {
  start(kHomes);
  const auto feeds = [&](NodeId edge) { return cluster->sim().node(edge).metrics().value("feeds"); };
  std::vector<NodeId> edges = cluster->with_role(Role::edge);
  std::erase_if(edges, [&](NodeId edge) { return feeds(edge) == 0; });
  ASSERT_FALSE(edges.empty());
  change_fleet([&](std::vector<Member>& members) {
    for (Member& member : members) member.draining = std::ranges::count(edges, member.id()) > 0;
  });
  expect_picture_for(4s);
  for (const NodeId edge : edges) EXPECT_EQ(feeds(edge), 0);
}

// Meanwhile two relays may each take the other for its parent.
TEST_P(WideBattle, KeepsItsPictureWhileTheNodesDisagreeOnTheOrderOfTheMachines) {
  start(kHomes);
  for (int change = 0; change < 3; ++change) {
    change_fleet([change](std::vector<Member>& members) {
      for (Member& member : members) {
        if (!member.machine.empty()) member.machine += std::to_string(change);
      }
    });
    expect_picture_for(2s);
  }
}

TEST_P(WideBattle, SpillsToOtherMixersBeforeOneSendsMoreThanItsBitrate) {
  Shape shape = kHomes;
  shape.settings.mixer_mbit_per_s = 1;
  start(shape);
  BattleSpec spec = thin_battle(4);
  spec.media.rung_bits_per_s.fill(65'000);
  const BattleId other = cluster->create(spec);
  for (Focus focus = 0; focus < 4; ++focus) {
    for (Size size = 0; size < kRungs; ++size) {
      for (const size_t edge : {0, 2, 4}) cluster->join(other, {focus, size}, edge);
    }
  }
  double total = 0;
  double declined = 0;
  for (const NodeId mixer : cluster->with_role(Role::mixer)) {
    EXPECT_LE(8 * metric(mixer, "mixer_bytes_per_second"), 1e6);
    total += 8 * metric(mixer, "mixer_bytes_per_second");
    declined += metric(mixer, "renditions_declined_total");
  }
  EXPECT_GT(declined, 0);
  EXPECT_GT(total, 1e6);
}

INSTANTIATE_TEST_SUITE_P(Seed, WideBattle, story_seeds(), testing::PrintToStringParamName());

}  // namespace
}  // namespace duelcast::test
