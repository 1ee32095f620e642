// A vote's way from its sender to the tally, and its answer's way back.
#include <fcntl.h>

#include <deque>

#include "base/descriptor.h"
#include "common/finale.h"
#include "common/process.h"
#include "common/sends/sides.h"
#include "common/whole_core.h"
#include "hop.h"
#include "parts.h"
#include "tally/id_set.h"

namespace duelcast::bench {
namespace {

constexpr size_t kViewers = 8'000;
// Of each viewer, as in the top battle's finale.
constexpr double kVotesPerS = 2.7;
constexpr size_t kRounds = 4;

// What the votes add to the cost of the segments.
double us_per_vote(const Side& side, Crowd& crowd, const WholeCore& core, const Pass& pass) {
  const auto rates = [&](double votes_per_s) {
    crowd.set_votes_per_s(votes_per_s);
    pass(500ms);
    const Time began = client::steady_now();
    const double cpu_s = core.cpu_s(side.server);
    const uint64_t answers = crowd.answers();
    pass(1500ms);
    const double seconds = to_seconds(client::steady_now() - began);
    return std::pair((core.cpu_s(side.server) - cpu_s) / seconds,
                     static_cast<double>(crowd.answers() - answers) / seconds);
  };
  const double calm = rates(0).first;
  const auto [busy, answers_per_s] = rates(kVotesPerS);
  crowd.set_votes_per_s(0);
  if (answers_per_s < 0.9 * kVotesPerS * kViewers) throw std::runtime_error("a side fell behind");
  return (busy - calm) / answers_per_s * 1e6;
}

// An edge reads each batch and passes it to a leader, which sends it to two followers. All three write it to
// a disk, and keep its IDs. The answers take two hops back.
double probe_ns_per_batched_vote(size_t votes) {
  constexpr size_t kBatchVotes = 3500;
  constexpr size_t kBatchesInSync = 10;
  struct Member {
    IdSet ids{tools::random_number()};
    Descriptor log{open(".", O_TMPFILE | O_WRONLY | O_CLOEXEC, 0600)};
  };
  std::array<Member, 3> members;
  Hop hop;
  std::string batch(kBatchVotes * IdSet::kRecordBytes, 0);
  std::string arrived = batch;
  const double before = cpu_s_of(getpid());
  for (uint64_t id = 0, batches = 1; id < votes; ++batches) {
    for (size_t at = 0; at < batch.size(); at += IdSet::kRecordBytes)
      std::memcpy(&batch[at], &++id, sizeof id);
    hop.carry(batch, arrived.data());
    for (Member& member : members) {
      member.ids.insert_records(hop.carry(batch, arrived.data()));
      if (write(member.log.get(), arrived.data(), arrived.size()) < 0)
        throw std::system_error(errno, std::generic_category(), "the probe's log");
      if (batches % kBatchesInSync == 0) fdatasync(member.log.get());
    }
    for (int back = 0; back < 2; ++back) hop.carry({batch.data(), 2 * kBatchVotes}, arrived.data());
  }
  return (cpu_s_of(getpid()) - before) * 1e9 / static_cast<double>(members[0].ids.size());
}

}  // namespace

void lone_votes(Report& report) {
  const Case setup{media_with(2'000), kViewers};
  const WholeCore core;
  std::array<std::vector<double>, 2> costs;
  with_edge(setup, [&](const Side& edge, const Pass& pass) {
    with_bare(setup, Bare::evenly, [&](const Side& probe) {
      const std::array sides = {edge, probe};
      for (const Side& side : sides) pin(side.server, Core::server);
      pin(0, Core::others_and_path);
      std::deque<Crowd> crowds;
      for (size_t turn = 0; turn < 2 * kRounds; ++turn) {
        const size_t side = turn % 2;
        probe.on_turn(side == 1);
        if (side == crowds.size()) crowds.emplace_back(sides[side].service, kViewers);
        crowds[side].set_resting(false);
        pass(turn == side ? 4500ms : 1s);
        costs[side].push_back(us_per_vote(sides[side], crowds[side], core, pass));
        crowds[side].set_resting(true);
      }
    });
  });
  report["cpu_us_lone_vote"] = median(costs[0]);
  report["probe_cpu_us_lone_vote"] = median(costs[1]);
  report["over_probe_lone_vote"] = median_ratio(costs[0], costs[1]);
}

void batched_votes(Report& report) {
  constexpr BurstPlan kFlatOut;
  pin(0, Core::all);
  double& ours = report["cpu_ns_batched_vote"];
  {
    Finale finale(kFlatOut);
    finale.run();
    ours = finale.cpu_ns_per_vote();
  }
  const double probe = report["probe_cpu_ns_batched_vote"] = probe_ns_per_batched_vote(kFlatOut.votes);
  report["over_probe_batched_vote"] = ours / probe;
}

}  // namespace duelcast::bench
