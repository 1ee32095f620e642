#pragma once

#include <cstddef>
#include <memory>

namespace duelcast {

inline constexpr size_t kHugePageBytes = 2U << 20U;

// Zeroed memory that any thread may release. A large piece lies on huge pages and costs nothing until it is
// touched, so asking for it never pauses.
std::shared_ptr<void> zeroed_pages(size_t bytes);
// Gives one huge page of such a piece back to the system. It reads as zeros afterwards.
void release_page(void* page);

}  // namespace duelcast
