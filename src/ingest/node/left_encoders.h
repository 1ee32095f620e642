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

  void add(seats::Key encoder, bool has_twin) {
    left_[encoder] = {node_.now(), has_twin};
    announce();
  }
  // Only its first dial is taken for its own. So a host who stops it and starts it again has chosen it.
  void note_dial(seats::Key encoder, Time connected) {
    const auto found = left_.find(encoder);
    if (found != left_.end() && found->second.at < connected) left_.erase(found);
  }
  // A twin's notices go on, and one that is delayed looks like a new dial. So only the first few count.
  void note_dial_elsewhere(seats::Key encoder, Time connected) {
    const auto found = left_.find(encoder);
    if (found == left_.end()) return;
    const auto [at, has_twin] = found->second;
    if (!has_twin || node_.now() < at + 3 * seats::kRepeat) note_dial(encoder, connected);
  }

 private:
  struct Left {
    Time at;
    bool has_twin = false;
  };

  // OBS dials again after 2 s, and its earlier releases after 10 s.
  static constexpr Duration kLongestRedial = 30s;

  void announce() {
    std::erase_if(left_, [this](const auto& each) { return each.second.at < node_.now() - kLongestRedial; });
    for (const auto& [encoder, left] : left_) desk_.announce(encoder);
    if (!left_.empty()) repeat_.set_in(seats::kRepeat);
  }

  Node& node_;
  SeatDesk& desk_;
  std::map<seats::Key, Left> left_;
  Timer repeat_{node_, [this] { announce(); }};
};

}  // namespace duelcast::ingest
