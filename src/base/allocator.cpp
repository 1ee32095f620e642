#include "base/allocator.h"

#include <mimalloc.h>
#include <sys/mman.h>

#include <array>
#include <bit>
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
constexpr size_t kLargestSmall = 1024;
// Larger ones are rounded as mimalloc does it, in so many steps from one power of two to the next.
constexpr size_t kStepsToDouble = 4;
constexpr size_t kLargestWarm = size_t{128} << 10U;

constexpr size_t step_at(size_t bytes) {
  return bytes <= kLargestSmall ? kStep : std::bit_floor(bytes - 1) / kStepsToDouble;
}

constexpr size_t place_of(size_t bytes) {
  if (bytes <= kLargestSmall) return (bytes - 1) / kStep;
  const size_t doublings = std::bit_width((bytes - 1) / kLargestSmall) - 1;
  return kLargestSmall / kStep + doublings * kStepsToDouble + (bytes - 1) / step_at(bytes) % kStepsToDouble;
}

static_assert(place_of(1024) == 63 && place_of(1025) == 64 && place_of(1280) == 64 && place_of(2049) == 68);

struct Shelf {
  size_t count;
  std::array<void*, 7> blocks;
};

using Shelves = std::array<Shelf, place_of(kLargestWarm) + 1>;
constinit thread_local Shelves* shelves = nullptr;

size_t rounded(size_t bytes) {
  return bytes > kLargestWarm ? bytes : ((bytes - 1) | (step_at(bytes) - 1)) + 1;
}

Shelf* shelf_for(size_t bytes) {
  return shelves != nullptr && bytes - 1 < kLargestWarm ? &(*shelves)[place_of(bytes)] : nullptr;
}

}  // namespace

void reuse_warm_blocks() {
  if (shelves == nullptr) shelves = new Shelves{};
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
  char* const segment = within.get() - reinterpret_cast<uintptr_t>(within.get()) % kSegmentBytes;
  madvise(segment, kSegmentBytes, MADV_HUGEPAGE);
  // Its start is on small pages already, and has mimalloc's own tables. Linux has this advice from 6.1.
  constexpr int kCollapse = 25;
  madvise(segment, kSegmentBytes / 8, kCollapse);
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
