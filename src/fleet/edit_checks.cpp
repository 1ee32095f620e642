#include "fleet/edit_checks.h"

#include <fmt/format.h>

#include "fleet/admin_client.h"
#include "fleet/fleet_edits.h"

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

}  // namespace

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
    // What answers at a member's address may be the machine that an earlier edit has replaced.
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
