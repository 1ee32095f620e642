#include <fmt/format.h>

#include <boost/json.hpp>

#include "base/json_text.h"
#include "commands/options.h"
#include "fleet/admin_client.h"

namespace duelcast {
namespace {

namespace json = boost::json;

struct StatusOptions {
  std::filesystem::path fleet;
  std::string battle;
  bool as_json = false;
};

// A node's /status, or only its name, role and "error" if it gave none.
json::object report_of(const NodeEntry& node, const Result<HttpAnswer>& answer) {
  boost::system::error_code unreadable;
  const json::value body = answer ? json::parse(answer->body, unreadable) : json::value();
  if (answer && answer->status == 200 && body.is_object()) return body.as_object();
  return {{"name", node.member.name},
          {"role", name_of(node.member.role)},
          {"ready", false},
          {"error", answer ? fmt::format("it answered {}", answer->status) : answer.error().message}};
}

std::string joined(const json::value& texts) {
  return fmt::to_string(fmt::join(json::value_to<std::vector<std::string>>(texts), ", "));
}

// Nodes of earlier releases report none.
bool faulty(const json::value& report) {
  const json::value* faults = report.as_object().if_contains("faults");
  return faults != nullptr && !faults->as_array().empty();
}

std::string notes_on(const json::object& report) {
  std::vector<std::string> notes;
  const auto add = [&](std::string_view lead, const std::string& text) {
    if (!text.empty()) notes.push_back(fmt::format("{}{}", lead, text));
  };
  add("", joined(report.at("waiting_for")));
  if (const json::value* lacks = report.if_contains("mixers_short"); lacks != nullptr && lacks->as_bool())
    notes.emplace_back("the mixers are short: automatic sizes shrink, and layouts may be refused");
  for (const char* key : {"faults", "warnings"}) {
    if (report.contains(key)) add("", joined(report.at(key)));
  }
  add("cannot reach ", joined(report.at("unreachable")));
  add("refused the fleet file: ", json::value_to<std::string>(report.at("fleet_file_error")));
  return fmt::to_string(fmt::join(notes, "; "));
}

void print_nodes(const FleetFile& file, const json::array& reports, bool with_battle) {
  const auto row = [](const auto&... cells) {
    const std::string line = fmt::format("{:<12} {:<15} {:<8} {:>5} {:>7} {:>6}  {}", cells...);
    fmt::print("{}\n", line.substr(0, line.find_last_not_of(' ') + 1));
  };
  row("NODE", "ADDRESS", "STATE", "CPU", "MEMORY", with_battle ? "BATTLE" : "", "");
  for (size_t i = 0; i < reports.size(); ++i) {
    const NodeEntry& node = file.nodes[i];
    const json::object& report = reports[i].as_object();
    if (report.contains("error")) {
      row(node.member.name, node.address, "down", "", "", "",
          json::value_to<std::string>(report.at("error")));
      continue;
    }
    const char* state = report.at("ready").as_bool() ? "ready" : "waiting";
    if (faulty(reports[i])) state = "faulty";
    row(node.member.name, node.address, report.at("draining").as_bool() ? "draining" : state,
        fmt::format("{:.0f}%", 100 * report.at("cores").to_number<double>()),
        fmt::format("{} MB", report.at("resident_bytes").to_number<uint64_t>() / 1'000'000),
        with_battle ? json_text(report.at("load")) : "", notes_on(report));
  }
}

// What the members of one cell say together.
struct CellView {
  std::map<std::string, size_t> leaders;
  std::set<size_t> led;
  std::set<std::string> missing;
  uint64_t lag = 0;
  uint64_t epoch = 0;

  void add(const std::string& name, const json::object& report) {
    if (!report.contains("logs")) {
      missing.insert(name);
      return;
    }
    epoch = std::max(epoch, report.at("epoch").to_number<uint64_t>());
    const json::array& logs = report.at("logs").as_array();
    for (size_t log = 0; log < logs.size(); ++log) {
      if (logs[log].at("leader") == json::value(name) && led.insert(log).second) ++leaders[name];
      lag = std::max(lag, logs[log].at("lag").to_number<uint64_t>());
      missing.merge(json::value_to<std::set<std::string>>(logs[log].at("waits_for")));
    }
  }

  std::string verdict(const Cell& cell) const {
    const std::string whom = missing.empty() ? "" : fmt::format(" for {}", fmt::join(missing, ", "));
    if (epoch == 0 && missing.empty()) return "is not founded: run `duelcast found`";
    if (led.size() < cell.logs) {
      return fmt::format("WAITS{}: {} of {} logs have no leader", whom, cell.logs - led.size(), cell.logs);
    }
    std::vector<std::string> counts;
    counts.reserve(leaders.size());
    for (const auto& [name, count] : leaders) counts.push_back(fmt::format("{} x{}", name, count));
    return fmt::format("is led by {}; lag {}{}", fmt::join(counts, ", "), lag,
                       missing.empty() ? "" : fmt::format("; without {}", fmt::join(missing, ", ")));
  }
};

void print_cells(const FleetFile& file, const json::array& reports) {
  std::map<CellNumber, CellView> views;
  for (size_t i = 0; i < reports.size(); ++i) {
    const Member& member = file.nodes[i].member;
    if (member.cell != 0) views[member.cell].add(member.name, reports[i].as_object());
  }
  fmt::print("\n");
  for (const Cell& cell : file.cells) {
    fmt::print("{}{} cell {} {}\n", cell.draining ? "draining " : "", name_of(cell.role), cell.number,
               views[cell.number].verdict(cell));
  }
}

void status(const StatusOptions& options) {
  const FleetFile file = FleetFile::load(options.fleet);
  std::vector<std::string> names;
  names.reserve(file.nodes.size());
  for (const NodeEntry& node : file.nodes) names.push_back(node.member.name);
  const std::string query =
      options.battle.empty() ? "" : "?battle=" + to_string(parse_battle_id(options.battle));
  const std::vector<Result<HttpAnswer>> answers = ask_nodes(file, names, "/status" + query);

  json::array reports;
  for (size_t i = 0; i < names.size(); ++i) reports.push_back(report_of(file.nodes[i], answers[i]));
  if (options.as_json) {
    fmt::print("{}\n", json_text(reports));
  } else {
    print_nodes(file, reports, !query.empty());
    print_cells(file, reports);
  }
  for (size_t i = 0; i < names.size(); ++i) {
    const bool well = reports[i].at("ready").as_bool() && !faulty(reports[i]);
    if (!well && !file.nodes[i].member.draining) throw CLI::RuntimeError(1);
  }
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
