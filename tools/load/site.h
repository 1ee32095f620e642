#pragma once

#include <deque>

#include "fleet/children.h"
#include "fleet/local_cluster.h"
#include "load/dock.h"
#include "load/hiccups.h"
#include "load/juror.h"
#include "load/line.h"
#include "load/machine_meter.h"
#include "load/ocean.h"
#include "load/orders.h"
#include "load/part_process.h"
#include "load/post.h"
#include "load/run.h"
#include "load/throttle.h"

namespace duelcast::load {

// One machine's side of a run: its nodes, its parts, and what is done to them. Make it before any thread.
class Site {
 public:
  Site(const Scenario& scenario, const RunOptions& options);

  const RunOptions& options() const { return options_; }
  // The same on all machines of one run.
  uint64_t digest() const;
  // By the clock of the fleet's first node, once the parts have started.
  WallMs wall_now() const { return client::wall_now() + clock_offset_ / 1ms; }
  // Once the parts have started.
  const Docket& docket() const { return docket_; }

  Answer obey(const Order& order);
  // Call it at least ten times a second. It throws Interrupted.
  void idle(Duration span = {});

 private:
  struct Weights {
    Time at;
    // By process, since a node may be restarted.
    std::map<pid_t, double> cpu_s;
  };

  void take(const order::Clear& order, Answer& answer);
  void take(const order::StartNodes& order, Answer& answer);
  void take(const order::AwaitNodes& order, Answer& answer);
  void take(const order::StartParts& order, Answer& answer);
  void take(const order::Look& order, Answer& answer);
  void take(const order::SetZero& order, Answer& answer);
  void take(const order::CopyDisks& order, Answer& answer);
  void take(const order::Tell& order, Answer& answer);
  void take(const order::Sample& order, Answer& answer);
  void take(const order::Meter& order, Answer& answer);
  void take(const order::Survey& order, Answer& answer);
  void take(const order::Weigh& order, Answer& answer);
  void take(const order::Slow& order, Answer& answer);
  void take(const order::Change& order, Answer& answer);
  void take(const order::Isolate& order, Answer& /*answer*/) { ocean_.value().isolate(order.regions); }
  void take(const order::Dismiss& order, Answer& answer);
  void take(const order::Finish& order, Answer& answer);
  void take(const order::Trade& order, Answer& answer);
  void take(const order::Judge& order, Answer& answer);
  void take(const order::Abandon& order, Answer& answer);

  // Leaves the process with one thread, and no child.
  void clear();
  std::vector<std::string> docks() const;
  std::vector<boost::asio::ip::tcp::endpoint> roads(const std::vector<std::string>& roster) const;
  // Has the meter follow the nodes and parts that run now.
  void meter_processes();
  Post::Endpoint post_of(const std::string& machine) const;
  void note_dead_nodes(Answer& answer);
  Reading parts_totals();
  std::string interface() const;

  std::vector<std::string> own(std::vector<std::string> names) const;
  // Its nodes that run and can be reached.
  std::vector<std::string> healthy() const;
  void replace_disk(const std::string& name, Event::Disk disk);
  std::filesystem::path old_disk(const std::string& name) const;
  std::filesystem::path notices() const { return options_.folder / "notices.jsonl"; }

  const Scenario& scenario_;
  const RunOptions& options_;
  std::vector<PlannedBattle> plan_;
  std::vector<std::string> nodes_;
  std::vector<std::string> failed_;
  StopSignals stop_;
  std::optional<Ocean> ocean_;
  std::optional<Firewall> firewall_;
  std::optional<LocalCluster> cluster_;
  // Both by event.
  std::map<uint32_t, Weights> weights_;
  std::map<uint32_t, std::deque<Throttle>> throttles_;
  std::optional<UsageMeter> meter_;
  Duration clock_offset_{};
  std::optional<BattleIds> ids_;
  std::deque<PartProcess> parts_;
  std::optional<Dock> dock_;
  std::optional<Hiccups> hiccups_;
  std::optional<MachineMeter> machine_meter_;
  Timeline timeline_;
  Docket docket_;
  Juror juror_{docket_, options_.machine};
  std::optional<Post> post_;
};

}  // namespace duelcast::load
