#pragma once

#include <boost/asio/ip/tcp.hpp>
#include <list>
#include <map>

#include "client/rota.h"

namespace duelcast::load {

// The connections by which viewers travel between the parts of different machines.
//
// A phone that leaves a slow machine costs that machine nothing more. So a viewer that has no connection, and
// dials another machine's edge, goes on in that edge's part. journal/whole-peak.md has what happens without.
class Roads {
 public:
  using Endpoint = boost::asio::ip::tcp::endpoint;
  using Arrived = std::function<void(std::string_view viewer)>;

  // `parts` has where each edge's part listens, if it does. This is the part of the edge `own`. A road that
  // fails is not taken again. Its viewers are lost, which the report counts as a failure.
  Roads(boost::asio::io_context& io, std::vector<Endpoint> parts, client::EdgeNumber own, Arrived arrived);

  bool lead_to(client::EdgeNumber edge) const {
    return edge < parts_.size() && parts_[edge].port() != 0 && parts_[edge].address() != own_.address();
  }
  void send(client::EdgeNumber edge, std::string_view viewer);

 private:
  struct Road {
    boost::asio::ip::tcp::socket socket;
    // Where an outgoing one leads.
    client::EdgeNumber edge = 0;
    // To be written next, or to be taken.
    std::string waiting;
    std::string writing;
    bool busy = true;
  };

  void accept();
  void read(Road& road);
  void write(Road& road, boost::system::error_code last);

  std::vector<Endpoint> parts_;
  Endpoint own_;
  Arrived arrived_;
  boost::asio::ip::tcp::acceptor acceptor_;
  std::list<Road> incoming_;
  std::map<client::EdgeNumber, Road> outgoing_;
};

}  // namespace duelcast::load
