#pragma once

#include "caller.h"

namespace duelcast::bench {

void measure_battles(const Trial& trial);
void measure_joins(const Trial& trial);
void measure_votes(const Trial& trial);
void measure_segments(const Trial& trial);
void measure_hls(const Trial& trial);

void measure_stage_restart(const Trial& trial);
void measure_results_restart(const Trial& trial);
void measure_tally_restart(const Trial& trial);

}  // namespace duelcast::bench
