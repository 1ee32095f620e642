#include "fleet/joining/post.h"

#include <fmt/format.h>
#include <spdlog/spdlog.h>

#include <boost/asio/co_spawn.hpp>
#include <boost/asio/post.hpp>
#include <boost/asio/read.hpp>
#include <boost/asio/redirect_error.hpp>
#include <boost/asio/ssl/error.hpp>
#include <boost/asio/steady_timer.hpp>
#include <boost/asio/use_awaitable.hpp>

namespace duelcast::joining {
namespace {

namespace asio = boost::asio;
using asio::ip::tcp;

// Twenty times the edition of 3,000 machines.
constexpr uint32_t kMostBytes = 64U << 20U;
// Connections beyond this many unfinished handshakes are closed at once.
constexpr long kMostGreetings = 256;
// For connecting and the handshake, and then for a call and its answer.
constexpr Duration kGreetingTime = 1500ms;
constexpr Duration kCallTime = 4s;
// The caller gives an idle connection up first.
constexpr Duration kCallerIdle = 2s;
constexpr Duration kListenerIdle = 10s;

// Closes a connection unless it is destroyed in time.
class Deadline {
 public:
  Deadline(const net::StreamPtr& stream, Duration limit)
      : timer_(std::make_shared<asio::steady_timer>(stream->get_executor(), limit)) {
    timer_->async_wait([stream, running = std::weak_ptr(timer_)](net::ErrorCode) {
      if (!running.expired()) stream->close();
    });
  }

