#pragma once

#include <mutex>

#include "base/descriptor.h"
#include "base/time.h"
#include "base/wire.h"

namespace duelcast::ingest {

// Carries whole messages over one end of a pair of stream sockets.
class Channel {
 public:
  enum class IfFull : uint8_t { wait, fail };

  explicit Channel(Descriptor socket) : socket_(std::move(socket)) {}

  // From any thread. The channel is of no use once this has given false.
  bool send(const auto& message, IfFull if_full = IfFull::wait) {
    return send_bytes(wire::encode(message), if_full);
  }
  // It never waits, and takes no message while the socket is full. The end of one that it takes may leave
  // only with the next `send`.
  bool offer(const auto& message) { return offer_bytes(wire::encode(message)); }
  // Gives nothing at the end. Throws Refusal for bytes that are no such message.
  template <class Message>
  std::optional<Message> receive() {
    const std::optional<Bytes> bytes = receive_bytes();
    return bytes ? std::optional(wire::decode<Message>(*bytes)) : std::nullopt;
  }
  // A `send` or `receive` that gets no further for so long then fails. A pause of this process starts the
  // time anew.
  void limit_sending(Duration time);
  void limit_receiving(Duration time);
  // From any thread. It ends every wait at both ends.
  void shut();

 private:
  bool send_bytes(const std::string& bytes, IfFull if_full);
  bool offer_bytes(const std::string& bytes);
  std::optional<Bytes> receive_bytes();
  std::optional<Bytes> read(size_t count);

  Descriptor socket_;
  std::mutex sending_;
  std::string unsent_;
};

}  // namespace duelcast::ingest
