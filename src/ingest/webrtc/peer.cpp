#include "ingest/webrtc/peer.h"

#include <absl/strings/escaping.h>

#include "base/crypto.h"
#include "ingest/webrtc/octets.h"

namespace duelcast::webrtc {
namespace {

// A caller who is there checks her path every few seconds, even if she has nothing to send (RFC 7675).
constexpr Duration kLongestSilence = 15s;
constexpr Duration kLately = 100ms;
constexpr size_t kLeastCost = 1000;

}  // namespace

Peer::Peer(const DtlsIdentity& identity, const Begin& begin, std::function<void(const Report&)> report,
           Time now)
    : report_(std::move(report)),
      own_{{begin.ice_name, absl::BytesToHexString(random_bytes(16))},
           identity.fingerprint(),
           begin.address,
           begin.port,
           begin.purpose},
      agreement_(negotiate(begin.offer, own_)),
      dtls_(identity, agreement_, std::bind_front(&Peer::send, this)),
      uplink_(agreement_,
              {std::bind_front(&Peer::seal_and_send, this), std::bind_front(&Peer::pass_on, this)}),
      downlink_(agreement_, {std::bind_front(&Peer::seal_and_send, this),
                             [this](uint8_t slot, const call::Wish& wish) {
                               report_(SlotWish{slot, wish});
                             }}),
      heard_(now) {
  if (own_.purpose == Purpose::feed) {
    const auto write = [this](std::string_view bytes, bool follows_loss) {
      report_(StreamBytes{Bytes::copy(bytes), follows_loss});
    };
    recorder_.emplace(agreement_.sent[call::kSound].has_value(), write);
  }
  const bool sends = agreement_.sent[call::kSound] || agreement_.sent[call::kPicture];
  report_(call::Line::Terms{agreement_.answer, static_cast<uint8_t>(agreement_.slots()), sends});
}

void Peer::take(const std::shared_ptr<Path>& path, std::string packet, Time now) {
  const uint32_t first = number_at(packet, 0, 1);
  if (is_stun(packet)) return take_check(path, packet, now);
  if (!path->proved) return;
  if (first >= 20 && first < 64) {
    if (dtls_.ciphers() == nullptr) path_ = path;
    return take_handshake(packet);
  }
  if (first >> 6U != 2 || dtls_.ciphers() == nullptr || !dtls_.ciphers()->in.open(packet)) return;
  path_ = path;
  path->proved = heard_ = now;
  // Each packet costs the node a turn, however small it is.
  allowance_.spend(std::max<size_t>(packet.size(), kLeastCost), now);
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
  const auto take = [&]<class Message>(Message& message) {
    if constexpr (std::is_same_v<Message, rtcp::SenderReport>) {
      const std::optional<Uplink::Layer> layer = uplink_.take(message, now);
      if (recorder_ && layer && layer != Uplink::kSmall) recorder_->take(static_cast<Kind>(*layer), message);
    } else {
      downlink_.take(message, now);
    }
  };
  for (rtcp::Message& message : rtcp::read(packet)) std::visit(take, message);
}

// A feed's own picture is too large for the call.
void Peer::pass_on(Uplink::Layer layer, const call::Packet& packet) {
  if (!recorder_ || layer != Uplink::kCamera) report_(packet);
  if (recorder_ && layer != Uplink::kSmall) recorder_->take(packet, heard_);
}

void Peer::obey(const Play& play, Time now) { downlink_.play(play.slot, play.run, play.packet, now); }

void Peer::obey(const call::Wish& wish, Time now) {
  if (wish.keyframe) uplink_.ask_for_keyframe(recorder_ ? Uplink::kSmall : Uplink::kCamera);
  uplink_.note_listeners_loss(wish.loss, now);
}

void Peer::look_after(Time now) {
  const bool is_connected = dtls_.ciphers() != nullptr;
  if (now > heard_ + kLongestSilence) {
    throw Refusal(Code::timeout, is_connected ? "the caller has fallen silent"
                                              : "the caller has not reached the ingest node's call_port");
  }
  if (!is_connected) return dtls_.look_after();
  uplink_.report(now);
  downlink_.look_after(now);
  if (!recorder_) return;
  recorder_->look_after(now);
  if (recorder_->take_wish_for_keyframe(now)) uplink_.ask_for_keyframe(Uplink::kCamera);
  if (now < heard_ + kLately && !recorder_->waits()) report_(StreamBytes{});
}

void Peer::send(std::string_view packet) const {
  if (const std::shared_ptr<Path> path = path_.lock()) path->send(packet);
}

void Peer::seal_and_send(std::string packet) {
  if (dtls_.ciphers() != nullptr && dtls_.ciphers()->out.seal(packet)) send(packet);
}

}  // namespace duelcast::webrtc
