#pragma once

#include <boost/asio/io_context.hpp>
#include <boost/asio/ip/tcp.hpp>
#include <boost/asio/read.hpp>
#include <boost/asio/write.hpp>
#include <span>

namespace duelcast::bench {

// A probe's way from one node to the next: both ends of a TCP connection in one thread, so nobody is woken.
class Hop {
 public:
  Hop() {
    Tcp::acceptor acceptor(io_, {boost::asio::ip::address_v4::loopback(), 0});
    from_.connect(acceptor.local_endpoint());
    from_.set_option(Tcp::no_delay(true));
    acceptor.accept(to_);
  }

  // Gives the bytes where they have arrived.
  std::string_view carry(std::string_view bytes, char* into) {
    for (size_t done = 0; done < bytes.size();) {
      const size_t size = write(from_, boost::asio::buffer(bytes.substr(done, kPieceBytes)));
      done += read(to_, boost::asio::buffer(into + done, size));
    }
    return {into, bytes.size()};
  }

 private:
  using Tcp = boost::asio::ip::tcp;
  // It fits the sockets' buffers.
  static constexpr size_t kPieceBytes = 65'000;

  boost::asio::io_context io_;
  Tcp::socket from_{io_};
  Tcp::socket to_{io_};
};

}  // namespace duelcast::bench
