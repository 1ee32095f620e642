#pragma once

#include "ingest/media/allowance.h"
#include "ingest/webrtc/downlink.h"
#include "ingest/webrtc/dtls.h"
#include "ingest/webrtc/messages.h"
#include "ingest/webrtc/recorder.h"
#include "ingest/webrtc/uplink.h"

namespace duelcast::webrtc {

// Our end of one WebRTC connection, without its sockets. Its functions throw Refusal when it is over.
class Peer {
 public:
  // One of the ways by which she reaches us.
  class Path {
   public:
    virtual ~Path() = default;
    virtual void send(std::string_view packet) = 0;

    PeerAddress peer;
    // When a packet on it last proved to be hers.
    std::optional<Time> proved;
  };

  Peer(const DtlsIdentity& identity, const Begin& begin, std::function<void(const Report&)> report, Time now);
  Peer(const Peer&) = delete;
  Peer& operator=(const Peer&) = delete;

  void take(const std::shared_ptr<Path>& path, std::string packet, Time now);
  void obey(const Play& play, Time now);
  void obey(const call::Wish& wish, Time now);
  // Call it about ten times a second.
  void look_after(Time now);
  void hang_up() { dtls_.hang_up(); }

 private:
  void take_check(const std::shared_ptr<Path>& path, std::string_view packet, Time now);
  void take_handshake(std::string_view packet);
  void take_media(std::string_view packet, Time now);
  void pass_on(Uplink::Layer layer, const call::Packet& packet);
  void send(std::string_view packet) const;
  void seal_and_send(std::string packet);

  std::function<void(const Report&)> report_;
  const OwnSide own_;
  const Agreement agreement_;
  Dtls dtls_;
  Uplink uplink_;
  Downlink downlink_;
  // Only for a feed.
  std::optional<Recorder> recorder_;
  // We answer where her media comes from, as Firefox may begin on TCP and then move to UDP.
  std::weak_ptr<Path> path_;
  // When she last proved to be there. While her packet is handled, that is now.
  Time heard_;
  ingest::Allowance allowance_{ingest::kMostCarriedPerS};
};

}  // namespace duelcast::webrtc
