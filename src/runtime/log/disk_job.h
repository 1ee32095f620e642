#pragma once

#include "runtime/node/disk.h"
#include "runtime/node/node.h"

namespace duelcast::raft {

inline constexpr Duration kDiskRetry = 200ms;

// Runs `job` on a worker. `done` gets the text of the disk's error, which is empty after a success.
void run_disk_job(Node& node, Workers workers, std::function<void()> job,
                  std::function<void(const std::string&)> done);

// For use in a job. A crash leaves the old file or the whole new one.
void replace_file(Disk& disk, const std::string& name, const std::vector<Bytes>& pieces);

}  // namespace duelcast::raft
