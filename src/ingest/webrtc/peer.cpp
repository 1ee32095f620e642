#include "ingest/webrtc/peer.h"

#include <absl/strings/escaping.h>

#include "base/crypto.h"
#include "ingest/webrtc/octets.h"

namespace duelcast::webrtc {
namespace {

// A caller who is there checks her path every few seconds, even if she has nothing to send (RFC 7675).
constexpr Duration kLongestSilence = 15s;

}  // namespace

Peer::Peer(const DtlsIdentity& identity, const Begin& begin, std::function<void(const Report&)> report,
           Time now)
    : report_(std::move(report)),
      own_{{begin.ice_name, absl::BytesToHexString(random_bytes(16))},
           identity.fingerprint(),
           begin.address,
           begin.port,
           call::kPictureBitsPerS},
      agreement_(negotiate(begin.offer, own_)),
      dtls_(identity, agreement_, std::bind_front(&Peer::send, this)),
      uplink_(agreement_, {std::bind_front(&Peer::seal_and_send, this), report_}),
      downlink_(agreement_, {std::bind_front(&Peer::seal_and_send, this),
                             [this](uint8_t slot, const call::Wish& wish) {
                               report_(SlotWish{slot, wish});
                             }}),
      heard_(now) {
  const bool sends = agreement_.sent[call::kSound] || agreement_.sent[call::kPicture];
  report_(call::Line::Terms{agreement_.answer, static_cast<uint8_t>(agreement_.slots()), sends});
}

// RFC 7983 tells the protocols apart by their first byte.
void Peer::take(const std::shared_ptr<Path>& path, std::string packet, Time now) {
  const uint32_t first = number_at(packet, 0, 1);
  if (first < 4) return take_check(path, packet, now);
  if (!path->proved) return;
  if (first >= 20 && first < 64) {
    if (dtls_.ciphers() == nullptr) path_ = path;
    return take_handshake(packet);
  }
  if (first >> 6U != 2 || dtls_.ciphers() == nullptr || !dtls_.ciphers()->in.open(packet)) return;
  path_ = path;
  path->proved = heard_ = now;
  take_media(packet, now);
}

void Peer::take_check(const std::shared_ptr<Path>& path, std::string_view packet, Time now) {
  const std::optional<std::string> answer = answer_check(packet, own_.ice, path->peer);
  if (!answer) return;
  path->send(*answer);
  path->proved = now;
  // Checks alone must not keep a connection that never shakes hands.
  if (dtls_.ciphers() != nullptr) heard_ = now;
  if (!path_.expired()) return;
  path_ = path;
  take_handshake({});
}

void Peer::take_handshake(std::string_view packet) {
  const bool was_connected = dtls_.ciphers() != nullptr;
  dtls_.take(packet);
  if (!was_connected && dtls_.ciphers() != nullptr) report_(Connected{});
}

void Peer::take_media(std::string_view packet, Time now) {
  if (!is_rtcp(packet)) return uplink_.take(packet, now);
  const auto take = [&]<class Message>(const Message& message) {
    if constexpr (std::is_same_v<Message, rtcp::SenderReport>) {
      uplink_.take(message, now);
    } else {
      downlink_.take(message, now);
    }
  };
  for (const rtcp::Message& message : rtcp::read(packet)) std::visit(take, message);
}

void Peer::obey(const Play& play, Time now) { downlink_.play(play.slot, play.run, play.packet, now); }

void Peer::obey(const call::Wish& wish, Time now) { uplink_.heed(wish, now); }

void Peer::look_after(Time now) {
  const bool is_connected = dtls_.ciphers() != nullptr;
  if (now > heard_ + kLongestSilence) {
    throw Refusal(Code::timeout, is_connected ? "the caller has fallen silent"
                                              : "the caller has not reached the ingest node's call_port");
  }
  if (!is_connected) return dtls_.look_after();
  uplink_.report(now);
  downlink_.look_after(now);
}

void Peer::send(std::string_view packet) const {
  if (const std::shared_ptr<Path> path = path_.lock()) path->send(packet);
}

void Peer::seal_and_send(std::string packet) {
  if (dtls_.ciphers() != nullptr && dtls_.ciphers()->out.seal(packet)) send(packet);
}

}  // namespace duelcast::webrtc
