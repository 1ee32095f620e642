#pragma once

#include <map>
#include <set>

#include "base/budget.h"
#include "contracts/messages/delivery.h"
#include "contracts/model/deadlines.h"
#include "runtime/node/peer_clocks.h"
#include "runtime/node/supply.h"

namespace duelcast::delivery {

// What a node's streams know about the nodes above them. Lateness is judged once for each of those, however
// many streams it feeds.
class Upstreams : public Part {
 public:
  // What is known of one upstream's late streams from one shard, which mostly share their cause.
  struct Lateness {
    // The one stream that asks after its segment and tries a second upstream, and since when.
    std::optional<Rendition> scout;
    Time scouted = kLongAgo;
    // When the upstream last said that the scout's segment is coming.
    Time promised = kLongAgo;
    // When a second upstream last proved to be ahead, and those that were tried before it.
    Time beaten = kLongAgo;
    std::vector<NodeId> no_better;
  };

  explicit Upstreams(Node& node);

  // Whether it has answered pings promptly since the last look. It is pinged again for the next.
  bool answers(NodeId peer);
  // The same, with no further ping.
  bool answered(NodeId peer) const;
  // Whether it has of late answered a ping, but not promptly.
  bool slow(NodeId peer) const;
  // It has had a whole look to answer the last ping.
  bool owes_pong(NodeId peer) const;
  Time last_ping(NodeId peer) { return contacts_[peer].last_ping; }
  // Whether it has of late asked for relief, or refused to give any.
  bool crowded(NodeId peer) const;
  void note_crowded(NodeId peer) { contacts_[peer].crowded_until = node_.now() + 2 * deadline::kSettle; }
  // Whether it is the last choice for now, as its link keeps failing or another node has had to rescue a
  // picture from it.
  bool shunned(NodeId peer) const;
  void note_rescue(NodeId from, NodeId by);
  // The next ping asks whether that segment is being made.
  void ask_after(NodeId peer, const Rendition& rendition, Index index);
  Lateness& lateness(NodeId peer, const Rendition& rendition) {
    return contacts_[peer].lateness[rendition.battle.shard];
  }
  // Whether this node gets no segments at all, and has no sign that they are late everywhere.
  bool dry() const;
  // Whether it has for a while had segments on time. After an outage further up, other nodes may take a
  // little longer to get theirs.
  bool steady() const { return node_.now() >= steady_from_ && !dry(); }
  bool on_time() const { return !dry() && !segments_.dry(node_.now(), deadline::kLateUpstream); }
  void note_late();
  void note_segment();
  void note_none_healthy() { none_healthy_ = true; }
  // When a relay or a mixer last became healthy.
  Time last_return() const { return last_return_; }
  // A relay has reached no mixer, which suggests that others may not either.
  void note_stranded_relay() { relay_stranded_ = node_.now(); }
  bool doubts_relays() const { return node_.now() < relay_stranded_ + 4 * deadline::kSettle; }
  // Whether a stream that awaits that index may now try a better choice than its upstream.
  bool may_go_back(const Rendition& rendition, Index index);
  // Notes that every mixer has refused a rendition. Returns how long not to ask for it again.
  Duration note_all_full();

  void on_peer_health(NodeId peer) override;
  void on_peer_reset(NodeId peer) override {
    contacts_.erase(peer);
    to_ping_.erase(peer);
  }

  PeerClocks clocks{node_};
  // In standbys beside an upstream that lives. Each new segment earns a tenth of one.
  Budget standbys{{.share = 0.1, .per_s = 1, .most = 8}};
  uint64_t& moves;
  uint64_t& second_asks;

 private:
  struct Contact {
    // Of the ping that is out.
    Time pinged = kNever;
    Time last_ping = kLongAgo;
    // For the next, by shard.
    std::map<LogId, std::pair<Rendition, Index>> questions;
    Time answered;
    Time answering_since;
    Time slow_until;
    Time crowded_until;
    absl::flat_hash_map<LogId, Lateness> lateness;
  };

  struct Shun {
    Time until = kLongAgo;
    Duration span{};
  };

  void shun(NodeId peer);
  bool hears_none() const;
  void put_off_steady_if_late();
  void note_one_healthy();
  void want_ping(NodeId peer);
  void send_pings();

  absl::flat_hash_map<NodeId, Contact> contacts_;
  // It outlasts their sessions.
  absl::flat_hash_map<NodeId, Shun> shuns_;
  std::set<NodeId> to_ping_;
  Timer ping_{node_, [this] { send_pings(); }};
  Supply segments_;
  bool none_healthy_ = false;
  Time steady_from_;
  Time last_return_ = kLongAgo;
  Time relay_stranded_ = kLongAgo;
  // When a stream last had to wait to go back.
  Time held_back_ = kLongAgo;
  Time full_since_;
  Time last_full_;
  uint64_t& refused_;
};

}  // namespace duelcast::delivery
