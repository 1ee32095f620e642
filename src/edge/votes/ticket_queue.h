#pragma once

#include <absl/container/inlined_vector.h>

#include <span>

#include "edge/votes/held_votes.h"

namespace duelcast {

// One battle's votes that wait for a line, the oldest first. Thousands of battles may each have one or two
// waiting, so a short queue takes no allocation, and neither does a move.
class TicketQueue {
 public:
  using Ticket = HeldVotes::Ticket;

  bool empty() const { return size() == 0; }
  size_t size() const { return all_.size() - gone_; }
  Ticket front() const { return all_[gone_]; }
  std::span<Ticket> tickets() { return std::span(all_).subspan(gone_); }

  void push_back(Ticket ticket) { all_.push_back(ticket); }
  void pop_front() {
    if (++gone_ > size()) all_.erase(all_.begin(), all_.begin() + std::exchange(gone_, 0));
  }
  void erase_if(auto goes) { all_.resize(all_.size() - std::ranges::remove_if(tickets(), goes).size()); }

 private:
  absl::InlinedVector<Ticket, 2> all_;
  // So many at its start have left.
  uint32_t gone_ = 0;
};

}  // namespace duelcast
