#pragma once

#include <future>

#include "load/excuses.h"
#include "load/private_network.h"
#include "load/usage.h"
#include "load/victims.h"
#include "server/local_cluster.h"

namespace duelcast::load {

// Carries out a scenario's faults on a local cluster, and announces them as notices.
class Faults {
 public:
  // `network` is needed if the scenario cuts links.
  Faults(const Scenario& scenario, LocalCluster& cluster, UsageMeter& meter, const PrivateNetwork* network,
         std::filesystem::path notices);

  // Call it just before time 0, if a restart is to find its disk as it was then.
  void copy_disks();
  // Does all that is due. Both times count from time 0, and `clock` gives the time now.
  void advance(const std::function<Duration()>& clock);
  Duration next_due() const { return steps_.empty() ? Duration::max() : steps_.begin()->first.first; }

  // The nodes that run and can be reached.
  std::vector<std::string> healthy() const;
  // Faults that could not be carried out, and nodes that died by themselves.
  std::vector<std::string> failures();

 private:
  struct Blow {
    const Event* event;
    std::vector<std::string> victims;
  };
  // At equal times, nodes come back before others fail.
  enum class Order : uint8_t { survey, mend, strike };

  void plan(Duration at, Order order, std::function<void()> step);
  std::future<Loads> start_survey(const std::vector<const Event*>& events) const;
  void strike(const std::vector<const Event*>& events, const Loads& loads);
  void mend(const std::vector<Blow>& blows);
  void replace_disk(const std::string& name, Event::Disk disk);
  void apply_cuts();
  void announce_outages(Duration at, const Loads& loads);
  std::filesystem::path old_disk(const std::string& name) const;

  const Scenario& scenario_;
  LocalCluster& cluster_;
  UsageMeter& meter_;
  const PrivateNetwork* network_;
  std::filesystem::path notices_;
  std::vector<PlannedBattle> battles_;
  BattleIds ids_;
  std::multimap<std::pair<Duration, Order>, std::function<void()>> steps_;
  std::function<Duration()> clock_;
  std::set<std::string> failed_;
  // Those of `failed_` that count towards an outage.
  std::set<std::string> lost_;
  // By victim.
  std::map<std::string, std::set<PrivateNetwork::Cut>> cuts_;
  std::set<PrivateNetwork::Cut> applied_cuts_;
  std::map<Loss, OutageChange> outages_;
  std::vector<std::string> failures_;
};

}  // namespace duelcast::load
