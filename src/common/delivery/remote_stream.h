// A stream that an edge or a relay fills from the tier above.
//
// Every upstream has the same bytes, so there is one answer to lateness, whatever its cause: ask a second
// upstream to stand by, and move there if it has had the missing cut for a while and the first is not at work
// on it. Only a node that has just answered is asked, so nothing moves when a whole role is gone or this
// node's own network stalls. One stream finds that out for all that are late at the same upstream.
#pragma once

#include "common/delivery/stream.h"
#include "common/delivery/upstreams.h"

namespace duelcast::delivery {

class RemoteStream : public Stream {
 public:
  RemoteStream(Streams& streams, Upstreams& upstreams, const Rendition& rendition,
               std::vector<NodeId> choices);

  // The best first.
  void set_choices(std::vector<NodeId> choices) { choices_ = std::move(choices); }
  bool coming(Index index) const override;
  void handle(NodeId from, const Subscribed& message);
  void handle(NodeId from, const Deliver& message);
  void handle(NodeId from, const Coming& message);
  void handle(NodeId from, const Refuse& message);
  // The peer has forgotten this node's subscriptions.
  void on_reset(NodeId peer);

 private:
  // One round of the choices: first for a mixer with room to spare, and then insisting.
  struct Walk {
    std::vector<NodeId> asked;
    // Those that would take the rendition if it insisted.
    std::vector<NodeId> busy;
    bool met_full = false;
    bool insists = false;
  };

  // A time in which the awaited index is overdue.
  struct Lateness {
    Time since;
    // The upstream that is late.
    NodeId of = NodeId::none;
    // Its first look at the other choices, which only pings them.
    Time looked = kNever;
    Time asked_second = kNever;
    // Since when the second has had the cut.
    Time second_has = kNever;
  };

  void start(Demand demand) override;
  void stop() override;
  void fetch(Index index) override;
  void on_rest_changed() override { tell_interest(); }
  void tell_interest();

  bool late() const { return late_.has_value(); }
  bool promised() const;
  bool second_is_ahead() const;
  bool is_relay(NodeId id) const;
  NodeId best_choice() const;
  std::vector<NodeId> unasked() const;
  std::vector<NodeId> candidates() const;
  NodeId next_in_walk(size_t longest);

  void subscribe(NodeId& slot, NodeId peer);
  void unsubscribe(NodeId& slot);
  void replace_upstream();
  void move_to(NodeId peer);
  void replace_second();
  void hear_second(const Head& offered);
  void take_second();
  void expect(Time due);
  void on_progress(Time next_due);
  void on_deadline();
  void begin_lateness();
  void end_lateness();
  bool acts_on_lateness();
  void ask_second();
  void give_up(Code code, Duration remember = Upstreams::kRetry);

  Upstreams& upstreams_;
  std::vector<NodeId> choices_;
  // Its `from` is the awaited index, and its `interest` what the upstream was last told.
  Demand demand_;
  Walk walk_;
  NodeId upstream_ = NodeId::none;
  // It stands by because the stream is late, or else because it is a better choice.
  NodeId second_ = NodeId::none;
  // The best healthy choice when the stream last looked for one. When that changes, it looks again.
  NodeId home_ = NodeId::none;
  Time settled_at_;
  std::optional<Lateness> late_;
  Timer deadline_;
};

}  // namespace duelcast::delivery
