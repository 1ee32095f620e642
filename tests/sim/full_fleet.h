// The peak's audience on small machines whose nodes, clients and packets share the cores. No node fails.
//
// One edge stands for a machine's three and for its clients, and one viewer or battle for about ten. The
// costs are those of 248 machines of two cores. journal/a-full-fleet-sinks.md has the figures.
#pragma once

#include "sim/cluster.h"

namespace duelcast::test {

struct FullFleetPlan {
  // Where a client turns once the edges that its directions name have not served it.
  enum class Resort : uint8_t {
    none,
    // After 3 s, as the web client does after a round.
    spares,
    // After 1.5 s, as `duelcast load` did in 0.11.0.
    any_edge
  };

  size_t machines = 15;
  uint64_t seed = 1;
  // For each machine. It carries about 450.
  size_t viewers_each = 850;
  Resort resort = Resort::spares;
  // From the first viewer to time 0, when taps, votes and closes begin.
  Duration seating = 20s;
};

class FullFleet : public Cluster {
 public:
  // Of one span, for the mean machine and for a second.
  struct Figures {
    // Viewers who get pictures, by the pictures.
    double live = 0;
    double bridges = 0;
    double ended = 0;
    double dials = 0;
    // Between machines, and those of them that are pings.
    double packets = 0;
    double pings = 0;
    double relay_links = 0;
    double renditions = 0;
    // Shares: of the cores that are not stolen, of those the part for packets, and of the seated viewers who
    // are neither on their battle's machines nor beside those.
    double busy = 0;
    double for_packets = 0;
    double strays = 0;
  };

  explicit FullFleet(const FullFleetPlan& plan);
  ~FullFleet();

  // Runs that long, and prints a line.
  Figures play(Duration span);
  // The age of the oldest picture that a viewer was shown.
  Duration oldest_picture() const { return oldest_picture_; }

 private:
  // The battles that follow each other at one place in the order of popularity.
  struct Rank {
    size_t hosts = 2;
    size_t viewers = 0;
    std::optional<BattleId> battle;
  };
  struct Person {
    SimViewer* viewer = nullptr;
    SimHost* host = nullptr;
    Rank* rank = nullptr;
    std::vector<std::string> last_resort;
    Time served_at;
  };

  void share_cores();
  void report_cores(std::vector<Duration> worked);
  void create_battle(Rank& rank, Duration voting);
  void ask_directions(Person& person, const BattleId& battle,
                      const std::function<void(const std::vector<std::string>&)>& then);
  void seat_viewer(Rank& rank);
  void arrive(Person& person);
  void seat_host(Rank& rank, const BattleId& battle, const std::string& id);
  void go_on(Person& person, bool to_another);
  void act();
  void widen();
  Layout draw_layout(size_t hosts);
  size_t draw_skewed(size_t count);
  bool strays(const Person& person);

  FullFleetPlan plan_;
  // Theft is the same whatever the fleet does. Each machine's is in standard deviations.
  std::mt19937_64 thieves_;
  std::vector<double> luck_;
  Time zero_;
  std::vector<std::string> all_edges_;
  std::deque<SimCores> cores_;
  std::deque<Rank> ranks_;
  std::deque<SimHost> hosts_;
  std::deque<Person> people_;
  double unstolen_s_ = 0;
  double pictures_ = 0;
  double bridges_ = 0;
  Duration oldest_picture_{};
};

}  // namespace duelcast::test
