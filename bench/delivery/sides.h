// The servers that are compared. Each is one process with one thread, pinned to one core.
#pragma once

#include <filesystem>

#include "crowd.h"

namespace duelcast::bench {

struct Case {
  Media media;
  size_t viewers = 10'000;
  bool tls = false;
};

struct Side {
  pid_t server = 0;
  Service service;
};

struct Cost {
  // In µs for each segment, window by window.
  std::vector<double> cpu_us;
  // Of the server's own memory, without the kernel's.
  double bytes_per_viewer = 0;
  // Of the segments that were due.
  double delivered_share = 0;
};

// Lets that much time go by.
using Pass = std::function<void(Duration)>;

// Gives each running server a crowd. They take turns on one core, so a host that slows down slows all alike.
std::vector<Cost> measure(const std::vector<Side>& sides, size_t viewers, const Pass& pass);

// Media whose top rung has segments of this size.
Media media_with(size_t segment_bytes);

// Each runs its server during the call of `use`.
void with_edge(const Case& setup, const std::function<void(const Side&, const Pass&)>& use);
void with_nginx(const Case& setup, const std::function<void(const Side&)>& use);
Cost measure_bare(const Case& setup, bool from_files);
// The bare loop itself, in a process that measure_bare starts.
[[noreturn]] void serve_bare(uint16_t port, const std::filesystem::path& folder, bool from_files);

}  // namespace duelcast::bench
