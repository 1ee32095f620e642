#pragma once

#include <gmock/gmock.h>

#include "sim/cluster.h"

namespace duelcast::test {

// One battle on the whole simulated cluster. Every promise is checked at the end.
class Delivery : public testing::Test {
 protected:
  static constexpr const char* kMixed = R"(segments_mixed_total{for="viewers"})";

  void start(const Shape& shape = kSmallCluster, const BattleSpec& spec = thin_battle(6)) {
    cluster.emplace(shape);
    battle = cluster->create(spec);
    cluster->run_for(1s);
  }

  // Spread over the edges, and over the period.
  std::vector<SimViewer*> crowd(size_t viewers, Layout layout = {}) {
    const size_t edges = cluster->with_role(Role::edge).size();
    std::vector<SimViewer*> people;
    for (size_t i = 0; i < viewers; ++i) {
      people.push_back(&cluster->add_viewer(i % edges));
      people.back()->join(battle, layout);
      cluster->run_for(Duration(500ms) / viewers);
    }
    cluster->run_for(1s);
    return people;
  }

  // How much a metric grows while the action runs.
  double growth(Role role, const std::string& metric, const std::function<void()>& action) {
    const double before = cluster->total(role, metric);
    action();
    return cluster->total(role, metric) - before;
  }

  double requests_in_storm(size_t viewers) {
    start({.edges = 8, .relays = 2, .mixers = 2, .stage_cells = 1, .tally_cells = 1});
    const auto people = crowd(viewers);
    const double requests = growth(Role::mixer, "origin_requests_total", [&] {
      for (size_t i = 0; i < viewers; ++i) {
        people[i]->switch_to({seat_focus(i / 8 % 4), 0});
        cluster->run_for(Duration(1s) / viewers);
      }
      cluster->run_for(1s);
    });
    for (const SimViewer* viewer : people) EXPECT_THAT(viewer->switches, testing::ElementsAre(Code::ok));
    return requests;
  }

  // For 4 s, the loops of the `busy` edges never rest and the timers of the `late` ones are held up.
  double shed(std::span<const NodeId> busy, std::span<const NodeId> late) {
    return growth(Role::edge, "viewers_shed_total", [&] {
      for (int turn = 0; turn < 50; ++turn) {
        for (const NodeId id : busy) cluster->sim().node(id).add_busy(80ms);
        for (const NodeId id : late) cluster->sim().pause(id, true);
        cluster->run_for(79ms);
        for (const NodeId id : late) cluster->sim().pause(id, false);
        cluster->run_for(1ms);
      }
    });
  }
  double shed_by_overloaded(std::span<const NodeId> edges) { return shed(edges, edges); }

  double stalls() { return cluster->total(Role::edge, "segments_late_total"); }

  void TearDown() override { EXPECT_EQ(cluster->finish().scores.examples(), ""); }

  std::optional<Cluster> cluster;
  BattleId battle;
};

}  // namespace duelcast::test
