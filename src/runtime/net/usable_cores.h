#pragma once

#include <filesystem>

namespace duelcast::net {

// The cores that a process's control groups let it keep busy, rounded up, or SIZE_MAX. The files of /proc and
// /sys are looked for under `root`.
size_t quota_of_cores(const std::filesystem::path& root = "/");
// Those that this process may run on now, within the quota that it had at the first call.
size_t usable_cores();

}  // namespace duelcast::net
