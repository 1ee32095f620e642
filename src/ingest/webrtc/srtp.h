#pragma once

#include <memory>
#include <set>
#include <string>

struct srtp_ctx_t_;

namespace duelcast::webrtc {

// Loads all that libsrtp needs, which it cannot do in the sandbox.
void start_srtp();

// One direction of a connection's SRTP and SRTCP.
class Srtp {
 public:
  enum class Way : uint8_t { in, out };

  // `key` ends in the salt. Throws Refusal.
  Srtp(Way way, bool is_gcm, std::string key);

  // These work in place. False means that the packet is to be dropped: it is forged, damaged or a repeat.
  bool seal(std::string& packet);
  bool open(std::string& packet);

 private:
  std::unique_ptr<srtp_ctx_t_, void (*)(srtp_ctx_t_*)> context_;
  // libsrtp keeps a cipher for each.
  std::set<uint32_t> sources_;
};

}  // namespace duelcast::webrtc
