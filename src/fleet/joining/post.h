// Calls between machines, over TLS whose key both ends derive from the fleet's secret.
//
//   u32  the size of the rest
//   u8   the newest format of the sender's program
//   u8   the fleet's format as far as the sender knows, or 0
//   u32  the size of the Call or Answer, which follows in DEFLATE. It is 0 if the two formats do not fit
//
// The message has the fleet's format, or the oldest of the sender's program if it does not know that.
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

inline Format format_of(Release release) {
  return release.fleet != 0 ? release.fleet : std::max<Format>(11, release.newest - 1);
}

std::string frame_of(Release release, std::string_view body);

// The io_context must not run once it is gone.
class Post {
 public:
  Post(boost::asio::io_context& io, std::string_view secret) : io_(io), tls_(secret_tls(secret)) {}

  // Throws if it cannot.
  void listen(const std::string& address, std::function<Answer(const Call&)> answer);
  // As a machine's nodes do. An answer then shows that the others reach it there.
  void call_from(const std::string& address);
  // See Surroundings::call. A connection is kept for the next one.
  void call(const std::string& address, const Call& call, Reply<Answer> reply);

  Release release;
  // Why this release cannot run in the fleet, once any machine has shown that.
  std::string outdated;

 private:
  struct Idle {
    net::StreamPtr stream;
    std::chrono::steady_clock::time_point since;
  };

  template <class Message>
  Message message_in(std::string_view frame);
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
  std::string source_;
  // By address.
  std::map<std::string, Idle> idle_;
};

}  // namespace duelcast::joining
