#include "sim/machines.h"

#include <fmt/format.h>
#include <spdlog/spdlog.h>

#include "base/hash.h"
#include "contracts/placement/homes.h"
#include "mixer/mixer.h"
#include "relay/relay.h"
#include "sim/line.h"
#include "stage/stage.h"
#include "tally/tally.h"

namespace duelcast::test {

EdgeProcess::~EdgeProcess() {
  for (const auto& pipe : pipes) pipe->lose_edge();
}

Machines::Machines(const Shape& shape, uint64_t seed, Format format) : sim_(make_fleet(shape), seed) {
  sim_.format = format;
  sim_.network().between_regions = shape.between_regions;
  sim_.tap = [this](NodeId, NodeId, const Bytes& message) { add_to_digest(message.view()); };
  for (const auto& [id, member] : sim_.fleet().members()) start(id);
  for (const auto& [number, cell] : sim_.fleet().cells()) {
    found_cell(sim_, number);
    for (const NodeId id : cell.members) back_up(id);
  }
}

std::vector<NodeId> Machines::with_role(Role role) const {
  const auto ids = sim_.fleet().with_role(role);
  return {ids.begin(), ids.end()};
}

std::vector<NodeId> Machines::beside(NodeId id) const {
  const std::string& machine = member(id).machine;
  if (machine.empty()) return {id};
  std::vector<NodeId> nodes;
  for (const auto& [other, listed] : sim_.fleet().members()) {
    if (listed.machine == machine) nodes.push_back(other);
  }
  return nodes;
}

size_t Machines::region_of(NodeId id) const { return sim_.fleet().homes().region_of(id); }

size_t Machines::region_of(const BattleId& battle) const {
  return sim_.fleet().homes().region_of(battle.shard.cell);
}

std::vector<NodeId> Machines::in_region(size_t region, Role role) const {
  std::vector<NodeId> nodes = with_role(role);
  std::erase_if(nodes, [&](NodeId id) { return region_of(id) != region; });
  return nodes;
}

std::vector<NodeId> Machines::in_region(size_t region) const {
  std::vector<NodeId> nodes;
  for (const Role role : kAllRoles) std::ranges::copy(in_region(region, role), std::back_inserter(nodes));
  return nodes;
}

void Machines::start(NodeId id) {
  sim_.start(id, [this, id](Node& node) -> std::shared_ptr<void> {
    Storage& storage = storage_[id];
    sim_.hardware(id).disk_bytes = [&storage] { return storage.disk.written; };
    switch (node.self().role) {
      case Role::relay:
        return std::make_shared<Relay>(node);
      case Role::mixer:
        return std::make_shared<Mixer>(node);
      case Role::tally:
        return std::make_shared<Tally>(node, storage.disk);
      case Role::stage:
        if (!storage.results) storage.results.emplace();
        return std::make_shared<Stage>(node, storage.disk, *storage.results);
      case Role::edge:
      case Role::ingest:
        break;
    }
    auto process = std::make_shared<EdgeProcess>(node);
    edges_[id] = process;
    return process;
  });
}

void Machines::crash(NodeId id, Crash how) {
  note(member(id).name + (how == Crash::kill ? " is killed" : " loses power"));
  if (how == Crash::power) powerless_.insert(id);
  sim_.crash(id, how == Crash::power);
  if (how == Crash::power) disk(id).lose_power(sim_.rng());
}

void Machines::restart(NodeId id, DiskState disk) {
  static constexpr std::array kDisks = {"", " on an old disk", " on an empty disk", " with a flipped bit",
                                        " on an unpacked backup"};
  note(member(id).name + " restarts" + kDisks[static_cast<size_t>(disk)]);
  Storage& storage = storage_.at(id);
  if (disk == DiskState::old || disk == DiskState::unpacked) {
    const Storage& backup = backups_.at(id);
    storage.disk = backup.disk;
    storage.disk.append_error = storage.disk.sync_error = 0;
    storage.disk.unreleased_copy = disk == DiskState::unpacked;
    if (backup.results) storage.results = backup.results->copy();
  } else if (disk == DiskState::empty) {
    storage = {};
  } else if (disk == DiskState::flipped_bit) {
    storage.disk.flip_bit(sim_.rng());
  }
  if (disk != DiskState::intact) damaged_.insert(id);
  powerless_.erase(id);
  start(id);
}

void Machines::replace(NodeId id, bool clone, const std::vector<NodeId>& untold) {
  note(fmt::format("{} is {}, and {} nodes are not told", member(id).name, clone ? "cloned" : "replaced",
                   untold.size()));
  back_up(id);
  holders_.add(sim_, id, clone, untold);
  restart(id, clone ? DiskState::old : DiskState::empty);
}

void Machines::bring_back(NodeId id, size_t machine, const std::vector<NodeId>& untold) {
  note(fmt::format("{} is machine {} again, and {} nodes are not told", member(id).name, machine,
                   untold.size()));
  holders_.bring(sim_, id, machine, untold);
  sim_.hardware(id).disk_bytes = [&disk = disk(id)] { return disk.written; };
}

void Machines::drain(NodeId id) {
  note(member(id).name + " drains");
  for (Part* part : sim_.node(id).parts()) part->on_drain();
}

void Machines::pause(NodeId id, bool paused) {
  note(member(id).name + (paused ? " is paused" : " goes on"));
  sim_.pause(id, paused);
}

void Machines::pause_vm(NodeId id, bool paused) {
  note("the VM of " + member(id).name + (paused ? " is paused" : " goes on"));
  for (const NodeId node : beside(id)) sim_.pause_vm(node, paused);
}

void Machines::cut(NodeId id, bool cut) {
  note(member(id).name + (cut ? " is cut off" : " is connected again"));
  if (cut) {
    cut_.insert(id);
  } else {
    cut_.erase(id);
  }
  sim_.isolate(id, cut);
}

void Machines::black_out_machine(NodeId id, bool on) {
  note("the machine of " + member(id).name + (on ? " loses its link" : " has its link again"));
  sim_.network().machine_of(id)->dark = on;
  for (const NodeId node : beside(id)) sim_.on_fault(node);
}

void Machines::back_up(NodeId id) {
  const Storage& storage = storage_.at(id);
  backups_[id].disk = storage.disk;
  if (storage.results) backups_[id].results = storage.results->copy();
}

bool Machines::damaged(NodeId id) {
  if (!damaged_.contains(id)) return false;
  const auto repaired = [](const LogStatus& log) {
    return log.voter && log.leader != NodeId::none && log.commit > 0 && log.lag == 0;
  };
  if (sim_.running(id) && std::ranges::all_of(replica_of(sim_, id).status(), repaired)) damaged_.erase(id);
  return damaged_.contains(id);
}

bool Machines::cells_settled() {
  return std::ranges::all_of(sim_.fleet().cells(),
                             [&](const auto& cell) { return settled(sim_, cell.first); });
}

EdgeProcess* Machines::edge(NodeId id) const { return edges_.at(id).lock().get(); }

void Machines::note(const std::string& event) {
  const std::string line = fmt::format("{:8.3f} {}", to_seconds(age()), event);
  spdlog::info("{}", line);
  story_ += line + '\n';
}

void Machines::add_to_digest(std::string_view message) {
  digest_ = hash64(message, digest_ + now().time_since_epoch().count());
}

}  // namespace duelcast::test
