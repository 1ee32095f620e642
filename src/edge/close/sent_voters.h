#pragma once

#include <absl/container/flat_hash_map.h>

#include <span>

#include "contracts/messages/roster.h"
#include "contracts/model/deadlines.h"

namespace duelcast {

// One battle's voters whom this edge has told in the last minute to go on at another, while they may have had
// a timely vote left.
class SentVoters {
 public:
  // Its client tries the `named` addresses first.
  void add(Time now, roster::Number number, std::span<const std::string> named) {
    const auto is_old = [now](const auto& sent) { return sent.first < now - deadline::kLossRemembered; };
    numbers_.erase(numbers_.begin(), std::ranges::find_if_not(numbers_, is_old));
    numbers_.emplace_back(now, number);
    for (const std::string& url : named) named_[url] = now;
    if (named.empty()) named_none_ = now;
  }

  bool empty() const { return numbers_.empty(); }
  NumberSet since(Time when) const {
    NumberSet numbers;
    for (auto sent = numbers_.rbegin(); sent != numbers_.rend() && sent->first >= when; ++sent)
      numbers.add(sent->second);
    return numbers;
  }
  // Whether one who was sent on since then may have dialled that edge first.
  bool may_dial(const std::string& url, Time since) const {
    const auto named = named_.find(url);
    return named_none_ >= since || (named != named_.end() && named->second >= since);
  }

 private:
  // The earliest first.
  std::vector<std::pair<Time, roster::Number>> numbers_;
  absl::flat_hash_map<std::string, Time> named_;
  Time named_none_ = kLongAgo;
};

}  // namespace duelcast
