#pragma once

#include <boost/asio/ip/tcp.hpp>
#include <optional>

#include "base/time.h"

namespace duelcast::load {

// The process was told to stop.
struct Interrupted : std::runtime_error {
  Interrupted() : std::runtime_error("interrupted") {}
};

// A connection between two machines of a run, which carries whole messages. Every call blocks, and throws if
// the line fails. `idle` is called several times a second while it waits, and may throw too.
class ControlLine {
 public:
  ControlLine(boost::asio::ip::tcp::socket socket, std::function<void()> idle);

  // Each end shows the other that it has the secret. The one that dialled says so.
  void prove(const std::string& secret, bool dialled);
  void send(std::string_view message);
  // The limit is for the message's first byte. After `idle` has thrown, a later call goes on with the
  // message.
  std::string receive(Duration limit, uint32_t most_bytes = UINT32_MAX);
  // Does not wait.
  std::optional<std::string> receive_if_whole();

 private:
  void read(size_t bytes, Duration limit);

  boost::asio::ip::tcp::socket socket_;
  std::function<void()> idle_;
  // The size and the bytes of the message under way, and how much of that has come.
  std::string incoming_;
  size_t have_ = 0;
};

// Waits a moment for it.
bool readable(int descriptor);

}  // namespace duelcast::load
