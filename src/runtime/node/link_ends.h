// What a link needs of a network. Sockets implement it in the server, and a model of TCP in the simulator.
#pragma once

#include <memory>
#include <optional>
#include <string>

#include "base/bytes.h"
#include "base/time.h"

namespace duelcast {

// One session's connection after its handshake.
class LinkEnd {
 public:
  // A probe is a ping that is timed, so its echo goes at once.
  enum class Signal : uint32_t { echo = 0xffff'fffc, probe, pong, ping };

  // Never called after `close`, nor from within `start` or a `push`.
  class Listener {
   public:
    virtual ~Listener() = default;
    // Bytes have arrived. `mid_message` if they belong to a message that began earlier.
    virtual void on_input(size_t bytes, bool mid_message) = 0;
    virtual void on_message(const Bytes& message) = 0;
    virtual void on_signal(Signal signal) = 0;
    virtual void on_broken(const std::string& cause) = 0;
  };

  static constexpr size_t kMaxMessage = size_t{128} << 20U;

  virtual ~LinkEnd() = default;

  virtual void start() = 0;
  virtual void close() = 0;
  // These may wait for a `flush`.
  virtual void push(Bytes message) = 0;
  virtual void push(Signal signal) = 0;
  virtual void flush() = 0;
  // Bytes that have not left this process.
  virtual size_t queued() const = 0;
  // Whether bytes have arrived that this process has not got round to.
  virtual bool has_input() const = 0;
  // Whether a resent packet has got through since the last call.
  virtual bool take_loss() = 0;
  // Those with data, resends included.
  virtual uint32_t sent_packets() const = 0;
  // Those that it has resent, less those that have proved needless.
  virtual uint32_t lost_packets() const = 0;
  // See World::doubtful_resends.
  virtual uint32_t doubtful_resends() const { return 0; }
  // By how much its round trip now exceeds the least, or 0 if the peer has not answered of late.
  virtual Duration queue_delay() const = 0;
  // For how long the network has been out, if it is. TCP must not back off meanwhile.
  virtual void press_resends(std::optional<Duration> /*outage*/) {}
};
using LinkEndPtr = std::shared_ptr<LinkEnd>;

// An attempt to connect. It tells its link of each step, and does nothing more once it is closed.
class Dial {
 public:
  enum class Step : uint8_t { connecting, greeting, proved };

  virtual ~Dial() = default;
  virtual void close() = 0;

  // The link keeps these.
  Step step = Step::connecting;
  Time started;
};
using DialPtr = std::shared_ptr<Dial>;

}  // namespace duelcast
