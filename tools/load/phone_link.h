#pragma once

#include "load/packet_log.h"
#include "load/random.h"
#include "load/scenario.h"

namespace duelcast::load {

// One viewer's link: in each direction a policer, a queue, losses, and then half of the round trip with its
// jitter. It does no I/O.
class PhoneLink {
 public:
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
  // Its speed until then.
  void dip(Time until, double bytes_per_s) {
    dip_until_ = until;
    dip_bytes_per_s_ = bytes_per_s;
  }
  // No packet that is sent from now on arrives before then.
  void hold(Time until) { held_until_ = std::max(held_until_, until); }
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
  struct Way {
    // When its policer's bucket will be full, and its queue empty.
    Time full_at;
    Time busy_until;
    Time last_arrival;
  };

  Time pass(Time now, Way& way, size_t bytes);
  bool loses(Time now);
  std::vector<PacketLog::Span> spans() const;
  void log(Time now, const Packet& packet, Time arrives);

  const Scenario::Viewers& path_;
  Random random_;
  Way up_;
  Way down_;
  // The burst of losses that goes on or comes next, both ways.
  std::optional<PacketLog::Span> burst_;
  Time held_until_;
  Time dip_until_;
  double dip_bytes_per_s_ = 0;
  Time last_drop_ = Time::min();
  std::map<uint16_t, Connection> connections_;
  // Those of the connections that were in use before.
  std::vector<PacketLog::Span> earlier_spans_;
  uint32_t asked_ = 0;
  uint16_t in_use_ = 0;
};

}  // namespace duelcast::load
