#include "check/spans.h"

#include <algorithm>

namespace duelcast::check {

void Spans::add(WallMs from, WallMs until) {
  auto later = ends.upper_bound(until);
  while (later != ends.begin() && std::prev(later)->second >= from) {
    const auto overlapped = std::prev(later);
    from = std::min(from, overlapped->first);
    until = std::max(until, overlapped->second);
    later = ends.erase(overlapped);
  }
  ends.emplace_hint(later, from, until);
}

void Spans::merge(const Spans& other) {
  for (const auto& [from, until] : other.ends) add(from, until);
}

}  // namespace duelcast::check
