#include "log/rig.h"

#include <spdlog/spdlog.h>

#include "base/hash.h"

namespace duelcast::test {
namespace {

struct Process {
  std::deque<Recorder> recorders;
  std::optional<Replica> replica;
};

FleetPtr fleet_for(const RigOptions& options) {
  Shape shape{.edges = 1, .stage_cells = 1, .cell_size = options.members, .logs = options.logs};
  shape.settings.log_snapshot_bytes = options.snapshot_bytes;
  return make_fleet(shape);
}

}  // namespace

void Recorder::apply(LogIndex index, const Bytes& entry) {
  const History::Command command{index, hash64(entry.view())};
  if (applied_.size() == history_.commands.size()) history_.commands.push_back(command);
  EXPECT_TRUE(history_.commands[applied_.size()] == command) << "members disagree at index " << index;
  EXPECT_TRUE(applied_.empty() || applied_.back().index < index);
  applied_.push_back(command);
  if (!leading_) return;
  ASSERT_FALSE(proposed_.empty()) << "a leader applied what it did not propose";
  EXPECT_TRUE(proposed_.front() == command) << "a leader's proposal was replaced at index " << index;
  proposed_.pop_front();
}

std::vector<Bytes> Recorder::snapshot() { return {Bytes(), Bytes(wire::encode(applied_)), ballast}; }

void Recorder::restore(std::vector<Bytes> pieces) {
  ASSERT_EQ(pieces.size(), 3U);
  EXPECT_FALSE(leading_);
  const auto part_of = [this](const auto& commands) {
    return std::ranges::mismatch(applied_, commands).in1 == applied_.end();
  };
  const bool first = applied_.empty();
  const size_t before = part_of(history_.commands) ? applied_.size() : 0;
  applied_ = wire::decode<std::vector<History::Command>>(pieces[1]);
  ballast = pieces[2];
  EXPECT_GE(applied_.size(), before) << "a snapshot took the machine back";
  EXPECT_TRUE(part_of(history_.commands) || (first && part_of(history_.abandoned))) << "a wrong snapshot";
}

void Recorder::on_lead() {
  EXPECT_FALSE(std::exchange(leading_, true));
  led_();
}

void Recorder::on_follow() {
  EXPECT_TRUE(std::exchange(leading_, false));
  proposed_.clear();
}

void Recorder::expect(LogIndex index, const Bytes& entry) {
  proposed_.push_back({index, hash64(entry.view())});
}

bool Recorder::has(std::string_view entry) const {
  return std::ranges::count(applied_, hash64(entry), &History::Command::hash) > 0;
}

Rig::Rig(const RigOptions& options)
    : options(options),
      histories(options.logs),
      sim(fleet_for(options), options.seed),
      members(sim.fleet().find_cell(kCell)->members) {
  spdlog::set_level(spdlog::level::err);
  for (const NodeId id : members) start(id);
  if (options.founded) found_cell(sim, kCell);
}

void Rig::start(NodeId id) {
  sim.start(id, [this, id](Node& node) {
    auto process = std::make_shared<Process>();
    std::vector<Recorder*>& recorders = recorders_[{id, holders.present(id)}];
    recorders.clear();
    sim.hardware(id).disk_bytes = [this, id] { return disks[id].written; };
    for (LogNumber log = 0; log < node.fleet().find_cell(kCell)->logs; ++log) {
      recorders.push_back(&process->recorders.emplace_back(histories[log], [this, id, log] {
        const uint64_t term = replica(id).status()[log].term;
        EXPECT_TRUE(histories[log].leaders.emplace(term, id).second) << "two leaders in term " << term;
      }));
    }
    process->replica.emplace(node, disks[id], std::vector<Machine*>(recorders.begin(), recorders.end()));
    return process;
  });
}

void Rig::lose_power(NodeId id) {
  sim.crash(id, true);
  disks[id].lose_power(sim.rng());
}

void Rig::stop(NodeId id) {
  for (const auto call : {&Replica::on_drain, &Replica::on_leave}) {
    sim.after(0s, id, [this, id, call] { (replica(id).*call)(); });
    sim.run_for(1us);
    std::ignore = sim.run_until([&] { return replica(id).drained(); }, 500ms);
  }
  sim.crash(id);
}

void Rig::restart_with(NodeId id, const SimDisk& disk) {
  if (sim.running(id)) sim.crash(id);
  disks[id] = SimDisk(disk);
  start(id);
}

void Rig::replace(NodeId id, const std::vector<NodeId>& untold) {
  holders.add(sim, id, /*clone=*/false, untold);
  start(id);
}

void Rig::clone(NodeId id) {
  const SimDisk copy = disks[id];
  holders.add(sim, id, /*clone=*/true);
  restart_with(id, copy);
}

void Rig::partition(const std::vector<std::vector<NodeId>>& groups) {
  for (const NodeId from : members) {
    for (const NodeId to : members) {
      const auto joins = [&](const auto& group) {
        return std::ranges::count(group, from) && std::ranges::count(group, to);
      };
      if (from != to) sim.block(from, to, std::ranges::none_of(groups, joins));
    }
  }
}

std::vector<NodeId> Rig::by_role() {
  std::vector<NodeId> order = members;
  std::ranges::stable_partition(order, [first = leader()](NodeId id) { return id == first; });
  return order;
}

void Rig::propose(NodeId id, std::string command, LogNumber log) {
  const Bytes entry(std::move(command));
  sim.after(0s, id, [this, id, entry, log] {
    if (replica(id).leads(log)) recorder(id, log).expect(replica(id).propose(log, entry), entry);
  });
}

bool Rig::commit(const std::string& command, LogNumber log, Duration limit) {
  if (!sim.run_until([&] { return leader(log) != NodeId::none; }, limit)) return false;
  const NodeId id = leader(log);
  const size_t before = recorder(id, log).count();
  propose(id, command, log);
  return sim.run_until([&] { return recorder(id, log).count() > before && recorder(id, log).has(command); },
                       limit);
}

bool Rig::converges(Duration limit) {
  const auto has_all = [this](NodeId id) {
    for (LogNumber log = 0; sim.running(id) && log < options.logs; ++log) {
      if (recorder(id, log).count() != histories[log].commands.size()) return false;
    }
    return true;
  };
  return sim.run_until([&] { return std::ranges::all_of(members, has_all) && settled(sim, kCell); }, limit);
}

bool Rig::stays_leaderless(Duration span) {
  return !sim.run_until([this] { return leader() != NodeId::none; }, span);
}

}  // namespace duelcast::test
