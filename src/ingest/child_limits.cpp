#include "ingest/child_limits.h"

#include <sys/resource.h>
#include <unistd.h>

#include <fstream>

namespace duelcast::ingest {

void limit_memory(size_t bytes) {
  std::ofstream("/proc/self/oom_score_adj") << 1000;
#if !defined(__SANITIZE_ADDRESS__) && !defined(__SANITIZE_THREAD__)
  constexpr int kDataField = 6;
  size_t pages = 0;
  std::ifstream sizes("/proc/self/statm");
  for (int field = 0; field < kDataField; ++field) sizes >> pages;
  rlimit limit{};
  getrlimit(RLIMIT_DATA, &limit);
  limit.rlim_cur = limit.rlim_max = std::min<rlim_t>(limit.rlim_cur, pages * getpagesize() + bytes);
  setrlimit(RLIMIT_DATA, &limit);
#else
  // A sanitizer keeps freed memory, and maps more of its own.
  static_cast<void>(bytes);
#endif
}

}  // namespace duelcast::ingest
