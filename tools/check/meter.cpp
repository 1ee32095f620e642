#include "check/meter.h"

#include <fmt/format.h>

#include <algorithm>
#include <ranges>

namespace duelcast::check {
namespace {

constexpr Duration kLongWindow = 10s;
constexpr Duration kJitter = 250ms;

double allowed(Rate rate, Duration window) {
  return 1.1 / 8e6 * rate.bits_per_s * static_cast<double>(window.count());
}

}  // namespace

void Meter::learn(const Media& media) {
  levels_.reserve(kRungs);
  for (size_t rung = 0; rung < kRungs; ++rung) level_of(Rate::of(media, rung));
}

uint16_t Meter::level_of(Rate rate) {
  const size_t place = std::ranges::find(levels_, rate, &Level::rate) - levels_.begin();
  if (place == levels_.size()) levels_.push_back({rate});
  return place;
}

void Meter::age(Time horizon) {
  const auto drain_until = [&](Time time) {
    for (Level& level : levels_)
      level.excess = std::max(level.excess - allowed(level.rate, time - aged_), 0.0);
    aged_ = time;
  };
  auto entry = recent_.begin();
  for (; entry != recent_.end() && entry->at < horizon; ++entry) {
    drain_until(entry->at);
    const Rate rate = levels_[entry->level].rate;
    for (Level& level : levels_) level.excess = level.rate < rate ? 0 : level.excess + entry->bytes;
  }
  recent_.erase(recent_.begin(), entry);
  drain_until(horizon);
}

std::optional<std::string> Meter::add(Time at, size_t bytes, Rate rate, Windows windows, Duration unread) {
  // A packet may have overtaken those of earlier messages, and then it joins the windows that end with them.
  const Time now = recent_.empty() ? at : std::max(at, recent_.back().at);
  age(std::max(now - kLongWindow, aged_));
  const Time arrived = std::max(at - unread, unread == 0us || recent_.empty() ? aged_ : recent_.back().at);
  auto place = recent_.end();
  while (place != recent_.begin() && std::prev(place)->at > arrived) --place;
  const uint16_t level = level_of(rate);
  if (place != recent_.begin() && std::prev(place)->at == arrived && std::prev(place)->level == level) {
    std::prev(place)->bytes += bytes;
  } else {
    recent_.insert(place, {arrived, static_cast<uint32_t>(bytes), level});
  }

  double sum = 0;
  Rate top;
  for (const Entry& entry : std::views::reverse(recent_)) {
    sum += entry.bytes;
    const Rate own = levels_[entry.level].rate;
    top = {std::max(top.bits_per_s, own.bits_per_s), std::max(top.segment_bytes, own.segment_bytes)};
    const double limit = allowed(top, now - entry.at + kJitter) + top.segment_bytes;
    if (sum > limit && windows != Windows::long_ones) {
      return fmt::format("{:.0f} bytes came in {:.3f} s, where {} bit/s allow {:.0f}", sum,
                         to_seconds(now - entry.at), top.bits_per_s, limit);
    }
  }
  for (const auto& [cap, excess] : levels_) {
    const double over = excess + sum - allowed(cap, kLongWindow);
    if (over > 0 && cap.bits_per_s >= top.bits_per_s && windows != Windows::short_ones) {
      return fmt::format("a window of 10 s or more holds {:.0f} bytes more than {} bit/s allow", over,
                         cap.bits_per_s);
    }
  }
  return std::nullopt;
}

}  // namespace duelcast::check
