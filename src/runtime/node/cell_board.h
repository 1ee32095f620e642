#pragma once

#include <map>
#include <set>

#include "runtime/node/node.h"

namespace duelcast {

// Each member of a cell keeps one message up for the others, for as long as their session lasts.
template <class Message>
class CellBoard : public Part {
 public:
  explicit CellBoard(
      Node& node, std::function<void()> changed = [] {})
      : Part(node) {
    node.on<Message>([this, changed = std::move(changed)](NodeId from, Message message) {
      if (std::ranges::count(members(), from) == 0) return;
      others_[from] = std::move(message);
      changed();
    });
  }

  void put_up(Message message) {
    if (own_ == message) return;
    own_ = std::move(message);
    told_.clear();
    tell_.set_soon();
  }
  const std::map<NodeId, Message>& others() const { return others_; }
  // With this member.
  bool has_majority() const { return others_.size() >= members().size() / 2; }

  void on_peer_health(NodeId /*peer*/) override { tell_.set_soon(); }
  void on_peer_reset(NodeId peer) override {
    others_.erase(peer);
    if (told_.erase(peer) > 0) tell_.set_soon();
  }

 private:
  void tell() {
    for (const NodeId member : members()) {
      if (own_ && member != node_.id() && node_.healthy(member) && told_.insert(member).second)
        node_.send(member, *own_);
    }
  }
  const std::vector<NodeId>& members() const { return node_.fleet().find_cell(node_.self().cell)->members; }

  std::optional<Message> own_;
  std::map<NodeId, Message> others_;
  std::set<NodeId> told_;
  Timer tell_{node_, [this] { tell(); }};
};

}  // namespace duelcast
