#include "contracts/protocol/battle_json.h"
#include "fleet/admin_client.h"
#include "load/part.h"

namespace duelcast::load {

// The quickest of several answers was made closest to the middle of its call.
Duration measure_clock_offset(const FleetFile& fleet) {
  constexpr int kCalls = 10;
  const std::string& name = fleet.nodes.front().member.name;
  std::map<Duration, Duration> by_round_trip;
  for (int call = 0; call < kCalls; ++call) {
    const Time asked = client::steady_now();
    const auto answer = ask_nodes(fleet, {name}, "/status", 10s).front();
    if (!answer) throw std::runtime_error("cannot read the clock of " + name + ": " + answer.error().message);
    const Duration round_trip = client::steady_now() - asked;
    const auto ahead_ms = parse_json(answer->body).at("wall_ms").to_number<int64_t>() -
                          static_cast<int64_t>(client::wall_now());
    by_round_trip[round_trip] = 1ms * ahead_ms + round_trip / 2;
  }
  return by_round_trip.begin()->second;
}

}  // namespace duelcast::load
