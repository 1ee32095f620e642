#pragma once

#include <span>
#include <vector>

#include "base/hash.h"
#include "contracts/messages/roster.h"
#include "contracts/model/deadlines.h"

namespace duelcast {

// One battle's voters whom this edge has told in the last minute to go on at another, while they may have had
// a timely vote left.
class SentVoters {
 public:
  // Its client tries the `named` addresses first.
  void add(Time now, roster::Number number, std::span<const std::string> named) {
    const auto is_old = [now](const Sent& sent) { return sent.at < now - deadline::kLossRemembered; };
    sent_.erase(sent_.begin(), std::ranges::find_if_not(sent_, is_old));
    Sent& sent = sent_.emplace_back(Sent{now, number});
    for (const std::string& url : named) sent.named.push_back(hash64(url));
  }

  bool empty() const { return sent_.empty(); }
  NumberSet since(Time when) const {
    return select(when, [](const Sent& /*sent*/) { return true; });
  }
  // Those who may have gone beyond the edges that they were told of. `open_since` says of the hash of an
  // address from when on its door is known to have been open.
  NumberSet astray_since(Time when, const auto& open_since) const {
    return select(when, [&](const Sent& sent) {
      const auto was_open = [&](uint64_t door) { return open_since(door) <= sent.at; };
      return sent.named.empty() || !std::ranges::all_of(sent.named, was_open);
    });
  }

 private:
  struct Sent {
    Time at;
    roster::Number number;
    std::vector<uint64_t> named{};
  };

  NumberSet select(Time since, const auto& wanted) const {
    NumberSet numbers;
    for (auto sent = sent_.rbegin(); sent != sent_.rend() && sent->at >= since; ++sent) {
      if (wanted(*sent)) numbers.add(sent->number);
    }
    return numbers;
  }

  // The earliest first.
  std::vector<Sent> sent_;
};

}  // namespace duelcast
