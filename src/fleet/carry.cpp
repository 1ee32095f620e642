#include "fleet/carry.h"

#include <absl/strings/str_split.h>
#include <fmt/format.h>

#include "base/files.h"
#include "fleet/admin_client.h"
#include "fleet/fleet_edits.h"

namespace duelcast {
namespace {

constexpr const char* kPlacesLeftName = "places-left";
// Well above the time for which a node may drain.
constexpr Duration kStoppingLimit = 30s;

std::string place_of(const NodeEntry& node) {
  return fmt::format("{} on {}={}", node.member.name, node.machine, node.address);
}

}  // namespace

std::string carrying_proof(std::string_view secret, std::string_view challenge, std::string_view places) {
  return proof_of(secret, fmt::format("carry {} {}", challenge, places));
}

void stop_for_carrying(const FleetFile& before, const FleetFile& after) {
  std::map<CellNumber, std::string> places;
  const auto movers = moved_members(before, after);
  for (const CellNumber cell : cells_moved_away(before, after)) {
    for (const std::string& name : movers.at(cell)) places[cell] += place_of(before.node(name)) + "\n";
  }
  if (places.empty()) return;

  const boost::json::array reports = ask_statuses(before);
  std::vector<size_t> members;
  std::vector<HttpCall> calls;
  for (size_t i = 0; i < reports.size(); ++i) {
    const auto left = places.find(before.nodes[i].member.cell);
    if (left == places.end()) continue;
    const std::string proof = carrying_proof(before.secrets.node, challenge_in(reports[i]), left->second);
    calls.push_back({before.nodes[i].admin_url() + "/carry", left->second, {{"Authorization", proof}}, 10s});
    members.push_back(i);
  }
  const std::vector<Result<HttpAnswer>> answers = call_http(calls);
  for (size_t i = 0; i < answers.size(); ++i) {
    if (answers[i] && answers[i]->status == 200) continue;
    throw std::runtime_error(fmt::format("{} has not noted the move: {}",
                                         before.nodes[members[i]].member.name,
                                         answers[i] ? answers[i]->body : answers[i].error().message));
  }
  repeat_until_done(kStoppingLimit, [&]() -> std::string {
    const boost::json::array now = ask_statuses(before);
    for (const size_t i : members) {
      if (challenge_in(now[i]) == challenge_in(reports[i]))
        return before.nodes[i].member.name + " still runs";
    }
    return "";
  });
}

void note_places_left(const std::filesystem::path& folder, std::string_view places) {
  replace_file(folder / kPlacesLeftName, places);
}

bool check_places_left(const std::filesystem::path& folder, const FleetFile& file) {
  const std::filesystem::path note = folder / kPlacesLeftName;
  if (!exists(note)) return false;
  const std::set<std::string> left = absl::StrSplit(read_whole_file(note), '\n');
  for (const NodeEntry& node : file.nodes) {
    if (!left.contains(place_of(node))) continue;
    throw Refusal(Code::malformed,
                  fmt::format("this fleet file still has {}, from where --carry-folders has moved it: run on "
                              "the new file. If that has never been in force, you may delete {} instead",
                              place_of(node), note.string()));
  }
  return true;
}

void forget_places_left(const std::filesystem::path& folder) { remove(folder / kPlacesLeftName); }

}  // namespace duelcast
