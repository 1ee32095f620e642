#include "base/allocator.h"

#include <mimalloc.h>
#include <sys/mman.h>

#include <cstdint>
#include <memory>

namespace duelcast {

#ifdef __SANITIZE_ADDRESS__

void keep_freed_memory() {}
void use_huge_pages() {}

#else

void keep_freed_memory() {
  constexpr int kKeptMs = 10'000;
  mi_option_set(mi_option_decommit_delay, kKeptMs);
  mi_option_set(mi_option_segment_decommit_delay, kKeptMs);
}

void use_huge_pages() {
  mi_option_enable(mi_option_large_os_pages);
  // mimalloc has mapped its first segment before `main`.
  constexpr size_t kSegmentBytes = size_t{32} << 20U;
  const auto within = std::make_unique<char>();
  madvise(within.get() - reinterpret_cast<uintptr_t>(within.get()) % kSegmentBytes, kSegmentBytes,
          MADV_HUGEPAGE);
}

#endif

}  // namespace duelcast
