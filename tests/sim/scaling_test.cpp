// Machines that join or leave in good order make no close late.
#include "sim/contest.h"
#include "support/fleet_draft.h"

namespace duelcast::test {
namespace {

constexpr size_t kMachines = 50;
constexpr Shape kFifty{.edges = kMachines / 2,
                       .relays = kMachines,
                       .mixers = kMachines,
                       .stage_cells = 1,
                       .tally_cells = 1,
                       .cell_size = 5,
                       .machines = kMachines,
                       .zones = 3};
constexpr Duration kLongVoting = 12s;
constexpr Duration kDue = kLongVoting + deadline::kGrace;
constexpr size_t kBatch = 3;
constexpr size_t kAudience = 25;
// From the edition that calls a machine `leaving` until its nodes get SIGTERM.
constexpr Duration kSpreading = 1500ms;

// The parameter is the seed. It also moves the change through the last seconds before the close.
class Scaling : public testing::TestWithParam<uint64_t> {
 protected:
  Scaling() {
    for (const NodeId relay : cluster.with_role(Role::relay))
      passing.push_back(cluster.member(relay).machine);
    for (const Role role : {Role::stage, Role::tally}) keep_those_with(role);
    std::ranges::shuffle(passing, cluster.sim().rng());
  }

  void keep_those_with(Role role) {
    for (const NodeId id : cluster.with_role(role)) std::erase(passing, cluster.member(id).machine);
  }

  bool passes(const Member& node) const { return std::ranges::count(passing, node.machine) > 0; }

  // Each node gets that edition at a time of its own.
  void drain_the_passing() {
    const FleetPtr edition = edited(cluster.sim().fleet(), [this](Draft& draft) {
      for (Member& node : draft.members) node.draining = passes(node);
    });
    std::vector<NodeId> untold;
    for (const auto& [id, node] : edition->members()) untold.push_back(id);
    std::ranges::shuffle(untold, cluster.sim().rng());
    const size_t third = untold.size() / 3 + 1;
    for (Duration at{}; !untold.empty(); at += kSpreading / 4) {
      untold.resize(untold.size() - std::min(third, untold.size()));
      cluster.sim().after(at, [=, this] { cluster.sim().change_fleet(edition, untold); });
    }
  }

  // As a node's process does after SIGTERM.
  void exit_once_drained(NodeId id) {
    cluster.sim().after(50ms, [=, this] {
      const std::span<Part* const> parts = cluster.sim().node(id).parts();
      if (std::ranges::all_of(parts, &Part::drained)) std::ranges::for_each(parts, &Part::on_leave);
      std::ranges::all_of(parts, &Part::drained) ? cluster.crash(id) : exit_once_drained(id);
    });
  }

  std::vector<NodeId> stop_the_passing() {
    std::vector<NodeId> stopped;
    for (const auto& [id, node] : cluster.sim().fleet().members()) {
      if (!passes(node)) continue;
      cluster.drain(id);
      exit_once_drained(stopped.emplace_back(id));
    }
    return stopped;
  }

  Duration lead() const { return 400ms * static_cast<int64_t>(1 + GetParam() % 20); }

  Contest contest{GetParam(), 0s, kFifty, kLongVoting, kAudience};
  Cluster& cluster = contest.cluster;
  std::vector<std::string> passing;
};

TEST_P(Scaling, InMakesNoCloseLate) {
  contest.run_to(kDue - lead() - kSpreading);
  drain_the_passing();
  cluster.run_for(kSpreading);
  const std::vector<NodeId> stopped = stop_the_passing();
  EXPECT_LE(contest.judge(), kDue + 1s);
  cluster.run_for(6s);
  for (const NodeId id : stopped) EXPECT_FALSE(cluster.sim().running(id));
}

// Machines stand on the circle by their zones' sizes, so each edition turns parts of the relays' tree over.
TEST_P(Scaling, OutMakesNoCloseLate) {
  const FleetPtr whole = edited(cluster.sim().fleet(), [](Draft& /*draft*/) {});
  const auto list_all_but_the_passing = [&] {
    cluster.sim().change_fleet(edited(*whole, [this](Draft& draft) {
      std::erase_if(draft.members, [this](const Member& node) { return passes(node); });
    }));
  };
  keep_those_with(Role::edge);
  drain_the_passing();
  cluster.run_for(kSpreading);
  stop_the_passing();
  contest.run_to(8s + lead() / 5);
  list_all_but_the_passing();
  while (passing.size() >= kBatch && cluster.now() < contest.created + kDue) {
    passing.resize(passing.size() - kBatch);
    list_all_but_the_passing();
    for (const auto& [id, node] : cluster.sim().fleet().members()) {
      if (!cluster.sim().running(id)) cluster.restart(id);
    }
    cluster.run_for(kSpreading);
  }
  EXPECT_LE(contest.judge(), kDue + 1s);
}

TEST_P(Scaling, InWithoutAnEditionCountsAsALoss) {
  contest.run_to(kDue - 3s);
  stop_the_passing();
  EXPECT_GT(contest.judge(), kDue + 1s);
}

INSTANTIATE_TEST_SUITE_P(Seeds, Scaling, testing::Values(1, 4, 7, 73, 77));

}  // namespace
}  // namespace duelcast::test