 private:
  std::shared_ptr<asio::steady_timer> timer_;
};

asio::awaitable<std::string> read_frame(net::AsyncSocket& stream) {
  uint32_t size = 0;
  co_await asio::async_read(stream, asio::buffer(&size, sizeof size), asio::use_awaitable);
  if (size > kMostBytes) throw Refusal(Code::too_large, "its message is too large");
  std::string frame(size, 0);
  co_await asio::async_read(stream, asio::buffer(frame), asio::use_awaitable);
  co_return frame;
}

Error error_of(const std::exception_ptr& failure) {
  try {
    std::rethrow_exception(failure);
  } catch (const Refusal& refusal) {
    return refusal.error();
  } catch (const boost::system::system_error& error) {
    if (error.code().category() == asio::error::get_ssl_category())
      return {Code::unauthorized, "it has another secret, or is no Duelcast machine"};
    const bool is_late = error.code() == asio::error::operation_aborted;
    return {Code::unavailable, is_late ? "it does not answer" : error.code().message()};
  }
}

}  // namespace

std::string frame_of(Release release, std::string_view body) {
  thread_local const std::unique_ptr<libdeflate_compressor, decltype(&libdeflate_free_compressor)> compressor(
      libdeflate_alloc_compressor(1), libdeflate_free_compressor);
  std::string packed(libdeflate_deflate_compress_bound(compressor.get(), body.size()), 0);
  packed.resize(
      libdeflate_deflate_compress(compressor.get(), body.data(), body.size(), packed.data(), packed.size()));
  const std::string rest = wire::encode(release, static_cast<uint32_t>(body.size())) + packed;
  return wire::encode(static_cast<uint32_t>(rest.size())) + rest;
}

// Throws Refusal(unsupported) for a release that cannot be in one fleet with `own`.
template <class Message>
Message Post::message_in(std::string_view frame) {
  const Release own = release;
  wire::Reader reader(frame);
  const auto theirs = reader.get<Release>();
  const Format fleet = std::max(theirs.fleet, own.fleet);
  if (std::abs(theirs.newest - own.newest) > 1 || fleet > std::min(theirs.newest, own.newest)) {
    const std::string why = fmt::format(
        "its release has format {}{}, and this one has {}: install the fleet's release", theirs.newest,
        fleet != 0 ? fmt::format(" in a fleet of format {}", fleet) : "", own.newest);
    if (fleet > own.newest) outdated = why;
    throw Refusal(Code::unsupported, why);
  }
  std::string body(std::min(reader.get<uint32_t>(), kMostBytes), 0);
  thread_local const std::unique_ptr<libdeflate_decompressor, decltype(&libdeflate_free_decompressor)>
      decompressor(libdeflate_alloc_decompressor(), libdeflate_free_decompressor);
  if (libdeflate_deflate_decompress(decompressor.get(), reader.rest().data(), reader.rest().size(),
                                    body.data(), body.size(), nullptr) != LIBDEFLATE_SUCCESS)
    throw Refusal(Code::malformed, "its message is damaged");
  return wire::Reader(std::string_view(body)).in_format(format_of(theirs)).get<Message>();
}

void Post::listen(const std::string& address, std::function<Answer(const Call&)> answer) {
  answer_ = std::move(answer);
  try {
    acceptor_ = tcp::acceptor(io_, {asio::ip::make_address(address), kCourierPort});
  } catch (const boost::system::system_error& error) {
    throw std::runtime_error(fmt::format("cannot listen for machines on {} port {}: {}", address,
                                         kCourierPort, error.code().message()));
  }
  asio::co_spawn(io_, accept(), net::rethrow);
}

asio::awaitable<void> Post::accept() {
  asio::steady_timer rest(io_);
  for (;;) {
    net::ErrorCode error;
    tcp::socket socket = co_await acceptor_.async_accept(asio::redirect_error(asio::use_awaitable, error));
    if (error) {
      rest.expires_after(100ms);
      co_await rest.async_wait(asio::use_awaitable);
    } else if (greetings_.use_count() <= kMostGreetings) {
      asio::co_spawn(io_, serve(std::make_shared<net::AsyncSocket>(std::move(socket), tls_)),
                     [](const std::exception_ptr& failure) {
                       if (failure)
                         spdlog::debug("a machine's call has ended: {}", error_of(failure).message);
                     });
    }
  }
}

asio::awaitable<void> Post::serve(net::StreamPtr stream) {
  {
    const std::shared_ptr<int> greeting = greetings_;
    const Deadline deadline(stream, kGreetingTime);
    stream->socket.set_option(tcp::no_delay(true));
    co_await stream->start_tls(*tls_, net::TlsSession::Side::server);
  }
  for (;;) {
    const Deadline deadline(stream, kListenerIdle);
    const std::string frame = co_await read_frame(*stream);
    std::string body;
    try {
      const Answer answer = answer_(message_in<Call>(frame));
      body = wire::encode_in(format_of(release), answer);
    } catch (const Refusal& refusal) {
      if (refusal.code() != Code::unsupported) throw;
    }
    const std::string reply = frame_of(release, body);
    co_await asio::async_write(*stream, asio::buffer(reply), asio::use_awaitable);
  }
}

void Post::call_from(const std::string& address) {
  if (std::exchange(source_, address) != address) idle_.clear();
}

void Post::call(const std::string& address, const Call& call, Reply<Answer> reply) {
  asio::co_spawn(io_, exchange(address, frame_of(release, wire::encode_in(format_of(release), call))),
                 [this, reply = std::move(reply)](const std::exception_ptr& failure, Answer answer) mutable {
                   Result<Answer> result = failure ? Result<Answer>(error_of(failure)) : std::move(answer);
                   asio::post(io_, std::bind_front(std::move(reply), std::move(result)));
                 });
}

asio::awaitable<Answer> Post::exchange(std::string address, std::string frame) {
  const auto now = std::chrono::steady_clock::now();
  std::erase_if(idle_, [&](const auto& each) { return now - each.second.since > kCallerIdle; });
  net::StreamPtr stream;
  if (auto kept = idle_.extract(address)) stream = kept.mapped().stream;
  if (!stream) stream = co_await connect(address);
  const Deadline deadline(stream, kCallTime);
  co_await asio::async_write(*stream, asio::buffer(frame), asio::use_awaitable);
  const std::string answer = co_await read_frame(*stream);
  idle_[address] = {stream, std::chrono::steady_clock::now()};
  co_return message_in<Answer>(answer);
}

asio::awaitable<net::StreamPtr> Post::connect(std::string address) {
  auto stream = std::make_shared<net::AsyncSocket>(tcp::socket(io_), tls_);
  const Deadline deadline(stream, kGreetingTime);
  const tcp::endpoint endpoint(asio::ip::make_address(address), kCourierPort);
  if (!source_.empty()) {
    stream->socket.open(endpoint.protocol());
    stream->socket.bind({asio::ip::make_address(source_), 0});
  }
  co_await stream->socket.async_connect(endpoint, asio::use_awaitable);
  stream->socket.set_option(tcp::no_delay(true));
  co_await stream->start_tls(*tls_, net::TlsSession::Side::client);
  co_return stream;
}

}  // namespace duelcast::joining
