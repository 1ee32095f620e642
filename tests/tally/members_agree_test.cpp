// A member that starts from a lane's snapshot goes on as one that has applied every entry.
#include <gtest/gtest.h>

#include <list>
#include <random>

#include "tally/lane_state.h"

namespace duelcast {
namespace {

constexpr LogId kTheShard{9, 1, 0};

// Votes, gifts and withdrawals with few IDs, so that many repeat, and every kind of order.
class RandomLaneLog {
 public:
  explicit RandomLaneLog(uint64_t seed) : random_(seed) {}

  Bytes next(const LaneState& state) {
    if (one_in(15)) reign_ = static_cast<uint32_t>(random_()) | 1U;
    if (one_in(25)) ++oldest_;
    tally::EntryHead head{.round = one_in(10) ? 1U : 0U, .reign = reign_, .wall_ms = ++now_ms_};
    if (one_in(20)) head.pause.battle = 10;
    if (one_in(10)) head.roster_reports[kTheShard] = now_ms_;
    head.from_backup = one_in(30);
    add_order(state, head.orders);
    BatchWriter batch;
    for (uint64_t count = random_() % 6; count > 0; --count) batch.add(any_poll(), any_vote());
    return Bytes(wire::encode(kFormat, head) + std::string(batch.take().view()));
  }

 private:
  bool one_in(uint64_t count) { return random_() % count == 0; }
  Poll any_poll() { return {kTheShard, oldest_ + random_() % 4}; }

  Vote any_vote() {
    Vote vote{{random_() % 8 << 32U, random_() % 8}, static_cast<HostNumber>(random_() % 3)};
    if (one_in(3)) {
      vote.gift = 1 + random_() % 5;
    } else if (one_in(2)) {
      vote.quota = 3;
    }
    if (one_in(5)) vote = {.id = vote.id, .gift = vote.gift, .objection = Objection::not_allowed};
    return vote;
  }

  void add_order(const LaneState& state, LaneOrders& orders) {
    const Poll poll = any_poll();
    const uint64_t position = state.positions(poll).first;
    if (one_in(30)) orders.bar.push_back({poll, 1U << random_() % 3});
    if (one_in(40))
      orders.seal.push_back({poll, position - std::min(position, random_() % 3), Standing::kInTime});
    if (one_in(60)) orders.audit.push_back({poll, position + random_() % 2});
    if (one_in(80)) orders.expire.push_back(poll);
    if (one_in(30)) orders.forget_below.push_back({kTheShard, oldest_});
    if (one_in(40))
      orders.spill.push_back({.poll = poll,
                              .to = std::vector(random_() % 2, LogId{9, 102, 0}),
                              .round = state.round_of(poll),
                              .barred = 7,
                              .everywhere = one_in(2)});
  }

  std::mt19937_64 random_;
  uint32_t reign_ = 1;
  uint64_t oldest_ = 1;
  WallMs now_ms_ = 0;
};

std::string joined_snapshot(LaneState& state) {
  std::string all;
  for (const Bytes& piece : state.snapshot()) all += piece.view();
  return all;
}

TEST(LaneMembersAgree, FromASnapshotAfterAnyEntry) {
  constexpr size_t kFollowedFor = 60;
  for (uint64_t seed = 1; seed <= 6; ++seed) {
    RandomLaneLog log(seed);
    LaneState leader(1);
    std::list<LaneState> others;
    std::vector<VoteAnswer> answers;
    std::vector<VoteAnswer> own;
    for (size_t count = 0; count < 400; ++count) {
      others.emplace_back(count + 2).restore(leader.snapshot());
      const Bytes entry = log.next(leader);
      leader.apply(entry, answers);
      for (LaneState& other : others) {
        other.apply(entry, own);
        ASSERT_EQ(own, answers) << "seed " << seed << ", entry " << count;
      }
      if (others.size() < kFollowedFor) continue;
      for (LaneState* other : {&others.front(), &others.back()})
        ASSERT_TRUE(joined_snapshot(*other) == joined_snapshot(leader))
            << "seed " << seed << ", entry " << count;
      others.pop_front();
    }
  }
}

}  // namespace
}  // namespace duelcast
