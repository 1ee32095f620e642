#include "base/allocator.h"

#include <mimalloc.h>
#include <sys/mman.h>

#include <array>
#include <cstdint>
#include <memory>

namespace duelcast {

#if defined(__SANITIZE_ADDRESS__) || defined(__SANITIZE_THREAD__)

void keep_freed_memory() {}
void use_huge_pages() {}
void reuse_warm_blocks() {}

#else

namespace {

// Sizes are rounded up to it, so that any block on a shelf fits any request for that shelf.
constexpr size_t kStep = 16;
constexpr size_t kLargestWarm = 1024;

struct Shelf {
  size_t count;
  std::array<void*, 7> blocks;
};

constinit thread_local std::array<Shelf, kLargestWarm / kStep>* shelves = nullptr;

size_t rounded(size_t bytes) { return bytes > kLargestWarm ? bytes : (bytes + kStep - 1) / kStep * kStep; }

Shelf* shelf_for(size_t bytes) {
  return shelves != nullptr && bytes - 1 < kLargestWarm ? &(*shelves)[(bytes - 1) / kStep] : nullptr;
}

}  // namespace

void reuse_warm_blocks() {
  if (shelves == nullptr) shelves = new std::array<Shelf, kLargestWarm / kStep>{};
}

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

#if !defined(__SANITIZE_ADDRESS__) && !defined(__SANITIZE_THREAD__)

void* operator new(size_t bytes) {
  if (auto* shelf = duelcast::shelf_for(bytes); shelf != nullptr && shelf->count > 0)
    return shelf->blocks[--shelf->count];
  return mi_new(duelcast::rounded(bytes));
}

// Its blocks are deleted like the others, so they need the same sizes.
void* operator new(size_t bytes, const std::nothrow_t& /*tag*/) noexcept {
  return mi_new_nothrow(duelcast::rounded(bytes));
}

void operator delete(void* block) noexcept { mi_free(block); }

void operator delete(void* block, size_t bytes) noexcept {
  duelcast::Shelf* shelf = duelcast::shelf_for(bytes);
  if (shelf == nullptr || shelf->count == shelf->blocks.size() || block == nullptr) return mi_free(block);
  shelf->blocks[shelf->count++] = block;
}

#endif
