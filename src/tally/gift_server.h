#pragma once

#include "contracts/messages/gifts.h"
#include "runtime/node/node.h"

namespace duelcast {

class Lane;

// Gives a stage the gifts of a sealed battle, a page at a time. A worker picks and sorts them once.
// They never change, so a follower serves them too.
class GiftServer {
 public:
  GiftServer(Node& node, const std::vector<std::unique_ptr<Lane>>& lanes);

 private:
  struct Sorted {
    // Null while the worker has them.
    std::shared_ptr<const GiftPage> gifts;
    // The newest question of each node that waits.
    std::map<NodeId, AskGifts> waiting;
    Time used;
  };
  using Key = std::pair<LogId, Poll>;

  void take(NodeId from, const AskGifts& ask);
  void sort(const Key& key, std::vector<Bytes> records);
  void serve(const Key& key);
  void sweep();

  Node& node_;
  const std::vector<std::unique_ptr<Lane>>& lanes_;
  std::map<Key, Sorted> sorted_;
  Timer sweep_{node_, [this] { sweep(); }};
};

}  // namespace duelcast
