// Gathers a batch for each line, and decides when they leave. A vote that finds the node idle
// leaves in the same turn of the loop. The wait until the next flush grows with the votes in the last one, so
// from a dozen votes in the longest wait on, it stays at its longest and the batches grow instead.
#pragma once

#include <boost/unordered/unordered_flat_map.hpp>
#include <deque>

#include "base/hash.h"
#include "contracts/messages/tally.h"
#include "runtime/node/node.h"

namespace duelcast {

template <class Batch>
class BatchWindow {
 public:
  using Send = std::function<void(const tally::Line& line, Batch& batch)>;

  // `longest` is asked at each flush.
  BatchWindow(Node& node, std::function<Duration()> longest, Send send)
      : node_(node),
        longest_(std::move(longest)),
        send_(std::move(send)),
        timer_(node, [this] { flush(); }) {}

  // The reference lasts until the next flush.
  Batch& batch_for(const tally::Line& line) {
    Batch*& batch = places_[line];
    if (batch == nullptr) batch = &batches_.emplace_back(line, Batch()).second;
    return *batch;
  }

  bool has(const tally::Line& line) const { return places_.contains(line); }

  // Call it after adding to the batches.
  void added(size_t votes) {
    votes_ += votes;
    if (votes_ >= kFullBatchVotes * batches_.size() && next_flush_ != Time()) {
      next_flush_ = {};
      timer_.set_soon();
    } else if (!timer_.pending()) {
      timer_.set(std::max(node_.now(), next_flush_));
    }
  }

 private:
  static constexpr size_t kVotesForLongest = 12;
  // Waiting for more than this saves nothing.
  static constexpr size_t kFullBatchVotes = 2000;

  struct LineHash {
    size_t operator()(const tally::Line& line) const {
      return mix64(std::bit_cast<uint64_t>(line.pair.shard),
                   std::bit_cast<uint64_t>(line.pair.lane) + line.spilled);
    }
  };

  void flush() {
    next_flush_ = node_.now() + longest_() * static_cast<int64_t>(std::min(votes_, kVotesForLongest)) /
                                    int64_t{kVotesForLongest};
    votes_ = 0;
    places_.clear();
    for (auto& [line, batch] : std::exchange(batches_, {})) send_(line, batch);
  }

  Node& node_;
  std::function<Duration()> longest_;
  Send send_;
  std::deque<std::pair<tally::Line, Batch>> batches_;
  boost::unordered_flat_map<tally::Line, Batch*, LineHash> places_;
  size_t votes_ = 0;
  // Zero once the batches are full.
  Time next_flush_{};
  Timer timer_;
};

}  // namespace duelcast
