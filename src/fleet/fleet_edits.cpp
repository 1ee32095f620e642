#include "fleet/fleet_edits.h"

#include <absl/strings/escaping.h>
#include <fmt/format.h>

#include <map>

#include "base/crypto.h"
#include "base/hash.h"
#include "base/http_url.h"
#include "fleet/edge_urls.h"

namespace duelcast {
namespace {

// What a name on the command line means. "node:", "machine:" or "cell:" may come first.
class Target {
 public:
  Target(FleetFile& file, const std::string& text) : name_(text.substr(text.find(':') + 1)) {
    const auto may_be = [&](const std::string& kind) { return text == name_ || text == kind + ":" + name_; };
    // A machine may be called by its IPv6 address.
    if (!may_be("node") && !may_be("machine") && !may_be("cell")) name_ = text;
    const auto found =
        std::ranges::find(file.cells, name_, [](const Cell& each) { return std::to_string(each.number); });
    if (may_be("cell") && found != file.cells.end()) cell = &*found;
    is_node = may_be("node") && file.find(name_) != nullptr;
    const bool is_machine =
        may_be("machine") && !name_.empty() && std::ranges::count(file.nodes, name_, &NodeEntry::machine) > 0;
    const int meanings = int{cell != nullptr} + int{is_node} + int{is_machine};
    if (meanings == 0)
      throw Refusal(Code::malformed, fmt::format("the fleet has no node, machine or cell \"{}\"", text));
    const auto alike = [this](const NodeEntry& node) {
      return (node.member.name == name_) == (node.machine == name_);
    };
    if (meanings > 1 && (cell != nullptr || !std::ranges::all_of(file.nodes, alike))) {
      throw Refusal(Code::malformed,
                    fmt::format("\"{0}\" has two meanings: write node:{0}, machine:{0} or cell:{0}", text));
    }
  }

  bool has(const NodeEntry& node) const { return (is_node ? node.member.name : node.machine) == name_; }

  Cell* cell = nullptr;
  bool is_node = false;

