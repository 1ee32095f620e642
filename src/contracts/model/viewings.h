#pragma once

#include <vector>

#include "contracts/model/ids.h"

namespace duelcast {

// How many viewers were sent each picture, for a stretch of a battle's indexes.
struct Viewings {
  Index first = 0;
  std::vector<uint64_t> viewers{};

  Index end() const { return first + viewers.size(); }
  uint64_t at(Index index) const { return index >= first && index < end() ? viewers[index - first] : 0; }
  void add(Index index, uint64_t more) {
    if (viewers.empty()) first = index;
    if (index < first) {
      viewers.insert(viewers.begin(), first - index, 0);
      first = index;
    }
    if (index >= end()) viewers.resize(index - first + 1);
    viewers[index - first] += more;
  }
  void keep_newest(size_t most) {
    const size_t excess = viewers.size() - std::min(viewers.size(), most);
    viewers.erase(viewers.begin(), viewers.begin() + static_cast<ptrdiff_t>(excess));
    first += excess;
  }
};

}  // namespace duelcast
