#pragma once

#include <boost/asio/io_context.hpp>
#include <boost/asio/ip/tcp.hpp>

#include "ingest/media/pipe.h"
#include "runtime/net/tls.h"

namespace duelcast::ingest {

// One TCP port for many senders of RTMP, or of RTMPS if it has a certificate. It runs on `io`'s thread.
class RtmpPort {
 public:
  // Gets each sender's stream key, and its FLV. It may throw Refusal, whose message the sender is told.
  using Take = std::function<void(std::string_view key, std::shared_ptr<Pipe> pipe)>;

  // Throws if it cannot listen.
  RtmpPort(boost::asio::io_context& io, const boost::asio::ip::tcp::endpoint& endpoint, TlsContext tls,
           Take take);
  ~RtmpPort();

  uint16_t port() const;
  // For later connections.
  void set_tls(TlsContext tls);

 private:
  class Door;
  std::shared_ptr<Door> door_;
};

}  // namespace duelcast::ingest
