// Machines' couriers in simulated time, with their disks and the network between them. A seed fixes every
// choice.
#pragma once

#include <random>

#include "fleet/joining/courier.h"
#include "fleet/joining/visit.h"

namespace duelcast::test {

// A joinable file for that many machines, m0 and up, in three zones. Each machine has an edge, and the first
// ones have the cells.
FleetFile planned_file(size_t machines, size_t cell_size, size_t cells_of_a_role = 1);

// Those, unless DUELCAST_SEEDS names others, as in 1-5000.
std::vector<uint64_t> wanted_seeds(uint64_t first, uint64_t last);

class Machines {
 public:
  // How long a member takes to copy its cell's data to a new machine.
  static constexpr Duration kCatchUp = 20s;

  struct Disk {
    joining::Edition edition;
    joining::Vote vote;
    joining::Claim claim;
  };

  // What a machine has sent and received. Packets count a handshake's.
  struct Traffic {
    size_t packets = 0;
    std::set<std::string> peers;
  };

  struct Machine {
    joining::Wish self;
    Disk disk;
    // From the operator's file, if it has one.
    joining::Edition given;
    bool disk_fails = false;
    // Its members get no data, as while their cells are all empty.
    bool members_wait = false;
    double load = 0;
    Time paused_until;
    Traffic traffic;
    // Null while it is down.
    joining::Courier* courier = nullptr;
    // Why its last run has ended by itself.
    std::string refusal;
  };

  // Starts the file's machines: the first on the file, and the others by joining.
  explicit Machines(const FleetFile& file, uint64_t seed = 1);
  ~Machines();

  // A new machine, which is not yet started.
  Machine& add(const std::string& name, bool lasting = false);
  void start(Machine& machine);
  void crash(Machine& machine);
  // It stops once its courier says so.
  void leave(Machine& machine);
  std::string new_address();
  // A command's, from a machine that is none of these. One runs at a time.
  joining::Visit visit(const FleetFile& copy);
  WallMs wall_ms() const { return 1'800'000'000'000 + now_.time_since_epoch() / 1ms; }

  Machine& operator[](const std::string& name);
  std::deque<Machine>& all() { return machines_; }
  // The latest that any disk has had.
  const joining::Edition& newest() const { return newest_; }
  std::optional<MachineState> state_of(const std::string& name) const;
  // Whether all that run have the newest edition, and it has them as serving.
  bool is_settled() const;

  Time now() const { return now_; }
  std::mt19937_64& random() { return random_; }
  void after(Duration delay, std::function<void()> event);
  void run_for(Duration span);
  // Gives how long it took, or nothing if it has not come true.
  std::optional<Duration> run_until(const std::function<bool()>& done, Duration limit);

  // By addresses. It holds for each message.
  std::function<bool(const std::string& from, const std::string& to)> is_cut;
  // The addresses of another fleet's machines.
  std::set<std::string> strangers;
  double loss = 0;
  Duration longest_delay = 5ms;
  // The addresses that the name to join leads to. By default, those of the lasting machines that run.
  std::function<std::vector<std::string>()> seeds;
  // Otherwise machines share what they send, which saves a large fleet's memory.
  bool encodes = true;
  // The counts for which two editions have been on disks.
  std::set<uint64_t> forks;
  // Hears of each edition when its first disk has it.
  std::function<void(const joining::Edition& before, const joining::Edition& after)> on_edition;

 private:
  class Process;
  class Command;

  void note(const joining::Edition& edition);
  joining::CellHealth inspect(const FleetFile& file, CellNumber cell);

  Time now_{1h};
  std::mt19937_64 random_;
  std::multimap<Time, std::function<void()>> events_;
  std::deque<Machine> machines_;
  Machine operators_{{.address = "10.255.0.1"}};
  // By address.
  std::map<std::string, std::shared_ptr<Process>> processes_;
  joining::Edition first_;
  joining::Edition newest_;
  std::map<uint64_t, uint64_t> hashes_;
  // Since when each member has been listed on its machine.
  std::map<std::string, std::pair<std::string, Time>> seated_;
  uint32_t addresses_ = 0;
};

}  // namespace duelcast::test
