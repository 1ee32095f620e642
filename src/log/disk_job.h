#pragma once

#include <system_error>

#include "node/node.h"

namespace duelcast::raft {

inline constexpr Duration kDiskRetry = 200ms;

// Runs `job` on a worker. `done` gets the text of the disk's error, which is empty after a success.
inline void run_disk_job(Node& node, Workers workers, std::function<void()> job,
                         std::function<void(const std::string&)> done) {
  auto error = std::make_shared<std::string>();
  node.world().work(
      workers,
      [error, job = std::move(job)] {
        try {
          job();
        } catch (const std::system_error& failure) {
          *error = failure.what();
        }
      },
      [&node, error, done = std::move(done)] {
        if (!error->empty())
          ++node.metrics().counter("log_disk_errors_total", "Failed disk jobs of the logs.");
        done(*error);
      });
}

}  // namespace duelcast::raft
