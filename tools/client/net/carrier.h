// Lets another process hold a client's socket.
#pragma once

#include <memory>
#include <optional>
#include <span>

#include "client/client.h"

namespace duelcast::client {

// The client's end of such a connection. Destroying it closes the socket.
class Passage {
 public:
  virtual ~Passage() = default;

  // Gives 0 if nothing has come, and nothing once the connection is gone.
  virtual std::optional<size_t> read(std::span<char> into) = 0;
  virtual void write(std::string_view bytes) = 0;
};

class Carrier {
 public:
  // There is something to read, which may have `waited` that long in the socket.
  using Ready = std::function<void(Duration waited)>;

  virtual ~Carrier() = default;

  // Null if the client must connect to that edge itself.
  virtual std::unique_ptr<Passage> open(EdgeNumber edge, Ready ready) = 0;
  // Passes on what has come and what was written.
  virtual void exchange() = 0;
};

}  // namespace duelcast::client
