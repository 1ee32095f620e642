#include "load/post.h"

#include <fmt/ostream.h>
#include <fmt/ranges.h>
#include <spdlog/spdlog.h>

#include <boost/asio/read.hpp>
#include <boost/asio/write.hpp>

#include "base/crypto.h"
#include "base/wire.h"

namespace duelcast::load {
namespace {

constexpr Duration kPostTurn = 10ms;
constexpr size_t kLargestParcel = size_t{1} << 30U;

// One parcel's connection, which ends with it.
struct Courier {
  boost::asio::ip::tcp::socket socket;
  std::string envelope;
};

}  // namespace

Post::Post(std::string machine, std::string secret, const std::optional<Endpoint>& own)
    : machine_(std::move(machine)), secret_(std::move(secret)) {
  if (!own) return;
  acceptor_ = boost::asio::ip::tcp::acceptor(io_, *own);
  accept();
}

void Post::accept() {
  acceptor_.async_accept([this](boost::system::error_code error, boost::asio::ip::tcp::socket socket) {
    if (error) throw boost::system::system_error(error, "cannot accept another machine's records");
    const auto courier = std::make_shared<Courier>(Courier{std::move(socket)});
    async_read(
        courier->socket, boost::asio::dynamic_buffer(courier->envelope, kLargestParcel),
        [this, courier](boost::system::error_code /*end*/, size_t /*size*/) { take(courier->envelope); });
    accept();
  });
}

// One that was cut short has the wrong signature too.
void Post::take(std::string_view envelope) {
  try {
    wire::Reader reader(envelope);
    const auto signature = reader.get<std::string>();
    if (!same_secret(signature, hmac_sha256(secret_, reader.rest())))
      throw Refusal(Code::unauthorized, "its signature is wrong");
    const auto sender = reader.get<std::string>();
    arrived_[sender] = reader.rest();
  } catch (const Refusal& refusal) {
    spdlog::warn("a parcel is passed over: {}", refusal.what());
  }
}

void Post::send(const Endpoint& to, std::string_view parcel) {
  const std::string letter = wire::encode(machine_).append(parcel);
  const auto courier = std::make_shared<Courier>(
      Courier{boost::asio::ip::tcp::socket(io_), wire::encode(hmac_sha256(secret_, letter)) + letter});
  const auto check = [to](boost::system::error_code error) {
    if (error)
      throw boost::system::system_error(error, fmt::format("cannot send records to {}", fmt::streamed(to)));
  };
  unsent_.insert(to);
  courier->socket.async_connect(to, [=, this](boost::system::error_code refused) {
    check(refused);
    async_write(courier->socket, boost::asio::buffer(courier->envelope),
                [this, courier, check, to](boost::system::error_code broken, size_t /*size*/) {
                  check(broken);
                  unsent_.erase(to);
                });
  });
}

std::vector<std::string> Post::trade(const std::vector<std::pair<Endpoint, std::string>>& parcels,
                                     const std::set<std::string>& senders, Duration patience,
                                     const std::function<void()>& idle) {
  for (const auto& [to, parcel] : parcels) send(to, parcel);
  const auto deadline = std::chrono::steady_clock::now() + patience;
  for (std::set<std::string> missing = senders; !missing.empty() || !unsent_.empty(); idle()) {
    if (std::chrono::steady_clock::now() > deadline) {
      throw std::runtime_error(
          missing.empty() ? fmt::format("{} took no records in time", fmt::streamed(*unsent_.begin()))
                          : fmt::format("the records of {} never came", fmt::join(missing, ", ")));
    }
    io_.run_for(kPostTurn);
    std::erase_if(missing, [this](const std::string& sender) { return arrived_.contains(sender); });
  }
  std::vector<std::string> received;
  received.reserve(senders.size());
  for (const std::string& sender : senders) received.push_back(std::move(arrived_.at(sender)));
  return received;
}

}  // namespace duelcast::load
