#include "tally/pages.h"

#include <sys/mman.h>

#include <cstdint>

#include "base/error.h"

namespace duelcast {

std::shared_ptr<void> zeroed_pages(size_t bytes) {
  if (bytes < kHugePageBytes) return std::make_shared<uint64_t[]>((bytes + 7) / 8);

  size_t room = bytes + kHugePageBytes;
  void* start = mmap(nullptr, room, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
  invariant(start != MAP_FAILED, "there is memory for vote IDs");
  std::shared_ptr<void> mapping(start, [room](void* mapped) { munmap(mapped, room); });
  std::align(kHugePageBytes, bytes, start, room);
  madvise(start, bytes, MADV_HUGEPAGE);
  return {std::move(mapping), start};
}

void release_page(void* page) { madvise(page, kHugePageBytes, MADV_DONTNEED); }

}  // namespace duelcast
