// The client of the vote benchmarks. It is the same for Duelcast and for a peer: only the Line differs.
#pragma once

#include <functional>
#include <span>
#include <thread>

#include "check/histogram.h"
#include "client/net/network.h"

namespace duelcast::bench {

struct Cast {
  VoteId id;
  // Its place among the burst's battles.
  uint32_t battle = 0;
  HostNumber host = 0;
  // It was acknowledged before.
  bool repeat = false;
};

// One connection. It throws if it breaks.
class Line {
 public:
  // Gets one answer for each vote of the batch.
  using Answered = std::function<void(uint32_t batch, std::span<const VoteAnswer>)>;

  virtual ~Line() = default;
  virtual bool ready() const = 0;
  // The votes are in the order of their battles.
  virtual void send(uint32_t batch, std::span<const Cast> votes) = 0;
};

using MakeLine = std::function<std::unique_ptr<Line>(client::Network&, size_t number, Line::Answered)>;

struct BurstPlan {
  // Distinct IDs. They go in batches of 500, of which five repeat acknowledged votes.
  double votes = 30e6;
  // With a rate, each batch has its time whatever has been answered. With none, each answer sends the next.
  double votes_per_s = 0;
  size_t battles = 1;
  // Battle n gets votes in proportion to n^-skew.
  double skew = 1;
  // Votes that are told to retry are sent again only after the last batch, so that the load stays as planned.
  bool retry_afterwards = false;
};

struct BurstResult {
  // The distinct votes of each battle's two hosts.
  std::vector<std::array<uint64_t, 2>> counts;
  double votes = 0;
  double seconds = 0;
  // Acknowledged by the time that the last batch was due.
  double votes_in_time = 0;
  // From the time that a vote was due, until it was acknowledged and until it was first told to retry.
  check::Histogram acks;
  check::Histogram refusals;
  // How late the batches left.
  check::Histogram lateness;

  void merge(const BurstResult& other);
};

// Casts fresh random IDs until each is acknowledged, and throws at a wrong answer. `meanwhile` runs on the
// calling thread, from the start of the burst.
BurstResult run_burst(const BurstPlan& plan, const MakeLine& make_line,
                      const std::function<void()>& meanwhile = {});

}  // namespace duelcast::bench
