// What a picture says about the vote, whether it is drawn in video or in a terminal.
#pragma once

#include <functional>

#include "contracts/model/cut.h"

namespace duelcast {

// A host's bar depends on its own points alone, so it only grows. Each doubling adds the same length, up to
// `full` at 2^30 points.
int bar_length(uint64_t points, int full);

// 1234567 as "1,234,567".
std::string points_text(uint64_t points);

// The countdown, the counting notice or the result, with the stale mark.
std::string status_text(const Media& media, const CutHeader& header,
                        const std::function<std::string(HostNumber)>& name_of_host);

}  // namespace duelcast
