#pragma once

#include <boost/asio/ip/tcp.hpp>
#include <functional>
#include <map>
#include <optional>
#include <set>

#include "base/time.h"

namespace duelcast::load {

// Carries one parcel from each machine of a run straight to each of several others.
class Post {
 public:
  using Endpoint = boost::asio::ip::tcp::endpoint;

  // Each parcel is signed with `secret`. A machine that takes parcels listens at `own` from now on.
  Post(std::string machine, std::string secret, const std::optional<Endpoint>& own);

  // Sends the parcels, and gives those of `senders`, in the order of their names. `idle` is called several
  // times a second, and may throw. Throws if a parcel cannot be sent, or some have not come in time.
  std::vector<std::string> trade(const std::vector<std::pair<Endpoint, std::string>>& parcels,
                                 const std::set<std::string>& senders, Duration patience,
                                 const std::function<void()>& idle);

 private:
  void accept();
  void take(std::string_view envelope);
  void send(const Endpoint& to, std::string_view parcel);

  std::string machine_;
  std::string secret_;
  boost::asio::io_context io_{1};
  boost::asio::ip::tcp::acceptor acceptor_{io_};
  std::set<Endpoint> unsent_;
  // By sender.
  std::map<std::string, std::string> arrived_;
};

}  // namespace duelcast::load
