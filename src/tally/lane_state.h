// What one lane has committed: each battle's vote IDs and points. It is the same on every replica.
#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/flat_hash_map.h>

#include <bit>
#include <boost/container/small_vector.hpp>
#include <deque>
#include <map>
#include <set>

#include "contracts/messages/tally.h"
#include "contracts/messages/vote_batch.h"
#include "tally/id_set.h"
#include "tally/lane_formats.h"
#include "tally/refusals.h"

namespace duelcast {

class LaneState {
 public:
  using Visit = std::function<void(const LogId& shard, const LaneReport& report)>;
  // A lane, and the round in which it gets a vote.
  using Place = std::pair<LogId, uint32_t>;
  // Some votes of a batch, with their places in it.
  struct Part {
    BatchWriter batch;
    std::vector<uint32_t> places;
  };

  // Stands for the answer to a vote that was logged before its battle spilled, or while it is being capped.
  // Its sender must send it again.
  static constexpr VoteAnswer kSpilled{Verdict::retry, 0};

  static constexpr Place kNowhere{};

  // `key` is this replica's secret for its ID sets.
  explicit LaneState(uint64_t key) : key_(key) {}

  // Applies an entry of the log, and gives its head. `answers` is left with one for each of its votes.
  tally::EntryHead apply(const Bytes& entry, std::vector<VoteAnswer>& answers);
  // Appends one answer for each vote of an entry's batch. A battle that wants over its `share` of IDs is full
  // for good, so that no copy of a refused vote can count once there is room again.
  void count(std::string_view batch, const tally::EntryHead& head, std::vector<VoteAnswer>& answers);
  // Changes nothing. Appends `already_counted` for each vote that the lane has and `retry` for the others,
  // and gives a batch of those.
  Bytes look_up(std::string_view batch, std::vector<VoteAnswer>& answers);
  // What each vote would be answered if it came in the next entry, or `retry` if that may change something.
  std::vector<VoteAnswer> foresee(std::string_view batch);
  // The batch by the lanes that must decide its votes, of which `own` is this one. Empty if it decides them
  // all. A limited vote goes on with what is left of its quota. It may have forgotten a spill of the
  // `unspilled` battles, so it gives their new IDs to kNowhere.
  std::map<Place, Part> split(std::string_view batch, const Place& own, std::span<const uint64_t> unspilled);
  // Whether every battle of the batch has closed, so that its answers need no stage.
  bool all_closed(std::string_view batch) const;
  // Brings a batch's earlier answers up to date with the orders since. Unless the stage has `confirmed` them,
  // those that an open battle has saved or refused become `retry`. Gives the number of these.
  size_t revise(std::string_view batch, bool confirmed, std::span<VoteAnswer> answers) const;
  // Before the votes of the same entry, which may have been sent just after the host's removal.
  void bar(std::span<const Bar> bars);
  bool obeys(const Bar& bar) const;
  bool obeys(const Standing& seal) const;
  void obey(const LaneOrders& orders);
  // Adds those of `orders` that would still change something to `open`, and says whether there were any.
  bool sift(const LaneOrders& orders, LaneOrders& open) const;

  // Only a leader needs to know what has changed.
  void track_changes(bool tracking);
  // `before` is the battle's position at its last change that was taken.
  using VisitChange = std::function<void(const LogId& shard, const LaneReport& report, uint64_t before)>;
  void take_changes(const VisitChange& visit);
  // The battle's position now, and as of its last change that was taken.
  std::pair<uint64_t, uint64_t> positions(const Poll& poll) const;
  void report_shard(const LogId& shard, const Visit& visit) const;
  // Adds the battle's, if it has any.
  void add_withdrawals(const Poll& poll, WithdrawalsOf& to) const;
  tally::Obeyed obeyed(const LogId& shard) const;
  uint64_t roster_reports(const LogId& shard) const;
  // The lane has come from a backup, and that shard may not have heard it since.
  bool is_from_backup_for(const LogId& shard) const {
    return heard_since_backup_ && std::ranges::count(*heard_since_backup_, shard) == 0;
  }
  std::vector<tally::Holdings> holdings(const LogId& lane) const;
  // Above every serial of that stage cell that it holds or has forgotten.
  uint64_t unused_serial(CellNumber stage) const;
  // Below these it has forgotten the battles of that cell's shards.
  std::vector<Poll> marks_of(CellNumber stage) const;

  // Whether the battle takes or has taken votes, and is not sealed yet.
  bool open(const Poll& poll) const { return status_of(poll) == Status::open; }
  // The ID records in a battle's final, which never change. Empty unless it is sealed.
  std::optional<std::vector<Bytes>> sealed_records(const Poll& poll);
  // Of a battle that it holds.
  const std::vector<tally::GiftTime>& gift_times(const Poll& poll) const { return find(poll)->gift_times; }

