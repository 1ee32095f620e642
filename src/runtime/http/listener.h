#pragma once

#include <boost/asio/ip/tcp.hpp>
#include <optional>

#include "base/descriptor.h"
#include "runtime/http/lobby.h"
#include "runtime/http/poller.h"
#include "runtime/http/syn_gate.h"

namespace duelcast::http {

// Accepts clients. It takes turns with the handshakes and requests, so a rush waits in the kernel, where it
// costs this process nothing. The lobby's trusted addresses have a queue of their own, which waits for no
// turn and passes no gate.
class Listener final : public Pollable, private Lobby::Guest {
 public:
  // The kernel drops a client that takes no bytes for this long.
  static constexpr Duration kLongestStall = 120s;

  using Accepted = std::function<void(Descriptor, const TrustedAddresses::Address& from)>;

  // Fills in the port if it is 0. Throws std::runtime_error, with the cause, if it cannot listen.
  Listener(Poller& poller, Lobby& lobby, boost::asio::io_context& io,
           boost::asio::ip::tcp::endpoint& endpoint, bool tls, Accepted accepted);

  // See HttpServer::ration.
  void ration(std::optional<size_t> clients);
  // SYNs, as of the last ration.
  uint64_t ignored() const { return ignored_; }
  // Whether the kernel bounds the back-off of its clients' sockets by itself.
  bool resends_often() const { return resends_often_; }
  // Takes those who wait. The kernel refuses later ones, who then try another edge at once.
  void close();

 private:
  class TrustedQueue;

  void on_ready(uint32_t events) override;
  void on_deadline() override;
  void take_turn(bool late) override;
  void accept(Pollable& queue, int socket);
  void watch(Pollable& queue, int socket);
  void rest(Pollable& queue, int socket);
  void steer() const;

  Poller& poller_;
  bool tls_;
  bool resends_often_ = false;
  boost::asio::ip::tcp::endpoint endpoint_;
  Descriptor socket_;
  // Null if the port cannot be shared. The poller owns it.
  TrustedQueue* trusted_ = nullptr;
  bool closed_ = false;
  std::optional<SynGate> gate_;
  uint64_t ignored_ = 0;
  Accepted accepted_;
};

}  // namespace duelcast::http
