#pragma once

#include "load/crew.h"
#include "load/excuses.h"

namespace duelcast::load {

// Chooses the victims of a scenario's faults, has their machines carry them out, and announces them as
// notices.
class Faults {
 public:
  Faults(const Scenario& scenario, const FleetFile& fleet, Crew& crew);

  // Call it just before time 0, if a restart is to find its disk as it was then.
  void copy_disks();
  // Does all that is due. Both times count from time 0, and `clock` gives the time now.
  void advance(const std::function<Duration()>& clock);
  Duration next_due() const { return steps_.empty() ? Duration::max() : steps_.begin()->first.first; }

  const std::vector<Notice>& notices() const { return notices_; }
  // Faults that could not be carried out, and outages that the scenario did not ask for.
  const std::vector<std::string>& failures() const { return failures_; }

 private:
  struct Blow {
    const Event* event;
    std::vector<std::string> victims;
  };
  // At equal times, nodes come back before others fail.
  enum class Turn : uint8_t { survey, mend, strike };

  void plan(Duration at, Turn turn, std::function<void()> step);
  Loads survey(const std::vector<const Event*>& events, std::vector<std::string> nodes = {});
  void strike(const std::vector<const Event*>& events, const Loads& loads);
  void isolate(Region region, bool begins);
  void lose_region(const Event& event, const Fault& fault);
  // Empty unless they can touch only the viewers and battles of one region.
  std::optional<Region> region_of(const std::vector<std::string>& nodes) const;
  void slow_down(const Event& event, const Loads& loads);
  // Fails the run unless these nodes take new work by the deadline. `before` is what they had at the last
  // look.
  void await_new_work(std::vector<std::string> nodes, const std::optional<Loads>& before, Duration deadline);
  std::set<Loss> outages_asked_for() const;
  void mend(const std::vector<Blow>& blows);
  std::vector<Cut> all_cuts() const;
  void order_change(order::Change change);
  void announce(const Notice& notice);
  // The outage ends after that time, or with its cause.
  void announce_briefly(OutageChange outage, Duration longest, const Fault& cause);
  void announce_outages(Duration at, const Loads& loads);

  const Scenario& scenario_;
  const FleetFile& fleet_;
  FleetPtr placed_ = fleet_.fleet();
  Crew& crew_;
  std::multimap<std::pair<Duration, Turn>, std::function<void()>> steps_;
  std::function<Duration()> clock_;
  std::set<std::string> failed_;
  std::set<std::string> slowed_;
  std::vector<Region> isolated_;
  // Some viewers have had to leave theirs.
  bool region_was_lost_ = false;
  // The faults in force that ask for an outage, with their victims.
  std::map<const Event*, std::vector<std::string>> asking_;
  // Those of `failed_` that count towards an outage.
  std::set<std::string> lost_;
  // By victim.
  std::map<std::string, std::vector<Cut>> cuts_;
  std::map<Loss, OutageChange> outages_;
  std::vector<Notice> notices_;
  std::vector<std::string> failures_;
};

}  // namespace duelcast::load
