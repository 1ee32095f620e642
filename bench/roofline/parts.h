// Each part has a real node and a bare probe take turns on one core, and adds its figures to the report.
#pragma once

#include "common/report.h"

namespace duelcast::bench {

void thin_sends(Report& report);
void tls_sends(Report& report);
void phone_sends(Report& report);
void lone_votes(Report& report);
void batched_votes(Report& report);
void chunks(Report& report);
// How often a feed's byte passes from one machine to another. It needs no probe.
void crossings(Report& report);

}  // namespace duelcast::bench
