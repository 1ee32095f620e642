#pragma once

#include <functional>
#include <optional>
#include <span>

#include "base/error.h"
#include "base/time.h"

namespace duelcast::ingest {

// One sender's connection, as the bytes of a container format.
class Pipe {
 public:
  virtual ~Pipe() = default;

  // Waits for some bytes, and gives their number, or 0 at the end. `room` holds at least a datagram.
  virtual size_t read(std::span<char> room) = 0;
  // The same. While it waits, the thread that has new bytes may offer them to `shortcut`, which says whether
  // it has taken them. That saves waking the reading thread.
  using Shortcut = std::function<bool(std::string_view bytes, bool follows_loss)>;
  virtual size_t read_past(const Shortcut& /*shortcut*/, std::span<char> room) { return read(room); }
  // On the reading thread: whether the transport has lost bytes among those read since the last call.
  virtual bool take_loss() { return false; }
  // For how long the transport keeps all bytes before it gives them out.
  virtual Duration delay() const { return 0us; }
  // From any thread: when the sender last proved that she is there and that nothing of hers is held up.
  virtual Time answered() const { return kLongAgo; }
  // From any thread: for how long in all it has awaited a sender who may pause at will.
  virtual Duration paused() const { return 0us; }
  // The owner calls it a few times a second, which keeps `answered` up to date.
  virtual void check_on_sender() {}
  // Why it has ended, unless the sender has simply left.
  virtual std::optional<Error> fault() { return std::nullopt; }
  // From any thread. It asks the sender to dial again while she goes on sending here, if the protocol can.
  virtual void ask_to_move() {}
  // From any thread. It ends the reading, and tells the sender why if the protocol can.
  virtual void close(const Error& why) = 0;
};

}  // namespace duelcast::ingest
