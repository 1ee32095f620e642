#pragma once

#include "runtime/node/disk.h"

namespace duelcast {

// Lines for a person about a node's data folder: its files, damage, and each log's state. With `entries`,
// also one line for each entry. Changes nothing on the disk.
std::string describe_logs(Disk& disk, bool entries = false);

}  // namespace duelcast
