// All that ICE asks of a server with a public address (RFC 8445's "lite"): to answer checks.
#pragma once

#include <optional>
#include <string>

namespace duelcast::webrtc {

struct IceSecrets {
  std::string name;
  std::string password;
};

struct PeerAddress {
  // 4 or 16 bytes.
  std::string ip;
  uint16_t port = 0;
};

// RFC 7983 tells the protocols apart by their first byte.
inline bool is_stun(std::string_view packet) {
  return !packet.empty() && static_cast<uint8_t>(packet[0]) < 4;
}

// A binding request. A keepalive is none, and its sender may never check her path again.
inline bool is_check(std::string_view packet) { return packet.starts_with(std::string_view("\0\1", 2)); }

// Nothing unless the packet is a binding request that proves these secrets.
std::optional<std::string> answer_check(std::string_view packet, const IceSecrets& secrets,
                                        const PeerAddress& from);

}  // namespace duelcast::webrtc
