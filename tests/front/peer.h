// A client on a real loopback socket. It shares one thread with the server, and runs the loop while it waits.
#pragma once

#include <openssl/ssl.h>

#include <boost/asio/io_context.hpp>

#include "contracts/protocol/frame_reader.h"
#include "runtime/http/http_server.h"
#include "support/system.h"

namespace duelcast::test {

struct Loop {
  void turn();
  // Throws if the condition does not come true in a time that only a hang would take.
  void until(const std::function<bool()>& condition);

  boost::asio::io_context io;
  // Runs after each turn.
  std::function<void()> tick = [] {};
};

// A self-signed certificate, in a folder that goes with it.
class TestCertificate {
 public:
  explicit TestCertificate(const std::string& name = "edge") : made_(make_self_signed(folder_, name)) {}
  Certificate files() const { return {made_.cert, made_.key}; }

 private:
  TempFolder folder_;
  SelfSigned made_;
};

using Response = boost::beast::http::response<boost::beast::http::string_body>;

struct Received {
  Opcode opcode;
  std::string payload;
};

// A masked frame. `first_byte` holds the final bit, the reserved bits and the opcode.
std::string client_frame(std::string_view payload, uint8_t first_byte = 0x82);
std::string request_text(std::string_view method, std::string_view target, std::string_view bearer = {},
                         std::string_view body = {});
std::string handshake_text(std::string_view target);

class Peer {
 public:
  Peer(Loop& loop, const boost::asio::ip::tcp::endpoint& server, bool tls = false,
       const boost::asio::ip::address& from = {});

  void send(std::string_view bytes);
  // How many bytes the socket took. After a short one, offer the rest.
  size_t offer(std::string_view bytes);
  void stop_sending();

  // These throw if the connection ends first.
  Response response(bool to_head = false);
  Response call(std::string_view request);
  Received message();
  // Reads to the end of the connection, and gives what came.
  std::string rest();

  SSL* session() const;
  std::string server_name() const;
  // Those with data.
  uint32_t packets_received() const;

 private:
  void read_more();
  bool pull();

  Loop& loop_;
  std::unique_ptr<BIO, decltype(&BIO_free_all)> stream_{nullptr, BIO_free_all};
  std::string input_;
  FrameReader frames_{FrameReader::From::server};
  bool ended_ = false;
};

}  // namespace duelcast::test
