#include "ingest/webrtc/srtp.h"

#include <srtp2/srtp.h>

#include "base/error.h"
#include "ingest/webrtc/octets.h"
#include "ingest/webrtc/rtp.h"

namespace duelcast::webrtc {

// Debian's libsrtp uses NSS, which loads libraries whenever it has no context. So one is kept.
void start_srtp() {
  static const bool is_started = srtp_init() == srtp_err_status_ok;
  static const Srtp kept(Srtp::Way::in, false, std::string(SRTP_AES_ICM_128_KEY_LEN_WSALT, 0));
  invariant(is_started, "libsrtp can start");
}

Srtp::Srtp(Way way, bool is_gcm, std::string key)
    : context_(nullptr, [](srtp_ctx_t_* context) { srtp_dealloc(context); }) {
  constexpr size_t kLatePackets = 1024;
  srtp_policy_t policy{};
  for (srtp_crypto_policy_t* half : {&policy.rtp, &policy.rtcp})
    is_gcm ? srtp_crypto_policy_set_aes_gcm_128_16_auth(half) : srtp_crypto_policy_set_rtp_default(half);
  policy.ssrc.type = way == Way::in ? ssrc_any_inbound : ssrc_any_outbound;
  policy.key = reinterpret_cast<uint8_t*>(key.data());
  policy.window_size = kLatePackets;
  srtp_t context = nullptr;
  if (srtp_create(&context, &policy) != srtp_err_status_ok)
    throw Refusal(Code::unavailable, "SRTP cannot start");
  context_.reset(context);
}

bool Srtp::seal(std::string& packet) {
  int size = static_cast<int>(packet.size());
  // SRTCP adds its index too.
  packet.resize(size + SRTP_MAX_TRAILER_LEN + 4);
  const auto status =
      (is_rtcp(packet) ? srtp_protect_rtcp : srtp_protect)(context_.get(), packet.data(), &size);
  packet.resize(size);
  return status == srtp_err_status_ok;
}

bool Srtp::open(std::string& packet) {
  constexpr size_t kMostSources = 64;
  const bool is_control = is_rtcp(packet);
  const uint32_t source = number_at(packet, is_control ? 4 : 8, 4);
  if (sources_.size() == kMostSources && !sources_.contains(source)) return false;
  int size = static_cast<int>(packet.size());
  if ((is_control ? srtp_unprotect_rtcp : srtp_unprotect)(context_.get(), packet.data(), &size) !=
      srtp_err_status_ok)
    return false;
  sources_.insert(source);
  packet.resize(size);
  return true;
}

}  // namespace duelcast::webrtc
