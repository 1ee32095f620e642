// The servers that are compared. Each is one process with one thread, pinned to one core.
#pragma once

#include <filesystem>
#include <map>

#include "crowd.h"

namespace duelcast::bench {

struct Case {
  Media media;
  size_t viewers = 10'000;
  bool tls = false;
  // See Service.
  uint32_t source = 0;
};

struct Side {
  pid_t server = 0;
  Service service;
  // Is told at each change of turns whether the new one is its own.
  std::function<void(bool)> on_turn = [](bool) {};
};

// Each reads a counter for a server. There is always one called cpu_us.
using Meters = std::map<std::string, std::function<double(pid_t)>>;
double process_us(pid_t server);

struct Cost {
  const std::vector<double>& cpu_us() const { return each_segment.at("cpu_us"); }

  // By meter, and window by window.
  std::map<std::string, std::vector<double>> each_segment;
  // Of the server's own memory, without the kernel's.
  double bytes_per_viewer = 0;
  // Of the segments that were due.
  double delivered_share = 0;
};

// Lets that much time go by.
using Pass = std::function<void(Duration)>;

// Gives each running server a crowd. They take turns on one core, so a host that slows down slows all alike.
std::vector<Cost> measure(const std::vector<Side>& sides, size_t viewers, const Pass& pass,
                          const Meters& meters = {{"cpu_us", process_us}});

// Media whose top rung has segments of this size.
Media media_with(size_t segment_bytes);

// Each runs its server during the call of `use`.
void with_edge(const Case& setup, const std::function<void(const Side&, const Pass&)>& use);
void with_nginx(const Case& setup, const std::function<void(const Side&)>& use);
// The bare loop writes to all its sockets in a row, perhaps with sendfile, or to a share of them every 10 ms.
enum class Bare : uint8_t { in_a_row, from_files, evenly };
void with_bare(const Case& setup, Bare way, const std::function<void(const Side&)>& use);
// In a process that with_bare has started, it runs that loop and never returns.
void serve_bare_if_asked(std::span<char* const> words);

}  // namespace duelcast::bench
