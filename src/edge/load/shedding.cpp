#include "edge/load/shedding.h"

#include <algorithm>
#include <cmath>
#include <utility>

#include "runtime/node/cpu_load.h"

namespace duelcast {
namespace {

// Of its viewers in a second, while its timers are on time. Once they are late, each moment adds to a
// backlog, so the whole round goes at once.
constexpr double kCalmPerS = 0.25;
constexpr double kFullMachinePerS = 0.15;
// While it only evens out the machines, for neighbours that are lighter by a whole edge or more.
constexpr double kEveningPerS = 0.025;
// From one round's end to the next. The measure has settled after the first span, and those who were sent
// away have gone after the second.
constexpr Duration kCalmGap = 1500ms;
constexpr Duration kLateGap = 500ms;
// A join costs what a viewer does in several seconds. So half of the others' room may be taken at once, and
// the rest no faster than this.
constexpr Duration kRoomFilledIn = 4s;
// A limit on CPU shows only once it is reached. So an edge stays at what it has kept for the first span, then
// tries a little more each second, and forgets it after the second span.
constexpr Duration kKept = 10s;
constexpr double kGrowthPerS = 0.03;
constexpr Duration kForgotten = 40s;
constexpr Duration kForgottenOnFullMachine = 3s;

}  // namespace

size_t Shedding::due(Time now, const Signs& signs) {
  const double step_s = to_seconds(std::min<Duration>(now - std::exchange(looked_at_, now), kLateGap));
  const double room = signs.staying * signs.room;
  const bool at_once = signs.late && !signs.machine_full;
  sent_ = std::max(sent_ - room * step_s / to_seconds(kRoomFilledIn), 0.0);
  if (signs.busy_share <= CpuLoad::kRelieved) {
    began_with_ = 0;
  } else if (signs.wanted && (signs.late || signs.busy_share > CpuLoad::kShort) &&
             now >= shed_at_ + (at_once ? kLateGap : kCalmGap)) {
    began_with_ = signs.staying;
    busiest_ = 0;
  }
  if (began_with_ == 0) return 0;

  busiest_ = std::max({busiest_, signs.late ? 1 : 0.0, signs.busy_share});
  const double excess = signs.staying - std::max(began_with_ * CpuLoad::kRelieved / busiest_, signs.fitting);
  const double pace =
      at_once ? excess
              : std::ceil(began_with_ * (signs.machine_full ? kFullMachinePerS : kCalmPerS) * step_s);
  const double count = std::floor(std::min({excess, pace, room / 2 - sent_}));
  if (excess < 1 || room == 0) began_with_ = 0;
  if (count < 1) return 0;
  sent_ += count;
  shed_at_ = now;
  forgotten_at_ = now + (signs.machine_full ? kForgottenOnFullMachine : kForgotten);
  kept_ = signs.staying - count;
  return static_cast<size_t>(count);
}

size_t Shedding::spare(Duration span, double staying, double lighter_by) {
  owed_ += staying * kEveningPerS * std::min(lighter_by, 1.0) * to_seconds(span);
  const double count = std::floor(owed_);
  owed_ -= count;
  return static_cast<size_t>(count);
}

double Shedding::share(Time now, int64_t runs) const {
  if (now >= forgotten_at_) return 0;
  const double growth = kGrowthPerS * to_seconds(std::max(now - shed_at_ - kKept, 0us));
  return static_cast<double>(runs) / (kept_ * (1 + growth));
}

}  // namespace duelcast
