#include "load/line.h"

#include <poll.h>

#include <boost/asio/write.hpp>

#include "base/crypto.h"
#include "base/wire.h"

namespace duelcast::load {
namespace {

constexpr int kMomentMs = 50;
constexpr uint32_t kProofBytes = 32;
constexpr Duration kProofLimit = 5s;
// Within a message. The reader takes one line at a time, so a sender may have to wait for longer.
constexpr Duration kLongestGap = 30s;
constexpr int kLongestSendMs = 300'000;

}  // namespace

bool readable(int descriptor) {
  pollfd wanted{descriptor, POLLIN};
  return poll(&wanted, 1, kMomentMs) > 0;
}

ControlLine::ControlLine(boost::asio::ip::tcp::socket socket, std::function<void()> idle)
    : socket_(std::move(socket)), idle_(std::move(idle)) {
  socket_.set_option(boost::asio::ip::tcp::no_delay(true));
  setsockopt(socket_.native_handle(), IPPROTO_TCP, TCP_USER_TIMEOUT, &kLongestSendMs, sizeof kLongestSendMs);
}

void ControlLine::prove(const std::string& secret, bool dialled) {
  const auto proof = [&](bool by_dialler, const std::string& challenge) {
    return hmac_sha256(secret, (by_dialler ? "load run, dialled " : "load run, accepted ") + challenge);
  };
  const std::string challenge = random_bytes(kProofBytes);
  send(challenge);
  send(proof(dialled, receive(dialled ? 60 * kProofLimit : kProofLimit, kProofBytes)));
  if (!same_secret(receive(kProofLimit, kProofBytes), proof(!dialled, challenge))) {
    throw Refusal(Code::unauthorized, "the other machine's fleet file has another secret");
  }
}

void ControlLine::send(std::string_view message) {
  const std::string size = wire::encode(static_cast<uint32_t>(message.size()));
  write(socket_, std::array{boost::asio::buffer(std::string_view(size)), boost::asio::buffer(message)});
}

std::string ControlLine::receive(Duration limit, uint32_t most_bytes) {
  read(sizeof(uint32_t), limit);
  const auto size = wire::decode<uint32_t>(std::string_view(incoming_));
  if (size > most_bytes) throw Refusal(Code::too_large, "that is no machine of a run");
  read(sizeof size + size, most_bytes == UINT32_MAX ? kLongestGap : limit);
  have_ = 0;
  return std::exchange(incoming_, {}).substr(sizeof size);
}

std::optional<std::string> ControlLine::receive_if_whole() {
  const auto wanted = [this] {
    return sizeof(uint32_t) +
           (have_ < sizeof(uint32_t) ? 0 : wire::decode<uint32_t>(std::string_view(incoming_)));
  };
  for (pollfd input{socket_.native_handle(), POLLIN}; have_ < wanted();) {
    if (poll(&input, 1, 0) <= 0) return std::nullopt;
    incoming_.resize(wanted());
    have_ += socket_.read_some(boost::asio::buffer(incoming_) + have_);
  }
  return receive(Duration::zero());
}

void ControlLine::read(size_t bytes, Duration limit) {
  incoming_.resize(std::max(incoming_.size(), bytes));
  for (auto heard = std::chrono::steady_clock::now(); have_ < bytes;) {
    idle_();
    if (readable(socket_.native_handle())) {
      have_ += socket_.read_some(boost::asio::buffer(incoming_) + have_);
      heard = std::chrono::steady_clock::now();
    } else if (std::chrono::steady_clock::now() - heard > limit) {
      throw std::runtime_error("no word came in time");
    }
  }
}

}  // namespace duelcast::load
