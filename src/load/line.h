#pragma once

#include <boost/asio/ip/tcp.hpp>

#include "base/time.h"

namespace duelcast::load {

// A connection between two machines of a run, which carries whole messages. Every call blocks, and throws if
// the line fails. `idle` is called several times a second while it waits, and may throw too.
class ControlLine {
 public:
  ControlLine(boost::asio::ip::tcp::socket socket, std::function<void()> idle);

  // Each end shows the other that it has the secret. The one that dialled says so.
  void prove(const std::string& secret, bool dialled);
  void send(std::string_view message);
  std::string receive(Duration limit, uint32_t most_bytes = UINT32_MAX);

 private:
  std::string read(size_t bytes, std::chrono::steady_clock::time_point deadline);

  boost::asio::ip::tcp::socket socket_;
  std::function<void()> idle_;
};

// Waits a moment for it.
bool readable(int descriptor);

}  // namespace duelcast::load
