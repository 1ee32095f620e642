#include "load/test_fleet.h"

#include <absl/strings/escaping.h>
#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>
#include <fmt/format.h>

#include "base/crypto.h"
#include "fleet/machine_list.h"
#include "fleet/self_signed.h"
#include "fleet/settings_keys.h"
#include "load/roster.h"

namespace duelcast::load {
namespace {

constexpr size_t kShortestSecret = 16;
// Edges take about 0.4 of a full machine's cores, and each must stay well under one. See journal/load-rig.md.
constexpr double kEdgesForACore = 0.75;
constexpr double kMixersForACore = 0.25;

void refuse_if(bool wrong, const std::string& problem) {
  if (wrong) throw Refusal(Code::malformed, problem);
}

std::vector<FleetMachine> machines_with_nodes(const TestFleet& fleet) {
  std::vector<FleetMachine> machines = fleet.parsed();
  std::erase_if(machines, [&](const FleetMachine& machine) {
    return std::ranges::count(fleet.players, machine.name) > 0;
  });
  refuse_if(machines.empty(), "every machine is a player");
  return machines;
}

Secrets secrets_from(const std::string& secret) {
  refuse_if(secret.size() < kShortestSecret,
            fmt::format("the secret needs {} bytes or more", kShortestSecret));
  const auto derive = [&](std::string_view use) { return absl::BytesToHexString(hmac_sha256(secret, use)); };
  return {derive("nodes"), {{derive("platform")}, {{"key1", derive("tokens")}}}};
}

void apply(const std::string& setting, Settings& settings) {
  const std::pair<std::string, std::string> words = absl::StrSplit(setting, absl::MaxSplits('=', 1));
  const auto* key = std::ranges::find(kSettingKeys, words.first, &SettingKey::name);
  int64_t value = 0;
  refuse_if(key == std::end(kSettingKeys) || !absl::SimpleAtoi(words.second, &value) || value < key->low ||
                value > key->high,
            "--set " + setting + " is no key of a fleet's [settings] with a value in its range");
  key->set(settings, value);
}

std::set<std::string> doomed_in(const Scenario& scenario, const FleetFile& file) {
  // An epoch has no say in where a battle goes.
  std::map<CellNumber, Epoch> epochs;
  for (const Cell& cell : file.cells) epochs[cell.number] = 1;
  return doomed_machines(scenario, file,
                         BattleIds(*file.fleet(), plan_battles(scenario), first_key(scenario), epochs));
}

// All the viewers of a machine that will fail cross its link, which carries only one edge's. It keeps the
// edge with which the faults still find the same machines.
void thin_doomed_machines(const Scenario& scenario, FleetFile& file) {
  const std::set<std::string> doomed = doomed_in(scenario, file);
  for (const std::string& machine : doomed) {
    const auto is_its_edge = [&](const NodeEntry& node) {
      return node.machine == machine && node.member.role == Role::edge;
    };
    for (const NodeEntry& kept : file.nodes) {
      if (!is_its_edge(kept)) continue;
      FleetFile thinned = file;
      std::erase_if(thinned.nodes, [&](const NodeEntry& node) {
        return is_its_edge(node) && node.member.name != kept.member.name;
      });
      if (doomed_in(scenario, thinned) != doomed) continue;
      file = std::move(thinned);
      break;
    }
  }
}

}  // namespace

std::string TestFleet::name_of(size_t index) const {
  refuse_if(index >= machines.size(),
            fmt::format("--index must be below {}, the number of --machines", machines.size()));
  return parse_machine(machines[index], {}).name;
}

std::vector<FleetMachine> TestFleet::parsed() const {
  std::vector<FleetMachine> all;
  std::set<std::string> names;
  for (const std::string& text : machines) {
    FleetMachine& machine = all.emplace_back(parse_machine(text, {}));
    refuse_if(!names.insert(machine.name).second, "--machines has " + machine.name + " twice");
    if (machine.cores == 0) machine.cores = cores;
  }
  for (const std::string& player : players)
    refuse_if(!names.contains(player), "--machines lacks the player " + player);
  return all;
}

FleetShape TestFleet::shape() const {
  const std::vector<FleetMachine> all = machines_with_nodes(*this);
  const auto count = [&all](size_t each, double for_a_core) {
    size_t sum = 0;
    for (const FleetMachine& machine : all)
      sum += each != 0 ? each : static_cast<size_t>(std::ceil(machine.cores * for_a_core));
    return sum;
  };
  FleetShape shape =
      shape_for({}, {}, all, {.cell_size = 5, .shards = 5, .lanes = 5}, count(edges_each, kEdgesForACore));
  shape.relays = all.size();
  shape.mixers = count(mixers_each, kMixersForACore);
  return shape;
}

FleetFile TestFleet::plan(const Scenario& scenario, const FleetShape& shape,
                          const std::filesystem::path& folder) const {
  const std::vector<FleetMachine> all = machines_with_nodes(*this);
  FleetFile file{.settings = {.mixer_threads = 1}, .secrets = secrets_from(secret)};
  for (const std::string& setting : settings) apply(setting, file.settings);
  // The edges' addresses depend on it.
  if (tls) file.client_tls.emplace();
  grow(file, shape, all);
  place_on_machines(file, all);
  if (!players.empty() && !scenario.loses_a_zone()) thin_doomed_machines(scenario, file);
  const auto first = std::ranges::find(file.nodes, all.front().name, &NodeEntry::machine);
  refuse_if(first == file.nodes.end(), "the first machine gets no node");
  std::rotate(file.nodes.begin(), first, first + 1);
  if (tls) {
    file.link_tls = write_from_secret(folder, file.nodes, secret);
    file.client_tls = {file.link_tls->cert, file.link_tls->key};
  }
  return file;
}

}  // namespace duelcast::load
