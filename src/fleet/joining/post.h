// Calls between machines, over TLS whose key both ends derive from the fleet's secret.
//
//   u32  the size of the rest
//   u8   the newest format of the sender's program
//   u8   the fleet's format as far as the sender knows, or 0
//   u32  the size of the Call or Answer, which follows in DEFLATE. It is 0 if the two formats do not fit
#pragma once

#include "fleet/joining/calls.h"
#include "runtime/net/async_socket.h"

namespace duelcast::joining {

// The same on every machine, and below those of its nodes. The second has plain HTTP.
inline constexpr uint16_t kCourierPort = 6990;
inline constexpr uint16_t kMachinePort = 6991;

struct Release {
  Format newest = kFormat;
  Format fleet = 0;
};

std::string frame_of(Release release, std::string_view body);

// The io_context must not run once it is gone.
class Post {
 public:
  Post(boost::asio::io_context& io, std::string_view secret) : io_(io), tls_(secret_tls(secret)) {}

  // Throws if it cannot.
  void listen(const std::string& address, std::function<Answer(const Call&)> answer);
  // See Surroundings::call. A connection is kept for the next one.
  void call(const std::string& address, const Call& call, Reply<Answer> reply);

  Release release;

 private:
  struct Idle {
    net::StreamPtr stream;
    std::chrono::steady_clock::time_point since;
  };

  boost::asio::awaitable<void> accept();
  boost::asio::awaitable<void> serve(net::StreamPtr stream);
  boost::asio::awaitable<Answer> exchange(std::string address, std::string frame);
  boost::asio::awaitable<net::StreamPtr> connect(std::string address);

  boost::asio::io_context& io_;
  TlsContext tls_;
  boost::asio::ip::tcp::acceptor acceptor_{io_};
  std::function<Answer(const Call&)> answer_;
  // Each unfinished handshake holds a copy, and may outlast this.
  std::shared_ptr<int> greetings_ = std::make_shared<int>();
  // By address.
  std::map<std::string, Idle> idle_;
};

}  // namespace duelcast::joining
