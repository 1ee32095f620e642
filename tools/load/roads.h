#pragma once

#include <boost/asio/ip/tcp.hpp>
#include <boost/asio/steady_timer.hpp>
#include <deque>
#include <map>

#include "client/rota.h"

namespace duelcast::load {

// The connections by which viewers travel between the parts of different machines.
//
// A phone that leaves a slow machine costs that machine nothing more. So a viewer that
// changes to another machine's edge goes on in that edge's part. journal/whole-peak.md has what happens
// without.
//
// A phone waits out no back-off of TCP either. So a road that stays silent is dialled anew, and its viewers
// are numbered so that each arrives once.
class Roads {
 public:
  using Endpoint = boost::asio::ip::tcp::endpoint;
  using Arrived = std::function<void(std::string_view viewer)>;

  // `parts` has where each edge's part listens, if it does. This is the part of the edge `own`. A road that
  // fails is not taken again. Its viewers are lost, which the report counts as a failure.
  Roads(boost::asio::io_context& io, std::vector<Endpoint> parts, client::EdgeNumber own, Arrived arrived,
        Duration patience = 2s);

  bool lead_to(client::EdgeNumber edge) const {
    return edge < parts_.size() && parts_[edge].port() != 0 && parts_[edge].address() != address_;
  }
  // A viewer has arrived by it.
  bool is_open(client::EdgeNumber edge) const {
    const auto road = outgoing_.find(edge);
    return lead_to(edge) && road != outgoing_.end() && road->second.arrived > 0;
  }
  void send(client::EdgeNumber edge, std::string_view viewer);

 private:
  class Line;
  struct Road {
    boost::asio::steady_timer silence;
    std::shared_ptr<Line> line{};
    // The messages of the viewers after the first `arrived`.
    std::deque<std::string> under_way{};
    uint64_t arrived = 0;
  };

  void accept();
  void dial(client::EdgeNumber edge);
  void take_receipt(client::EdgeNumber edge, uint64_t arrived);
  void await_receipt(client::EdgeNumber edge);

  std::vector<Endpoint> parts_;
  client::EdgeNumber own_;
  boost::asio::ip::address address_;
  Arrived arrived_;
  Duration patience_;
  boost::asio::ip::tcp::acceptor acceptor_;
  // How many viewers have come from each part.
  std::map<client::EdgeNumber, uint64_t> welcomed_;
  std::map<client::EdgeNumber, Road> outgoing_;
};

}  // namespace duelcast::load
