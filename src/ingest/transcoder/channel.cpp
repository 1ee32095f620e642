#include "ingest/transcoder/channel.h"

#include <sys/socket.h>

namespace duelcast::ingest {
namespace {

void set_time_limit(const Descriptor& socket, int option, Duration time) {
  const timeval limit{time / 1s, time % 1s / 1us};
  setsockopt(socket.get(), SOL_SOCKET, option, &limit, sizeof limit);
}

std::string framed(const std::string& bytes) {
  return wire::encode(static_cast<uint32_t>(bytes.size())) + bytes;
}

}  // namespace

void Channel::limit_sending(Duration time) { set_time_limit(socket_, SO_SNDTIMEO, time); }

void Channel::limit_receiving(Duration time) { set_time_limit(socket_, SO_RCVTIMEO, time); }

bool Channel::send_bytes(const std::string& bytes, IfFull if_full) {
  const int flags = MSG_NOSIGNAL | (if_full == IfFull::fail ? MSG_DONTWAIT : 0);
  const std::scoped_lock lock(sending_);
  const std::string frame = std::exchange(unsent_, {}) + framed(bytes);
  for (size_t sent = 0; sent < frame.size();) {
    const ssize_t count = TEMP_FAILURE_RETRY(::send(socket_.get(), &frame[sent], frame.size() - sent, flags));
    if (count < 0) return false;
    sent += count;
  }
  return true;
}

bool Channel::offer_bytes(const std::string& bytes) {
  const std::scoped_lock lock(sending_);
  if (!unsent_.empty()) return false;
  const std::string frame = framed(bytes);
  const ssize_t count = ::send(socket_.get(), frame.data(), frame.size(), MSG_NOSIGNAL | MSG_DONTWAIT);
  if (count > 0) unsent_ = frame.substr(count);
  return count > 0;
}

std::optional<Bytes> Channel::receive_bytes() {
  constexpr size_t kMostBytes = 32 << 20;
  const std::optional<Bytes> head = read(sizeof(uint32_t));
  if (!head) return std::nullopt;
  const auto size = wire::decode<uint32_t>(*head);
  if (size > kMostBytes) throw Refusal(Code::too_large, "a message about the stream is too large");
  return read(size);
}

std::optional<Bytes> Channel::read(size_t count) {
  std::string bytes(count, 0);
  for (size_t filled = 0; filled < count;) {
    const ssize_t more = TEMP_FAILURE_RETRY(recv(socket_.get(), &bytes[filled], count - filled, 0));
    if (more <= 0) return std::nullopt;
    filled += more;
  }
  return Bytes(std::move(bytes));
}

void Channel::shut() { shutdown(socket_.get(), SHUT_RDWR); }

}  // namespace duelcast::ingest
