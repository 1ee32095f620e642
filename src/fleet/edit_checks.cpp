#include "fleet/edit_checks.h"

#include <fmt/ranges.h>

#include "base/http_url.h"
#include "fleet/admin_client.h"
#include "fleet/certificates.h"
#include "fleet/edge_urls.h"
#include "fleet/fleet_edits.h"
#include "fleet/joining/post.h"
#include "fleet/machine_list.h"

namespace duelcast {
namespace {

// New members copy from those that stay, which have every commit only if they are a majority.
std::string why_not_move(const CellView& cell, const std::set<std::string>& movers) {
  CellView::Names staying = cell.keepers();
  for (const std::string& name : movers) staying.erase(name);
  if (2 * staying.size() > cell.cell().members.size()) return "";
  return fmt::format("only {} of its {} members would stay that run and have caught up", staying.size(),
                     cell.cell().members.size());
}

// Each member must note the move, and any folder that arrives must have all the data.
std::string why_not_carry(const CellView& cell) {
  const size_t ready = cell.keepers().size();
  if (ready == cell.cell().members.size()) return "";
  return fmt::format("only {} of its {} members run and have caught up", ready, cell.cell().members.size());
}

// Without a leader in sight, a machine that a later file has replaced would pass for a member with all the
// data.
std::string why_not_trust(const FleetFile& file, const boost::json::array& reports, const CellView& cell) {
  if (!cell.waits()) return "";
  const std::string digest = file.digest();
  for (size_t i = 0; i < reports.size(); ++i) {
    const Member& member = file.nodes[i].member;
    if (member.cell == cell.cell().number && has_another_file(reports[i], digest))
      return fmt::format("this file shows no leader, and {} runs on another fleet file", member.name);
  }
  return "";
}

// A stage falls back on a draining tally cell if its region has no other.
bool is_last_resort(const FleetFile& file, const Cell& cell) {
  const auto member =
      std::ranges::find(file.nodes, cell.number, [](const NodeEntry& node) { return node.member.cell; });
  const std::set<CellNumber> near = file.cells_in(member->member.region);
  const auto serves = [&](Role role) {
    return std::ranges::any_of(file.cells, [&](const Cell& other) {
      return other.role == role && !other.draining && near.contains(other.number);
    });
  };
  return cell.role == Role::tally && serves(Role::stage) && !serves(Role::tally);
}

// A file that had such nodes already can still be edited.
void check_links(const FleetFile& before, const FleetFile& after) {
  const std::string nodes = unlinkable_nodes(after);
  if (nodes.empty() || !unlinkable_nodes(before).empty()) return;
  throw Refusal(Code::malformed,
                fmt::format("{} could not reach each other. Give all machines addresses of one family, and "
                            "loopback for all or none, as in NAME=ADDRESS",
                            nodes));
}

void check_ports(const FleetFile& file) {
  for (const NodeEntry& node : file.join ? std::span(file.nodes) : std::span<const NodeEntry>()) {
    for (const uint16_t port : node.ports()) {
      if (port != joining::kCourierPort && port != joining::kMachinePort) continue;
      throw Refusal(Code::malformed, fmt::format("{} cannot have port {}, which is its machine's own",
                                                 node.member.name, port));
    }
  }
}

// Machines of a plain fleet may each have their own under that name, and all would get one of those.
void check_shared_certificate(const FleetFile& file) {
  if (!file.client_tls) return;
  const std::filesystem::path& cert = file.client_tls->cert;
  if (std::filesystem::path(file.spellings.at(cert)).is_absolute()) return;
  std::set<std::string> hosts;
  for (const std::string& url : file.edge_urls()) hosts.insert(parse_http_url(url).value().host_address());
  for (const std::string& host : hosts) {
    if (hosts.size() == 1 || is_for_host(cert, host)) continue;
    throw Refusal(
        Code::malformed,
        fmt::format("all machines would share one {}, and none beside this file is for {}. Give them all "
                    "one for every edge, or name their own by a path from /. --unchecked makes the edit "
                    "anyway",
                    file.spellings.at(cert), host));
  }
}

std::string settle_moves(const FleetFile& before, FleetFile& after, bool carry) {
  if (moved_members(before, after).empty()) return "";
  const std::vector<CellNumber> cells = cells_moved_away(before, after);
  if (cells.empty())
    return "Keep the old folders, and move no other member of those cells, until `duelcast status` exits "
           "0.\n";
  if (!carry) {
    throw Refusal(
        Code::malformed,
        fmt::format(
            "that moves most members of cell {}, whose data would be LOST, as too few stay to copy it "
            "from. Replace one machine at a time, or give --carry-folders and move their folders yourself",
            fmt::join(cells, " and of cell ")));
  }
  if (!is_carried_already(before, after)) mark_carried(before, after);
  return fmt::format(
      "Before you copy the file, carry their folders to the new machines for the members that "
      "move, in place of any that are there. Cell {} waits for them, and starts only on this file.\n",
      fmt::join(cells, " and cell "));
}

std::string settle_removals(const FleetFile& before, FleetFile& after) {
  std::string notes;
  RemovedCells& removed = after.removed;
  removed.highest = std::max(removed.highest, before.removed.highest);
  for (const Cell& cell : before.cells) {
    if (std::ranges::count(after.cells, cell.number, &Cell::number) > 0) continue;
    removed.highest = std::max(removed.highest, cell.number);
    for (const NodeEntry& node : before.nodes) {
      if (node.member.cell == cell.number && std::ranges::count(removed.members, node.member.name) == 0)
        removed.members.push_back(node.member.name);
    }
    notes += fmt::format("Once the file is in force, cell {} is gone, with {}.\n", cell.number,
                         cell.role == Role::stage ? "its battles, results, gift lists and unposted webhooks"
                                                  : "the votes of any battle that still uses it");
  }
  return notes;
}

}  // namespace

std::string settle_edit(const FleetFile& before, FleetFile& after, bool carry) {
  const std::string moves = settle_moves(before, after, carry);
  const std::string removals = settle_removals(before, after);
  if (after.join) {
    note_proxies(after);
  } else {
    after.proxies.clear();
  }
  const FleetPtr next = after.fleet();
  if (!before.nodes.empty()) check_change(*before.fleet(), *next);
  check_links(before, after);
  check_ports(after);
  return moves + removals;
}

void check_with_machines(const FleetFile& before, const FleetFile& after) {
  if (!after.join) return;
  if (!before.join && !before.nodes.empty()) return check_shared_certificate(after);
  std::map<std::string, const Member*> places;
  for (const NodeEntry& node : after.nodes) places.emplace(node.machine, &node.member);
  for (const NodeEntry& node : before.nodes) {
    const auto entry = before.machines.find(node.machine);
    if (entry == before.machines.end() || entry->second.state >= MachineState::leaving) continue;
    const auto refuse = [&](std::string_view why) {
      throw Refusal(Code::malformed,
                    fmt::format("{} {}. --unchecked makes the edit anyway", node.machine, why));
    };
    const auto place = places.find(node.machine);
    if (place == places.end()) {
      if (after.find(node.member.name) == nullptr)
        refuse("still runs, and would join again: stop its service, and wait until it is leaving or silent");
      continue;
    }
    const Member& was = node.member;
    if ((!was.zone.empty() && place->second->zone.empty()) ||
        (!was.region.empty() && place->second->region != was.region))
      refuse("would refuse to run if it has a --zone or --region that the fleet no longer gives it");
  }
}

// A stage that lacks the file can still give the cell a battle.
std::string why_not_remove(const FleetFile& file, const boost::json::array& reports, const CellView& cell) {
  if (!cell.cell().draining) return "it still takes new battles";
  if (is_last_resort(file, cell.cell())) return "it takes new battles until another tally cell serves";
  const std::string digest = file.digest();
  for (size_t i = 0; i < reports.size(); ++i) {
    const Member& member = file.nodes[i].member;
    if (member.role != Role::stage) continue;
    if (reports[i].as_object().contains("error")) return fmt::format("{} does not answer", member.name);
    if (reports[i].at("version") != DUELCAST_VERSION)
      return fmt::format("{} runs another release, so its fleet file cannot be compared", member.name);
    if (has_another_file(reports[i], digest))
      return fmt::format("{} runs on another fleet file", member.name);
    const boost::json::value* needs = reports[i].as_object().if_contains("needs_cells");
    if (needs != nullptr && cell.why_needed().empty() &&
        std::ranges::count(needs->as_array(), boost::json::value(cell.cell().number)) > 0)
      return fmt::format("{} has battles that count there, or whose `next` is there", member.name);
  }
  for (const CellView& other : view_cells(file, reports)) {
    if (other.cell().role == Role::stage && other.cell().number != cell.cell().number &&
        (other.waits() || other.is_unfounded()))
      return fmt::format("stage cell {} has no leader to tell what its battles need", other.cell().number);
  }
  return cell.why_needed();
}

void check_with_nodes(const FleetFile& before, const FleetFile& after) {
  const auto is_removed = [&](const Cell& cell) {
    return std::ranges::count(after.cells, cell.number, &Cell::number) == 0;
  };
  auto movers = moved_members(before, after);
  const std::vector<CellNumber> carried = cells_moved_away(before, after);
  if (movers.empty() && std::ranges::none_of(before.cells, is_removed)) return;

  const boost::json::array reports = ask_statuses(before);
  if (std::ranges::all_of(reports, [](const auto& report) { return report.as_object().contains("error"); })) {
    throw Refusal(Code::malformed,
                  "no node answers, so none can tell whether that would lose data. Run this where `duelcast "
                  "status` works, or give --unchecked, as for a fleet that has never run");
  }
  for (size_t i = 0; i < reports.size(); ++i) {
    const NodeEntry& node = before.nodes[i];
    const boost::json::value* version = reports[i].as_object().if_contains("version");
    if (std::ranges::count(carried, node.member.cell) > 0 && version != nullptr &&
        *version != DUELCAST_VERSION) {
      throw Refusal(Code::malformed, fmt::format("{} runs another release, so it cannot be told of the move. "
                                                 "Finish the upgrade, or give --unchecked",
                                                 node.member.name));
    }
    // What answers may be a machine that went by that address, and that an earlier edit has replaced.
    const boost::json::value* machine = reports[i].as_object().if_contains("machine");
    if (movers.contains(node.member.cell) && machine != nullptr &&
        machine->as_string() != node.machine_or_address())
      movers[node.member.cell].insert(node.member.name);
  }
  for (const CellView& view : view_cells(before, reports)) {
    const CellNumber number = view.cell().number;
    std::string why;
    if (movers.contains(number)) why = why_not_move(view, movers.at(number));
    if (std::ranges::count(carried, number) > 0) why = why_not_carry(view);
    if (why.empty() && movers.contains(number)) why = why_not_trust(before, reports, view);
    if (is_removed(view.cell())) why = why_not_remove(before, reports, view);
    if (why.empty()) continue;
    if (view.is_unfounded()) why = view.why_needed();
    throw Refusal(
        Code::malformed,
        fmt::format("that could LOSE data of cell {}: {}. See `duelcast status`, and try again later. "
                    "--unchecked makes the edit anyway",
                    number, why));
  }
}

}  // namespace duelcast
