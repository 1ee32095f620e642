// The memory of a process's ID sets. It lies on huge pages, and is reused rather than given back, because the
// first touch of a page can cost more than all else that is done with a vote.
#pragma once

#include <algorithm>
#include <bit>
#include <memory>

namespace duelcast {

inline constexpr size_t kSmallestBlockBytes = 64;
inline constexpr size_t kLargestBlockBytes = 64U << 10U;

// Any thread may release a block.
struct ReleaseBlock {
  size_t bytes = 0;
  void operator()(void* block) const;
};
template <class T>
using Block = std::unique_ptr<T[], ReleaseBlock>;

// `bytes` is a power of two between those sizes. The block starts on a cache line, and holds anything.
void* take_block(size_t bytes);

// For a container that allocates its items one by one.
template <class T>
struct BlockAllocator {
  using value_type = T;

  BlockAllocator() = default;
  template <class Other>
  explicit BlockAllocator(const BlockAllocator<Other>& /*other*/) {}
  static size_t bytes(size_t count) {
    return std::bit_ceil(std::max(kSmallestBlockBytes, count * sizeof(T)));
  }
  T* allocate(size_t count) { return static_cast<T*>(take_block(bytes(count))); }
  void deallocate(T* items, size_t count) { ReleaseBlock{bytes(count)}(items); }
  bool operator==(const BlockAllocator&) const = default;
};

// Has the system supply the pages of the next several megabytes of blocks. It is slow, so call it on a
// worker.
void touch_blocks_ahead();

}  // namespace duelcast
