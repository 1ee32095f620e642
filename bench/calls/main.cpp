// usage: calls_bench [battles] [joins] [votes] [segments] [hls] [stage] [results] [tally]
#include "common/finale.h"
#include "parts.h"

int main(int argc, char** argv) {
  using namespace duelcast::bench;
  const auto at_both_sizes = [](void (*measure)(const Trial&)) {
    return [measure](Report& report) {
      for (const size_t size : {1, 10}) measure({report, size});
    };
  };
  const Parts parts = {{"battles", at_both_sizes(measure_battles)},
                       {"joins", at_both_sizes(measure_joins)},
                       {"votes", at_both_sizes(measure_votes)},
                       {"segments", at_both_sizes(measure_segments)},
                       {"hls", at_both_sizes(measure_hls)},
                       {"stage", at_both_sizes(measure_stage_restart)},
                       {"results", at_both_sizes(measure_results_restart)},
                       {"tally", at_both_sizes(measure_tally_restart)}};
  return run_main([&] { return run_parts(parts, {argv + 1, argv + argc}); });
}
