#include "load/proxy.h"

#include <boost/asio/executor_work_guard.hpp>
#include <boost/asio/write.hpp>

namespace duelcast::load {
namespace {

namespace asio = boost::asio;
using asio::ip::tcp;
using boost::system::error_code;

// One side of a proxied connection, and what was last read from it.
struct Side {
  tcp::socket socket;
  std::array<char, 16'384> bytes{};
};
using Sides = std::shared_ptr<std::array<Side, 2>>;

// As in nginx, the end of either side ends both.
void close_both(const Sides& sides) {
  for (Side& side : *sides) side.socket = tcp::socket(side.socket.get_executor());
}

void pass_on(const Sides& sides, size_t from) {
  Side& source = (*sides)[from];
  source.socket.async_read_some(asio::buffer(source.bytes), [sides, from](error_code unread, size_t size) {
    if (unread) return close_both(sides);
    asio::async_write((*sides)[1 - from].socket, asio::buffer((*sides)[from].bytes, size),
                      [sides, from](error_code unwritten, size_t) {
                        unwritten ? close_both(sides) : pass_on(sides, from);
                      });
  });
}

void join(tcp::socket viewer, const tcp::endpoint& edge) {
  tcp::socket upstream(viewer.get_executor());
  const auto sides =
      std::make_shared<std::array<Side, 2>>(std::array{Side{std::move(viewer)}, Side{std::move(upstream)}});
  (*sides)[1].socket.async_connect(edge, [sides](error_code error) {
    if (error) return;
    for (const size_t from : {0, 1}) {
      (*sides)[from].socket.set_option(tcp::no_delay(true), error);
      pass_on(sides, from);
    }
  });
}

void accept_for(const std::shared_ptr<tcp::acceptor>& door, const tcp::endpoint& edge) {
  door->async_accept([door, edge](error_code error, tcp::socket viewer) {
    if (!error) join(std::move(viewer), edge);
    accept_for(door, edge);
  });
}

}  // namespace

Proxy::Proxy() : thread_([this, work = asio::make_work_guard(io_)] { io_.run(); }) {}

Proxy::~Proxy() { io_.stop(); }

uint16_t Proxy::port_for(const Endpoint& edge) {
  uint16_t& port = own_ports_[edge];
  if (port != 0) return port;
  const auto door = std::make_shared<tcp::acceptor>(io_, Endpoint(edge.address(), 0));
  port = door->local_endpoint().port();
  edge_ports_[door->local_endpoint()] = edge.port();
  accept_for(door, edge);
  return port;
}

std::optional<uint16_t> Proxy::port_behind(const Endpoint& own) const {
  const auto place = edge_ports_.find(own);
  return place == edge_ports_.end() ? std::nullopt : std::optional(place->second);
}

}  // namespace duelcast::load
