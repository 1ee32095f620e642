#pragma once

#include <map>
#include <set>

#include "common/battles/outbox.h"
#include "contracts/messages/stage.h"
#include "stage/peer_window.h"

namespace duelcast::stage {

// What one member sends its mixers, with a window for each. Cuts that do not fit stay in their shards, where
// newer ones overtake them, and the battles take turns as the window opens.
class CutOutbox : public Part {
 public:
  explicit CutOutbox(Node& node);

  // Whether a cut may leave now. If not, `turn` is called once one may, unless the battle waits already.
  bool admits(NodeId mixer, const BattleId& battle, const std::function<void()>& turn);
  void send(NodeId to, const CutReplies::Item& item);

  void on_peer_reset(NodeId peer) override { mixers_.erase(peer); }

 private:
  struct Way {
    Way();

    PeerWindow window;
    // Sent since the last mark.
    size_t unmarked = 0;
    std::deque<std::pair<BattleId, std::function<void()>>> turns;
    std::set<BattleId> waiting;
  };

  void take_turns(Way& way);

  std::map<NodeId, Way> mixers_;
  Outbox<CutReplies> outbox_{node_};
};

}  // namespace duelcast::stage
