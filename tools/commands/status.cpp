#include <fmt/format.h>

#include <boost/json.hpp>
#include <thread>

#include "base/json_text.h"
#include "commands/options.h"
#include "fleet/admin_client.h"
#include "fleet/cell_view.h"
#include "fleet/edit_checks.h"
#include "fleet/fleet_edits.h"
#include "fleet/joining/machines_view.h"
#include "fleet/upgrade_view.h"

namespace duelcast {
namespace {

namespace json = boost::json;

constexpr Duration kLinkPatience = 2s;

struct StatusOptions {
  std::filesystem::path fleet;
  std::string battle;
  bool as_json = false;
};

std::string joined(const json::value& texts) {
  return fmt::to_string(fmt::join(json::value_to<std::vector<std::string>>(texts), ", "));
}

// Nodes of earlier releases report none.
bool faulty(const json::value& report) {
  const json::value* faults = report.as_object().if_contains("faults");
  return faults != nullptr && !faults->as_array().empty();
}

bool short_of_cpu(const json::object& report) {
  const json::value* is_short = report.if_contains("cpu_short");
  return is_short != nullptr && is_short->as_bool();
}

std::string notes_on(const json::object& report, const std::string& digest) {
  std::vector<std::string> notes;
  const auto add = [&](std::string_view lead, const std::string& text) {
    if (!text.empty()) notes.push_back(fmt::format("{}{}", lead, text));
  };
  add("", joined(report.at("waiting_for")));
  if (const json::value* lacks = report.if_contains("mixers_short"); lacks != nullptr && lacks->as_bool())
    notes.emplace_back("the mixers are short: automatic sizes shrink, and layouts may be refused");
  if (short_of_cpu(report)) notes.emplace_back("short of CPU in the last minute");
  for (const char* key : {"faults", "warnings"}) {
    if (report.contains(key)) add("", joined(report.at(key)));
  }
  add("cannot reach ", joined(report.at("unreachable")));
  add("refused the fleet file: ", json::value_to<std::string>(report.at("fleet_file_error")));
  if (has_another_file(report, digest)) notes.emplace_back("runs on ANOTHER fleet file than this one");
  return fmt::to_string(fmt::join(notes, "; "));
}

// Its region, zone and machine, as far as it has them.
std::string place_of(const NodeEntry& node) {
  const auto above = [](const std::string& name) { return name.empty() ? "" : name + "/"; };
  return above(node.member.region) + above(node.member.zone) + (node.machine.empty() ? "-" : node.machine);
}

void print_nodes(const FleetFile& file, const json::array& reports, bool with_battle) {
  const Member any = file.nodes.empty() ? Member() : file.nodes[0].member;
  const std::string places =
      fmt::format("{}{}MACHINE", any.region.empty() ? "" : "REGION/", any.zone.empty() ? "" : "ZONE/");
  size_t width = places.size();
  size_t name_width = 12;
  for (const NodeEntry& node : file.nodes) {
    width = std::max(width, place_of(node).size());
    name_width = std::max(name_width, node.member.name.size());
  }
  const auto row = [=](const std::string& name, const std::string& place, const auto&... cells) {
    const std::string line = fmt::format("{:<{}} {:<{}}  {:<15} {:<8} {:<8} {:>5} {:>7} {:>6}  {}", name,
                                         name_width, place, width, cells...);
    fmt::print("{}\n", line.substr(0, line.find_last_not_of(' ') + 1));
  };
  const std::string digest = file.digest();
  row("NODE", places, "ADDRESS", "VERSION", "STATE", "CPU", "MEMORY", with_battle ? "BATTLE" : "", "");
  for (size_t i = 0; i < reports.size(); ++i) {
    const NodeEntry& node = file.nodes[i];
    const json::object& report = reports[i].as_object();
    if (report.contains("error")) {
      row(node.member.name, place_of(node), node.address, "", "down", "", "", "",
          json::value_to<std::string>(report.at("error")));
      continue;
    }
    const char* state = report.at("ready").as_bool() ? "ready" : "waiting";
    if (faulty(reports[i])) state = "faulty";
    if (report.at("draining").as_bool()) state = "draining";
    const auto machine = file.machines.find(node.machine);
    if (machine != file.machines.end() && machine->second.state == MachineState::joining) state = "joining";
    row(node.member.name, place_of(node), node.address, json::value_to<std::string>(report.at("version")),
        state, fmt::format("{:.0f}%", 100 * report.at("cores").to_number<double>()),
        fmt::format("{} MB", report.at("resident_bytes").to_number<uint64_t>() / 1'000'000),
        with_battle ? json_text(report.at("load")) : "", notes_on(report, digest));
  }
}

void print_retirement(const FleetFile& file, const json::array& reports, const CellView& cell) {
  if (const std::string why = why_not_remove(file, reports, cell); !why.empty())
    return fmt::print("  UNSAFE to remove: {}\n", why);
  fmt::print("  it is idle, and may be removed{}\n",
             cell.cell().role == Role::stage ? " once nobody needs to read its results" : "");
}

void print_short_machines(const FleetFile& file, const json::array& reports) {
  std::map<std::string, std::vector<std::string>> machines;
  for (size_t i = 0; i < reports.size(); ++i) {
    const NodeEntry& node = file.nodes[i];
    if (short_of_cpu(reports[i].as_object())) machines[node.machine_or_address()].push_back(node.member.name);
  }
  for (const auto& [machine, nodes] : machines)
    fmt::print("{} is short of CPU ({}), and hands on work if others have room\n", machine,
               fmt::join(nodes, ", "));
}

void print_regions(const FleetFile& file, const json::array& reports) {
  struct View {
    size_t nodes = 0;
    size_t ready = 0;
    size_t silent = 0;
    std::set<std::string> unreachable;
  };
  const FleetPtr fleet = file.fleet();
  std::map<std::string, View> regions;
  for (size_t i = 0; i < reports.size(); ++i) {
    const std::string& own = file.nodes[i].member.region;
    if (own.empty()) return;
    View& region = regions[own];
    const json::object& report = reports[i].as_object();
    ++region.nodes;
    if (report.at("ready").as_bool()) ++region.ready;
    if (report.contains("error")) {
      ++region.silent;
      continue;
    }
    for (const json::value& name : report.at("unreachable").as_array()) {
      const Member* peer = fleet->find(node_id(name.as_string()));
      if (peer != nullptr && peer->region != own) region.unreachable.insert(peer->region);
    }
  }
  for (const auto& [name, region] : regions) {
    if (region.silent == region.nodes) {
      fmt::print("region {} is DOWN, or out of reach from here\n", name);
      continue;
    }
    fmt::print("region {} has {} of {} nodes ready{}{}\n", name, region.ready, region.nodes,
               region.unreachable.empty() ? "" : "; links are DOWN to ", fmt::join(region.unreachable, ", "));
  }
}

// Each as the names of a node and of one that it cannot reach, though both are needed.
std::set<std::pair<std::string, std::string>> broken_links(const FleetFile& file,
                                                           const json::array& reports) {
  const auto needed = [&](const NodeEntry* node) {
    return node != nullptr && (!file.drains(*node) || node->member.cell != 0);
  };
  std::set<std::pair<std::string, std::string>> links;
  for (size_t i = 0; i < reports.size(); ++i) {
    const json::value* peers = reports[i].as_object().if_contains("unreachable");
    if (peers == nullptr || !needed(&file.nodes[i])) continue;
    for (const std::string& peer : json::value_to<std::vector<std::string>>(*peers)) {
      if (needed(file.find(peer))) links.emplace(file.nodes[i].member.name, peer);
    }
  }
  return links;
}

// A link to a node that has just started needs a moment.
bool a_link_stays_broken(const FleetFile& file, const json::array& reports) {
  const auto before = broken_links(file, reports);
  if (before.empty()) return false;
  std::this_thread::sleep_for(kLinkPatience);
  return std::ranges::any_of(broken_links(file, ask_statuses(file)),
                             [&](const auto& link) { return before.contains(link); });
}

// A full ingest node is not ready, so that a balancer passes it over. That is no trouble while one has room.
bool is_ready_or_full(const json::value& report, const json::array& reports) {
  const auto takes_senders = [](const json::value& other) {
    return other.at("ready") == true && other.at("role") == "ingest";
  };
  if (report.at("ready") == true) return true;
  return !report.as_object().contains("error") && report.at("role") == "ingest" &&
         report.at("draining") == false && std::ranges::any_of(reports, takes_senders);
}

bool all_nodes_are_well(const FleetFile& file, const json::array& reports) {
  const std::string digest = file.digest();
  for (size_t i = 0; i < reports.size(); ++i) {
    // Even a node that drains honours the keys of its file.
    if (has_another_file(reports[i], digest)) return false;
    // A node that has refused its files would not start again.
    const bool well = is_ready_or_full(reports[i], reports) && !faulty(reports[i]) &&
                      reports[i].at("fleet_file_error") == "";
    if (!well && !file.may_be_down(file.nodes[i])) return false;
  }
  return true;
}

void status(const StatusOptions& options) {
  const joining::CurrentFile current(options.fleet);
  const FleetFile& file = current.file;
  const std::string query =
      options.battle.empty() ? "" : "?battle=" + to_string(parse_battle_id(options.battle));
  const json::array reports = ask_statuses(file, query);
  const std::vector<std::string> idle_roles = roles_out_of_service(file);
  const joining::MachinesView machines(current, reports);
  const bool well = all_nodes_are_well(file, reports) && idle_roles.empty() && machines.is_well &&
                    !a_link_stays_broken(file, reports);
  if (options.as_json) {
    fmt::print("{}\n", json_text(reports));
  } else {
    print_nodes(file, reports, !query.empty());
    fmt::print("\n{}", machines.text);
    print_regions(file, reports);
    std::set<std::string> needed;
    for (const CellView& cell : view_cells(file, reports)) {
      fmt::print("{}", cell.text());
      if (cell.cell().draining) print_retirement(file, reports, cell);
      needed.merge(cell.unsafe_to_stop());
    }
    fmt::print("{}", UpgradeView(file, reports).text(well, needed));
    print_short_machines(file, reports);
    for (const std::string& role : idle_roles) fmt::print("NO {} takes new work\n", role);
  }
  if (!well) throw CLI::RuntimeError(1);
}

}  // namespace

void add_status(CLI::App& app) {
  CLI::App& command = *app.add_subcommand("status", "Show every node and cell; exits 1 unless all are ready");
  auto options = std::make_shared<StatusOptions>();
  add_fleet_option(command, options->fleet);
  command.add_option("--battle", options->battle, "Also show each node's share of this battle's work");
  command.add_flag("--json", options->as_json, "Print each node's /status in one JSON list");
  command.callback([options] { status(*options); });
}

}  // namespace duelcast
