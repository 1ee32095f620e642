#pragma once

#include "client/net/ways_abroad.h"
#include "demo/gateway.h"

namespace duelcast::tools {

// Gives a client a spare edge that works, once none of its own has for a while.
class SpareFinder {
 public:
  SpareFinder(Gateway& gateway, client::WebSocket& socket, client::Client& client);

 private:
  void look(Time now);
  void add(client::EdgeNumber spare);

  Gateway& gateway_;
  client::Client& client_;
  client::WaysAbroad abroad_;
  client::Alarm alarm_;
  Time served_ = client::steady_now();
  std::optional<client::EdgeNumber> added_;
  std::shared_ptr<bool> alive_ = std::make_shared<bool>();
};

}  // namespace duelcast::tools
