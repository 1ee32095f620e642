#pragma once

#include "sim/cluster.h"

namespace duelcast::test {

// Random traffic on two series of battles: a long one whose roster changes, and short ones that follow each
// other. It must outlive every later run of the world.
class Crowd {
 public:
  explicit Crowd(Cluster& cluster);

  // Hosts and viewers stop dropping and stalling.
  void calm_down() { calm_ = true; }
  // A host or a viewer is offline for that long, or a viewer does not read.
  void disturb_someone(Duration span);
  // Runs that long, and throws if a viewer of the long battle waits over 2 s longer than usual for a picture,
  // or for any answer to its votes. The crowd must be calm.
  void demand_service(Duration span);
  // Throws unless the long battle's hosts are heard, and its viewers can switch and vote.
  void demand_progress();
  // Makes the next short battle one that closes by its clock after that much voting. It runs until the battle
  // exists, and gives the time at which its countdown is to show zero.
  Time await_finale(Duration voting);
  // No new battles, joins, taps or votes.
  void stop() { stopped_ = true; }

  const BattleId& long_battle() const { return current_[0]; }
  const BattleId& short_battle() const { return current_[1]; }

 private:
  struct Watcher {
    SimViewer* viewer;
    size_t series;
  };

  void add_watcher(size_t series);
  void start_short_battle();
  void every(Duration mean, std::function<void()> action);
  void later(Duration low, Duration high, std::function<void()> action);
  SimViewer& anyone() { return *watchers_[cluster_.draw(watchers_.size())].viewer; }
  Layout any_layout();
  // What is due while a viewer has no picture is done as soon as it has one.
  void with_picture(SimViewer& viewer, std::function<void()> action);
  void vote();
  void tap();
  void compare_mixers();
  void change_roster();
  void vote_at_the_last_moment(SimViewer& viewer);

  Cluster& cluster_;
  std::array<BattleId, 2> current_;
  std::vector<Watcher> watchers_;
  std::map<const SimViewer*, std::vector<std::function<void()>>> owed_;
  Duration segment_{};
  // The voting time of a finale that has yet to begin.
  std::optional<Duration> finale_;
  Time finale_zero_ = kNever;
  bool calm_ = false;
  bool stopped_ = false;
};

}  // namespace duelcast::test
