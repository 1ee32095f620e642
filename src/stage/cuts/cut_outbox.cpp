#include "stage/cuts/cut_outbox.h"

namespace duelcast::stage {
namespace {

// What is under way when a link stalls is stale when it moves again, so the most is small. It still carries a
// mixer's planned feeds from one member that is 30 ms away.
constexpr Window::Limits kWindow{.least_bytes = 256 << 10,
                                 .first_bytes = 512 << 10,
                                 .most_bytes = 2 << 20,
                                 .most_messages = 1024,
                                 .queue = deadline::kFlowQueue};
// Each mark costs a packet back, so small cuts share one.
constexpr size_t kMarkEvery = kWindow.least_bytes / 4;

}  // namespace

CutOutbox::Way::Way() : window(kWindow) {}

CutOutbox::CutOutbox(Node& node) : Part(node) {
  node.on<MarkReached>([this](NodeId from, MarkReached /*reached*/) {
    const auto found = mixers_.find(from);
    if (found == mixers_.end()) return;
    found->second.window.answered(node_.now());
    take_turns(found->second);
  });
}

bool CutOutbox::admits(NodeId mixer, const BattleId& battle, Urgency urgency,
                       const std::function<void()>& turn) {
  Way& way = mixers_[mixer];
  if (way.window.open() && (urgency == Urgency::live || way.live.order.empty())) return true;
  Turns& turns = urgency == Urgency::live ? way.live : way.backlog;
  if (turns.waiting.insert(battle).second) turns.order.emplace_back(battle, turn);
  return false;
}

void CutOutbox::send(NodeId to, const CutReplies::Item& item) {
  Way& way = mixers_[to];
  way.unmarked += outbox_.send_measured(to, item);
  if (way.unmarked < kMarkEvery) return;
  way.window.send(node_.now(), std::exchange(way.unmarked, 0));
  outbox_.send(to, Mark{});
}

void CutOutbox::take_turns(Way& way) {
  for (Turns* turns : {&way.live, &way.backlog}) {
    while (way.window.open() && !turns->order.empty()) {
      const auto [battle, turn] = std::move(turns->order.front());
      turns->order.pop_front();
      turns->waiting.erase(battle);
      turn();
    }
  }
}

}  // namespace duelcast::stage
