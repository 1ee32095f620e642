#pragma once

#include "runtime/node/node.h"

namespace duelcast::stage {

// Gathers the items for each peer into one Batch (contracts/messages/stage.h), which leaves at the end of the
// turn, or once it is large.
template <class Batch>
class Outbox {
 public:
  explicit Outbox(Node& node) : node_(node), timer_(node, [this] { flush(); }) {}

  void send(NodeId to, const Batch::Item& item) { send_measured(to, item); }
  // Returns the item's size.
  size_t send_measured(NodeId to, const Batch::Item& item) {
    if (format_.number != node_.format()) flush();
    format_ = node_.fleet_format();
    Waiting& waiting = waiting_[to];
    const size_t before = waiting.items.size();
    ++waiting.count;
    wire::Writer(waiting.items, format_.number).put(item);
    const size_t size = waiting.items.size() - before;
    if (waiting.items.size() >= kLargeBytes) flush(to, waiting_.extract(to).mapped());
    timer_.set_soon();
    return size;
  }

 private:
  static constexpr size_t kLargeBytes = 256 << 10;

  struct Waiting {
    uint64_t count = 0;
    std::string items;
  };

  void flush() {
    for (const auto& [to, waiting] : std::exchange(waiting_, {})) flush(to, waiting);
  }
  void flush(NodeId to, const Waiting& waiting) {
    node_.world().send(to, Bytes(wire::encode(format_.stamp(Batch::kType), waiting.count) + waiting.items));
  }

  Node& node_;
  // Of all that waits.
  FleetFormat format_;
  absl::btree_map<NodeId, Waiting> waiting_;
  Timer timer_;
};

}  // namespace duelcast::stage
