#pragma once

#include <sys/types.h>

#include <filesystem>
#include <set>
#include <string>

namespace duelcast {

// Those of the disks below a block device. An image of a disk keeps all its bytes, but not its serial. None
// if the system shows none, as for some virtual disks. The files of /sys are looked for under `root`.
std::set<std::string> disk_serials(dev_t device, const std::filesystem::path& root = "/");

}  // namespace duelcast
