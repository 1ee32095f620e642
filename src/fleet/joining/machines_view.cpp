#include "fleet/joining/machines_view.h"

#include <absl/strings/match.h>
#include <fmt/ranges.h>

#include <boost/json/value.hpp>

#include "fleet/joining/later_copy.h"
#include "fleet/joining/post.h"
#include "fleet/joining/spares.h"
#include "runtime/net/http_call.h"

namespace duelcast::joining {
namespace {

std::string machines_away(const FleetFile& file) {
  std::map<std::string_view, std::vector<std::string>> names;
  for (const auto& [name, machine] : file.machines) {
    if (machine.state != MachineState::serving)
      names[kMachineStates[static_cast<size_t>(machine.state)]].push_back(name);
  }
  std::string text;
  for (const auto& [state, machines] : names)
    text += fmt::format("{}: {}\n", state, fmt::join(machines, ", "));
  return text;
}

bool is_in(const FleetFile& file, const NodeEntry& node, MachineState state) {
  const auto entry = file.machines.find(node.machine);
  return entry != file.machines.end() && entry->second.state == state;
}

std::string members_without_a_spare(const FleetFile& file) {
  std::vector<std::string> names;
  for (const NodeEntry& node : file.nodes) {
    if (node.member.cell != 0 && is_in(file, node, MachineState::silent) && !on_a_spare(file, node))
      names.push_back(node.member.name);
  }
  return names.empty() ? "" : fmt::format("NO lasting machine can take {}\n", fmt::join(names, ", "));
}

// Those that run again, but are still listed as away. A rolling restart must wait for them.
std::vector<std::string> returning_machines(const FleetFile& file, const boost::json::array& reports) {
  std::map<std::string, std::string> addresses;
  for (size_t i = 0; i < reports.size(); ++i) {
    const NodeEntry& node = file.nodes[i];
    const bool answers = !reports[i].as_object().contains("error");
    if (is_in(file, node, MachineState::leaving) || (answers && is_in(file, node, MachineState::silent)))
      addresses[node.machine] = node.address;
  }
  std::vector<HttpCall> calls;
  calls.reserve(addresses.size());
  for (const auto& [name, address] : addresses)
    calls.push_back({NodeEntry{.address = address, .admin_port = kMachinePort}.admin_url() + "/metrics"});
  std::vector<std::string> names;
  auto machine = addresses.begin();
  for (const Result<HttpAnswer>& answer : call_http(calls)) {
    if (answer && absl::StrContains(answer->body, "\nduelcast_machine_returning 1"))
      names.push_back(machine->first);
    ++machine;
  }
  return names;
}

}  // namespace

MachinesView::MachinesView(const CurrentFile& current, const boost::json::array& reports) {
  const FleetFile& file = current.file;
  text = machines_away(file) + members_without_a_spare(file);
  const Visit* visit = current.visit.get();
  if (visit == nullptr) return;
  if (!visit->has_writer())
    text +=
        "the fleet has NO writer, as too few machines of its first stage cell answer, so joins, moves and "
        "edits wait\n";
  const auto fault = [this](const std::string& line) {
    text += line + "\n";
    is_well = false;
  };
  if (const std::vector<std::string> names = returning_machines(file, reports); !names.empty())
    fault(fmt::format("back, but not yet serving: {}", fmt::join(names, ", ")));
  if (visit->is_behind_copy() && lacks_edits_of(current.copy, file))
    fault("the fleet LACKS an edit that this copy has, as after a restore: run `duelcast fleet` on it");
  if (visit->has_another_head(current.copy))
    text +=
        "the fleet LACKS changes that were made to this copy by hand: make them with `duelcast fleet "
        "--edit`\n";
}

}  // namespace duelcast::joining
