// A stream that an edge or a relay fills from the tier above. It has one upstream, and at most one *second*
// that stands by. Only four things change its upstream:
//
//   A refusal, reset or ring  It walks on through its choices (walk.h).
//   Lateness                  The second wins a race (race.h).
//   A better choice           While it is on time, that stands by, and takes over once it is current.
//   A crowded upstream        Likewise a near choice with CPU to spare, if there is one. If the upstream is
//   about
//                             to stop, any choice with room.
#pragma once

#include "common/delivery/race.h"
#include "common/delivery/walk.h"

namespace duelcast::delivery {

class RemoteStream : public Stream {
 public:
  RemoteStream(Streams& streams, Upstreams& upstreams, const Rendition& rendition,
               std::vector<NodeId> choices);

  // The best first.
  void set_choices(std::vector<NodeId> choices) {
    choices_ = std::move(choices);
    further_.reset();
  }
  bool coming(Index index) const override;
  void handle(NodeId from, const Subscribed& message);
  void handle(NodeId from, const Deliver& message);
  void handle(NodeId from, const Lapsed& message);
  void handle(NodeId from, const Via& message);
  void handle(NodeId from, const Refuse& message);
  void handle(NodeId from, const Crowded& message);
  // The peer has forgotten this node's subscriptions.
  void on_reset(NodeId peer);

 private:
  void start(Demand demand) override;
  void stop() override;
  void fetch(Index index) override;
  void take_way_of(const Stream& other) override;
  void on_rest_changed() override { tell_interest(); }
  Time source_returned() const override { return upstreams_.last_return(); }
  void tell_interest();
  void send_fetch();
  void fetch_between(Index from, Index to);

  // The battle is in another region, so its trouble says nothing of this one's relays and mixers.
  bool is_foreign() const;
  bool is_relay(NodeId id) const;
  NodeId best_choice() const;
  bool mixers_silent() const;
  std::vector<NodeId> candidates();
  NodeId next_in_walk(size_t longest);

  void subscribe(NodeId& slot, NodeId peer, bool relief = false);
  void unsubscribe(NodeId& slot);
  void replace_upstream();
  void replace_second();
  void move_to(NodeId peer);
  void hear_second(const Head& offered);
  void take_second();

  Index awaited() const;
  Time likely_cut_at(Index index) const;
  Time fetch_late_at() const;
  void expect(Time due);
  void on_progress(Time next_due);
  void try_best_choice();
  void on_deadline();
  void begin_race();
  void look();
  void give_up_walk();
  void give_up(Code code, Duration remember = deadline::kAskAgain);

  const Streams& others_;
  Upstreams& upstreams_;
  std::vector<NodeId> choices_;
  // Once all the mixers among those have been silent.
  std::optional<std::vector<NodeId>> further_;
  // Its `from` is the awaited index, and its `interest` what the upstream was last told.
  Demand demand_;
  Walk walk_;
  NodeId upstream_ = NodeId::none;
  NodeId second_ = NodeId::none;
  // The upstream that served it until its last reader left.
  NodeId former_ = NodeId::none;
  // The second was asked only to relieve the upstream.
  bool relieving_ = false;
  // The upstream has said that it is about to stop.
  bool deserted_ = false;
  // The best healthy choice when the stream last tried for one. When that changes, it tries again.
  NodeId tried_ = NodeId::none;
  Time settled_at_;
  // Of the next segment that comes unasked.
  Time due_;
  // While the stream is late, and with which index.
  std::optional<Race> race_;
  Index raced_ = 0;
  Timer deadline_;
  // It waits for the end of the turn, in which its neighbours are asked for.
  std::optional<Fetch> unsent_;
  Timer send_{node_, [this] { send_fetch(); }};
};

}  // namespace duelcast::delivery
