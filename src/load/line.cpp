#include "load/line.h"

#include <poll.h>

#include <boost/asio/write.hpp>

#include "base/wire.h"
#include "net/crypto.h"

namespace duelcast::load {
namespace {

constexpr int kMomentMs = 50;
constexpr uint32_t kProofBytes = 32;
constexpr Duration kProofLimit = 5s;

}  // namespace

bool readable(int descriptor) {
  pollfd wanted{descriptor, POLLIN};
  return poll(&wanted, 1, kMomentMs) > 0;
}

ControlLine::ControlLine(boost::asio::ip::tcp::socket socket, std::function<void()> idle)
    : socket_(std::move(socket)), idle_(std::move(idle)) {
  socket_.set_option(boost::asio::ip::tcp::no_delay(true));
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
  const auto deadline = std::chrono::steady_clock::now() + limit;
  const auto size = wire::decode<uint32_t>(std::string_view(read(sizeof(uint32_t), deadline)));
  if (size > most_bytes) throw Refusal(Code::too_large, "that is no machine of a run");
  return read(size, deadline);
}

std::string ControlLine::read(size_t bytes, std::chrono::steady_clock::time_point deadline) {
  std::string text(bytes, 0);
  for (size_t have = 0; have < bytes; idle_()) {
    if (readable(socket_.native_handle())) {
      have += socket_.read_some(boost::asio::buffer(text) + have);
    } else if (std::chrono::steady_clock::now() > deadline) {
      throw std::runtime_error("no word came in time");
    }
  }
  return text;
}

}  // namespace duelcast::load
