#pragma once

#include <algorithm>

#include "contracts/messages/delivery.h"

namespace duelcast::delivery {

// One round of a stream's choices: each once, for a mixer with room to spare, and then the busy ones again,
// insisting. So a rendition that nobody has room for costs two requests for each choice at most.
class Walk {
 public:
  const std::vector<NodeId>& asked() const { return asked_; }
  bool has_asked(NodeId id) const { return std::ranges::count(asked_, id) > 0; }
  bool met_full() const { return met_full_; }
  bool insists() const { return insists_; }

  void note_asked(NodeId id) {
    if (!has_asked(id)) asked_.push_back(id);
  }
  void note_refusal(NodeId from, Code code) {
    note_asked(from);
    met_full_ |= code == Code::overloaded || code == kBusy;
    if (code == kBusy) busy_.push_back(from);
  }

  // The first of `unasked`, until `longest` have been asked. NodeId::none ends the walk.
  NodeId next(const std::vector<NodeId>& unasked, size_t longest) {
    if (!insists_ && asked_.size() < longest && !unasked.empty()) return unasked.front();
    if (busy_.empty()) return NodeId::none;
    insists_ = true;
    const NodeId next = busy_.front();
    busy_.erase(busy_.begin());
    return next;
  }

 private:
  std::vector<NodeId> asked_;
  // Those that would take the rendition if it insisted.
  std::vector<NodeId> busy_;
  bool met_full_ = false;
  bool insists_ = false;
};

}  // namespace duelcast::delivery