  bool holds(const LogId& shard) const;
  size_t ids() const { return ids_; }
  // Empty unless the battle is open here, and not capped.
  std::optional<size_t> open_ids(const Poll& poll) const;
  // The first that is not shut.
  uint32_t round_of(const Poll& poll) const;
  const std::map<Poll, std::vector<Spill>>& spills() const { return spills_; }
  // The battles that this replica has seen told to retry for lack of room, and that have not spilled since.
  std::set<Poll>& refused() { return refused_; }
  size_t polls() const { return boxes_.size(); }

  std::vector<Bytes> snapshot(Format format = kFormat);
  // The counts are there at once. The IDs follow in shares, or all at once when a call needs them.
  void restore(const std::vector<Bytes>& pieces);
  // Takes in one share, and says whether more are left.
  bool keep_restoring();

 private:
  // It only moves forward, but a lost battle expires too. The numbers are stored.
  enum class Status : uint8_t { open = 0, sealed = 1, expired = 2, lost = 3 };

  // One battle's share of the lane. Once expired it is a tombstone, until its shard's mark passes it.
  // A vote reads only its first two cache lines.
  struct alignas(64) Box {
    Box(const Poll& poll, uint64_t key) : ids(key), poll(poll) {}
    // Fills in `report`, whose room is thus reused, and gives it back.
    const LaneReport& report(LaneReport& report) const;
    uint64_t position() const { return position_of({points.data(), points.size()}); }
    // Of a limited vote's quota, what its viewer's votes of that round have left.
    uint16_t quota_left(const Vote& vote, uint32_t round) const;
    void spend(const VoteId& id, uint32_t round) { ++spent[key_of(id, round)]; }
    static uint64_t key_of(const VoteId& id, uint32_t round) { return id.low + round; }

    Status status = Status::open;
    bool changed : 1 = false;
    bool has_refusals : 1 = false;
    // It has a Spill, and has answered `full`.
    bool shut = false;
    bool full = false;
    // See Bar.
    uint32_t barred = 0;
    boost::container::small_vector<Points, 2> points;
    IdSet ids;
    Poll poll;
    std::vector<Reign> reigns;
    // Only a leader keeps it. See `positions`.
    uint64_t taken = 0;
    // See Standing.
    uint8_t seal = 0;
    std::optional<HostSet> winners;
    Ending ending;
    // See Bar.
    uint32_t added_ms = 0;
    std::vector<tally::GiftTime> gift_times;
    // How many limited votes have counted, by the sum of their viewer's hash and their round. A chain of
    // lanes may come here twice, and must take each off the quota once.
    absl::flat_hash_map<uint64_t, uint16_t> spent;
  };
  struct PollHash {
    size_t operator()(const Poll& poll) const {
      return mix64(std::bit_cast<uint64_t>(poll.shard), poll.serial);
    }
  };
  // ID records that their box has yet to take in.
  struct Unrestored {
    Box* box;
    Bytes records;
    uint32_t unknown;
  };
  struct Step;

  // Makes the box if need be. Null if the battle is forgotten.
  Box* box_for(const Poll& poll);
  const Box* find(const Poll& poll) const;
  uint64_t forgotten_below(const LogId& shard) const;
  Status status_of(const Poll& poll) const;
  // Null unless that round is shut.
  const Spill* spill_of(const Poll& poll, uint32_t round) const;
  bool needs(const Spill& order) const;
  void begin_reign(uint32_t reign);
  template <bool kLimited>
  VoteAnswer decide(const Step& step, const tally::EntryHead& head);
  VoteAnswer decide_limited(const Step& step, const Step& later, const tally::EntryHead& head);
  std::optional<VoteAnswer> decide_objection(const Step& step, bool spilled, uint32_t round);
  void note_withdrawal(Box& box);
  bool has_decided(const Box& box, const Vote& vote) const;
  Verdict refuse(Box& box, uint32_t share, bool capped);
  void finish_restoring();
  void note_change(Box& box);
  void seal(Box& box, const Standing& order);
  void lose(Box& box);
  void drop_ids(Box& box);
  void forget_below(const Poll& mark);

  uint64_t key_;
  // On huge pages, as the ID sets are.
  std::map<Poll, Box, std::less<>, BlockAllocator<std::pair<const Poll, Box>>> boxes_;
  absl::flat_hash_map<Poll, Box*, PollHash> index_;
  absl::btree_map<LogId, uint64_t> marks_;
  std::deque<Unrestored> unrestored_;
  size_t ids_ = 0;
  // By round.
  std::map<Poll, std::vector<Spill>> spills_;
  std::set<Poll> refused_;
  Refusals refusals_;
  std::map<Poll, Withdrawals> withdrawals_;
  std::map<LogId, uint64_t> roster_reports_;
  std::optional<std::vector<LogId>> heard_since_backup_;
  WallMs restored_ms_ = 0;
  // Of the last entry.
  Format format_ = kFormat;
  uint32_t reign_ = 0;
  bool tracking_ = false;
  std::vector<Box*> changed_;
};

}  // namespace duelcast
