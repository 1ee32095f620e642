#include "ingest/ports/rtmp_port.h"

#include <fmt/format.h>

#include <boost/asio/post.hpp>
#include <boost/asio/ssl/stream.hpp>
#include <boost/asio/steady_timer.hpp>
#include <boost/asio/write.hpp>
#include <deque>

#include "ingest/media/source.h"
#include "ingest/ports/queued_pipe.h"
#include "ingest/ports/rtmp_session.h"

namespace duelcast::ingest {
namespace {

namespace asio = boost::asio;
using asio::ip::tcp;
using ErrorCode = boost::system::error_code;

// For a caller to show its key. Beyond so many that have not, the oldest is dropped.
constexpr Duration kKeyDeadline = 10s;
constexpr size_t kMostStrangers = 1024;
constexpr Duration kSenderSilence = 30s;
// A sender that has been silent for so long is asked whether she is there.
constexpr Duration kPingAfter = 500ms;
// Closing with unread input would reset the connection before the sender has read why.
constexpr Duration kLinger = 2s;
constexpr size_t kMostUnsentBytes = 64 << 10;
// After a failed accept, as when descriptors have run out.
constexpr Duration kAcceptPause = 100ms;

class Connection final : RtmpSession::Listener, public std::enable_shared_from_this<Connection> {
 public:
  using Idle = std::function<void(const std::shared_ptr<Connection>&)>;

  // `idle` hears when its stream has ended and the connection stays.
  Connection(tcp::socket socket, TlsContext tls, RtmpPort::Take take, Idle idle)
      : socket_(std::move(socket)),
        tls_(std::move(tls)),
        take_(std::move(take)),
        idle_(std::move(idle)),
        timer_(socket_.get_executor()) {
    if (tls_) secure_.emplace(socket_, *tls_);
  }

  void start() {
    expire_in(kKeyDeadline);
    if (!secure_) return read();
    secure_->async_handshake(asio::ssl::stream_base::server, [self = shared_from_this()](ErrorCode error) {
      error ? self->drop() : self->read();
    });
  }

  bool is_stranger() const { return !pipe_ && socket_.is_open(); }

  void drop() {
    ErrorCode ignored;
    socket_.close(ignored);
    if (pipe_) pipe_->finish();
  }

 private:
  // That member function, for any thread to call about the stream that is published now.
  auto posted(auto member) {
    return [member, executor = socket_.get_executor(), weak = weak_from_this(),
            stream = streams_ended_](const auto&... arguments) {
      asio::post(executor, [=] {
        if (const auto self = weak.lock(); self && self->streams_ended_ == stream)
          std::invoke(member, self, arguments...);
      });
    };
  }

  void on_publish(std::string_view key) override {
    const auto pipe =
        std::make_shared<QueuedPipe>(posted(&Connection::refuse), posted(&Connection::ask_to_move));
    take_(key, pipe);
    pipe_ = pipe;
    expire_in(kPingAfter);
  }

  void on_flv(std::string_view bytes) override { pipe_->write(bytes); }

  void on_unpublish() override {
    ++streams_ended_;
    std::exchange(pipe_, nullptr)->finish();
    expire_in(kSenderSilence);
    idle_(shared_from_this());
  }

  void on_pong() override { pipe_->note_answer(); }

  void expire_in(Duration time) {
    timer_.expires_after(time);
    timer_.async_wait([weak = weak_from_this(), due = timer_.expiry()](ErrorCode /*cancelled*/) {
      // A wait that has just run out can no longer be cancelled.
      if (const auto self = weak.lock(); self && self->timer_.expiry() == due) self->on_timer();
    });
  }

  void on_timer() {
    if (!pipe_ || refused_ || !socket_.is_open()) return drop();
    const Duration silence = steady_now() - heard_;
    if (silence >= kSenderSilence) return fail({Code::timeout, "the sender has been silent for 30 s"});
    expire_in(kPingAfter);
    if (silence < kPingAfter) return;
    session_.ping();
    write();
  }

  void read() {
    auto done = [self = shared_from_this()](ErrorCode error, size_t count) {
      if (error) return self->drop();
      if (!self->refused_) self->take({self->room_.data(), count});
      self->read();
    };
    const auto room = asio::buffer(room_);
    secure_ ? secure_->async_read_some(room, std::move(done))
            : socket_.async_read_some(room, std::move(done));
  }

  void take(std::string_view bytes) {
    heard_ = steady_now();
    try {
      allowance_.spend(bytes.size(), heard_);
      session_.receive(bytes);
      write();
    } catch (const Refusal& refusal) {
      fail(refusal.error());
    }
  }

  void fail(const Error& why) {
    refuse(why);
    if (pipe_) pipe_->finish(why);
  }

  void ask_to_move() {
    if (refused_ || !socket_.is_open()) return;
    session_.ask_to_move();
    write();
  }

