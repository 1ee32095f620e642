#include "fleet/fleet_edits.h"

#include <fmt/format.h>

#include <map>

#include "base/http_url.h"

namespace duelcast {
namespace {

bool answers_to(const NodeEntry& node, const std::string& name) {
  return node.member.name == name || (!name.empty() && node.machine == name);
}

Cell* find_cell(FleetFile& file, const std::string& name) {
  const auto found =
      std::ranges::find(file.cells, name, [](const Cell& cell) { return std::to_string(cell.number); });
  return found == file.cells.end() ? nullptr : &*found;
}

void check_known(const FleetFile& file, const std::string& name) {
  if (std::ranges::none_of(file.nodes, [&](const NodeEntry& node) { return answers_to(node, name); })) {
    throw Refusal(Code::malformed, fmt::format("the fleet has no node, machine or cell \"{}\"", name));
  }
}

[[noreturn]] void refuse_member(const Member& member) {
  throw Refusal(Code::malformed,
                fmt::format("{} is a member of cell {}: name the whole cell, or use --replace on its machine",
                            member.name, member.cell));
}

void check_drained(bool draining, const std::string& name) {
  if (!draining) throw Refusal(Code::malformed, fmt::format("drain {} before removing it", name));
}

}  // namespace

void set_draining(FleetFile& file, const std::string& name, bool draining) {
  if (Cell* cell = find_cell(file, name)) {
    cell->draining = draining;
    return;
  }
  check_known(file, name);
  for (NodeEntry& node : file.nodes) {
    if (node.member.cell != 0 && node.member.name == name) refuse_member(node.member);
    if (answers_to(node, name)) node.member.draining = draining;
  }
}

void put_behind_proxy(FleetFile& file, std::string url) {
  if (const auto parts = parse_http_url(url); !parts || parts->has_query())
    throw Refusal(Code::malformed, fmt::format("\"{}\" is not an address like https://live.example", url));
  if (!url.ends_with('/')) url += '/';
  for (NodeEntry& node : file.nodes) {
    if (node.member.role == Role::edge) node.member.url = url + node.member.name;
  }
}

void remove_drained(FleetFile& file, const std::string& name) {
  if (const Cell* cell = find_cell(file, name)) {
    check_drained(cell->draining, "cell " + name);
    const CellNumber number = cell->number;
    file.removed.highest = std::max(file.removed.highest, number);
    for (const NodeEntry& node : file.nodes) {
      if (node.member.cell == number) file.removed.members.push_back(node.member.name);
    }
    std::erase_if(file.nodes, [=](const NodeEntry& node) { return node.member.cell == number; });
    std::erase_if(file.cells, [=](const Cell& other) { return other.number == number; });
    return;
  }
  check_known(file, name);
  for (const NodeEntry& node : file.nodes) {
    if (!answers_to(node, name)) continue;
    if (node.member.cell != 0) refuse_member(node.member);
    check_drained(node.member.draining, node.member.name);
  }
  std::erase_if(file.nodes, [&](const NodeEntry& node) { return answers_to(node, name); });
}

void replace_machine(FleetFile& file, const std::string& old, const FleetMachine& fresh) {
  if (std::ranges::count(file.nodes, old, &NodeEntry::machine) == 0) {
    throw Refusal(Code::malformed, fmt::format("the fleet has no machine \"{}\"", old));
  }
  for (const NodeEntry& node : file.nodes) {
    if (node.machine != old && (node.machine == fresh.name || node.address == fresh.address)) {
      throw Refusal(Code::malformed, fmt::format("{} already runs {}", fresh.name, node.member.name));
    }
  }
  const bool tls = file.client_tls.has_value();
  for (NodeEntry& node : file.nodes) {
    if (node.machine != old) continue;
    const bool default_url = node.member.url == node.default_client_url(tls);
    node.machine = fresh.name;
    node.address = fresh.address;
    node.member.zone = fresh.zone;
    node.member.draining = false;
    if (default_url) node.member.url = node.default_client_url(tls);
  }
}

std::vector<CellNumber> cells_moved_away(const FleetFile& before, const FleetFile& after) {
  std::map<CellNumber, int> moved_less_kept;
  for (const NodeEntry& old : before.nodes) {
    const NodeEntry* now = after.find(old.member.name);
    if (old.member.cell == 0 || now == nullptr) continue;
    moved_less_kept[old.member.cell] += now->machine != old.machine || now->address != old.address ? 1 : -1;
  }
  std::vector<CellNumber> cells;
  for (const auto& [cell, balance] : moved_less_kept) {
    if (balance >= 0) cells.push_back(cell);
  }
  return cells;
}

}  // namespace duelcast
