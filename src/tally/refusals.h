// The votes that a lane has refused on an edge's objection. They are replicated like the counted ones, so the
// first copy of a vote to reach the log decides for all others.
//
// They have room of their own, and so never cap a battle. Each battle gets a part of the room that is left,
// and each sender a part of that, so a flood shuts out only its own sender.
#pragma once

#include <absl/container/flat_hash_map.h>

#include "tally/lane_formats.h"

namespace duelcast {

class Refusals {
 public:
  // They take about 25 MB then.
  static constexpr size_t kMost = 1U << 18U;

  // The verdict of an earlier refusal that also holds for this copy.
  std::optional<Verdict> find(const Poll& poll, const Vote& vote) const;
  bool has_room(const Poll& poll, uint32_t sender) const;
  // The platform withdraws gifts in room that no flood of refused votes can take.
  bool has_room_to_withdraw(const Poll& poll) const;
  void add(const Poll& poll, const tally::Refused& refused);
  void drop(const Poll& poll);
  // In the order in which they were added.
  std::vector<tally::Refused> of(const Poll& poll) const;

 private:
  struct OfBattle {
    std::vector<tally::Refused> all;
    // The newest one's place in `all`, by its ID and by the sender that it binds, or 0 for any.
    absl::flat_hash_map<std::pair<VoteId, uint32_t>, uint32_t> places;
    absl::flat_hash_map<uint32_t, uint32_t> by_sender;
  };

  absl::flat_hash_map<Poll, OfBattle> battles_;
  size_t size_ = 0;
};

}  // namespace duelcast
