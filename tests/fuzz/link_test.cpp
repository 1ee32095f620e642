// What a node reads from its link port: the handshake, and then frames.
#include <gtest/gtest.h>

#include <boost/asio/co_spawn.hpp>
#include <boost/asio/use_future.hpp>
#include <boost/asio/write.hpp>

#include "base/wire.h"
#include "runtime/net/handshake.h"
#include "runtime/net/link_connection.h"
#include "support/fuzzer.h"

namespace duelcast::test {
namespace {

using net::LinkConnection;
using net::asio::ip::tcp;

class LinkFuzz : public testing::Test, public LinkConnection::Listener {
 protected:
  static constexpr NodeId kSelf{1};
  static constexpr NodeId kPeer{2};

  // A connection whose other end has sent this and no more.
  net::StreamPtr stream_with(const std::string& input) {
    peer_ = tcp::socket(io_);
    peer_.connect(acceptor_.local_endpoint());
    // A reset at the end leaves no port waiting.
    peer_.set_option(tcp::socket::linger(true, 0));
    net::asio::write(peer_, net::asio::buffer(input));
    peer_.shutdown(tcp::socket::shutdown_send);
    return std::make_shared<net::AsyncSocket>(acceptor_.accept(), nullptr);
  }

  void run() {
    io_.restart();
    io_.run();
  }

  template <class T>
  T finish(net::asio::awaitable<T> step) {
    std::future<T> result = net::asio::co_spawn(io_, std::move(step), net::asio::use_future);
    run();
    try {
      return result.get();
    } catch (const boost::system::system_error& error) {
      throw Refusal(Code::unavailable, error.what());
    }
  }

  void on_input(size_t /*bytes*/, bool /*mid_message*/) override {}
  void on_signal(LinkEnd::Signal /*signal*/) override {}
  void on_message(const Bytes& message) override { messages_.emplace_back(message.view()); }
  void on_broken(const std::string& cause) override {
    cause_ = cause;
    channel_->close();
  }

  net::asio::io_context io_;
  tcp::acceptor acceptor_{io_, {net::asio::ip::address_v4::loopback(), 0}};
  tcp::socket peer_{io_};
  std::shared_ptr<LinkConnection> channel_;
  std::vector<std::string> messages_;
  std::string cause_;
};

TEST_F(LinkFuzz, NobodyWithoutTheSecretIsLetInOrBelieved) {
  const std::string hello = "DUEL" + wire::encode(net::kLinkVersion, kPeer, kSelf) + std::string(16, 'n');
  fuzz({hello + std::string(32, 'p')}, 2000, [&](const std::string& input) {
    EXPECT_THROW(finish(net::send_hello(*stream_with(input), "secret", kSelf, kPeer)), Refusal);
    const net::StreamPtr stream = stream_with(input);
    const net::Hello heard = finish(net::read_hello(*stream, kSelf));
    EXPECT_THROW(finish(net::challenge(*stream, "secret", heard)), Refusal);
  });
}

TEST_F(LinkFuzz, OnlyWholeFramesBecomeMessages) {
  const auto framed = [](const std::string& text) { return wire::encode<uint32_t>(text.size()) + text; };
  const std::string sample = framed("one") + wire::encode(LinkConnection::Signal::ping) + framed("") +
                             wire::encode(LinkConnection::Signal::pong) + framed(std::string(300, 'x'));
  fuzz({sample}, 2000, [&](const std::string& input) {
    messages_.clear();
    channel_ = std::make_shared<LinkConnection>(stream_with(input), *this, "");
    channel_->start();
    run();

    std::vector<std::string> whole;
    for (wire::Reader reader(input); reader.rest().size() >= sizeof(uint32_t);) {
      const auto size = reader.get<uint32_t>();
      if (size >= static_cast<uint32_t>(LinkConnection::Signal::echo)) continue;
      if (size > reader.rest().size()) break;
      whole.emplace_back(reader.take(size));
    }
    EXPECT_EQ(messages_, whole);
    if (cause_ != "it hung up") throw Refusal(Code::too_large, cause_);
  });
}

}  // namespace
}  // namespace duelcast::test
