// The servers that are compared. Each is one process with one thread, pinned to a core of its own.
#pragma once

#include <filesystem>

#include "crowd.h"

namespace duelcast::bench {

struct Cost {
  double cpu_us_per_segment = 0;
  // Of the server's own memory, without the kernel's.
  double bytes_per_viewer = 0;
  // Of the segments that were due.
  double delivered_share = 0;
};

// Puts the crowd on a running server. `pass` lets that much time go by.
Cost measure(pid_t server, const Service& service, const std::function<void(Duration)>& pass);

// Media whose top rung has segments of this size.
Media media_with(size_t segment_bytes);

Cost measure_edge(const Media& media);
Cost measure_nginx(const Media& media);
Cost measure_bare(const Media& media, bool from_files);
// The bare loop itself, in a process that measure_bare starts.
[[noreturn]] void serve_bare(uint16_t port, const std::filesystem::path& folder, bool from_files);

}  // namespace duelcast::bench
