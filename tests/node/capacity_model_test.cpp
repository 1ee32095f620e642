// The capacity model against what fleets of real machines used. journal/capacity-model.md names the runs.
#include <gtest/gtest.h>

#include <numeric>

#include "fleet/capacity.h"

namespace duelcast {
namespace {

struct MeasuredRun {
  const char* name;
  WantedLoad load;
  size_t machines;
  FleetShape shape;
  // Of the edges, relays, mixers, stages and tallies.
  std::array<double, 5> cores;
  // All that nodes sent to other machines, which includes the viewers' bytes if they were `across`. It is 0
  // for a run in which machines that lost their cores had handed much work on.
  double mbit_per_s;
  bool across = false;
};

WantedLoad thin(double viewers, double battles, double votes_per_s, double segment_ms = 500) {
  return {viewers, battles, votes_per_s, 19.6, 40, CodecKind::synthetic, 0.2, 0, 0, segment_ms};
}

const WantedLoad kFullWithTls{5600, 28, 70, 1090, 2500, CodecKind::synthetic, 0.2, 0.6, 0, 500};
const FleetShape kOn16{64, 16, 32, 3, 1, 5};
const FleetShape kFourEdges{242, 62, 124, 12, 4, 5};
const FleetShape kSixEdges{362, 62, 124, 12, 4, 5};

TEST(CapacityModel, AgreesWithTheRunsWithin15Percent) {
  for (const MeasuredRun& run : std::initializer_list<MeasuredRun>{
           {"a quarter", thin(192e4, 9600, 24e3), 62, kFourEdges, {114.6, 7.6, 33.5, 15.6, 3.9}, 6050},
           {"its finale", thin(192e4, 9600, 744e3), 62, kFourEdges, {138.2, 9.0, 34.2, 16.2, 3.9}, 7280},
           {"half seated", thin(101e4, 4800, 0), 62, kFourEdges, {61.8, 3.3, 16.8, 12.5, 0.4}, 2510},
           {"the same at 250 ms",
            thin(101e4, 4800, 0, 250),
            62,
            kFourEdges,
            {105.6, 5.6, 20.4, 13.4, 0.4},
            2820},
           {"a quarter on six edges", thin(192e4, 9600, 0), 62, kSixEdges, {117.1, 7.7, 39.0, 11.7, 0.4}, 0},
           {"the top battle", thin(11e5, 1, 14e3), 62, kSixEdges, {64.7, 3.2, 0.24, 1.4, 1.9}, 0},
           {"its finale", thin(11e5, 1, 3014e3), 62, kSixEdges, {138.5, 3.8, 0.24, 1.4, 5.5}, 0},
           {"full bitrates", kFullWithTls, 16, kOn16, {1.99, 0.19, 0.58, 1.13, 0.27}, 7652, true}}) {
    SCOPED_TRACE(run.name);
    // These runs spread a battle over twice as many edges, and sent two whole copies of each chunk.
    Needs needs = needs_of(run.load, {.edge_viewers = Settings().edge_viewers / 2}, run.shape, run.machines);
    needs.between_machines_mbit_per_s +=
        run.load.battles * kHostsPerBattle * run.load.feed_kbit / 1000 * 2 / 3;
    const double used = std::reduce(run.cores.begin(), run.cores.end());
    double modelled = 0;
    for (size_t place = 0;
         const Role role : {Role::edge, Role::relay, Role::mixer, Role::stage, Role::tally}) {
      const double cores = run.cores[place++];
      modelled += needs.cores.at(role);
      if (cores > used / 5) {
        EXPECT_NEAR(needs.cores.at(role) / cores, 1, 0.15) << name_of(role);
      }
    }
    EXPECT_NEAR(modelled / used, 1, 0.15);
    const double sent = needs.between_machines_mbit_per_s + (run.across ? needs.viewers_mbit_per_s : 0);
    if (run.mbit_per_s > 0) {
      EXPECT_NEAR(sent / run.mbit_per_s, 1, 0.15);
    }
  }
}

}  // namespace
}  // namespace duelcast
