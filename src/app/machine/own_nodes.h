#pragma once

#include <boost/asio/io_context.hpp>

#include "fleet/joining/calls.h"

namespace duelcast {

// What a machine's nodes say of themselves in their metrics.
struct NodeReadings {
  // All that are in no cell answer. A member may be waiting for its cell for any time.
  bool run = false;
  std::vector<std::string> not_ready;
  bool are_members_ready = true;
  joining::Load load;
  // The highest that any knows of, or 0.
  Format format = 0;
  // See Answer::statuses.
  std::map<std::string, std::string> statuses;
};

// Replies later on `io`.
void read_nodes(boost::asio::io_context& io, const std::vector<NodeEntry>& nodes, bool with_statuses,
                const std::function<void(const NodeReadings&)>& reply);

}  // namespace duelcast