 private:
  std::string name_;
};

// The URL with the new machine in place of the old one, if its host is that one's name or address.
std::optional<std::string> moved_url(const NodeEntry& old, const FleetMachine& fresh) {
  boost::urls::url url = parse_http_url(old.member.url).value();
  const std::string host = url.host_address();
  if (host == old.address) {
    url.set_host_address(fresh.address);
  } else if (host == old.machine || host.starts_with(old.machine + ".")) {
    url.set_host_address(fresh.name + (fresh.name.find_first_of(".:") == std::string::npos
                                           ? host.substr(old.machine.size())
                                           : ""));
  } else {
    return std::nullopt;
  }
  return std::string(url.buffer());
}

// The successor asks for its own.
void forget_public_name(const FleetFile& file, NodeEntry& node) {
  node.client_address.clear();
  if (node.member.role != Role::edge) return;
  node.member.url = url_for(node, shared_url(file, node.member.region), file.client_tls.has_value());
}

[[noreturn]] void refuse_member(const Member& member) {
  throw Refusal(Code::malformed,
                fmt::format("{} is a member of cell {}: name the whole cell, or use --replace on its machine",
                            member.name, member.cell));
}

void check_drained(bool draining, const std::string& name) {
  if (!draining) throw Refusal(Code::malformed, fmt::format("drain {} before removing it", name));
}

// The cells and the other nodes of the region that a name means. Empty if it means something else.
std::vector<std::string> parts_of_region(const FleetFile& file, const std::string& name) {
  if (!name.starts_with("region:")) return {};
  const std::string region = name.substr(name.find(':') + 1);
  if (region.empty() || !file.regions().contains(region))
    throw Refusal(Code::malformed, fmt::format("the fleet has no region \"{}\"", region));
  std::vector<std::string> parts;
  for (const CellNumber cell : file.cells_in(region)) parts.push_back(fmt::format("cell:{}", cell));
  for (const NodeEntry& node : file.nodes) {
    if (node.member.region == region && node.member.cell == 0) parts.push_back("node:" + node.member.name);
  }
  return parts;
}

// In one region, or else in the whole fleet.
std::vector<std::string> idle_roles(const FleetFile& file, const std::optional<std::string>& region) {
  std::set<CellNumber> draining;
  for (const Cell& cell : file.cells) {
    if (cell.draining) draining.insert(cell.number);
  }
  std::set<Role> idle{Role::edge, Role::mixer, Role::stage, Role::tally};
  // A fleet may do without ingest, so that counts only if a machine has fallen silent with it.
  for (const NodeEntry& node : file.nodes) {
    const auto machine = file.machines.find(node.machine);
    if (node.member.role == Role::ingest && !node.member.draining &&
        (!region || region == node.member.region) && machine != file.machines.end() &&
        machine->second.state == MachineState::silent)
      idle.insert(Role::ingest);
  }
  for (const NodeEntry& node : file.nodes) {
    const Member& member = node.member;
    const bool serves = member.cell == 0 ? !file.drains(node) : !draining.contains(member.cell);
    if (serves && (!region || region == member.region)) idle.erase(member.role);
  }
  std::vector<std::string> roles;
  roles.reserve(idle.size());
  for (const Role role : idle)
    roles.push_back(fmt::format("{}{}", name_of(role),
                                role == Role::ingest  ? " node"
                                : role >= Role::stage ? " cell"
                                                      : ""));
  return roles;
}

}  // namespace

void set_draining(FleetFile& file, const std::string& name, bool draining) {
  const std::vector<std::string> parts = parts_of_region(file, name);
  if (!parts.empty()) {
    const std::set<CellNumber> retiring = file.retiring;
    for (const std::string& part : parts) set_draining(file, part, draining);
    file.retiring = retiring;
    for (Cell& cell : file.cells) cell.draining |= retiring.contains(cell.number);
    return;
  }
  const Target target(file, name);
  if (target.cell != nullptr) {
    target.cell->draining = draining;
    file.retiring.erase(target.cell->number);
    if (draining && !file.regions().contains("")) file.retiring.insert(target.cell->number);
    return;
  }
  for (NodeEntry& node : file.nodes) {
    if (!target.has(node)) continue;
    if (node.member.cell != 0 && target.is_node) refuse_member(node.member);
    node.member.draining = draining;
  }
}

void put_behind_proxy(FleetFile& file, std::string url, const std::string& region) {
  const auto parts = parse_http_url(url);
  if (parts && parts->has_userinfo())
    throw Refusal(Code::malformed, "the proxy's address may have no user or password");
  if (!parts || parts->has_query())
    throw Refusal(Code::malformed, fmt::format("\"{}\" is not an address like https://live.example", url));
  if (!url.ends_with('/')) url += '/';
  for (NodeEntry& node : file.nodes) {
    if (node.member.role == Role::edge && node.member.region == region && !has_public_name(file, node))
      node.member.url = url + node.member.name;
  }
  file.proxies[region] = url;
}

void remove_drained(FleetFile& file, const std::string& name) {
  const std::vector<std::string> parts = parts_of_region(file, name);
  for (const std::string& part : parts) remove_drained(file, part);
  if (!parts.empty()) return;
  const Target target(file, name);
  if (const Cell* cell = target.cell) {
    check_drained(cell->draining, fmt::format("cell {}", cell->number));
    const CellNumber number = cell->number;
    file.removed.highest = std::max(file.removed.highest, number);
    for (const NodeEntry& node : file.nodes) {
      if (node.member.cell == number) file.removed.members.push_back(node.member.name);
    }
    std::erase_if(file.nodes, [=](const NodeEntry& node) { return node.member.cell == number; });
    std::erase_if(file.cells, [=](const Cell& other) { return other.number == number; });
    return;
  }
  for (const NodeEntry& node : file.nodes) {
    if (!target.has(node)) continue;
    if (node.member.cell != 0) refuse_member(node.member);
    check_drained(file.drains(node), node.member.name);
  }
  std::erase_if(file.nodes, [&](const NodeEntry& node) { return target.has(node); });
}

std::string replace_machine(FleetFile& file, const std::string& old, const FleetMachine& fresh) {
  if (std::ranges::count(file.nodes, old, &NodeEntry::machine) == 0) {
    throw Refusal(Code::malformed, fmt::format("the fleet has no machine \"{}\"", old));
  }
  for (const NodeEntry& node : file.nodes) {
    if (node.machine != old && (node.machine == fresh.name || node.address == fresh.address)) {
      throw Refusal(Code::malformed, fmt::format("{} already runs {}", fresh.name, node.member.name));
    }
    if (node.member.cell != 0 && node.machine == fresh.name && node.address == fresh.address) {
      throw Refusal(
          Code::malformed,
          fmt::format("cell {0} could not tell the new {1} from the old one, should that come back. "
                      "Give it another name, as in {1}b={2}",
                      node.member.cell, old, fresh.address));
    }
  }
  std::string notes;
  for (NodeEntry& node : file.nodes) {
    if (node.machine != old) continue;
    node.member.draining = false;
    if (has_public_name(file, node)) forget_public_name(file, node);
    if (node.public_address.empty() || node.address == fresh.address) continue;
    notes += fmt::format("{} has lost its public_address, {}, and sends hosts to {} until you give it one.\n",
                         node.member.name, std::exchange(node.public_address, ""), fresh.address);
  }
  file.asked.erase(old);
  const auto entry = file.machines.extract(old);
  if (file.join && file.version >= 3) {
    // With a number it is missed like any other, should it never boot.
    MachineEntry& successor = file.machines[fresh.name];
    successor = {.number = entry ? entry.mapped().number : file.unused_number(), .planned = true};
    successor.lasting = (entry && entry.mapped().lasting) || std::ranges::any_of(file.nodes, [&](auto& node) {
                          return node.machine == old && node.member.cell != 0;
                        });
    file.asked[fresh.name] = {.folder = hash64(random_bytes(8)) | 1U};
  }
  return notes + move_machine(file, old, fresh);
}

std::string move_machine(FleetFile& file, const std::string& old, const FleetMachine& fresh) {
  const bool tls = file.client_tls.has_value();
  std::string notes;
  for (NodeEntry& node : file.nodes) {
    if (node.machine != old) continue;
    const bool default_url = node.member.url == node.default_client_url(tls);
    const bool own_url = node.member.role == Role::edge && !default_url;
    const std::optional<std::string> url = own_url ? moved_url(node, fresh) : std::nullopt;
    if (url) node.member.url = *url;
    if (own_url) {
      notes += fmt::format(
          "Clients are sent to {} for {}. See that its name or proxy leads to {}, or edit its url.\n",
          node.member.url, node.member.name, fresh.name);
    }
    if (!node.client_address.empty() && node.client_address != "0.0.0.0" && node.client_address != "::" &&
        node.address != fresh.address) {
      notes +=
          fmt::format("{} has lost its client_address, {}, and serves clients on {} until you give it one.\n",
                      node.member.name, std::exchange(node.client_address, ""), fresh.address);
    }
    node.machine = fresh.name;
    node.address = fresh.address;
    node.member.zone = fresh.zone;
    node.carry.clear();
    if (default_url) node.member.url = node.default_client_url(tls);
  }
  return notes;
}

std::vector<std::string> roles_out_of_service(const FleetFile& file) {
  std::vector<std::string> roles = idle_roles(file, std::nullopt);
  if (!roles.empty()) return roles;
  for (const std::string& region : file.regions()) {
    const std::vector<std::string> idle = idle_roles(file, region);
    if (std::ranges::count(idle, "stage cell") > 0) continue;
    for (const std::string& role : idle) roles.push_back(fmt::format("{} in region {}", role, region));
  }
  return roles;
}

std::map<CellNumber, std::set<std::string>> moved_members(const FleetFile& before, const FleetFile& after) {
  std::map<CellNumber, std::set<std::string>> moved;
  for (const NodeEntry& old : before.nodes) {
    const NodeEntry* now = after.find(old.member.name);
    if (old.member.cell == 0 || now == nullptr) continue;
    if (now->machine != old.machine || now->address != old.address)
      moved[old.member.cell].insert(old.member.name);
  }
  return moved;
}

std::vector<CellNumber> cells_moved_away(const FleetFile& before, const FleetFile& after) {
  std::vector<CellNumber> cells;
  for (const auto& [cell, moved] : moved_members(before, after)) {
    const size_t size =
        std::ranges::count(before.nodes, cell, [](const NodeEntry& node) { return node.member.cell; });
    if (2 * moved.size() >= size) cells.push_back(cell);
  }
  return cells;
}

bool is_carried_already(const FleetFile& before, const FleetFile& after) {
  const auto moved = moved_members(before, after);
  const std::vector<CellNumber> cells = cells_moved_away(before, after);
  return !cells.empty() && std::ranges::all_of(cells, [&](CellNumber cell) {
    return std::ranges::none_of(moved.at(cell),
                                [&](const auto& name) { return after.node(name).carry.empty(); });
  });
}

void mark_carried(const FleetFile& before, FleetFile& after) {
  const std::vector<CellNumber> cells = cells_moved_away(before, after);
  const std::string carry = absl::BytesToHexString(random_bytes(8));
  for (NodeEntry& node : after.nodes) {
    if (std::ranges::count(cells, node.member.cell) > 0 &&
        node.place() != before.node(node.member.name).place())
      node.carry = carry;
  }
}

}  // namespace duelcast
