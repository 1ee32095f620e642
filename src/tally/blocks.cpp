#include "tally/blocks.h"

#include <sys/mman.h>

#include <array>
#include <bit>
#include <deque>
#include <mutex>
#include <span>
#include <utility>
#include <vector>

#include "base/error.h"

namespace duelcast {
namespace {

constexpr size_t kHugePageBytes = 2U << 20U;
constexpr size_t kSmallPageBytes = 4096;
// A tenth of a second at the highest rate.
constexpr size_t kPagesAhead = 16;

class Pool {
 public:
  void* take(size_t bytes) {
    const std::scoped_lock lock(mutex_);
    std::vector<void*>& released = released_of(bytes);
    if (!released.empty()) {
      void* block = released.back();
      released.pop_back();
      return block;
    }
    if (uncut_.size() < bytes) {
      uncut_ = {touched_.empty() ? new_page() : touched_.front(), kHugePageBytes};
      if (!touched_.empty()) touched_.pop_front();
    }
    return std::exchange(uncut_, uncut_.subspan(bytes)).data();
  }

  void release(void* block, size_t bytes) {
    const std::scoped_lock lock(mutex_);
    released_of(bytes).push_back(block);
  }

  void touch_ahead() {
    for (std::unique_lock lock(mutex_); touched_.size() < kPagesAhead;) {
      char* page = new_page();
      lock.unlock();
      for (size_t at = 0; at < kHugePageBytes; at += kSmallPageBytes) page[at] = 0;
      lock.lock();
      touched_.push_back(page);
    }
  }

 private:
  std::vector<void*>& released_of(size_t bytes) { return released_.at(std::countr_zero(bytes)); }

  char* new_page() {
    if (unused_.empty()) {
      constexpr size_t kBytes = 64 * kHugePageBytes;
      size_t room = kBytes + kHugePageBytes;
      void* start = mmap(nullptr, room, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
      invariant(start != MAP_FAILED, "there is memory for vote IDs");
      std::align(kHugePageBytes, kBytes, start, room);
      madvise(start, kBytes, MADV_HUGEPAGE);
      unused_ = {static_cast<char*>(start), kBytes};
    }
    return std::exchange(unused_, unused_.subspan(kHugePageBytes)).data();
  }

  std::mutex mutex_;
  std::array<std::vector<void*>, std::bit_width(kLargestBlockBytes)> released_;
  // The rest of the page that blocks are being cut from, the pages after it, and address space for more.
  std::span<char> uncut_;
  std::deque<char*> touched_;
  std::span<char> unused_;
};

Pool& pool() {
  static Pool pool;
  return pool;
}

}  // namespace

void ReleaseBlock::operator()(void* block) const { pool().release(block, bytes); }

void* take_block(size_t bytes) { return pool().take(bytes); }

void touch_blocks_ahead() { pool().touch_ahead(); }

}  // namespace duelcast
