#include "runtime/log/disk_job.h"

#include <system_error>

namespace duelcast::raft {
namespace {

// A huge sync would hold up the syncs of the write-ahead file.
constexpr size_t kSyncEveryBytes = 8U << 20U;

void write_in_steps(Disk& disk, const std::string& name, const std::vector<Bytes>& pieces) {
  std::vector<Bytes> step;
  size_t room = kSyncEveryBytes;
  const auto write_step = [&] {
    disk.append(name, step);
    disk.sync(name);
    step.clear();
    room = kSyncEveryBytes;
  };
  for (Bytes rest : pieces) {
    while (!rest.empty()) {
      const size_t size = step.emplace_back(rest.slice(0, room)).size();
      rest = rest.slice(size);
      room -= size;
      if (room == 0) write_step();
    }
  }
  write_step();
}

}  // namespace

void run_disk_job(Node& node, Workers workers, std::function<void()> job,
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

void replace_file(Disk& disk, const std::string& name, const std::vector<Bytes>& pieces) {
  const std::string draft = name + ".draft";
  disk.remove(draft);
  try {
    write_in_steps(disk, draft, pieces);
  } catch (const std::system_error&) {
    disk.remove(draft);
    throw;
  }
  disk.rename(draft, name);
}

}  // namespace duelcast::raft
