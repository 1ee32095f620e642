#pragma once

#include <algorithm>
#include <span>
#include <vector>

#include "base/prefetch.h"

namespace duelcast {

// A walk over linked objects that have left the cache waits for each in turn. This remembers where the last
// walk went, and loads those places ahead of the next. Objects may come and go in between.
class Retrace {
 public:
  // Before each walk. A short one is not worth it.
  void begin(size_t objects) {
    on_ = objects > 2;
    last_.swap(this_);
    this_.clear();
    at_ = 0;
  }

  // The walk needs so many bytes before and after each such place.
  void pass(const void* place, size_t before, size_t after) {
    if (!on_) return;
    for (size_t first = 1; this_.empty() && first < std::min(kAhead, last_.size()); ++first)
      prefetch_around(last_[first], before, after);
    this_.push_back(place);
    const auto window = std::span(last_).subspan(at_, std::min(kAhead, last_.size() - at_));
    const auto found = std::ranges::find(window, place);
    if (found == window.end()) return;
    for (const size_t end = at_ + (found - window.begin()) + 1; at_ < end; ++at_) {
      if (at_ + kAhead < last_.size()) prefetch_around(last_[at_ + kAhead], before, after);
    }
  }

 private:
  static constexpr size_t kAhead = 8;

  std::vector<const void*> last_;
  std::vector<const void*> this_;
  size_t at_ = 0;
  bool on_ = false;
};

}  // namespace duelcast
