// How the machines of a run find each other: one waits, and the others call it.
#pragma once

#include <map>
#include <set>

#include "load/line.h"

namespace duelcast::load {

struct Meeting {
  boost::asio::ip::tcp::endpoint point;
  std::string secret;
  // Of all that the machines must agree on.
  uint64_t digest = 0;
  Duration patience{};
  // As for ControlLine.
  std::function<void()> idle = [] {};

  // Gives a line to each. It waits only briefly for the last `dispensable` ones. Throws if more never call,
  // and Refusal if one differs.
  std::map<std::string, ControlLine> await(boost::asio::io_context& io, std::set<std::string> missing,
                                           size_t dispensable = 0) const;
  // Throws if the first machine does not answer.
  ControlLine call(boost::asio::io_context& io, const std::string& own_name) const;
};

}  // namespace duelcast::load
