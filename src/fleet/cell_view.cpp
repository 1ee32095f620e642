#include "fleet/cell_view.h"

#include <fmt/format.h>

#include <boost/json.hpp>

namespace duelcast {

namespace json = boost::json;

CellView::CellView(Cell cell, const Reports& reports, Machines machines)
    : cell_(std::move(cell)), machines_(std::move(machines)), voters_(cell_.logs) {
  for (const auto& [name, report] : reports) {
    if (!report.contains("logs")) {
      missing_.insert(name);
      continue;
    }
    running_.insert(name);
    const json::value* holds = report.if_contains("holds");
    holdings_.merge(holds != nullptr ? json::value_to<Names>(*holds)
                                     : Names{"whatever an earlier release does not report"});
    for (const std::string& peer : json::value_to<Names>(report.at("unreachable")))
      apart_.insert({{name, peer}, {peer, name}});
    if (const auto epoch = report.at("epoch").to_number<uint64_t>(); epoch != 0) epochs_[epoch].insert(name);
  }
  for (size_t number = 0; number < cell_.logs; ++number) read_log(number, reports);
}

void CellView::read_log(size_t number, const Reports& reports) {
  std::string leader;
  uint64_t term = 0;
  std::map<std::string, const json::value*> views;
  for (const std::string& name : running_) {
    const json::object& report = reports.at(name);
    const json::value* log = report.at("logs").as_array().if_contains(number);
    if (log == nullptr) continue;
    if (log->at("leader") == json::value(name) && log->at("term").to_number<uint64_t>() >= term) {
      leader = name;
      term = log->at("term").to_number<uint64_t>();
    }
    if (log->at("voter").as_bool() && report.at("ready").as_bool()) voters_[number].insert(name);
    if (const json::value* served = log->as_object().if_contains("has_served");
        served == nullptr || *served != true)
      unproven_.insert(name);
    lag_ = std::max(lag_, log->at("lag").to_number<uint64_t>());
    views[name] = log;
  }
  ++(leader.empty() ? leaderless_ : leaders_[leader]);
  for (const auto& [name, view] : views) {
    if (leader.empty()) {
      missing_.merge(json::value_to<Names>(view->at("waits_for")));
    } else if (view->at("leader") != json::value(leader)) {
      missing_.insert(name);
    }
  }
}

std::string CellView::verdict() const {
  if (is_unfounded()) {
    return fmt::format(
        "is not founded. If it has ever run, bring back its folders: `duelcast found {}` is for a new cell, "
        "and starts it with NO DATA",
        cell_.number);
  }
  if (leaderless_ > 0) {
    const std::string whom = missing_.empty() ? "" : fmt::format(" for {}", fmt::join(missing_, ", "));
    return fmt::format("WAITS{}: {} of {} logs have no leader", whom, leaderless_, cell_.logs);
  }
  std::vector<std::string> counts;
  counts.reserve(leaders_.size());
  for (const auto& [name, count] : leaders_) counts.push_back(fmt::format("{} x{}", name, count));
  return fmt::format("is led by {}; lag {}{}", fmt::join(counts, ", "), lag_,
                     missing_.empty() ? "" : fmt::format("; without {}", fmt::join(missing_, ", ")));
}

// Epochs have no order, and most members may be on old folders. So only a leader shows which is the cell's.
std::string CellView::on_epochs() const {
  if (epochs_.size() < 2) return "";
  const auto leads = [this](const auto& epoch) {
    return std::ranges::any_of(epoch.second, [this](const auto& name) { return leaders_.contains(name); });
  };
  std::string text;
  if (std::ranges::count_if(epochs_, leads) != 1) {
    for (const auto& [epoch, names] : epochs_)
      text += fmt::format("; {} on epoch {}", fmt::join(names, ", "), epoch);
    return fmt::format("  its members' folders are from different foundings{}\n", text);
  }
  for (const auto& epoch : epochs_) {
    if (leads(epoch)) continue;
    for (const std::string& name : epoch.second)
      text += fmt::format("  {} has the data of another epoch than the cell's leaders\n", name);
  }
  return text;
}

// Whether one of them reaches a majority of the cell among them.
bool CellView::can_elect(const Names& voters) const {
  return std::ranges::any_of(voters, [&](const std::string& one) {
    const size_t votes = std::ranges::count_if(voters, [&](const std::string& other) {
      return !apart_.contains({one, other});
    });
    return 2 * votes > cell_.members.size();
  });
}

bool CellView::stop_together(const std::string& one, const std::string& other) const {
  return one == other ||
         (machines_.contains(one) && machines_.contains(other) && machines_.at(one) == machines_.at(other));
}

// A member that restarts has no vote until a majority of voters readmits it, or all members are present.
CellView::Names CellView::unsafe_to_stop() const {
  Names needed;
  for (const std::string& name : running_) {
    for (Names others : voters_) {
      std::erase_if(others, [&](const std::string& other) { return stop_together(name, other); });
      if (!can_elect(others)) needed.insert(name);
    }
  }
  return needed;
}

// While a cell waits, no member may have a vote, and so any whose disk has once had one counts.
CellView::Names CellView::keepers() const {
  Names keepers = running_;
  if (leaderless_ > 0) {
    std::erase_if(keepers,
                  [&](const std::string& name) { return epochs_.size() != 1 || unproven_.contains(name); });
    return keepers;
  }
  for (const Names& voters : voters_)
    std::erase_if(keepers, [&](const std::string& name) { return !voters.contains(name); });
  return keepers;
}

std::string CellView::why_needed() const {
  if (!holdings_.empty()) return fmt::format("it has {}", fmt::join(holdings_, ", and "));
  if (!missing_.empty()) return fmt::format("it is without {}", fmt::join(missing_, ", "));
  if (is_unfounded()) return "its folders are empty: check the mounts, unless it has never been founded";
  return waits() ? "it has no leader to tell what it holds" : "";
}

std::string CellView::text() const {
  std::string text = fmt::format("{}{} cell {} {}\n{}", cell_.draining ? "draining " : "",
                                 name_of(cell_.role), cell_.number, verdict(), on_epochs());
  if (const Names needed = unsafe_to_stop(); !needed.empty() && !epochs_.empty()) {
    text += fmt::format(
        "  UNSAFE to stop or restart {}: the cell would wait, and after a crash until all its members run\n",
        fmt::join(needed, ", "));
  }
  return text;
}

std::vector<CellView> view_cells(const FleetFile& file, const json::array& reports) {
  std::map<CellNumber, CellView::Reports> members;
  std::map<CellNumber, CellView::Machines> machines;
  for (size_t i = 0; i < reports.size(); ++i) {
    const Member& member = file.nodes[i].member;
    if (member.cell == 0) continue;
    members[member.cell][member.name] = reports[i].as_object();
    if (!file.nodes[i].machine.empty()) machines[member.cell][member.name] = file.nodes[i].machine;
  }
  std::vector<CellView> views;
  const FleetPtr fleet = file.fleet();
  for (const auto& [number, cell] : fleet->cells())
    views.emplace_back(cell, members[number], machines[number]);
  return views;
}

}  // namespace duelcast
