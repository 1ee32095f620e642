#pragma once

#include "base/descriptor.h"
#include "load/usage.h"

namespace duelcast::load {

// Tells what fills a machine's link, from one TCP packet in 32. Throws if the system refuses.
class PacketWatch {
 public:
  PacketWatch(const FleetFile& fleet, const std::string& interface);

  // The packets since the last call, by direction, by the end of their connection that listens, and by what
  // they hold, as in "out relay link ack". A link's packet is filed under the type of its first message,
  // unless it has TLS.
  Reading take();

 private:
  std::string describe(std::string_view packet) const;

  Descriptor socket_;
  bool plain_links_;
  // By IPv4 address and port.
  std::map<std::pair<uint32_t, uint16_t>, std::string> listeners_;
};

}  // namespace duelcast::load
