// Run in the router of a rehearsed fleet that is under load. It drops every packet for a while, and times how
// long after that the viewers are live again.
#include <fmt/format.h>

#include <deque>
#include <fstream>
#include <sstream>
#include <thread>

#include "client/net/network.h"
#include "common/report.h"
#include "load/interfaces.h"
#include "sockets.h"

namespace duelcast::bench {
namespace {

using client::steady_now;

constexpr Duration kLookEvery = 125ms;
// A viewer is live if its socket got the smallest segment's bytes in a segment and a half.
constexpr Duration kLiveWindow = 750ms;
constexpr uint64_t kSmallestSegment = 550;
constexpr double kRecoveredShare = 0.99;
constexpr Duration kStaysFor = 2s;
constexpr Duration kGiveUpAfter = 20s;

// Those that the machines have offered, before any limit.
double packets_sent() {
  double sum = 0;
  std::ifstream table("/proc/net/dev");
  for (std::string line; std::getline(table, line);) {
    std::string name;
    double bytes = 0;
    double packets = 0;
    if (std::istringstream(line) >> name >> bytes >> packets && name.starts_with('m')) sum += packets;
  }
  return sum;
}

class Watch {
 public:
  struct Look {
    Time at;
    double live = 0;
    double packets_per_s = 0;
  };

  explicit Watch(const FleetFile& fleet) : sockets_(fleet) {
    for (const Time began = steady_now(); steady_now() < began + 2 * kLiveWindow;) look();
  }

  Look look() {
    std::this_thread::sleep_for(kLookEvery - steady_now().time_since_epoch() % kLookEvery);
    const Sample& now = samples_.emplace_back(Sample{steady_now(), packets_sent(), sockets_.read()});
    while (samples_.size() > 2 && samples_[1].at < now.at - kLiveWindow + kLookEvery / 2)
      samples_.pop_front();
    const Sample& then = samples_.front();
    Look look{now.at, 0, (now.packets - then.packets) / to_seconds(now.at - then.at)};
    for (const auto& [socket, bytes] : now.received) {
      const auto earlier = then.received.find(socket);
      look.live += bytes >= (earlier == then.received.end() ? 0 : earlier->second) + kSmallestSegment ? 1 : 0;
    }
    return look;
  }

 private:
  struct Sample {
    Time at;
    double packets = 0;
    Received received;
  };

  ClientSockets sockets_;
  std::deque<Sample> samples_;
};

Report measure(const FleetFile& fleet, const std::string& name, Duration blackout, double viewers) {
  Watch watch(fleet);
  const Watch::Look before = watch.look();
  if (before.live < kRecoveredShare * viewers)
    throw std::runtime_error(fmt::format("only {} of {} viewers were live before it", before.live, viewers));
  load::run_nft(
      fmt::format("table ip blackout {{\nset now {{ type inet_proto; flags timeout; elements = {{ tcp "
                  "timeout {}ms }}; }}\n"
                  "chain forward {{ type filter hook forward priority 1; ip protocol @now drop; }}\n}}\n",
                  blackout / 1ms));
  const Time ended = steady_now() + blackout;
  Watch::Look look = before;
  Time back = kNever;
  double most_packets = 0;
  for (Time shown = before.at; look.at < ended + kGiveUpAfter && look.at - kStaysFor < back;) {
    look = watch.look();
    most_packets = std::max(most_packets, look.packets_per_s);
    back = look.at > ended && look.live >= kRecoveredShare * before.live ? std::min(back, look.at) : kNever;
    if (look.at < shown + 1s - kLookEvery / 2) continue;
    shown = look.at;
    fmt::print(stderr, "{:5.1f} s: {:6} live, {:7.0f} packets a second\n", to_seconds(look.at - ended),
               look.live, look.packets_per_s);
  }
  return {{name + "_back_s", look.at - kStaysFor < back ? INFINITY : to_seconds(back - ended)},
          {name + "_live_share", look.live / before.live},
          {name + "_packet_ratio", most_packets / before.packets_per_s}};
}

}  // namespace
}  // namespace duelcast::bench

int main(int count, char** words) {
  using namespace duelcast;
  const std::vector<std::string> arguments(words + 1, words + count);
  return bench::run_main([&] {
    if (arguments.size() != 4) throw std::runtime_error("usage: blackout_bench FLEET CASE SECONDS VIEWERS");
    return bench::measure(FleetFile::load(arguments[0]), arguments[1], from_seconds(std::stod(arguments[2])),
                          std::stod(arguments[3]));
  });
}
