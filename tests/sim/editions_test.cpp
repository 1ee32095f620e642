// What the nodes pay while a tenth of the machines join or leave each minute, edition by edition.
// DUELCAST_MACHINES sets the fleet's size, and `bench/run elastic thousands` compares the figures of two.
#include <fmt/format.h>
#include <gtest/gtest.h>
#include <spdlog/spdlog.h>

#include "contracts/placement/homes.h"
#include "sim/cluster.h"
#include "support/fleet_draft.h"

namespace duelcast::test {
namespace {

// As with 3,000 machines.
constexpr Duration kEditionGap = 15s;
constexpr int kEditions = 5;
constexpr size_t kMachinesOfABattle = 10;

class ChurningFleet : public Cluster {
 public:
  explicit ChurningFleet(size_t machines)
      : Cluster({.edges = machines,
                 .relays = machines,
                 .mixers = machines,
                 .stage_cells = machines / 16,
                 .tally_cells = machines / 32,
                 .cell_size = 5,
                 .logs = 5,
                 .machines = machines}),
        batch_(machines / 80) {
    std::set<std::string> lasting;
    for (const auto& [id, node] : sim().fleet().members()) {
      nodes_[node.machine].push_back(node);
      if (node.cell != 0) lasting.insert(node.machine);
    }
    for (const auto& [name, nodes] : nodes_) {
      if (!lasting.contains(name)) serving_.push_back(name);
    }
    std::ranges::shuffle(serving_, sim().rng());
  }

  // Each is watched at its home, and on a few edges anywhere.
  void start_battles() {
    const size_t edges = nodes_.size();
    for (size_t i = 0; i < edges / kMachinesOfABattle; ++i) {
      begin_create(thin_battle(), [=, this](const BattleId& battle) {
        const NodeId home = sim().fleet().homes().ranked(battle, Role::edge, 1).front();
        for (const uint64_t edge : {uint64_t{edge_number(member(home))}, draw(edges), draw(edges)})
          sim().after(sim().between(1s, 2s), [=, this] { watch(battle, edge); });
      });
    }
    run_for(10s);
  }

  // The machines that will join later are not there at first.
  void set_newcomers_aside() {
    leaving_ = take(serving_, kEditions * batch_);
    publish();
    run_for(kEditionGap / 2);
    absent_ = stop_leavers();
    publish();
    run_for(kEditionGap / 2);
  }

  // Those that were joining now serve, those that have left are forgotten, and as many begin with each.
  void play_edition() {
    std::ranges::copy(std::exchange(joining_, take(absent_, batch_)), std::back_inserter(serving_));
    leaving_ = take(serving_, batch_);
    publish();
    run_for(2s);
    for (const std::string& name : joining_) {
      for (const Member& node : nodes_.at(name)) restart(node.id());
    }
    for (const std::string& name : leaving_) {
      for (const Member& node : nodes_.at(name)) drain(node.id());
    }
    run_for(5s);
    for (const auto& [id, node] : sim().fleet().members())
      links.push_back(sim().running(id) ? sim().open_links(id) : 0);
    stop_leavers();
    run_for(kEditionGap - 7s);
  }

  std::vector<SimViewer*> viewers;
  Duration longest_stall{};
  // Of each node, once in each edition.
  std::vector<size_t> links;

 private:
  using Names = std::vector<std::string>;

  static Names take(Names& from, size_t count) {
    const auto end = from.begin() + static_cast<ptrdiff_t>(count);
    Names taken(from.begin(), end);
    from.erase(from.begin(), end);
    return taken;
  }

  void watch(const BattleId& battle, client::EdgeNumber edge) {
    SimViewer& viewer = *viewers.emplace_back(&add_viewer(edge));
    viewer.join(battle, {});
    viewer.after_segment = [this, &viewer, last = kNever]() mutable {
      longest_stall = std::max(longest_stall, viewer.last_picture - std::min(last, viewer.last_picture));
      last = viewer.last_picture;
    };
  }

  Names stop_leavers() {
    for (const std::string& name : leaving_) {
      for (const Member& node : nodes_.at(name)) crash(node.id());
      gone_.insert(name);
    }
    return std::exchange(leaving_, {});
  }

  void publish() {
    for (const std::string& name : joining_) gone_.erase(name);
    sim().change_fleet(edited(sim().fleet(), [this](Draft& draft) {
      draft.members.clear();
      for (const auto& [name, nodes] : nodes_) {
        if (gone_.contains(name)) continue;
        const bool drains = std::ranges::count(joining_, name) + std::ranges::count(leaving_, name) > 0;
        for (const Member& node : nodes) draft.members.emplace_back(node).draining = drains;
      }
    }));
  }

  size_t batch_;
  std::map<std::string, std::vector<Member>> nodes_;
  Names serving_;
  Names joining_;
  Names leaving_;
  Names absent_;
  std::set<std::string> gone_;
};

std::string spread_of(std::vector<size_t> values, double scale = 1) {
  std::ranges::sort(values);
  const double sum = std::accumulate(values.begin(), values.end(), 0.0);
  return fmt::format(R"({{"mean": {:.2f}, "p99": {:.0f}, "most": {:.0f}}})",
                     scale * sum / static_cast<double>(values.size()),
                     scale * static_cast<double>(values[values.size() * 99 / 100]),
                     scale * static_cast<double>(values.back()));
}

TEST(Editions, CostNoPictureWhileATenthOfTheMachinesChangeEachMinute) {
  spdlog::set_level(spdlog::level::critical);
  const char* wanted = std::getenv("DUELCAST_MACHINES");
  const size_t machines = wanted != nullptr ? std::stoul(wanted) : 80;
  ChurningFleet fleet(machines);
  fleet.start_battles();
  ASSERT_EQ(fleet.viewers.size(), 3 * (machines / kMachinesOfABattle));
  fleet.set_newcomers_aside();
  const std::deque<SimNetwork::Machine> before = fleet.sim().network().machines();
  for (int edition = 0; edition < kEditions; ++edition) fleet.play_edition();

  std::vector<size_t> packets;
  packets.reserve(before.size());
  for (size_t i = 0; i < before.size(); ++i)
    packets.push_back(fleet.sim().network().machines()[i].packets.between_nodes() -
                      before[i].packets.between_nodes());
  for (const SimViewer* viewer : fleet.viewers) EXPECT_LT(fleet.now() - viewer->last_picture, 1s);
  const check::Findings findings = fleet.finish();
  EXPECT_EQ(findings.scores.examples(), "");
  EXPECT_EQ(findings.bridges_received, 0U);
  EXPECT_LT(fleet.longest_stall, 1s);
  fmt::print(R"({{"links": {}, "packets_per_s": {}, "pictures": {}, "bridges": {}, "longest_gap_s": {:.3f}}})"
             "\n",
             spread_of(fleet.links), spread_of(packets, 1 / to_seconds(kEditions * kEditionGap)),
             findings.segments_received, findings.bridges_received, to_seconds(fleet.longest_stall));
}

}  // namespace
}  // namespace duelcast::test
