#pragma once

#include <boost/asio/ip/tcp.hpp>
#include <optional>

#include "base/descriptor.h"
#include "runtime/http/lobby.h"
#include "runtime/http/poller.h"

namespace duelcast::front {

// Accepts clients. With TLS it takes turns with the handshakes, so a rush waits in the kernel, where it costs
// this process nothing.
class Listener final : public Pollable, private Lobby::Guest {
 public:
  // Fills in the port if it is 0. Throws std::runtime_error, with the cause, if it cannot listen.
  Listener(Poller& poller, Lobby& lobby, boost::asio::io_context& io,
           boost::asio::ip::tcp::endpoint& endpoint, bool tls, std::function<void(Descriptor)> accepted);

  // See HttpServer::ration.
  void ration(std::optional<size_t> clients);

 private:
  void on_ready(uint32_t events) override;
  void on_deadline() override;
  void take_turn(bool late) override;
  void accept(size_t most);
  void rest();

  Poller& poller_;
  bool tls_;
  bool rationed_ = false;
  Descriptor socket_;
  std::function<void(Descriptor)> accepted_;
};

}  // namespace duelcast::front
