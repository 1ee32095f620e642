#pragma once

#include "node/node.h"

namespace duelcast {

// Whether an edge is cut off from the fleet. Its clients may still reach it, and would take its Holds for a
// sign that waiting there is as good as anywhere.
class Isolation : public Part {
 public:
  static constexpr const char* kCause = "this edge reaches no relay, mixer, stage or tally node";

  // `began` is called each time that it becomes cut off.
  Isolation(Node& node, std::function<void()> began);

  bool cut_off() const { return cut_off_; }
  void on_peer_health(NodeId /*peer*/) override { review_.set_soon(); }
  void on_fleet_change() override;
  std::string waiting_for() const override { return cut_off_ ? kCause : ""; }

 private:
  void choose_witnesses();
  void review();

  // A few nodes of every other role, so that losing a whole role sends nobody away.
  std::vector<NodeId> witnesses_;
  Timer review_;
  Timer grace_;
  bool cut_off_ = false;
};

}  // namespace duelcast
