#include "phone_path.h"

#include <boost/endian/buffers.hpp>
#include <cstring>

#include "client/net/network.h"
#include "common/whole_core.h"
#include "load/private_network.h"

namespace duelcast::bench {
namespace {

using Big16 = boost::endian::big_uint16_buf_t;
using Big32 = boost::endian::big_uint32_buf_t;

constexpr Duration kRoundTrip = 40ms;
constexpr size_t kBitsPerUs = 20;
constexpr int kPacketBytes = 1500;
constexpr size_t kPairBytes = 2 * 1448UL;

// The device's offload header, IPv4's header, and the start of TCP's.
struct Headers {
  size_t size() const { return offsetof(Headers, from_port) + tcp_words / 16 * 4UL; }

  void set_size(size_t packet_bytes) {
    length = static_cast<uint16_t>(packet_bytes - sizeof offload);
    checksum = 0;
    uint64_t sum = uint64_t{from.value()} + to.value();
    for (const Big16& word : {version, length, id, fragment, protocol}) sum += word.value();
    checksum = static_cast<uint16_t>(~(1 + (sum - 1) % 0xffff));
  }

  std::array<char, 10> offload;
  Big16 version, length, id, fragment, protocol, checksum;
  Big32 from, to;
  Big16 from_port, to_port;
  Big32 sequence, acknowledged;
  uint8_t tcp_words;
};

}  // namespace

PhonePath::PhonePath()
    : device_(load::PrivateNetwork::divert("127.128.0.0/16", 0, kPacketBytes, true)),
      thread_([this](const std::stop_token& stop) { carry(stop); }) {}

void PhonePath::interrupt() {
  packets_in_ += arrived_.consume_all([this](const ShortPacket& packet) {
    put({packet.data(), packet.size()});
  });
}

// Packets to a phone wait for its link, and those from it for the whole round trip.
void PhonePath::carry(const std::stop_token& stop) {
  pin(0, Core::path);
  std::vector<char> buffer(1U << 17U);
  const auto& headers = *reinterpret_cast<const Headers*>(buffer.data());
  while (!stop.stop_requested()) {
    const Time now = client::steady_now();
    if (const ssize_t size = read(device_.get(), buffer.data(), buffer.size()); size > 0) {
      if (headers.to.value() == kSource) {
        to_phone(std::span(buffer).first(size), now);
      } else {
        under_way_.emplace(now + kRoundTrip, std::string(buffer.data(), size));
      }
    }
    for (; !under_way_.empty() && under_way_.begin()->first <= now; under_way_.erase(under_way_.begin())) {
      const std::string& packet = under_way_.begin()->second;
      const bool for_phone = reinterpret_cast<const Headers*>(packet.data())->to.value() == kSource;
      if (for_phone || packet.size() > ShortPacket::static_capacity) {
        put(packet);
      } else {
        arrived_.push(ShortPacket(packet.begin(), packet.end()));
      }
    }
  }
}

void PhonePath::to_phone(std::span<char> burst, Time now) {
  ++bursts_out_;
  auto& headers = *reinterpret_cast<Headers*>(burst.data());
  Time& free_at = free_at_[headers.to_port.value()];
  std::span<const char> rest = burst.subspan(headers.size());
  do {
    const size_t part = std::min(rest.size(), kPairBytes);
    headers.set_size(headers.size() + part);
    free_at = std::max(free_at, now) + Duration(8 * size_t{headers.length.value()} / kBitsPerUs);
    under_way_.emplace(free_at, std::string(burst.data(), headers.size()).append(rest.data(), part));
    headers.sequence = static_cast<uint32_t>(headers.sequence.value() + part);
    rest = rest.subspan(part);
  } while (!rest.empty());
}

void PhonePath::put(std::span<const char> packet) const {
  std::ignore = write(device_.get(), packet.data(), packet.size());
}

}  // namespace duelcast::bench
