#pragma once

#include <filesystem>

namespace duelcast::net {

// The cores that a process's control groups let it keep busy, rounded up, or SIZE_MAX. The files of /proc and
// /sys are looked for under `root`.
size_t quota_of_cores(const std::filesystem::path& root = "/");
// Those that this process may run on now, within the quota that it had at the first call.
size_t usable_cores();
// Makes it no higher than that, unless that is 0. Call it before any thread starts.
void limit_usable_cores(size_t cores);

}  // namespace duelcast::net
