#pragma once

#include <deque>

#include "base/hash.h"
#include "contracts/messages/delivery.h"
#include "runtime/node/node.h"

namespace duelcast::delivery {

// The segments that have reached a node from other regions. Only all of a region's nodes together can tell
// whether one came twice, so each keeps its latest for whoever asks.
class Crossings : public Part {
 public:
  static constexpr size_t kKept = 1 << 16;

  explicit Crossings(Node& node)
      : Part(node),
        total_(
            node.metrics().counter("segments_from_abroad_total", "Segments that came from another region")) {}

  static uint64_t key_of(const Rendition& rendition, Index index) {
    return mix64(mix64(rendition.battle.nonce, rendition.layout.focus * 256U + rendition.layout.size), index);
  }

  void add(const Rendition& rendition, Index index) {
    ++total_;
    if (latest_.size() == kKept) latest_.pop_front();
    latest_.push_back(key_of(rendition, index));
  }

  uint64_t total() const { return total_; }
  // The keys of those that followed the first `known`, as far as they are kept.
  std::vector<uint64_t> after(uint64_t known) const {
    return {latest_.end() - static_cast<ptrdiff_t>(std::min<uint64_t>(total_ - known, latest_.size())),
            latest_.end()};
  }

 private:
  uint64_t& total_;
  std::deque<uint64_t> latest_;
};

}  // namespace duelcast::delivery
