#include "runtime/net/links.h"

#include <spdlog/spdlog.h>

#include <boost/asio/co_spawn.hpp>
#include <boost/asio/redirect_error.hpp>
#include <boost/asio/steady_timer.hpp>
#include <boost/asio/use_awaitable.hpp>
#include <boost/asio/write.hpp>

#include "runtime/net/socket_dial.h"

namespace duelcast::net {
namespace {

// Connections beyond this many unfinished handshakes are closed at once.
constexpr size_t kMaxGreetings = 2048;

asio::ip::tcp::acceptor listen_on(asio::io_context& io, const Endpoint& endpoint) {
  try {
    return {io, endpoint};
  } catch (const boost::system::system_error& error) {
    throw std::runtime_error(fmt::format("cannot listen for links on {} port {}: {}",
                                         endpoint.address().to_string(), endpoint.port(),
                                         error.code().message()));
  }
}

std::optional<asio::ip::address> address_of(const LinkConfig& config, NodeId node) {
  const auto found = config.endpoints.find(node);
  return found == config.endpoints.end() ? std::nullopt : std::optional(found->second.address());
}

}  // namespace

Links::Links(asio::io_context& io, Node& node, LinkConfig config)
    : LinkSet(node),
      io_(io),
      config_(std::move(config)),
      acceptor_(listen_on(io, config_.endpoints.at(node.id()))),
      refusals_(node.metrics().counter("link_refusals_total", "Connections refused at the link port")) {
  node.metrics().gauge("link_handshakes", "Incoming connections that have yet to prove themselves",
                       [this] { return static_cast<double>(greetings_); });
  asio::co_spawn(io, accept(), rethrow);
}

LinkConfig Links::configure(LinkConfig config) {
  LinkConfig before = std::exchange(config_, std::move(config));
  review([&](NodeId peer) { return address_of(before, peer) != address_of(config_, peer); });
  return before;
}

DialPtr Links::dial(Link& link) {
  return SocketDial::start(
      link,
      std::make_shared<AsyncSocket>(asio::ip::tcp::socket(io_),
                                    config_.tls_for(config_.endpoints.at(link.peer()).address())),
      {.self = node_.id(),
       .from = config_.endpoints.at(node_.id()).address(),
       .to = config_.endpoints.at(link.peer()),
       .secret = config_.secret});
}

asio::awaitable<void> Links::accept() {
  asio::steady_timer rest(io_);
  for (;;) {
    ErrorCode error;
    asio::ip::tcp::socket socket(io_);
    Endpoint caller;
    co_await acceptor_.async_accept(socket, caller, asio::redirect_error(asio::use_awaitable, error));
    if (error) {
      spdlog::warn("cannot accept a link: {}", error.message());
      rest.expires_after(100ms);
      co_await rest.async_wait(asio::use_awaitable);
    } else if (auto stream =
                   std::make_shared<AsyncSocket>(std::move(socket), config_.tls_for(caller.address()));
               greetings_ < kMaxGreetings) {
      ++greetings_;
      asio::co_spawn(io_, greet(std::move(stream)), rethrow);
    } else {
      log_refusal(*stream, "too many handshakes are unfinished");
    }
  }
}

asio::awaitable<void> Links::greet(StreamPtr stream) {
  // Destroying the timer spares the connection, also if it has already run out.
  auto deadline = std::make_shared<asio::steady_timer>(
      io_, World::kLinkReset + Link::dial_life(node_.hearing().most_slowness(node_.now())));
  deadline->async_wait([stream, running = std::weak_ptr(deadline)](ErrorCode) {
    if (!running.expired()) stream->close();
  });
  try {
    const Hello hello = co_await read_hello(*stream, node_.id());
    if (!config_.endpoints.contains(hello.peer) || hello.peer == node_.id()) {
      throw Refusal(Code::not_found, "it is not in this node's fleet file");
    }
    const uint64_t sessions = link(hello.peer).sessions();
    co_await challenge(*stream, config_.secret, hello);
    if (stream->is_open()) check_address(*stream, hello.peer);
    Link& theirs = link(hello.peer);
    if (stream->is_open() && !theirs.admit(std::make_shared<LinkConnection>(
                                               stream, theirs, std::string{kWelcome}, theirs.abroad()),
                                           sessions)) {
      co_await asio::async_write(*stream, asio::buffer(&kYield, 1), asio::use_awaitable);
    }
  } catch (const Refusal& refusal) {
    log_refusal(*stream, refusal.what());
  } catch (const boost::system::system_error& error) {
    spdlog::debug("a peer gave up its dial: {}", error.code().message());
  }
  --greetings_;
}

// A machine that was replaced has the names and the secret of its successor's nodes.
void Links::check_address(const AsyncSocket& stream, NodeId peer) const {
  if (address_of(config_, peer) != stream.socket.remote_endpoint().address())
    throw Refusal(Code::unauthorized,
                  "the fleet file has that node at another address, so it may have been replaced");
}

void Links::log_refusal(const AsyncSocket& stream, std::string_view cause) {
  ++refusals_;
  if (node_.now() - last_refusal_logged_ < 5s) return;
  last_refusal_logged_ = node_.now();
  ErrorCode ignored;
  spdlog::warn("refused a link from {}: {}", stream.socket.remote_endpoint(ignored).address().to_string(),
               cause);
}

}  // namespace duelcast::net
