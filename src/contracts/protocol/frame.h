// WebSocket framing of what an edge sends, done by the edge's logic so that a segment is framed only once.
#pragma once

#include "contracts/protocol/messages.h"

namespace duelcast::protocol {

constexpr size_t frame_header_size(size_t payload) { return payload < 126 ? 2 : payload <= 0xffff ? 4 : 10; }

inline void append_frame_header(std::string& out, size_t size) {
  const size_t header = frame_header_size(size);
  out.push_back('\x82');
  out.push_back(static_cast<char>(header == 2 ? size : header == 4 ? 126 : 127));
  for (size_t left = header - 2; left > 0; --left) out.push_back(static_cast<char>(size >> (8 * (left - 1))));
}

// Appends one unmasked binary frame.
inline void append_frame(std::string& out, std::string_view payload) {
  append_frame_header(out, payload.size());
  out.append(payload);
}

inline std::string ping_frame(uint16_t payload) {
  return {'\x89', sizeof payload, static_cast<char>(payload), static_cast<char>(payload >> 8U)};
}

// The payload of a frame that append_frame made.
inline Bytes frame_payload(const Bytes& frame) {
  const auto length = static_cast<uint8_t>(frame.view().at(1));
  return frame.slice(length < 126 ? 2 : length == 126 ? 4 : 10);
}

template <class Message>
std::string framed(const Message& message) {
  std::string out;
  append_frame(out, encode(message));
  return out;
}

}  // namespace duelcast::protocol
