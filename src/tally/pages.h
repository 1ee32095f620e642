#pragma once

#include <cstddef>
#include <memory>

namespace duelcast {

// Zeroed memory that any thread may release. A large piece lies on huge pages and costs nothing until it is
// touched, so asking for it never pauses.
std::shared_ptr<void> zeroed_pages(size_t bytes);

}  // namespace duelcast
