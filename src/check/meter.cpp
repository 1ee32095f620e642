#include "check/meter.h"

#include <fmt/format.h>

#include <algorithm>
#include <ranges>

namespace duelcast::check {
namespace {

constexpr Duration kLongWindow = 10s;
constexpr Duration kJitter = 250ms;

double allowed(const Media& media, size_t rung, Duration window) {
  return 1.1 / 8e6 * media.rung_bits_per_s[rung] * static_cast<double>(window.count());
}

}  // namespace

void Meter::age(Time horizon, const Media& media) {
  const auto drain_until = [&](Time time) {
    for (size_t rung = 0; rung < kRungs; ++rung) {
      excess_[rung] = std::max(excess_[rung] - allowed(media, rung, time - aged_), 0.0);
    }
    aged_ = time;
  };
  auto entry = recent_.begin();
  for (; entry != recent_.end() && entry->at < horizon; ++entry) {
    drain_until(entry->at);
    for (size_t rung = 0; rung < kRungs; ++rung) {
      excess_[rung] = rung < entry->rung ? 0 : excess_[rung] + entry->bytes;
    }
  }
  recent_.erase(recent_.begin(), entry);
  drain_until(horizon);
}

std::optional<std::string> Meter::add(Time now, size_t bytes, size_t rung, const Media& media,
                                      Duration unread) {
  age(now - kLongWindow, media);
  const Time arrived = std::max(now - unread, recent_.empty() ? aged_ : recent_.back().at);
  recent_.push_back({arrived, static_cast<uint32_t>(bytes), static_cast<uint8_t>(rung)});

  double sum = 0;
  size_t top = 0;
  for (const Entry& entry : std::views::reverse(recent_)) {
    sum += entry.bytes;
    top = std::max<size_t>(top, entry.rung);
    const double limit = allowed(media, top, now - entry.at + kJitter) + media.segment_budget(top);
    if (sum > limit) {
      return fmt::format("{:.0f} bytes came in {:.3f} s, where rung {} allows {:.0f}", sum,
                         to_seconds(now - entry.at), top, limit);
    }
  }
  for (; top < kRungs; ++top) {
    if (const double over = excess_[top] + sum - allowed(media, top, kLongWindow); over > 0) {
      return fmt::format("a window of 10 s or more holds {:.0f} bytes more than rung {} allows", over, top);
    }
  }
  return std::nullopt;
}

}  // namespace duelcast::check