  void refuse(const Error& why) {
    if (std::exchange(refused_, true) || !socket_.is_open()) return;
    session_.refuse(why);
    expire_in(kLinger);
    write();
  }

  void write() {
    unsent_ += session_.take_output();
    if (unsent_.size() > kMostUnsentBytes) return drop();
    if (!sending_.empty()) return;
    ErrorCode ignored;
    if (unsent_.empty() && refused_) socket_.shutdown(tcp::socket::shutdown_send, ignored);
    if (unsent_.empty()) return;
    sending_.swap(unsent_);
    auto done = [self = shared_from_this()](ErrorCode error, size_t /*count*/) {
      self->sending_.clear();
      error ? self->drop() : self->write();
    };
    const auto bytes = asio::buffer(sending_);
    secure_ ? asio::async_write(*secure_, bytes, std::move(done))
            : asio::async_write(socket_, bytes, std::move(done));
  }

  tcp::socket socket_;
  TlsContext tls_;
  std::optional<asio::ssl::stream<tcp::socket&>> secure_;
  RtmpPort::Take take_;
  Idle idle_;
  asio::steady_timer timer_;
  RtmpSession session_{*this};
  std::shared_ptr<QueuedPipe> pipe_;
  std::array<char, 16 << 10> room_{};
  std::string sending_;
  std::string unsent_;
  Time heard_;
  // Also for what is no part of her stream.
  Allowance allowance_{kMostCarriedPerS};
  uint64_t streams_ended_ = 0;
  bool refused_ = false;
};

// With TLS 1.2, a ticket's key or a cached session would open recorded streams. Senders dial too seldom to
// gain from either.
TlsContext without_resumption(TlsContext tls) {
  if (!tls) return tls;
  SSL_CTX_set_options(tls->native_handle(), SSL_OP_NO_TICKET);
  SSL_CTX_set_session_cache_mode(tls->native_handle(), SSL_SESS_CACHE_OFF);
  SSL_CTX_set_num_tickets(tls->native_handle(), 0);
  return tls;
}

}  // namespace

class RtmpPort::Door : public std::enable_shared_from_this<Door> {
 public:
  Door(asio::io_context& io, const tcp::endpoint& endpoint, TlsContext certificate, Take take)
      : tls(std::move(certificate)), acceptor(io, endpoint), take_(std::move(take)), pause_(io) {}

  void accept() {
    acceptor.async_accept([self = shared_from_this()](ErrorCode error, tcp::socket socket) {
      if (!self->acceptor.is_open()) return;
      if (!error) self->welcome(std::move(socket));
      self->pause_.expires_after(error ? kAcceptPause : 0us);
      self->pause_.async_wait([self](ErrorCode /*cancelled*/) { self->accept(); });
    });
  }

  void close() {
    ErrorCode ignored;
    acceptor.close(ignored);
    while (!strangers_.empty()) drop_oldest_stranger();
  }

  TlsContext tls;
  tcp::acceptor acceptor;

 private:
  void welcome(tcp::socket socket) {
    ErrorCode ignored;
    socket.set_option(tcp::no_delay(true), ignored);
    const auto on_idle = [weak = weak_from_this()](const std::shared_ptr<Connection>& connection) {
      const auto self = weak.lock();
      self && self->acceptor.is_open() ? self->add_stranger(connection) : connection->drop();
    };
    const auto connection = std::make_shared<Connection>(std::move(socket), tls, take_, on_idle);
    add_stranger(connection);
    connection->start();
  }

  void add_stranger(const std::shared_ptr<Connection>& connection) {
    std::erase_if(strangers_, [&](const auto& weak) {
      const auto other = weak.lock();
      return !other || other == connection || !other->is_stranger();
    });
    if (strangers_.size() == kMostStrangers) drop_oldest_stranger();
    strangers_.push_back(connection);
  }

  void drop_oldest_stranger() {
    if (const auto oldest = strangers_.front().lock(); oldest && oldest->is_stranger()) oldest->drop();
    strangers_.pop_front();
  }

  Take take_;
  asio::steady_timer pause_;
  std::deque<std::weak_ptr<Connection>> strangers_;
};

RtmpPort::RtmpPort(asio::io_context& io, const tcp::endpoint& endpoint, TlsContext tls, Take take) {
  try {
    door_ = std::make_shared<Door>(io, endpoint, without_resumption(std::move(tls)), std::move(take));
  } catch (const boost::system::system_error& error) {
    throw std::runtime_error(fmt::format("cannot listen for RTMP on {}, port {}: {}",
                                         endpoint.address().to_string(), endpoint.port(),
                                         error.code().message()));
  }
  door_->accept();
}

RtmpPort::~RtmpPort() { door_->close(); }

uint16_t RtmpPort::port() const { return door_->acceptor.local_endpoint().port(); }

void RtmpPort::set_tls(TlsContext tls) { door_->tls = without_resumption(std::move(tls)); }

}  // namespace duelcast::ingest
