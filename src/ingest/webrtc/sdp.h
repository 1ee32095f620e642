// Answers an offer once and for all. A caller offers up to one sound and one picture of her own, and a fixed
// number of tracks to receive, so a change of guest or battle needs no new offer.
#pragma once

#include <vector>

#include "ingest/call/packet.h"
#include "ingest/webrtc/stun.h"

namespace duelcast::webrtc {

using call::Codec;
using call::Kind;

// How the packets of one track are written.
struct TrackFormat {
  // RTP's payload types by codec, for packets and for their resends. 0 where there is none.
  std::array<uint8_t, call::kCodecs> types{};
  std::array<uint8_t, call::kCodecs> resend_types{};
  // The ID of the header extension that numbers all of a connection's packets, or 0.
  uint8_t count_extension = 0;
};

// A feed only sends, and its picture is H.264.
enum class Purpose : uint8_t { call, feed };

// What is ours in an answer.
struct OwnSide {
  IceSecrets ice;
  // SHA-256, as SDP writes it.
  std::string fingerprint;
  std::string address;
  uint16_t port = 0;
  Purpose purpose = Purpose::call;
};

struct Agreement {
  Purpose purpose = Purpose::call;
  std::string answer;
  // Of her certificate, such as "sha-256" and "AB:...".
  std::string hash_name;
  std::string fingerprint;
  bool is_dtls_server = true;
  // Feedback may go without a report before it.
  bool takes_bare_feedback = false;
  // By kind.
  std::array<std::optional<TrackFormat>, 2> sent;
  // A feed may send a second, small picture for the call, as the simulcast layer kCallLayer. These are then
  // the IDs of the header extensions that name a packet's layer, and a resend's.
  uint8_t layer_extension = 0;
  uint8_t resent_layer_extension = 0;
  // By kind and then by slot.
  std::array<std::vector<TrackFormat>, 2> received;

  size_t slots() const { return std::max(received[0].size(), received[1].size()); }
};

inline constexpr std::string_view kCallLayer = "call";

// The source that our reports name, and that of each track which she receives. Its resends have the next.
inline constexpr uint32_t kOwnSource = 0x6475'6500;
inline uint32_t source_of(size_t slot, Kind kind) { return kOwnSource + 4 * (slot + 1) + 2 * kind; }

// Throws Refusal, which says what the offer lacks.
Agreement negotiate(std::string_view offer, const OwnSide& own);

}  // namespace duelcast::webrtc
