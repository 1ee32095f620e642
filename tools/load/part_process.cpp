#include "load/part_process.h"

#include <fmt/format.h>
#include <sys/prctl.h>
#include <sys/wait.h>

#include <boost/interprocess/anonymous_shared_memory.hpp>

#include "base/allocator.h"
#include "base/files.h"

namespace duelcast::load {
// A part that fails leaves the reason in place of its record.
PartProcess::PartProcess(const Scenario& scenario, const FleetFile& fleet, const PartOptions& options,
                         const std::filesystem::path& folder)
    : number_(options.share.part + 1),
      record_(folder / fmt::format("part{}.record", number_)),
      shared_(boost::interprocess::anonymous_shared_memory(sizeof(PartBoard))),
      board_(new(shared_.get_address()) PartBoard),
      pid_(fork()) {
  if (pid_ < 0) throw std::system_error(errno, std::generic_category(), "cannot start a part");
  if (pid_ > 0) return;
  prctl(PR_SET_PDEATHSIG, SIGKILL);
  // Some kernels share the cores among sessions, and each node has its own. So a part gets as much as a node.
  setsid();
  keep_freed_memory();
  use_huge_pages();
  reuse_warm_blocks();
  try {
    const std::string record = play_part(scenario, fleet, options, *board_).pack();
    if (!(std::ofstream(record_) << record << std::flush))
      throw std::runtime_error("its record is not saved");
    _exit(0);
  } catch (const std::exception& error) {
    std::ofstream(record_) << fmt::format("part {} failed: {}", number_, error.what());
    _exit(1);
  }
}

PartProcess::~PartProcess() {
  if (pid_ != 0 && kill(pid_, SIGKILL) == 0) waitpid(pid_, nullptr, 0);
}

Progress PartProcess::progress(Duration patience) {
  int status = 0;
  if (pid_ != 0 && waitpid(pid_, &status, WNOHANG) == pid_) pid_ = 0;
  if (WIFSIGNALED(status))
    throw std::runtime_error(fmt::format("part {} died of signal {}", number_, WTERMSIG(status)));
  if (status != 0) throw std::runtime_error(record());
  if (pid_ != 0 && std::chrono::steady_clock::now() > board_->alive.load() + patience)
    throw std::runtime_error(fmt::format("part {} hangs", number_));
  return pid_ == 0 ? Progress::finished : board_->progress.load();
}

std::string PartProcess::record() const { return read_whole_file(record_); }

}  // namespace duelcast::load
