#pragma once

#include <boost/container/static_vector.hpp>
#include <boost/lockfree/spsc_queue.hpp>
#include <map>
#include <span>
#include <thread>
#include <vector>

#include "base/descriptor.h"
#include "base/time.h"

namespace duelcast::bench {

// Stands in for a server's network card, which takes whole bursts, and for each viewer's path: 40 ms and
// 20 Mbit/s, to a phone that acknowledges every second packet. A thread polls on a core of its own, so the
// server pays for no wake-up and for none of the phones' TCP. It needs a PrivateNetwork.
class PhonePath {
 public:
  // Sockets that connect from 127.128.0.1 take the path.
  static constexpr uint32_t kSource = 0x7f80'0001;

  PhonePath();

  // Hands the server's machine what has arrived, as its card's interrupt does.
  void interrupt();
  uint64_t bursts_out() const { return bursts_out_; }
  uint64_t packets_in() const { return packets_in_; }

 private:
  // With its offload header. Longer ones come only with a handshake.
  using ShortPacket = boost::container::static_vector<char, 240>;

  void carry(const std::stop_token& stop);
  void to_phone(std::span<char> burst, Time now);
  void put(std::span<const char> packet) const;

  Descriptor device_;
  // By the phone's port: when its link has carried all that it was sent.
  std::vector<Time> free_at_ = std::vector<Time>(1U << 16U);
  std::multimap<Time, std::string> under_way_;
  boost::lockfree::spsc_queue<ShortPacket> arrived_{1U << 16U};
  std::atomic<uint64_t> bursts_out_ = 0;
  std::atomic<uint64_t> packets_in_ = 0;
  std::jthread thread_;
};

}  // namespace duelcast::bench
