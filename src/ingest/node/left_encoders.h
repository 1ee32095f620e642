#pragma once

#include "ingest/node/seat_desk.h"

namespace duelcast::ingest {

// The encoders that this node has lately disconnected because their hosts turned to other devices.
//
// Many encoders dial again by themselves, which is no new choice of the host's. They may dial any node, so
// each such encoder's key is given a seat at its desks for a while. See Sender::encoder_key.
class LeftEncoders {
 public:
  LeftEncoders(Node& node, SeatDesk& desk) : node_(node), desk_(desk) {}

  void add(seats::Key encoder) {
    left_at_[encoder] = node_.now();
    announce();
  }
  // Only its first dial is taken for its own. So a host who stops it and starts it again has chosen it.
  void note_dial(seats::Key encoder, Time connected) {
    const auto found = left_at_.find(encoder);
    if (found != left_at_.end() && found->second < connected) left_at_.erase(found);
  }

 private:
  // OBS dials again after 2 s, and its earlier releases after 10 s.
  static constexpr Duration kLongestRedial = 30s;

  void announce() {
    std::erase_if(left_at_, [this](const auto& each) { return each.second < node_.now() - kLongestRedial; });
    for (const auto& [encoder, time] : left_at_) desk_.announce(encoder);
    if (!left_at_.empty()) repeat_.set_in(seats::kRepeat);
  }

  Node& node_;
  SeatDesk& desk_;
  std::map<seats::Key, Time> left_at_;
  Timer repeat_{node_, [this] { announce(); }};
};

}  // namespace duelcast::ingest
