#pragma once

#include <algorithm>
#include <vector>

#include "contracts/messages/roster.h"

namespace duelcast {

// The sockets behind a proxy that have lately ended as those of a closed page do, with no visit to say Leave
// for. A proxy that stops ends its sockets in the same way, but ends them all. So each was a page's own
// goodbye once another socket has outlasted it. See journal/bugs/closed-tabs-force-the-close.md.
class ClosedTabs {
 public:
  // A proxy that stops has ended all its sockets within this time.
  static constexpr Duration kProxyStop = 500ms;

  void add(Time now, roster::Name name) {
    tabs_.erase(tabs_.begin(), first_after(now - roster::kRecent));
    tabs_.emplace_back(now, name);
  }

  // From when the answer to a ping would tell more, of a socket that has been open and was last pinged then.
  Time tells_from(Time opened, Time pinged) const {
    const auto tab = first_after(std::max(opened, pinged - kProxyStop));
    return tab != tabs_.end() ? tab->first + kProxyStop + kRounding : kNever;
  }

  // That socket has answered the ping. Calls goodbye(when, name) for those that it has outlasted.
  void take_answer(Time opened, Time ping, const auto& goodbye) {
    const auto first = first_after(opened);
    auto end = first;
    for (; end != tabs_.end() && end->first <= ping - kProxyStop; ++end) goodbye(end->first, end->second);
    tabs_.erase(first, end);
  }

 private:
  // A ping stands for a time that is up to this much earlier.
  static constexpr Duration kRounding = 10ms;

  using Tabs = std::vector<std::pair<Time, roster::Name>>;

  Tabs::const_iterator first_after(Time when) const {
    return std::ranges::upper_bound(tabs_, when, {}, &Tabs::value_type::first);
  }

  // The earliest first.
  Tabs tabs_;
};

}  // namespace duelcast
