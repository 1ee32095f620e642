// A whole simulated cluster with its clients and the platform, in words for stories. The promises are checked
// all along, and `finish` gives the findings.
#pragma once

#include "check/judge.h"
#include "sim/failures.h"
#include "sim/people.h"
#include "sim/spells.h"

namespace duelcast::test {

inline constexpr Shape kSmallCluster{
    .edges = 3, .relays = 2, .mixers = 2, .stage_cells = 1, .tally_cells = 1};

// Hosts "host0", "host1" and so on, in rooms of the same names, on thin media. Segments last 500 ms,
// or DUELCAST_SEGMENT_MS.
BattleSpec thin_battle(size_t hosts = 2, Duration voting = 300s, Duration result = 1s);

// What was awaited did not come in time.
struct NoProgress : std::runtime_error {
  using runtime_error::runtime_error;
};

class Cluster : public Machines {
 public:
  using Created = std::function<void(const BattleId&)>;

  static constexpr Duration kPatience = 15s;

  explicit Cluster(const Shape& shape = kSmallCluster, uint64_t seed = 1, Format format = kFormat);
  ~Cluster();

  // The platform tries each of its calls on one edge after another until it has a lasting answer. It calls a
  // battle in that battle's region.
  void begin_create(const BattleSpec& spec, Created created, size_t region = 0);
  void begin_command(const BattleId& battle, command::Command command, Reply<BattlePtr> reply = {});
  VoteId gift(const BattleId& battle, HostNumber host, uint32_t points);
  // Has the first two mixers make a segment, for the `identical` check. It is tried once.
  void compare_mixers(const Rendition& rendition, Index index);

  // These run the world until they are done, and throw if that takes too long.
  BattleId create(const BattleSpec& spec = thin_battle(), size_t region = 0);
  Result<BattlePtr> command(const BattleId& battle, command::Command command);
  // It has had its first segment.
  SimViewer& join(const BattleId& battle, Layout layout = {}, client::EdgeNumber edge = 0);
  Code switch_to(SimViewer& viewer, Layout layout);
  VoteAnswer vote(SimViewer& viewer, HostNumber host);
  // Ends the battle, and gives its final by host number, or nothing if it is lost.
  std::optional<std::vector<uint64_t>> end(const BattleId& battle);
  // Waits for the open votes, ends every battle, closes the viewers and judges the record.
  check::Findings finish();

  // By default its token opens every battle that host0 is in.
  SimViewer& add_viewer(client::EdgeNumber edge = 0, Grant grant = {.room = "host0"});
  // In the battle's region, unless `hosts_anywhere`.
  SimHost& add_host(const BattleId& battle, const std::string& id);
  // The newest feed of that host. Creating a battle starts one for each of its hosts.
  SimHost& host(const BattleId& battle, const std::string& id) { return *feeds_.at({battle, id}); }

  // Now and then it also compares the states of each cell's members.
  void run_for(Duration span);
  // Throws NoProgress, naming `what`, if the condition stays false.
  void await(const std::string& what, const std::function<bool()>& condition, Duration limit = kPatience);

  // The usual patience, unless the bitrate cap alone needs longer for this viewer's open votes.
  static Duration patience_for_answers(const SimViewer& viewer);

  // The node that leads a battle's shard, or NodeId::none.
  NodeId stage_leader(const BattleId& battle) {
    return leader_of(sim(), battle.shard.cell, battle.shard.log);
  }
  // The running node of that role which does most for the battle.
  NodeId busiest(Role role, const BattleId& battle);
  // Over the running nodes of that role.
  double total(Role role, const std::string& metric);

  // On every node of its machine. See Sim.
  void slew_clock(NodeId id, Duration by, int one_in = 12);
  // No packet passes between machines, or between an edge and its clients.
  void blackout(bool on = true);
  // Every packet between machines takes that much longer, until the next call.
  void lag(Duration delay);
  // The region keeps its own links and clients, and neither reaches another region.
  void isolate_region(size_t region, bool on = true);
  // All its machines lose their power, or have it again.
  void power_off_region(size_t region, bool off = true);
  // An outage of every battle begins or ends now.
  void set_outage(check::Fault::Kind kind, bool begins);

  check::Recorder& recorder() { return recorder_; }
  uint64_t draw(uint64_t below) { return sim().rng()() % below; }

  std::map<VoteId, VoteAnswer> gift_answers;
  // Later hosts live in any region.
  bool hosts_anywhere = false;

 private:
  // Calls `attempt` on one edge after another, dead ones too, until it has set its flag.
  using Attempt = std::function<void(Edge&, std::shared_ptr<bool> done)>;
  void retry(size_t region, Attempt attempt);
  void retry(size_t region, Attempt attempt, uint64_t turn, std::shared_ptr<bool> done);
  void on_edge(size_t region, uint64_t turn, std::function<void(Edge&)> action);

  check::Recorder recorder_;
  Spells spells_{sim(), recorder_};
  Failures failures_{sim(), recorder_};
  std::deque<SimViewer> viewers_;
  std::deque<SimHost> hosts_;
  std::map<std::pair<BattleId, std::string>, SimHost*> feeds_;
  std::vector<BattleId> battles_;
  size_t open_calls_ = 0;
  Time next_comparison_ = now();
};

}  // namespace duelcast::test
