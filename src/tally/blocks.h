// The memory of a process's ID sets. It lies on huge pages, and is reused rather than given back, because the
// first touch of a page can cost more than all else that is done with a vote.
#pragma once

#include <cstddef>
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
// Has the system supply the pages of the next several megabytes of blocks. It is slow, so call it on a
// worker.
void touch_blocks_ahead();

}  // namespace duelcast
