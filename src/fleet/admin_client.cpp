#include "fleet/admin_client.h"

#include <absl/strings/escaping.h>
#include <fmt/format.h>

#include <boost/json/parse.hpp>
#include <thread>

#include "base/crypto.h"
#include "fleet/upgrade_view.h"

namespace duelcast {
namespace {

std::string founder_of(const FleetFile& file, CellNumber cell) {
  const auto member =
      std::ranges::find(file.nodes, cell, [](const NodeEntry& node) { return node.member.cell; });
  if (cell == 0 || member == file.nodes.end()) {
    throw Refusal(Code::malformed, fmt::format("the fleet has no cell {}", cell));
  }
  return member->member.name;
}

Result<Epoch> read_founding(const Result<HttpAnswer>& answer) {
  if (!answer) return answer.error();
  const boost::json::value body = boost::json::parse(answer->body);
  if (answer->status == 200) return body.at("epoch").to_number<Epoch>();
  const std::string message(body.at("message").as_string());
  if (answer->status != 503) throw std::runtime_error(message);
  return Error{Code::unavailable, message};
}

// Empty for a node that gave no answer, or is in no cell.
std::optional<Epoch> epoch_in(const boost::json::value& report) {
  const boost::json::value* epoch = report.as_object().if_contains("epoch");
  return epoch != nullptr ? std::optional(epoch->to_number<Epoch>()) : std::nullopt;
}

void raise_format(const FleetFile& file, Format format, Duration limit) {
  repeat_until_done(limit, [&]() -> std::string {
    const boost::json::array reports = ask_statuses(file);
    std::vector<HttpCall> calls;
    std::vector<std::string> behind;
    for (size_t i = 0; i < reports.size(); ++i) {
      const boost::json::object& report = reports[i].as_object();
      if (!report.contains("format") || report.at("format") == format || report.at("newest_format") != format)
        continue;
      const std::string proof = finalizing_proof(file.secrets.node, challenge_in(reports[i]), format);
      calls.push_back({file.nodes[i].admin_url() + "/finalize", "", {{"Authorization", proof}}, 3s});
      // A cell that is not founded writes nothing.
      if (report.at("format") != 0) behind.push_back(file.nodes[i].member.name);
    }
    for (const Result<HttpAnswer>& answer : call_http(calls)) {
      if (answer && answer->status == 401)
        return "cannot finalize: the nodes have another node secret than this file";
    }
    if (behind.empty() && UpgradeView(file, reports).format() == format) return "";
    return fmt::format("format {} is not confirmed by {}, so run this again", format,
                       behind.empty() ? "any cell" : fmt::to_string(fmt::join(behind, ", ")));
  });
}

}  // namespace

boost::json::object report_of(const NodeEntry& node, const Result<HttpAnswer>& answer) {
  const auto failure = [&](const std::string& error) -> boost::json::object {
    return {
        {"name", node.member.name}, {"role", name_of(node.member.role)}, {"ready", false}, {"error", error}};
  };
  if (!answer) return failure(answer.error().message);
  boost::system::error_code unreadable;
  const boost::json::value body = boost::json::parse(answer->body, unreadable);
  if (answer->status != 200 || !body.is_object())
    return failure(fmt::format("it answered {}", answer->status));
  const auto text = [&](const char* key, const std::string& fallback) {
    const boost::json::value* value = body.as_object().if_contains(key);
    return value != nullptr && value->is_string() ? std::string(value->as_string()) : fallback;
  };
  // Only members of cells name their machines, and one whose file gives it none names its address.
  const std::string name = text("name", "another program");
  const std::string machine = text("machine", node.machine_or_address());
  if (name != node.member.name) return failure(name + " answers there");
  if (machine != node.machine && machine != node.address)
    return failure(fmt::format("that of {} answers there", machine));
  return body.as_object();
}

std::string challenge_in(const boost::json::value& report) {
  const boost::json::value* challenge = report.as_object().if_contains("challenge");
  return challenge != nullptr ? std::string(challenge->as_string()) : "";
}

std::string proof_of(std::string_view secret, const std::string& order) {
  return "Proof " + absl::BytesToHexString(hmac_sha256(secret, order));
}

std::string founding_proof(std::string_view secret, std::string_view challenge) {
  return proof_of(secret, fmt::format("found {}", challenge));
}

std::string finalizing_proof(std::string_view secret, std::string_view challenge, Format format) {
  return proof_of(secret, fmt::format("finalize {} {}", format, challenge));
}

std::vector<Result<HttpAnswer>> ask_nodes(const FleetFile& file, const std::vector<std::string>& names,
                                          const std::string& target, Duration limit) {
  std::vector<HttpCall> calls;
  calls.reserve(names.size());
  for (const std::string& name : names)
    calls.push_back({.url = file.node(name).admin_url() + target, .limit = limit});
  return call_http(calls);
}

boost::json::array ask_statuses(const FleetFile& file, const std::string& query) {
  std::vector<std::string> names;
  names.reserve(file.nodes.size());
  for (const NodeEntry& node : file.nodes) names.push_back(node.member.name);
  const std::vector<Result<HttpAnswer>> answers = ask_nodes(file, names, "/status" + query);
  boost::json::array reports;
  for (size_t i = 0; i < names.size(); ++i) reports.push_back(report_of(file.nodes[i], answers[i]));
  return reports;
}

// A release that knows other settings has another digest of the same file.
bool has_another_file(const boost::json::value& report, const std::string& digest) {
  const boost::json::value* theirs = report.as_object().if_contains("fleet_file_digest");
  return theirs != nullptr && report.at("version") == DUELCAST_VERSION && theirs->as_string() != digest;
}

void repeat_until_done(Duration limit, const std::function<std::string()>& attempt) {
  const auto deadline = std::chrono::steady_clock::now() + limit;
  for (std::string trouble = attempt(); !trouble.empty(); trouble = attempt()) {
    if (std::chrono::steady_clock::now() > deadline) throw std::runtime_error(trouble);
    std::this_thread::sleep_for(50ms);
  }
}

std::map<CellNumber, Epoch> found_cells(const FleetFile& file, std::vector<CellNumber> cells, Duration limit,
                                        const std::function<void()>& check) {
  std::map<CellNumber, Epoch> epochs;
  std::set<CellNumber> were_empty;
  const auto has_data = [](const boost::json::value& report) { return epoch_in(report).value_or(0) != 0; };
  const bool may_be_new =
      cells.size() == file.cells.size() && std::ranges::none_of(ask_statuses(file), has_data);
  repeat_until_done(limit, [&] {
    check();
    std::vector<std::string> founders;
    founders.reserve(cells.size());
    for (const CellNumber cell : cells) founders.push_back(founder_of(file, cell));
    const std::vector<Result<HttpAnswer>> statuses = ask_nodes(file, founders, "/status", 3s);
    std::vector<HttpCall> calls;
    calls.reserve(cells.size());
    std::vector<std::optional<Error>> failures(cells.size());
    for (size_t i = 0; i < cells.size(); ++i) {
      const boost::json::value report = report_of(file.node(founders[i]), statuses[i]);
      if (const boost::json::value* error = report.as_object().if_contains("error"))
        failures[i] = Error{Code::unavailable, std::string(error->as_string())};
      if (epoch_in(report) == 0) were_empty.insert(cells[i]);
      const std::string proof = founding_proof(file.secrets.node, challenge_in(report));
      calls.push_back({file.node(founders[i]).admin_url() + "/found", "", {{"Authorization", proof}}, 3s});
    }
    const std::vector<Result<HttpAnswer>> answers = call_http(calls);
    std::string trouble;
    for (size_t i = 0; i < cells.size(); ++i) {
      if (const Result<Epoch> epoch = failures[i] ? *failures[i] : read_founding(answers[i])) {
        epochs[cells[i]] = *epoch;
      } else {
        trouble =
            fmt::format("cell {} is not founded: {}: {}", cells[i], calls[i].url, epoch.error().message);
      }
    }
    std::erase_if(cells, [&](CellNumber cell) { return epochs.contains(cell); });
    return trouble;
  });
  if (may_be_new && were_empty.size() == file.cells.size()) {
    if (const UpgradeView view(file, ask_statuses(file)); view.objection().empty())
      raise_format(file, view.newest_format(), limit);
  }
  return epochs;
}

Format finalize_fleet(const FleetFile& file, Duration limit) {
  const UpgradeView before(file, ask_statuses(file));
  if (const std::string obstacle = before.obstacle(); !obstacle.empty())
    throw std::runtime_error("cannot finalize: " + obstacle);
  raise_format(file, before.newest_format(), limit);
  return before.newest_format();
}

void finalize_own_fleet(const FleetFile& file, Duration limit) {
  raise_format(file, UpgradeView(file, ask_statuses(file)).newest_format(), limit);
}

}  // namespace duelcast
