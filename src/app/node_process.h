#pragma once

#include <filesystem>

#include "base/time.h"

namespace duelcast {

// A node counts on no more cores than this gives, as those that a pod has requested.
inline constexpr const char* kCoresVariable = "DUELCAST_CORES";

// A node stops this long after SIGTERM at the latest.
inline constexpr Duration kDrainLimit = 10s;

// Runs one node of a fleet file, and follows edits of that file. Its data goes in `data`/`name`. Returns once
// it has drained after SIGTERM or SIGINT, and at once after a second signal.
void run_node(const std::filesystem::path& fleet, const std::string& name, const std::filesystem::path& data);

}  // namespace duelcast
