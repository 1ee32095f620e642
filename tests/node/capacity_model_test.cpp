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
  // All that nodes sent to other machines, which includes the viewers' bytes if they were `across`.
  double mbit_per_s;
  bool across = false;
  uint32_t edge_mbit_per_s = Settings().edge_mbit_per_s;
};

WantedLoad thin(double viewers, double battles, double votes_per_s) {
  return {viewers, battles, votes_per_s, 19.6, 40, CodecKind::synthetic, 0.2, 0, 0, 500};
}

const WantedLoad kFullWithTls{5600, 28, 70, 1090, 2500, CodecKind::synthetic, 0.2, 0.6, 0, 500};
const FleetShape kOn14{50, 14, 28, 2, 1, 5};
const FleetShape kOn16{64, 16, 32, 3, 1, 5};
const FleetShape kOn62{242, 62, 124, 12, 4, 5};
const FleetShape kOn254{1010, 254, 508, 50, 16, 5};

TEST(CapacityModel, AgreesWithTheRunsWithin15Percent) {
  for (const MeasuredRun& run : std::initializer_list<MeasuredRun>{
           {"a 20th", thin(4e5, 2000, 5000), 14, kOn14, {18.2, 0.98, 7.71, 2.16, 0.66}, 1284},
           {"its finale", thin(4e5, 2000, 155e3), 14, kOn14, {21.5, 1.15, 7.88, 2.52, 0.85}, 1706},
           {"a quarter", thin(192e4, 9600, 24e3), 62, kOn62, {86.9, 5.24, 30.2, 11.4, 2.58}, 5520},
           {"its finale", thin(192e4, 9600, 744e3), 62, kOn62, {104.3, 6.25, 31.0, 12.6, 4.27}, 6494},
           {"the whole peak", thin(8e6, 4e4, 1e5), 254, kOn254, {404, 30.9, 118, 51.8, 12.9}, 26774},
           {"its finale", thin(8e6, 4e4, 31e5), 254, kOn254, {477, 33.9, 119, 53.9, 18.7}, 29907},
           {"the top battle", thin(11e5, 1, 14e3), 62, kOn62, {43.0, 2.37, 0.15, 0.98, 1.72}, 384},
           {"its finale", thin(11e5, 1, 3014e3), 62, kOn62, {101.3, 3.36, 0.19, 1.17, 6.90}, 3551},
           {"full bitrates", kFullWithTls, 16, kOn16, {1.99, 0.19, 0.58, 1.13, 0.27}, 7652, true},
           {"and spread wider", kFullWithTls, 16, kOn16, {2.45, 0.56, 0.83, 1.15, 0.23}, 8788, true, 200}}) {
    SCOPED_TRACE(run.name);
    const Needs needs = needs_of(run.load, {.edge_mbit_per_s = run.edge_mbit_per_s}, run.shape, run.machines);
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
    EXPECT_NEAR(sent / run.mbit_per_s, 1, 0.15);
  }
}

}  // namespace
}  // namespace duelcast
