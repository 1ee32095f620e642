// One process's share of a run.
#pragma once

#include <atomic>

#include "load/orders.h"
#include "load/part_record.h"
#include "load/platform.h"

namespace duelcast::load {

// After the last close or fault, a part gives up on all that is still open within this time.
inline constexpr Duration kLongestWindDown = 35s;

struct PartOptions {
  Share share;
  const BattleIds& ids;
  // The machine that it runs on. Empty if all nodes run there too.
  std::string machine;
  // Trusted for the edges' TLS.
  std::filesystem::path ca;
  std::filesystem::path notices;
  // Added to this machine's clock, so that the parts' records can be compared.
  Duration clock_offset{};
  // See Ferry.
  std::vector<std::string> docks;
  // See Roads. Empty if viewers stay in their parts.
  std::vector<boost::asio::ip::tcp::endpoint> roads;
  // A setup that is stuck goes on without those that are not ready.
  bool one_setup = false;
};

// What a part and the process that started it tell each other. A part is prepared once the viewers of all
// battles but the timed ones are watching. It then waits to be told time 0, and seats the rest.
struct PartBoard {
  std::atomic<Progress> progress = Progress::starting;
  std::atomic<double> preparing_s = 0;
  std::atomic<WallMs> zero_ms = 0;
  // See order::Dismiss.
  std::atomic<bool> dismissed = false;
  // See PartsState.
  std::atomic<uint64_t> departures = 0;
  std::atomic<uint64_t> welcomes = 0;
  // Faults have taken all the edges of the part's machine.
  std::atomic<bool> own_edges_failed = false;
  // The part renews these several times a second. Pictures are the segments received, bridges aside.
  std::atomic<std::chrono::steady_clock::time_point> alive = std::chrono::steady_clock::now();
  std::atomic<double> cpu_s = 0;
  std::atomic<uint64_t> pictures = 0;
  std::atomic<uint64_t> actions = 0;
  std::atomic<uint64_t> late_actions = 0;
  std::atomic<bool> lacked_descriptors = false;
  std::atomic<bool> was_stuck = false;
};

// How far the clock of the fleet's first node is ahead of this machine's. Throws if it does not answer.
Duration measure_clock_offset(const FleetFile& fleet);

// It lacks time 0.
RunIdentity identity_of(const Scenario& scenario, const FleetFile& fleet, const Territory& territory);

// Throws if the setup fails.
PartRecord play_part(const Scenario& scenario, const FleetFile& fleet, const PartOptions& options,
                     PartBoard& board);

}  // namespace duelcast::load
