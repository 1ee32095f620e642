#include "runtime/net/socket_dial.h"

#include <boost/asio/co_spawn.hpp>
#include <boost/asio/use_awaitable.hpp>

#include "runtime/net/handshake.h"

namespace duelcast::net {
namespace {

// Leaves the choice of port to `connect`, which can reuse one port for many peers.
using BindAddressOnly = asio::detail::socket_option::boolean<IPPROTO_IP, IP_BIND_ADDRESS_NO_PORT>;

}  // namespace

DialPtr SocketDial::start(Link& link, StreamPtr stream, Route route) {
  const auto executor = stream->get_executor();
  auto dial = std::make_shared<SocketDial>(std::move(stream));
  asio::co_spawn(executor, run(dial, link, std::move(route)), rethrow);
  return dial;
}

void SocketDial::close() {
  closed_ = true;
  stream_->close();
}

asio::awaitable<void> SocketDial::run(std::shared_ptr<SocketDial> dial, Link& link, Route route) {
  bool welcome = false;
  std::string failure;
  try {
    welcome = co_await dial->shake_hands(link, std::move(route));
  } catch (const boost::system::system_error& error) {
    failure = error.code().message();
  } catch (const Refusal& refusal) {
    failure = refusal.what();
  }
  if (dial->closed_) co_return;
  if (!failure.empty()) co_return link.on_dial_failed(*dial, failure);
  link.on_dial_answered(
      *dial, welcome ? std::make_shared<LinkConnection>(dial->stream_, link, "", link.abroad()) : nullptr);
}

// A dial that is closed meanwhile must go no further, though the step that it awaited may have succeeded.
asio::awaitable<bool> SocketDial::shake_hands(Link& link, Route route) {
  if (closed_) co_return false;
  stream_->socket.open(route.to.protocol());
  stream_->socket.set_option(BindAddressOnly(true));
  stream_->socket.bind(Endpoint(route.from, 0));
  co_await stream_->socket.async_connect(route.to, asio::use_awaitable);
  if (closed_) co_return false;
  link.on_dial_connected(*this);
  const std::string proof = co_await send_hello(*stream_, route.secret, route.self, link.peer());
  if (closed_) co_return false;
  Link::on_dial_proving(*this);
  co_return co_await send_proof(*stream_, proof);
}

}  // namespace duelcast::net
