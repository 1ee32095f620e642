#include "load/recovery.h"

namespace duelcast::load {
namespace {

constexpr int64_t kBeforeS = 5;
constexpr int64_t kRecoveryS = 10;
constexpr int64_t kSettledS = 5;

}  // namespace

std::vector<Recovery> recoveries_of(const Scenario& scenario, const std::vector<MachineUsage>& machines) {
  const auto packets = [&](int64_t first, int64_t end) {
    double sum = 0;
    for (const MachineUsage& machine : machines) sum += machine.packets_per_s(first, end);
    return sum;
  };
  std::vector<Recovery> recoveries;
  for (const Event& event : scenario.events) {
    if (!event.is_hiccup()) continue;
    Recovery& recovery = recoveries.emplace_back(Recovery{&event});
    const int64_t began = event.at / 1s;
    // Of the setup, only the last second is like the run.
    const double before = packets(std::min(began - 1, std::max<int64_t>(0, began - kBeforeS)), began);
    const Duration ended = event.at + event.outage;
    for (int64_t second = ended / 1s; second < std::min(ended / 1s + kRecoveryS, scenario.duration / 1s);
         ++second) {
      recovery.busiest = std::max(recovery.busiest.value_or(0), packets(second, second + 1) / before);
    }
    const auto next = std::ranges::upper_bound(scenario.events, event.at, {}, &Event::at);
    const int64_t first = std::chrono::ceil<std::chrono::seconds>(ended).count() + kRecoveryS;
    const int64_t end =
        std::min(first + kSettledS, (next == scenario.events.end() ? scenario.duration : next->at) / 1s);
    if (first < end) recovery.settled = packets(first, end) / before;
  }
  return recoveries;
}

}  // namespace duelcast::load
