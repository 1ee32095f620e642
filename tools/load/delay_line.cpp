#include "load/delay_line.h"

#include <poll.h>

#include <thread>

#include "client/net/network.h"
#include "load/interfaces.h"

namespace duelcast::load {
namespace {

constexpr int kPacketBytes = 65'535;
constexpr int kPacketsAtOnce = 256;
constexpr Duration kCarryEvery = 1ms;
constexpr int kIdleMs = 100;

}  // namespace

DelayLine::DelayLine() : device_(open_tun(kDevice, kPacketBytes)), buffer_(kPacketBytes, 0) {}

void DelayLine::carry(Duration delay) {
  pollfd input{device_.get(), POLLIN};
  if (held_.empty()) poll(&input, 1, kIdleMs);
  const Time now = client::steady_now();
  int taken = 0;
  for (; taken < kPacketsAtOnce; ++taken) {
    const ssize_t size = read(device_.get(), buffer_.data(), buffer_.size());
    if (size <= 0) break;
    // The kernel's own IPv6 chatter is no packet of the run.
    if (buffer_.front() >> 4 == 4) held_.emplace_back(now + delay, buffer_.substr(0, size));
  }
  for (; !held_.empty() && held_.front().first <= now; held_.pop_front()) {
    const std::string& packet = held_.front().second;
    if (write(device_.get(), packet.data(), packet.size()) > 0) ++carried_;
  }
  if (taken < kPacketsAtOnce) std::this_thread::sleep_for(kCarryEvery);
}

}  // namespace duelcast::load
