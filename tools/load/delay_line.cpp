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
constexpr Duration kLate = 50ms;
constexpr int kIdleMs = 100;

}  // namespace

DelayLine::DelayLine() : DelayLine(open_tun(kDevice, kPacketBytes)) {}

// A device may put a header before the largest packet.
DelayLine::DelayLine(Descriptor device) : device_(std::move(device)), buffer_(2UL * kPacketBytes, 0) {}

void DelayLine::carry(Duration delay) {
  pollfd input{device_.get(), POLLIN};
  if (held_.empty()) poll(&input, 1, kIdleMs);
  const Time now = client::steady_now();
  int taken = 0;
  for (; taken < kPacketsAtOnce; ++taken) {
    const ssize_t size = read(device_.get(), buffer_.data(), buffer_.size());
    if (size <= 0) break;
    if (const std::string_view packet(buffer_.data(), size); passes(packet))
      held_.emplace_back(now + delay, packet);
  }
  for (; !held_.empty() && held_.front().first <= now; held_.pop_front()) {
    const std::string& packet = held_.front().second;
    if (write(device_.get(), packet.data(), packet.size()) > 0) ++carried_;
    if (now - held_.front().first > kLate) ++late_;
  }
  if (taken < kPacketsAtOnce) std::this_thread::sleep_for(kCarryEvery);
}

}  // namespace duelcast::load
