#pragma once

#include "common/battles/outbox.h"
#include "common/battles/stage_client.h"
#include "ingest/call/messages.h"

namespace duelcast::call {

// One battle's call, as one node knows it: the battle, the other nodes in the call, and everybody's voices.
class Circle : public std::enable_shared_from_this<Circle> {
 public:
  // A moderator's command reaches a node at once by its watch. One that has lost the stage cannot know of
  // it, so it passes nothing on once its last reading is this old.
  static constexpr Duration kTrusted = 3s;

  // What the circles of a node share.
  struct Surroundings {
    Node& node;
    StageClient& stage;
    stage::Outbox<Notices>& notices;
    stage::Outbox<Talk>& talk;
    // Something has changed that may alter who hears whom.
    std::function<void(const BattleId&)> on_change;
  };
  struct Speaker {
    // 0 if the host has none.
    uint64_t voice = 0;
    Rank rank{};
    NodeId node = NodeId::none;
  };

  Circle(Surroundings& surroundings, const BattleId& id);
  Circle(const Circle&) = delete;
  Circle& operator=(const Circle&) = delete;

  // Call it once, while the node still runs.
  void leave();
  // Reads the battle through its shard's log.
  void read();
  void on_watched(const Result<BattlePtr>& battle);
  void take(NodeId from, const Met& met);
  void take(NodeId from, const Present& present);
  void take(NodeId from, const Gone& gone);

  const BattleId& id() const { return id_; }
  // Null unless the stage has lately confirmed it.
  const Battle* battle() const;
  // When the newest reading that has an answer was asked. Only such an answer may refuse a caller.
  Time read_at() const { return read_at_; }
  // Why that reading gave no battle, if it gave none.
  const std::optional<Error>& lack() const { return lack_; }

  void set_own_voices(std::vector<Voice> voices);
  // The host's voice with the highest rank, on any node.
  Speaker speaker_of(std::string_view host) const;
  // Whether a host was lost with her node, after that time, and has not come back by another.
  // That node may still have her, so of two that are parted, one sends its callers away.
  bool is_parted_since(Time then) const;
  // To the other nodes.
  void spread(const Said& said);

 private:
  struct Peer {
    Time named = kLongAgo;
    // It wants packets for as long as it repeats itself.
    std::optional<Time> present{};
    std::vector<Voice> voices{};
  };

  void learn(const BattlePtr& battle);
  void repeat();
  void tell(NodeId peer) { surroundings_.notices.send(peer, Present{id_, own_voices_}); }
  void changed() { surroundings_.on_change(id_); }

  Surroundings& surroundings_;
  Node& node_ = surroundings_.node;
  const BattleId id_;
  BattlePtr battle_;
  std::optional<Error> lack_;
  Time read_at_ = kLongAgo;
  bool is_watched_ = false;
  std::vector<Voice> own_voices_;
  absl::btree_map<NodeId, Peer> peers_;
  absl::btree_map<std::string, Time> lost_hosts_;
  Timer repeat_{node_, [this] { repeat(); }};
  Timer lapse_{node_, [this] { changed(); }};
};

}  // namespace duelcast::call
