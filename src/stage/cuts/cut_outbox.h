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
  // The newest cuts go first. Older ones get what room is left.
  enum class Urgency : uint8_t { live, backlog };

  explicit CutOutbox(Node& node);

  // Whether a cut may leave now. If not, `turn` is called once one may, unless the battle waits already.
  bool admits(NodeId mixer, const BattleId& battle, Urgency urgency, const std::function<void()>& turn);
  void send(NodeId to, const CutReplies::Item& item);

  void on_peer_reset(NodeId peer) override { mixers_.erase(peer); }

 private:
  struct Turns {
    std::deque<std::pair<BattleId, std::function<void()>>> order;
    std::set<BattleId> waiting;
  };
  struct Way {
    Way();

    PeerWindow window;
    // Sent since the last mark.
    size_t unmarked = 0;
    Turns live;
    Turns backlog;
  };

  static void take_turns(Way& way);

  std::map<NodeId, Way> mixers_;
  Outbox<CutReplies> outbox_{node_};
};

}  // namespace duelcast::stage
