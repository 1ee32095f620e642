#pragma once

#include "node/starvation.h"

namespace duelcast {

// Whether an edge is starved. Its clients still reach it, and would take its Holds for a sign that waiting
// there is as good as anywhere.
class Isolation : public Starvation {
 public:
  static constexpr const char* kCause = "this edge cannot reach the nodes that it needs: use another";

  using Starvation::Starvation;

  bool cut_off() const { return starved(); }
  std::string waiting_for() const override { return starved() ? cause() : ""; }
  // The URLs of the edges that have just reached what this one cannot.
  std::vector<std::string> other_edges() const {
    std::vector<std::string> urls;
    for (const NodeId heir : heirs()) {
      if (const Member* member = node_.fleet().find(heir)) urls.push_back(member->url);
    }
    return urls;
  }
};

}  // namespace duelcast
