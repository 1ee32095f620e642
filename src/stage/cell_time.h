#pragma once

#include <map>

#include "runtime/node/node.h"
#include "stage/member_messages.h"

namespace duelcast::stage {

// The time on which most members' wall clocks agree, by which a leader measures a gap in a battle's cuts.
//
// Most clocks can step together. So a member remembers each agreement that it has seen, and carries it on by
// its monotonic clock. While one member keeps running, no step passes for a gap.
class CellTime {
 public:
  explicit CellTime(Node& node) : node_(node) {}

  // Call it about twice a second.
  void look();
  // For the other members.
  ClockNews news();
  void take(NodeId from, ClockNews news);
  // Its clock counts no more, but what it has told of the past stays true.
  void lose(NodeId peer);

  // Empty unless most members' wall clocks are known, and nearly the same.
  std::optional<WallMs> agreed() const;
  bool has_heard_all() const { return peers_.size() + 1 >= members(); }
  // The least time that can have passed since `moment` was the agreed time. Empty if no agreement tells, or
  // while a member that is not heard may know better.
  std::optional<Duration> since(WallMs moment) const;

 private:
  struct Dated {
    // As this node's clock read then.
    Time told;
    ClockNews news;
    bool lost = false;

    ClockNews at(Time now) const;
  };

  size_t members() const { return node_.fleet().find_cell(node_.self().cell)->members.size(); }

  Node& node_;
  Dated own_{node_.now(), {}};
  std::map<NodeId, Dated> peers_;
};

}  // namespace duelcast::stage
