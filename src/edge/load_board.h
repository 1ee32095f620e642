// How full every edge is. Edges post their loads to one relay each second, and get everybody's in return. It
// is only a hint: without a relay, nothing is known and nothing fails.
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
  const Bytes& table();

  Node& node_;
  absl::btree_map<NodeId, Post> posts_;
  Bytes table_;
  Time table_made_;
  std::optional<Time> open_since_;
};

// An edge's side.
class EdgeLoads {
 public:
  // `own` gives the share of this edge's limits that is in use.
  EdgeLoads(Node& node, std::function<double()> own);

  // The share of its limits that an edge uses: 0 if nothing is known, and infinite if it has gone quiet.
  double of(NodeId edge) const;
  double mean() const { return known() ? mean_ : 0; }

 private:
  bool known() const;
  void post();

  Node& node_;
  std::function<double()> own_;
  absl::flat_hash_map<NodeId, uint16_t> loads_;
  double mean_ = 0;
  Time heard_;
  Timer post_;
};

}  // namespace duelcast
