#pragma once

#include <boost/interprocess/mapped_region.hpp>

#include "load/part.h"

namespace duelcast::load {

// A part in a forked process, which dies with this one.
class PartProcess {
 public:
  PartProcess(const Scenario& scenario, const FleetFile& fleet, const PartOptions& options,
              const std::filesystem::path& folder);
  PartProcess(const PartProcess&) = delete;
  PartProcess& operator=(const PartProcess&) = delete;
  ~PartProcess();

  uint32_t number() const { return number_; }
  pid_t pid() const { return pid_; }
  PartBoard& board() { return *board_; }
  // Throws if it has failed, or has shown no sign of life for so long.
  Progress progress(Duration patience);
  // As its file, once it has finished.
  std::string record() const;

 private:
  uint32_t number_;
  std::filesystem::path record_;
  boost::interprocess::mapped_region shared_;
  PartBoard* board_;
  pid_t pid_;
};

}  // namespace duelcast::load
