#pragma once

#include "common/delivery/stream.h"

namespace duelcast::delivery {

// Serves a mixer's or a relay's streams to the nodes below it. While it is short of CPU it asks them to take
// a few of those elsewhere in each period, and before it stops all of them.
class Publisher : public Part {
 public:
  // `requested` is called for each subscription and fetch. `overfull` tells of a shortage that the event loop
  // does not feel.
  Publisher(
      Node& node, Streams& streams, std::function<void()> requested,
      std::function<bool()> overfull = [] { return false; });
  ~Publisher() override;

  void on_peer_reset(NodeId peer) override;
  void on_drain() override;
  bool drained() const override;
  uint64_t load_of(const BattleId& battle) const override { return streams_.readers_of(battle); }
  void add_loads(Loads& loads) const override { streams_.add_readers(loads); }

 private:
  class Subscription;
  using Due = boost::intrusive::list_base_hook<boost::intrusive::tag<Publisher>,
                                               boost::intrusive::link_mode<boost::intrusive::auto_unlink>>;
  using Key = std::pair<NodeId, Rendition>;

  void push();
  bool holds_pictures(NodeId peer) const;
  void count_picture(NodeId peer, size_t bytes);
  bool declines(const Subscribe& message) const;
  void ask_for_relief(NodeId peer, const Stream& source, Index index, Time cut_at);
  void on_subscribe(NodeId from, const Subscribe& message);
  void on_fetch(NodeId from, const Fetch& message);
  void on_ping(NodeId from, const Ping& ping);
  const Bytes& delivery(const Rendition& rendition, Index index, const Stored& segment);

  Streams& streams_;
  std::function<void()> requested_;
  std::function<bool()> overfull_;
  uint64_t& reliefs_;
  // The subscriptions that have news for the next push.
  boost::intrusive::list<Due, boost::intrusive::base_hook<Due>, boost::intrusive::constant_time_size<false>>
      due_;
  Timer push_;
  Time pushed_;
  struct SinceLoss {
    Time lost_at = kLongAgo;
    uint64_t bytes = 0;
  };
  // In bytes, since the peer's last session ended. A first session is not held back: if this region has just
  // started, there is no gap to bridge.
  absl::btree_map<NodeId, SinceLoss> pictures_abroad_;
  // While it drains: when it gives up on those who have found no other node.
  std::optional<Time> stops_at_;
  absl::btree_map<Key, std::unique_ptr<Subscription>> subscriptions_;
  // A segment goes to all its subscribers in a row, so it is packed once.
  std::pair<Rendition, Index> packed_for_;
  Bytes packed_;
};

}  // namespace duelcast::delivery
