// What the peak's real video takes in cores and in bits, against 0.8.0's. bench/README.md has the method.
#pragma once

#include <span>

#include "common/report.h"

namespace duelcast::bench {

// `footage` is as for film_cameras. It writes scratch files into the current folder.
Report measure_peak_video(std::span<const std::string> footage = {});

}  // namespace duelcast::bench
