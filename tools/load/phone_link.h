#pragma once

#include "load/packet_log.h"
#include "load/random.h"
#include "load/scenario.h"

namespace duelcast::load {

// One viewer's link: in each direction a queue, then random loss, then half of the round trip. It does no
// I/O.
class PhoneLink {
 public:
  static constexpr Duration kQueue = 300ms;

  struct Packet {
    // From the viewer.
    bool up = false;
    // With the IP and TCP headers.
    size_t bytes = 0;
    // The viewer's.
    uint16_t port = 0;
    bool syn = false;
    uint32_t sequence = 0;
    size_t payload = 0;
  };

  PhoneLink(const Scenario::Viewers& path, uint64_t seed) : path_(path), random_(seed) {}

  // The speed follows the highest bitrate so far.
  void ask_for(uint32_t bits_per_s) { asked_ = std::max(asked_, bits_per_s); }
  // When the packet arrives, or kNever.
  Time carry(Time now, const Packet& packet);

  // The viewer watches on this connection now. Gives what it has received there.
  PacketLog& use(Time now, uint16_t port);
  // Of the connections that it watches or watched on.
  Duration held_twice(Time from, Time until) const;
  Time last_drop() const { return last_drop_; }

 private:
  struct Direction {
    uint32_t syn_sequence = 0;
    PacketLog log;
  };
  struct Connection {
    Time opened;
    Direction up;
    Direction down;
  };

  Time pass(Time now, Time& busy_until, size_t bytes);
  std::vector<PacketLog::Span> spans() const;
  void log(Time now, const Packet& packet, Time arrives);

  const Scenario::Viewers& path_;
  Random random_;
  // When each queue will be empty.
  Time up_busy_until_;
  Time down_busy_until_;
  Time last_drop_ = Time::min();
  std::map<uint16_t, Connection> connections_;
  // Those of the connections that were in use before.
  std::vector<PacketLog::Span> earlier_spans_;
  uint32_t asked_ = 0;
  uint16_t in_use_ = 0;
};

}  // namespace duelcast::load
