#pragma once

#include <cstdint>
#include <memory>
#include <optional>
#include <span>
#include <string_view>

namespace duelcast {

enum class Opcode : uint8_t { continuation = 0, text = 1, binary = 2, close = 8, ping = 9, pong = 10 };

// Turns the bytes of a WebSocket (RFC 6455, no extensions) into messages. A message that arrives in one piece
// is not copied, and the reader holds memory only while one is incomplete.
class FrameReader {
 public:
  // A client masks its frames, and a server does not.
  enum class From : uint8_t { client, server };
  struct Message {
    // Never `continuation`: fragments are joined.
    Opcode opcode;
    // Valid until the next call, and while the input is.
    std::string_view payload;
  };

  explicit FrameReader(From from);
  FrameReader(FrameReader&&) noexcept;
  FrameReader& operator=(FrameReader&&) noexcept;
  ~FrameReader();

  // Takes bytes off the front of `input`, unmasking them in place. Call it until it gives nothing, and then
  // all of the input is used. Throws Refusal (malformed or too_large), after which the connection must close.
  std::optional<Message> next(std::span<char>& input, size_t max_message_bytes);

 private:
  struct Header;
  struct Partial;

  Header parse(std::string_view bytes, size_t max_message_bytes) const;
  std::optional<Message> continue_frame(std::span<char>& input, size_t max_message_bytes);

  std::unique_ptr<Partial> partial_;
  From from_;
};

}  // namespace duelcast
