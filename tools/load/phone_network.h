#pragma once

#include <mutex>
#include <thread>

#include "base/descriptor.h"
#include "client/net/web_socket.h"
#include "load/phone_link.h"
#include "load/proxy.h"

namespace duelcast::load {

// The links of one part's viewers. Each viewer connects from an address of its own, whose packets pass
// through a tun device both ways. Threads of their own carry them, so that a busy part does not disturb the
// links.
class PhoneNetwork {
 public:
  static constexpr int kPacketBytes = 1400;

  // Only inside a PrivateNetwork. Throws if the system refuses.
  PhoneNetwork(const Scenario::Viewers& path, uint32_t part, Region regions = 1);

  // Packets that were passed on more than 50 ms after their time.
  uint64_t late_packets() const { return late_packets_; }

 private:
  friend class Phone;

  struct Slot {
    // Kept after its viewer has left, for the connection's last packets.
    std::unique_ptr<PhoneLink> link;
    bool taken = false;
    bool proxied = false;
  };

  size_t take_slot(uint64_t seed);
  void take_packet(std::string_view bytes);
  // Swaps the edge's port in a packet for the proxy's, or back, so that the viewer knows of no proxy.
  void reroute(std::string& bytes, bool up);
  // Handing a packet on runs its receiver's TCP. Packets that waited for that would enter their links in a
  // burst.
  void take_packets(const std::stop_token& stop);
  void hand_on_packets(const std::stop_token& stop);

  const Scenario::Viewers& path_;
  // In the first region.
  uint32_t first_address_;
  Descriptor device_;
  // Guards the slots, their links and the packets on the way.
  std::mutex mutex_;
  std::vector<Slot> slots_;
  size_t next_slot_ = 0;
  std::multimap<Time, std::string> on_the_way_;
  std::atomic<uint64_t> late_packets_ = 0;
  Proxy proxy_;
  std::jthread taker_;
  std::jthread hander_;
};

// One viewer's place in that network, which it keeps across its connections.
class Phone final : public check::Path {
 public:
  // The socket's later connections take the link.
  Phone(PhoneNetwork& network, client::WebSocket& socket, uint64_t seed, Region region = 0);
  Phone(const Phone&) = delete;
  Phone& operator=(const Phone&) = delete;
  ~Phone() override;

  Region region() const { return region_; }
  // Puts a second socket on the same link.
  void share_with(client::WebSocket& socket) const;
  // As in PhoneLink.
  void ask_for(uint32_t bits_per_s);
  void dip(Time until, double bytes_per_s);
  void hold(Time until);
  // Call it after the checks have seen a message.
  void forget_message();

  std::vector<check::Piece> pieces(size_t bytes) const override;
  Duration held_twice(Time from, Time until) const override;
  Time last_drop() const override;

 private:
  uint32_t address() const;
  PhoneLink& link() const { return *network_.slots_[slot_].link; }
  PacketLog& received() const { return link().use(client::steady_now(), socket_.local_port()); }
  // As the link counts, where the SYN comes first.
  uint64_t message_end() const { return socket_.message_end() + 1; }

  PhoneNetwork& network_;
  const client::WebSocket& socket_;
  size_t slot_;
  Region region_;
};

}  // namespace duelcast::load
