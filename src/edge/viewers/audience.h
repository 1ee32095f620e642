#pragma once

#include <absl/container/btree_set.h>

#include "common/delivery/subscriber.h"
#include "edge/close/voters.h"
#include "edge/load/allowance.h"
#include "edge/load/directions.h"
#include "edge/load/pressure.h"
#include "edge/load/shedding.h"
#include "edge/load/turnstile.h"
#include "edge/viewers/place.h"
#include "edge/votes/vote_allowance.h"
#include "edge/votes/voting.h"

namespace duelcast {

class Run;
class Viewer;

// Who asks for a run: a new viewer, one from another edge, or one whose connection has had a run here.
enum class Newcomer : uint8_t { fresh, resuming, staying };

// What the viewers of one edge share, and the edge's limits on them.
class Audience : public Part {
 public:
  struct Counters {
    explicit Counters(Metrics& metrics);
    uint64_t& segments;
    uint64_t& bridges;
    uint64_t& late_segments;
    uint64_t& joins;
    uint64_t& refused_joins;
    uint64_t& switches;
    uint64_t& slow_switches;
    uint64_t& refused_switches;
    uint64_t& broken_runs;
    uint64_t& limited;
    uint64_t& shed;
  };

  Audience(Node& node, Battles& battles, Voting& voting, delivery::Subscriber& subscriber,
           Directions& directions);

  Node& node() const { return node_; }
  Battles& battles;
  Voting& voting;
  delivery::Streams& streams;
  Counters counters;
  VoteAllowance allowance{node_};
  Voters voters{node_, battles};
  Places places{std::bind_front(&Audience::carry, this),
                [this](uint32_t bits_per_s) { return has_room(1, bits_per_s, Newcomer::staying); }};

  Pressure& pressure() { return pressure_; }
  void count_vote() { pressure_.jams().count_vote(); }
  // Whether an answer to a vote should wait a moment for others, which saves a write.
  bool bunches_answers() const { return voting.in_rush() && pressure_.busy_share() > 1.0 / 3; }
  // A viewer's timer has fired. False if its step has to wait, and is called when its turn comes.
  bool has_turn(uint32_t /*number*/) { return true; }
  // Where a viewer of this battle can go on, without this edge.
  std::vector<std::string> other_edges(const BattleId& battle) const;
  // For a Join's refusal. If none nearby has any, it is empty, `or_abroad` one of another region.
  std::string edge_with_room(const BattleId& battle, bool or_abroad = false) const;

  // Callbacks name a viewer by a number, as it may be gone when they run.
  uint32_t add(Viewer& viewer);
  void remove(uint32_t number);
  Viewer* find(uint32_t number) const;

  // Whether the edge can carry this many more runs and bits a second. Viewers who were watching already may
  // go a little over the limits, which is the slack for taking over from a dead edge. An edge under pressure
  // takes no more viewers, whatever the limits say, but keeps those who move on to their next battle.
  bool has_room(size_t runs, uint32_t bits_per_s, Newcomer who) const;
  // The same for one Join. A refusal tells the door that a crowd may be outside.
  bool admit(uint32_t bits_per_s, Newcomer who);
  // Whether the run is to go on at another edge, because this one's stalls have put it too far behind.
  bool hands_on(Time now, const Run& run);
  // The same for one that is to go at once, and take its open tap along.
  bool hands_on_with_tap(Time now, const Run& run);
  // The share in use of the nearest limit: viewers, bitrate, connections or CPU.
  double load() const;
  int64_t runs() const { return runs_; }
  // Whether one more late viewer may be asked for a report of each segment.
  bool may_probe();
  // See Edge::count_connections.
  void count_connections(size_t in_use, size_t most, double handshake_share);

  // An edge that gets no segments goes quiet and welcomes nobody. Its viewers then move if another edge is
  // better off, and nobody moves if none is.
  bool supplied() const { return !node_.hearing().deaf() && !upstreams_.dry() && !worse_off(); }
  // Whether its runs are enough to make it late.
  bool crowded() const;
  bool worse_off() const { return directions_.loads().worse_off(); }
  bool starved_like_the_others() const { return !supplied() && directions_.loads().others_closed(); }
  // See Edge::connections_per_s.
  std::optional<size_t> connections_per_s() const;
  Duration door_rest() const { return turnstile_.rest(); }
  // Says Ready to the viewer, as soon as this edge would take it.
  void welcome(uint32_t number);

  bool draining() const { return draining_; }
  void on_drain() override;
  void on_fleet_change() override;
  bool drained() const override { return viewers_.empty(); }
  uint64_t load_of(const BattleId& battle) const override { return streams.readers_of(battle); }
  void add_loads(Loads& loads) const override { streams.add_readers(loads); }
  bool welcomed(uint32_t number) const { return !unwelcomed_.contains(number); }
  std::string waiting_for() const override { return draining_ ? "it is draining" : ""; }

 private:
  void carry(int runs, int64_t bits_per_s);
  bool is_worth_moving_to() const;
  void welcome_waiting();
  void send_away();
  double sending_load() const;
  bool has_time_for(size_t runs) const;
  bool needs_relief() const;
  void on_probe();
  void order_for_shedding();
  void shed();
  std::vector<std::pair<uint32_t, Viewer*>> in_order() const;

  absl::flat_hash_map<uint32_t, Viewer*> viewers_;
  Allowance probes_;
  uint32_t next_number_ = 0;
  int64_t runs_ = 0;
  int64_t bits_per_s_ = 0;
  int64_t connections_ = 0;
  double connection_share_ = 0;
  double handshake_share_ = 0;
  const delivery::Upstreams& upstreams_;
  absl::btree_set<uint32_t> unwelcomed_;
  Timer welcome_{node_, [this] { welcome_waiting(); }};
  Turnstile turnstile_;
  Shedding shedding_;
  // The next one last.
  std::vector<uint32_t> next_to_shed_;
  Time ordered_at_ = kLongAgo;
  // Those that were shed, and go after their next segment.
  std::vector<uint32_t> leaving_;
  Directions& directions_;
  Pressure pressure_{node_, [this] { on_probe(); }};
  bool stopping_ = false;
  bool draining_ = false;
};

}  // namespace duelcast
