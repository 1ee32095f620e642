#include "check/spans.h"

#include <algorithm>

namespace duelcast::check {

void Spans::add(WallMs from, WallMs until, WallMs gap) {
  auto later = ends.upper_bound(until + gap);
  while (later != ends.begin() && std::prev(later)->second + gap >= from) {
    const auto overlapped = std::prev(later);
    from = std::min(from, overlapped->first);
    until = std::max(until, overlapped->second);
    later = ends.erase(overlapped);
  }
  ends.emplace_hint(later, from, until);
}

void Spans::merge(const Spans& other, WallMs gap) {
  for (const auto& [from, until] : other.ends) add(from, until, gap);
}

}  // namespace duelcast::check
