#pragma once

#include <boost/json/object.hpp>
#include <map>
#include <set>

#include "fleet/fleet_file.h"

namespace duelcast {

// What the members of one cell say together. A member with no leader cannot tell whether it or its peers are
// out of step, so the leaders' word counts where there are any.
class CellView {
 public:
  // Each member's /status, by name. That of a member which gave none has no "logs".
  using Reports = std::map<std::string, boost::json::object>;
  using Names = std::set<std::string>;
  // Of the members that name one.
  using Machines = std::map<std::string, std::string>;

  CellView(Cell cell, const Reports& reports, Machines machines = {});

  // The cell's lines in `duelcast status`.
  std::string text() const;
  Names unsafe_to_stop() const;
  const Cell& cell() const { return cell_; }
  // The members that are seen to have the cell's data.
  Names keepers() const;
  // Why its members cannot call the cell idle, or empty.
  std::string why_needed() const;
  bool is_unfounded() const { return epochs_.empty() && missing_.empty(); }
  bool waits() const { return leaderless_ > 0 && !is_unfounded(); }

 private:
  void read_log(size_t number, const Reports& reports);
  std::string verdict() const;
  std::string on_epochs() const;
  bool can_elect(const Names& voters) const;
  bool stop_together(const std::string& one, const std::string& other) const;

  Cell cell_;
  Machines machines_;
  // Those that answer, and those among them that have data, by its epoch.
  Names running_;
  std::map<uint64_t, Names> epochs_;
  Names missing_;
  // Pairs of which either cannot reach the other, both ways round.
  std::set<std::pair<std::string, std::string>> apart_;
  // How many logs each leads.
  std::map<std::string, size_t> leaders_;
  size_t leaderless_ = 0;
  // For each log, those that count towards its majority.
  std::vector<Names> voters_;
  // Those whose disks are not known to have had a vote in every log.
  Names unproven_;
  uint64_t lag_ = 0;
  std::set<std::string> holdings_;
};

// See ask_statuses.
std::vector<CellView> view_cells(const FleetFile& file, const boost::json::array& reports);

}  // namespace duelcast
