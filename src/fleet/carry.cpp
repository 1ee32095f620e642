#include "fleet/carry.h"

#include <fmt/format.h>

#include <thread>

#include "fleet/admin_client.h"
#include "fleet/carry_notes.h"
#include "fleet/fleet_edits.h"

namespace duelcast {
namespace {

// Well above the time for which a node may drain.
constexpr Duration kStoppingLimit = 15s;

// By the name of each member that is to take one.
std::map<std::string, std::string> notes_of_move(const FleetFile& before, const FleetFile& after) {
  const std::vector<CellNumber> carried = cells_moved_away(before, after);
  if (carried.empty()) return {};
  const FleetPtr fleet = before.fleet();
  std::map<std::string, std::string> notes;
  for (const auto& [cell, movers] : moved_members(before, after)) {
    std::string places;
    for (const std::string& name : movers) places += place_of(*fleet->find(node_id(name)));
    for (const NodeId id : fleet->find_cell(cell)->members) {
      const std::string& name = fleet->find(id)->name;
      if (movers.contains(name) || std::ranges::count(carried, cell) > 0)
        notes[name] = places + destination_line(after.node(name).place());
    }
  }
  return notes;
}

// A node that is slow, paused or cut off gives no answer either.
bool is_closed(const Result<HttpAnswer>& answer) {
  return !answer && answer.error().message.ends_with(std::generic_category().message(ECONNREFUSED));
}

// Gives those whose ports have not closed in time.
std::vector<std::string> await_stops(const FleetFile& file, std::vector<std::string> names) {
  const auto deadline = std::chrono::steady_clock::now() + kStoppingLimit;
  while (!names.empty() && std::chrono::steady_clock::now() < deadline) {
    std::this_thread::sleep_for(50ms);
    const std::vector<std::string> asked = std::exchange(names, {});
    const std::vector<Result<HttpAnswer>> answers = ask_nodes(file, asked, "/healthz");
    for (size_t i = 0; i < asked.size(); ++i) {
      if (!is_closed(answers[i])) names.push_back(asked[i]);
    }
  }
  return names;
}

}  // namespace

std::string carrying_proof(std::string_view secret, std::string_view challenge, std::string_view note) {
  return proof_of(secret, fmt::format("carry {} {}", challenge, note));
}

std::vector<std::string> stop_for_carrying(const FleetFile& before, const FleetFile& after) {
  const auto notes = notes_of_move(before, after);
  if (notes.empty()) return {};

  const boost::json::array reports = ask_statuses(before);
  std::vector<std::string> names;
  std::vector<HttpCall> calls;
  for (size_t i = 0; i < reports.size(); ++i) {
    const auto note = notes.find(before.nodes[i].member.name);
    if (note == notes.end()) continue;
    const std::string proof = carrying_proof(before.secrets.node, challenge_in(reports[i]), note->second);
    calls.push_back({before.nodes[i].admin_url() + "/carry", note->second, {{"Authorization", proof}}, 10s});
    names.push_back(note->first);
  }
  const std::vector<Result<HttpAnswer>> answers = call_http(calls);
  std::vector<std::string> stopping;
  std::vector<std::string> failures;
  for (size_t i = 0; i < answers.size(); ++i) {
    if (answers[i] && answers[i]->status == 200) {
      stopping.push_back(names[i]);
    } else {
      failures.push_back(fmt::format("{} has not noted the move: {}", names[i],
                                     answers[i] ? answers[i]->body : answers[i].error().message));
    }
  }
  for (const std::string& name : await_stops(before, stopping))
    failures.push_back(name + " was not seen to stop");
  return failures;
}

}  // namespace duelcast
