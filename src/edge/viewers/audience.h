#pragma once

#include <absl/container/btree_set.h>

#include "common/delivery/subscriber.h"
#include "edge/close/voters.h"
#include "edge/load/admission.h"
#include "edge/load/allowance.h"
#include "edge/load/directions.h"
#include "edge/viewers/place.h"
#include "edge/viewers/relief.h"
#include "edge/viewers/turns.h"
#include "edge/viewers/waiting_line.h"
#include "edge/votes/vote_allowance.h"
#include "edge/votes/voting.h"

namespace duelcast {

class Run;
class Viewer;

// The viewers of one edge, and what they share.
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
    uint64_t& turned_out;
  };

  Audience(Node& node, Battles& battles, Voting& voting, delivery::Subscriber& subscriber,
           Directions& directions);

  Node& node() const { return node_; }
  EdgeLoads& loads() const { return directions_.loads(); }
  Battles& battles;
  Voting& voting;
  delivery::Streams& streams;
  Counters counters;
  VoteAllowance allowance{node_};
  Voters voters{node_, battles};
  Overload overload;
  Admission admission;
  Places places{std::bind_front(&Admission::carry, &admission),
                [this](uint32_t bits_per_s) { return admission.has_room(1, bits_per_s, Newcomer::staying); }};
  WaitingLine line{*this};

  void count_vote() { overload.note_vote(); }
  // Whether an answer to a vote should wait a moment for others, which saves a write.
  bool bunches_answers() const { return voting.in_rush() && overload.gives_up(Comfort::lone_answers); }
  // A viewer's timer has fired. False if its step has to wait, and is called when its turn comes.
  bool has_turn(uint32_t number);
  // See Relief.
  bool hands_on(Time now, const Run& run) { return relief_.hands_on(now, run); }
  bool hands_on_with_tap(Time now, const Run& run) { return relief_.hands_on_with_tap(now, run); }
  // Where a viewer of this battle can go on, without this edge.
  std::vector<std::string> other_edges(const BattleId& battle);
  // For a Join's refusal. If none nearby has any, it is empty, `or_abroad` one of another region.
  std::string edge_with_room(const BattleId& battle, bool or_abroad = false) const;
  // The same for one edge.
  std::string url_of(NodeId edge) const;

  // Callbacks name a viewer by a number, as it may be gone when they run.
  uint32_t add(Viewer& viewer);
  void remove(uint32_t number);
  Viewer* find(uint32_t number) const;
  // Counts the connections that have asked for a run.
  uint64_t next_arrival() { return ++arrivals_; }
  // In no order.
  const absl::flat_hash_map<uint32_t, Viewer*>& viewers() const { return viewers_; }
  int64_t runs() const { return admission.runs(); }
  // Whether one more late viewer may be asked for a report of each segment.
  bool may_probe();

  // An edge that gets no segments goes quiet and welcomes nobody. Its viewers then move if another edge is
  // better off, and nobody moves if none is.
  bool supplied() const { return !node_.hearing().deaf() && !upstreams_.dry() && !worse_off(); }
  // Whether its runs are enough to make it late.
  bool crowded() const { return runs() >= Overload::kFewRuns; }
  bool worse_off() const { return directions_.loads().worse_off(); }
  bool starved_like_the_others() const { return !supplied() && directions_.loads().others_closed(); }
  // Says Ready to the viewer, as soon as this edge would take it.
  void welcome(uint32_t number);
  // Its next Ready comes from the waiting line.
  void unwelcome(uint32_t number) { unwelcomed_.erase(number); }

  bool draining() const { return draining_; }
  void on_drain() override;
  void on_fleet_change() override;
  bool drained() const override { return viewers_.empty(); }
  uint64_t load_of(const BattleId& battle) const override { return streams.readers_of(battle); }
  void add_loads(Loads& loads) const override { streams.add_readers(loads); }
  bool welcomed(uint32_t number) const { return !unwelcomed_.contains(number); }
  std::string waiting_for() const override { return draining_ ? "it is draining" : ""; }

 private:
  bool is_worth_moving_to() const;
  void welcome_waiting();
  void send_away();

  absl::flat_hash_map<uint32_t, Viewer*> viewers_;
  Allowance probes_;
  uint32_t next_number_ = 0;
  uint64_t arrivals_ = 0;
  const delivery::Upstreams& upstreams_;
  absl::btree_set<uint32_t> unwelcomed_;
  Timer welcome_{node_, [this] { welcome_waiting(); }};
  Directions& directions_;
  Turns turns_{*this};
  Relief relief_{*this};
  bool stopping_ = false;
  bool draining_ = false;
};

}  // namespace duelcast
