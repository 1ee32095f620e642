#include "runtime/net/core_use.h"

#include <fcntl.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <cstdlib>
#include <utility>

#include "runtime/net/usable_cores.h"

namespace duelcast::net {
namespace {

constexpr Duration kLookEvery = 25ms;
// Waits and naps are rounded up to a millisecond each.
constexpr Duration kTimerSlack = 2ms;
// Anything longer is a pause of the process.
constexpr Duration kLongestOversleep = 100ms;

}  // namespace

CoreUse::CoreUse()
    : schedstat_(::open("/proc/thread-self/schedstat", O_RDONLY | O_CLOEXEC)),
      cores_(usable_cores()),
      times_(read()) {}

CoreUse::Busy CoreUse::add_turn(Time now, Busy turn, Duration overslept) {
  overslept_ += std::clamp<Duration>(overslept - kTimerSlack, 0us, kLongestOversleep);
  turns_.all += turn.all;
  turns_.on_timers += turn.on_timers;
  if (now < looked_at_ + kLookEvery) return turn;
  looked_at_ = now;
  cores_ = usable_cores();
  const Times before = std::exchange(times_, read());
  const Duration ran = times_.ran - before.ran;
  const Busy seen = std::exchange(turns_, {});
  denied_ = seen.all + std::max(overslept, 0us) - ran;
  const Duration unseen =
      std::max(ran + times_.waited - before.waited - seen.all, std::exchange(overslept_, 0us));
  return {turn.all + unseen,
          turn.on_timers + unseen * seen.on_timers.count() / std::max<int64_t>(seen.all.count(), 1)};
}

// The file begins with the nanoseconds on a core, and those spent waiting for one.
CoreUse::Times CoreUse::read() const {
  std::array<char, 64> text{};
  if (::pread(schedstat_.get(), text.data(), text.size() - 1, 0) < 0) return {};
  char* rest = nullptr;
  const int64_t ran = std::strtoll(text.data(), &rest, 10);
  return {Duration(ran / 1000), Duration(std::strtoll(rest, nullptr, 10) / 1000)};
}

}  // namespace duelcast::net
