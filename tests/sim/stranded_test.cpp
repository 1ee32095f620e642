// Edges that serve other battles, or this one's pictures, but lack a way to the rest.
#include "contracts/messages/delivery.h"
#include "sim/delivery.h"

namespace duelcast::test {
namespace {

class Stranded : public Delivery {
 protected:
  void part(const std::vector<NodeId>& some, const std::vector<NodeId>& others, bool parted = true) {
    for (const NodeId one : some) {
      for (const NodeId other : others) {
        cluster->sim().block(one, other, parted);
        cluster->sim().block(other, one, parted);
      }
    }
  }
  // Gives the viewers who have not heard of the end 3 s after their last segment.
  ptrdiff_t held_after_the_end(const std::vector<SimViewer*>& people) {
    cluster->begin_command(battle, command::End{});
    cluster->await("the last segment", [&] {
      return std::ranges::all_of(people,
                                 [](auto* one) { return one->segments.back().header.has(CutHeader::kLast); });
    });
    cluster->run_for(3s);
    return std::ranges::count_if(people, [](auto* one) { return one->run_ends != std::vector{Code::ended}; });
  }
};

TEST_F(Stranded, FarEdgesHearOfTheEndFromTheStageIfTheirRelaysCannot) {
  start({.edges = 12, .relays = 3, .mixers = 2, .stage_cells = 1, .tally_cells = 1}, thin_battle(2));
  const auto people = crowd(12);
  part(cluster->with_role(Role::relay), cluster->with_role(Role::stage));
  cluster->run_for(6s);
  EXPECT_EQ(held_after_the_end(people), 0);
  for (const SimViewer* viewer : people) EXPECT_EQ(viewer->lost_connections, 0);
  part(cluster->with_role(Role::relay), cluster->with_role(Role::stage), false);
}

TEST_F(Stranded, AnEdgeWithNoWayToTheNewsLetsItsViewersGo) {
  start({.edges = 2, .relays = 0, .mixers = 2, .stage_cells = 1, .tally_cells = 1}, thin_battle(2));
  const auto people = crowd(2);
  // Another battle keeps the edge supplied.
  cluster->join(cluster->create(thin_battle(2)), {}, 0);
  part({node_id("edge0")}, cluster->with_role(Role::stage));
  cluster->run_for(3s);
  EXPECT_EQ(held_after_the_end(people), 0);
  part({node_id("edge0")}, cluster->with_role(Role::stage), false);
}

TEST_F(Stranded, ARelayThatReachesAMixerAgainRepeatsNoRefusal) {
  start({.edges = 12, .relays = 1, .mixers = 1, .stage_cells = 1, .tally_cells = 1}, thin_battle(2));
  const NodeId relay = node_id("relay0");
  const NodeId mixer = node_id("mixer0");
  crowd(12);
  int refusals = 0;
  cluster->sim().tap = [&](NodeId from, NodeId /*to*/, const Bytes& message) {
    if (from == relay && type_in(message) == delivery::Refuse::kType) ++refusals;
  };
  for (Duration span = 2s; span < 2s + deadline::kAskAgain; span += 50ms) {
    part({mixer}, cluster->with_role(Role::edge));
    part({mixer}, {relay});
    cluster->set_outage(check::Fault::Kind::role, true);
    cluster->run_for(span);
    EXPECT_GT(refusals, 0);
    part({mixer}, {relay}, false);
    cluster->await("the link", [&] { return cluster->sim().node(relay).healthy(mixer); });
    cluster->set_outage(check::Fault::Kind::role, false);
    refusals = 0;
    SimViewer& viewer = cluster->join(battle, {}, 11);
    EXPECT_EQ(refusals, 0) << span / 1ms;
    viewer.close();
    part({mixer}, cluster->with_role(Role::edge), false);
    cluster->run_for(12s);
  }
  cluster->sim().tap = {};
}

TEST_F(Stranded, BridgesTakeTheWayToWhichTheirPictureHasMoved) {
  start({.edges = 1, .relays = 0, .mixers = 2, .stage_cells = 1, .tally_cells = 1}, thin_battle(2));
  // The other keeps the picture's stream.
  SimViewer& viewer = *crowd(2).front();
  // It stays healthy, and the best choice.
  const std::vector<NodeId> first{cluster->busiest(Role::mixer, battle)};
  part(first, cluster->with_role(Role::stage));
  cluster->run_for(6s);
  std::vector<NodeId> asked;
  cluster->sim().tap = [&](NodeId /*from*/, NodeId to, const Bytes& message) {
    wire::Reader reader(message);
    if (take_type(reader) == delivery::Subscribe::kType && reader.get<Rendition>().layout.is_bridge())
      asked.push_back(to);
  };
  viewer.go_offline(true);
  cluster->run_for(4s);
  viewer.go_offline(false);
  cluster->run_for(2s);
  cluster->sim().tap = {};
  part(first, cluster->with_role(Role::stage), false);
  EXPECT_NE(asked.at(0), first.front());
}

TEST_F(Stranded, FarEdgesTurnToTheMixersSoonIfNoRelayReachesOne) {
  start({.edges = 40, .relays = 20, .mixers = 40, .stage_cells = 1, .tally_cells = 1, .machines = 20},
        thin_battle(2));
  crowd(40);
  part(cluster->with_role(Role::relay), cluster->with_role(Role::mixer));
  std::vector<SimViewer*> people;
  for (size_t edge = 20; edge < 40; edge += 4) {
    people.push_back(&cluster->add_viewer(edge));
    people.back()->join(battle, {seat_focus(1), 0});
  }
  cluster->run_for(1750ms);
  for (const SimViewer* viewer : people) EXPECT_FALSE(viewer->segments.empty());
  cluster->run_for(8s);
  part(cluster->with_role(Role::relay), cluster->with_role(Role::mixer), false);
}

}  // namespace
}  // namespace duelcast::test
