// How full every edge is. Each second an edge posts its load to its own relay, and gets everybody's in
// return. The relays pool the posts at one of them. It is only a hint: without a relay, nothing is known and
// nothing fails.
#pragma once

#include "node/node.h"

namespace duelcast {

// A relay's side.
class LoadBoard {
 public:
  explicit LoadBoard(Node& node);

 private:
  struct Post {
    uint16_t permille = 0;
    Time posted;
  };
  // The relay that pools the posts, which may be this one.
  NodeId head() const;
  void pool(NodeId edge, uint16_t permille);
  void answer(NodeId to, bool as_head);
  void make_table();

  Node& node_;
  // For the head.
  absl::btree_map<NodeId, uint16_t> unsent_;
  Timer pass_on_;
  absl::btree_map<NodeId, Post> posts_;
  Time last_post_;
  std::optional<Time> open_since_;
  // Made here, or by the head.
  Bytes table_;
  Time table_made_;
};

// An edge's side.
class EdgeLoads {
 public:
  // `own` gives the share of this edge's limits that is in use.
  EdgeLoads(Node& node, std::function<double()> own);

  bool known() const;
  // The share of its limits that an edge uses: 0 if nothing is known, and infinite if it has gone quiet.
  double of(NodeId edge) const;
  double mean() const { return known() ? mean_ : 0; }

 private:
  void post();

  Node& node_;
  std::function<double()> own_;
  absl::flat_hash_map<NodeId, uint16_t> loads_;
  double mean_ = 0;
  Time heard_;
  Timer post_;
};

}  // namespace duelcast
