#include "runtime/net/links.h"

#include <spdlog/spdlog.h>

#include <boost/asio/co_spawn.hpp>
#include <boost/asio/redirect_error.hpp>
#include <boost/asio/steady_timer.hpp>
#include <boost/asio/use_awaitable.hpp>
#include <boost/asio/write.hpp>

namespace duelcast::net {
namespace {

// Connections beyond this many unfinished handshakes are closed at once.
constexpr size_t kMaxGreetings = 2048;
constexpr Duration kGreetingLimit = 2 * World::kLinkReset;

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
    : context_{io,
               node,
               std::move(config),
               node.metrics().counter("link_sent_bytes_total", "Bytes sent to other nodes"),
               node.metrics().counter("link_received_bytes_total", "Bytes received from other nodes"),
               node.metrics().counter("link_resets_total", "Sessions with other nodes that ended"),
               node.metrics().counter("link_pings_total", "Pings and their answers sent to other nodes"),
               [this] {
                 const Time now = context_.node.now();
                 if (!check_timer_.pending() || check_due_ > now + Link::kCheckPeriod)
                   check_timer_.set(check_due_ = now);
               }},
      acceptor_(listen_on(io, context_.config.endpoints.at(node.id()))),
      check_timer_(node, [this] { check(); }),
      own_timer_(node, [this] { take_own_messages(); }),
      refusals_(node.metrics().counter("link_refusals_total", "Connections refused at the link port")) {
  declare_gauges();
  asio::co_spawn(io, accept(), rethrow);
}

void Links::declare_gauges() {
  const auto sum = [this](const std::string& name, const std::string& help, size_t (*of)(const Link&)) {
    context_.node.metrics().gauge(name, help, [this, of] {
      size_t total = 0;
      for (const Link& link : links_) total += of(link);
      return static_cast<double>(total);
    });
  };
  sum("links_open", "Connected peers", [](const Link& link) -> size_t { return link.connected() ? 1 : 0; });
  sum("links_unhealthy", "Peers that are silent or unreachable",
      [](const Link& link) -> size_t { return link.listed() && !link.healthy() ? 1 : 0; });
  sum("link_queued_bytes", "Bytes that wait to go to other nodes",
      [](const Link& link) { return link.queued(); });
  context_.node.metrics().gauge("link_handshakes", "Incoming connections that have yet to prove themselves",
                                [this] { return static_cast<double>(greetings_); });
}

void Links::configure(LinkConfig config) {
  const LinkConfig before = std::exchange(context_.config, std::move(config));
  context_.watch();
  // NOLINTNEXTLINE(modernize-loop-convert): the deque can grow meanwhile.
  for (size_t i = 0; i < links_.size(); ++i) {
    Link& each = links_[i];
    if (each.connected() && address_of(before, each.peer()) != address_of(context_.config, each.peer()))
      each.end_session(each.listed() ? "it has moved to another address" : "it has left the fleet");
  }
}

Link& Links::link(NodeId peer) {
  Link*& found = by_peer_[peer];
  if (found == nullptr) found = &links_.emplace_back(context_, peer);
  return *found;
}

void Links::send(NodeId to, Bytes message) {
  if (to == context_.node.id()) {
    own_messages_.push_back(std::move(message));
    own_timer_.set_soon();
  } else if (Link& chosen = link(to); chosen.send(std::move(message))) {
    unflushed_.push_back(&chosen);
  }
}

void Links::take_own_messages() {
  for (const Bytes& message : std::exchange(own_messages_, {})) {
    context_.node.receive(context_.node.id(), message);
  }
}

size_t Links::queued(NodeId to) const {
  const auto found = by_peer_.find(to);
  return found == by_peer_.end() ? 0 : found->second->queued();
}

bool Links::healthy(NodeId peer) const {
  const auto found = by_peer_.find(peer);
  return found == by_peer_.end() || found->second->healthy();
}

void Links::flush() {
  // NOLINTNEXTLINE(modernize-loop-convert): a full queue resets its link, and the node may then send more.
  for (size_t i = 0; i < unflushed_.size(); ++i) unflushed_[i]->flush();
  unflushed_.clear();
}

// One timer serves all links, so their pings share a wake-up. It rests while none is open or unhealthy.
void Links::check() {
  const Time now = context_.node.now();
  const Duration late = now - check_due_;
  const Duration stalled = late > Link::kCheckPeriod ? late : 0us;
  Time next = kNever;
  // NOLINTNEXTLINE(modernize-loop-convert): the deque can grow meanwhile.
  for (size_t i = 0; i < links_.size(); ++i) next = std::min(next, links_[i].check(now, stalled));
  if (!check_timer_.pending() || next < check_due_) check_timer_.set(check_due_ = next);
}

asio::awaitable<void> Links::accept() {
  asio::steady_timer rest(context_.io);
  for (;;) {
    ErrorCode error;
    asio::ip::tcp::socket socket(context_.io);
    co_await acceptor_.async_accept(socket, asio::redirect_error(asio::use_awaitable, error));
    if (error) {
      spdlog::warn("cannot accept a link: {}", error.message());
      rest.expires_after(100ms);
      co_await rest.async_wait(asio::use_awaitable);
    } else if (auto stream = std::make_shared<AsyncSocket>(std::move(socket), context_.config.tls);
               greetings_ < kMaxGreetings) {
      ++greetings_;
      asio::co_spawn(context_.io, greet(std::move(stream)), rethrow);
    } else {
      log_refusal(*stream, "too many handshakes are unfinished");
    }
  }
}

asio::awaitable<void> Links::greet(StreamPtr stream) {
  // Destroying the timer spares the connection, also if it has already run out.
  auto deadline = std::make_shared<asio::steady_timer>(context_.io, kGreetingLimit);
  deadline->async_wait([stream, running = std::weak_ptr(deadline)](ErrorCode) {
    if (!running.expired()) stream->close();
  });
  try {
    const Hello hello = co_await read_hello(*stream, context_.node.id());
    if (!context_.config.endpoints.contains(hello.peer) || hello.peer == context_.node.id()) {
      throw Refusal(Code::not_found, "it is not in this node's fleet file");
    }
    const uint64_t sessions = link(hello.peer).sessions();
    co_await challenge(*stream, context_.config.secret, hello);
    if (stream->is_open()) check_address(*stream, hello.peer);
    if (stream->is_open() && !link(hello.peer).admit(stream, sessions)) {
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
  if (address_of(context_.config, peer) != stream.socket.remote_endpoint().address())
    throw Refusal(Code::unauthorized,
                  "the fleet file has that node at another address, so it may have been replaced");
}

void Links::log_refusal(const AsyncSocket& stream, std::string_view cause) {
  ++refusals_;
  if (context_.node.now() - last_refusal_logged_ < 5s) return;
  last_refusal_logged_ = context_.node.now();
  ErrorCode ignored;
  spdlog::warn("refused a link from {}: {}", stream.socket.remote_endpoint(ignored).address().to_string(),
               cause);
}

}  // namespace duelcast::net
