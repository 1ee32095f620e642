// What a node and a caller's child say to each other. Both run the same program, so none of it is a format.
// Each message on their socket holds any number of Orders or Reports. The node drops one that finds it full.
#pragma once

#include <variant>

#include "base/time.h"
#include "ingest/call/line.h"
#include "ingest/webrtc/sdp.h"

namespace duelcast::webrtc {

// The program's command that runs the child.
inline constexpr const char* kCommand = "webrtc";
inline constexpr int kNodeSocket = 0;
// Of one message.
inline constexpr size_t kMostOrderBytes = 96 << 10;
inline constexpr size_t kMostReportBytes = 32 << 10;

// The node says something so often.
inline constexpr Duration kBeat = 100ms;
// The node ends a child that has been silent for so long.
inline constexpr Duration kPatience = 5s;

// The first order.
struct Begin {
  std::string offer;
  // Each of her checks has it, so the node can tell whose they are.
  std::string ice_name;
  std::string address;
  uint16_t port = 0;
  Purpose purpose = Purpose::call;
};
// It comes with a socket that is connected to that address, and with what the node has read from there.
struct NewPath {
  bool is_tcp = false;
  PeerAddress peer;
  std::string first_bytes;
};
struct Play {
  uint8_t slot = 0;
  uint32_t run = 0;
  call::Packet packet;
};
struct Beat {};
using Order = std::variant<Begin, NewPath, Play, call::Wish, Beat>;

struct Connected {};
struct SlotWish {
  uint8_t slot = 0;
  call::Wish wish;
};
// See call::Line::Listener::on_stream.
struct StreamBytes {
  Bytes bytes;
  bool follows_loss = false;
};
// An Error is the last.
using Report = std::variant<call::Line::Terms, Connected, call::Packet, SlotWish, StreamBytes, Beat, Error>;

}  // namespace duelcast::webrtc
