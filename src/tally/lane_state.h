// What one lane has committed: each battle's vote IDs and points. It is the same on every replica.
#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/flat_hash_map.h>

#include <bit>
#include <boost/container/small_vector.hpp>
#include <deque>
#include <map>

#include "model/vote.h"
#include "tally/id_set.h"
#include "tally/lane_report.h"

namespace duelcast {

class LaneState {
 public:
  using Visit = std::function<void(const LogId& shard, const LaneReport& report)>;

  // `key` is this replica's secret for its ID sets.
  explicit LaneState(uint64_t key) : key_(key) {}

  // Appends one answer for each vote of the batch. If `full`, a vote that would need a new ID gets `retry`.
  void count(std::string_view batch, bool full, std::vector<VoteAnswer>& answers);
  void obey(const LaneOrders& orders);
  uint64_t forgotten_below(const LogId& shard) const;

  // Only a leader needs to know what has changed. Starting counts every battle as changed.
  void track_changes(bool tracking);
  void take_changes(const Visit& visit);
  void report_shard(const LogId& shard, const Visit& visit) const;

  bool holds(const LogId& shard) const;
  size_t ids() const { return ids_; }
  size_t polls() const { return boxes_.size(); }

  std::vector<Bytes> snapshot();
  // The counts are there at once. The IDs follow in shares, or all at once when a call needs them.
  void restore(const std::vector<Bytes>& pieces);
  // Takes in one share, and says whether more are left.
  bool keep_restoring();

 private:
  // It only moves forward. The numbers are stored.
  enum class Status : uint8_t { open = 0, sealed = 1, expired = 2 };

  // One battle's share of the lane. Once expired it is a tombstone, until its shard's mark passes it.
  // A vote reads only its first two cache lines.
  struct alignas(64) Box {
    Box(const Poll& poll, uint64_t key) : ids(key), poll(poll) {}
    // Fills in `report`, whose room is thus reused, and gives it back.
    const LaneReport& report(LaneReport& report) const;

    Status status = Status::open;
    bool changed = false;
    boost::container::small_vector<Points, 2> points;
    IdSet ids;
    Poll poll;
  };
  struct PollHash {
    size_t operator()(const Poll& poll) const {
      return mix64(std::bit_cast<uint64_t>(poll.shard), poll.serial);
    }
  };
  struct Step;
  struct Saved;

  // Makes the box if need be. Null if the battle is forgotten.
  Box* box_for(const Poll& poll);
  VoteAnswer decide(Box* box, const Vote& vote, uint32_t hash, bool full);
  void finish_restoring();
  void note_change(Box& box);
  void drop_ids(Box& box);
  void forget_below(const Poll& mark);

  uint64_t key_;
  // On huge pages, as the ID sets are.
  std::map<Poll, Box, std::less<>, BlockAllocator<std::pair<const Poll, Box>>> boxes_;
  absl::flat_hash_map<Poll, Box*, PollHash> index_;
  absl::btree_map<LogId, uint64_t> marks_;
  // ID records that their boxes have yet to take in.
  std::deque<std::pair<Box*, Bytes>> unrestored_;
  size_t ids_ = 0;
  bool tracking_ = false;
  std::vector<Box*> changed_;
};

}  // namespace duelcast
