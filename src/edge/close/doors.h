#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/flat_hash_map.h>

#include "runtime/node/node.h"

namespace duelcast {

// Whether this edge's door can have kept a voter from the close.
//
// A door that turns a client away costs it one turn, as a dead edge does, and the client dials the next. Its
// directions name edges on five of the seven machines here. So it is *kept out* only while two thirds of
// these machines' edges take nobody. Fewer matter only to a voter whom the close knows to be on its way: see
// Close::awaited_at_doors, and journal/shut-doors.md for the reasons.
class Doors {
 public:
  explicit Doors(Node& node);

  // The door has ignored or refused a client. It counts those only some time later.
  void turned_away();

  Time turned_away_at() const { return turned_away_; }
  // The same, but for the first moment after an outage of this edge.
  Time shut_at() const { return shut_at_; }
  Time kept_out_at() const { return kept_out_; }
  // Whether another edge on these machines has turned a client away.
  bool any_shut_since(Time when) const;
  // By the hashes of their addresses: since when those of them that are up have let everybody in.
  absl::flat_hash_map<uint64_t, Time> open_since() const;
  // With this one, half of them have taken nobody.
  bool many_shut_since(Time when) const;

 private:
  std::vector<NodeId> others() const;
  // With this one.
  double share_shut(std::span<const NodeId> others, Time since) const;

  Node& node_;
  Time turned_away_ = kLongAgo;
  Time shut_at_ = kLongAgo;
  Time kept_out_ = kLongAgo;
  Time told_ = kLongAgo;
  // When each of the others last said that it turns clients away.
  absl::btree_map<NodeId, Time> shut_;
};

}  // namespace duelcast
