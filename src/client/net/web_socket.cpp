#include "client/net/web_socket.h"

#include <spdlog/spdlog.h>
#include <sys/epoll.h>

namespace duelcast::client {
namespace {

constexpr Duration kTrickle = 40ms;

}  // namespace

WebSocket::WebSocket(Network& network, std::string_view path, std::string token)
    : network_(network),
      path_(path),
      token_(std::move(token)),
      alarm_(network, [this](Time now) { on_alarm(now); }) {}

void WebSocket::connect(EdgeNumber edge) {
  disconnect();
  const Address& address = network_.address(edge);
  stream_.emplace(address, network_.tls(), Stream::Tuning{receive_buffer_, network_.random(), source_});
  upgrade_ = std::make_unique<Upgrade>(network_.random());
  unsent_ = upgrade_->request(address, path_, token_);
  if (!silent_) flush();
  settle();
}

void WebSocket::send(std::string_view message) { send_frame(Opcode::binary, message); }

void WebSocket::send_frame(Opcode opcode, std::string_view payload) {
  if (!open() || silent_ || broken_) return;
  const bool blocked = !unsent_.empty();
  append_masked_frame(unsent_, opcode, payload, network_.random());
  broken_ = unsent_.size() > kMaxUnsentBytes;
  if (!blocked) flush();
  settle();
}

void WebSocket::disconnect() {
  if (!stream_) return;
  network_.watch(stream_->descriptor(), *this, std::exchange(watched_, 0), 0);
  stream_.reset();
  upgrade_.reset();
  reader_ = FrameReader(FrameReader::From::server);
  unsent_.clear();
  broken_ = false;
  ++generation_;
  review_deadline();
}

void WebSocket::limit_reading(uint32_t bytes_per_s) {
  read_limit_ = bytes_per_s;
  settle();
}

void WebSocket::set_reading(bool reading) {
  reading_ = reading;
  settle();
}

void WebSocket::set_silent(bool silent) {
  silent_ = silent;
  settle();
}

// Brings epoll up to date now. The client may be in mid-call, so its deadline is read later.
void WebSocket::settle() {
  review_deadline();
  if (!stream_) return;
  uint32_t wanted = 0;
  if (!silent_ && !broken_) {
    if (upgrade_ || (reading_ && read_limit_ == 0)) wanted |= EPOLLIN;
    if (!unsent_.empty() && !stream_->write_needs_input()) wanted |= EPOLLOUT;
  }
  network_.watch(stream_->descriptor(), *this, std::exchange(watched_, wanted), wanted);
}

void WebSocket::on_ready() {
  if (!unsent_.empty()) {
    flush();
    settle();
  }
  // TLS wants the write that began its handshake to finish it.
  if ((watched_ & EPOLLIN) != 0 && (!upgrade_ || unsent_.empty())) read(network_.buffer_.size());
  alarm_.set_by(client_->next_wake());
}

void WebSocket::on_alarm(Time now) {
  if (silent_) return;
  if (broken_) lose();
  if (trickles() && now >= next_trickle_) {
    next_trickle_ = std::max(next_trickle_, now - kTrickle) + kTrickle;
    read(std::clamp<size_t>(read_limit_ * kTrickle / 1s, 1, network_.buffer_.size()));
  }
  client_->excuse_until(network_.resumed_);
  if (client_->next_wake() <= now) client_->on_wake(now);
  alarm_.set_by(std::min(client_->next_wake(), trickles() ? next_trickle_ : kNever));
}

void WebSocket::flush() {
  size_t sent = 0;
  while (sent < unsent_.size() && !broken_) {
    const std::optional<size_t> written = stream_->write(std::string_view(unsent_).substr(sent));
    broken_ = !written;
    if (written.value_or(0) == 0) break;
    sent += *written;
  }
  unsent_.erase(0, sent);
  if (unsent_.empty()) unsent_.shrink_to_fit();
}

void WebSocket::read(size_t most) {
  const uint32_t generation = generation_;
  do {
    const std::optional<size_t> size = stream_->read({network_.buffer_.data(), most});
    if (!size) return lose();
    if (*size == 0) return;
    take({network_.buffer_.data(), *size});
  } while (generation == generation_ && read_limit_ == 0 && stream_->reads_in_records());
}

void WebSocket::take(std::span<char> input) {
  if (upgrade_ && !finish_upgrade(input)) return;
  const uint32_t generation = generation_;
  const Time now = steady_now();
  // A message may lie in the reader, which a disconnect from inside the client would free.
  FrameReader reader = std::move(reader_);
  for (bool first = true; generation == generation_; first = false) {
    std::optional<FrameReader::Message> message;
    try {
      message = reader.next(input, kMaxMessageBytes);
    } catch (const Refusal& refusal) {
      spdlog::warn("an edge broke the WebSocket protocol: {}", refusal.what());
      return lose();
    }
    if (!message) {
      reader_ = std::move(reader);
      if (first && source_ == 0) client_->on_progress(now);
      return;
    }
    after_message_ = input.size();
    if (message->opcode == Opcode::binary) client_->on_message(now, message->payload);
    if (message->opcode == Opcode::ping) send_frame(Opcode::pong, message->payload);
    if (message->opcode == Opcode::close) return lose();
  }
}

// Whether the connection is open, and still the same one.
bool WebSocket::finish_upgrade(std::span<char>& input) {
  const std::optional<Error> outcome = upgrade_->read(input);
  if (!outcome) return false;
  if (outcome->code != Code::ok) {
    lose(outcome->code);
    return false;
  }
  const uint32_t generation = generation_;
  upgrade_.reset();
  settle();
  client_->on_open(steady_now());
  return generation == generation_;
}

void WebSocket::lose(Code code) {
  if (const auto problem = stream_->certificate_problem()) {
    spdlog::error("an edge's certificate is not trusted: {}", *problem);
    code = Code::unauthorized;
  }
  disconnect();
  client_->on_closed(steady_now(), code);
}

}  // namespace duelcast::client
