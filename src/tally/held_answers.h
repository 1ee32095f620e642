#pragma once

#include <deque>
#include <map>

#include "contracts/model/deadlines.h"
#include "runtime/log/replica.h"
#include "tally/lane_state.h"

namespace duelcast {

// A lane leader's answers, until their shard has committed the counts that they rest on. So an acknowledged
// vote is in the bar and the final whatever fails next, its whole cell included. Each shard has a queue of
// its own.
class HeldAnswers {
 public:
  // A vote whose shard is silent for longer is answered `retry`, at once from then on.
  static constexpr Duration kLongestHold = deadline::kLatestHandBack;

  // Without answers, the batch goes back to its sender. `held` is as in tally::Answers.
  using Reply = std::function<void(std::vector<VoteAnswer>, Duration held)>;
  // The answers to a batch that the entry at `index` has decided.
  struct Held {
    LogIndex index = 0;
    // Some of them come from before that entry.
    bool looked_up = false;
    Bytes batch;
    std::vector<VoteAnswer> answers;
    Reply reply;
    Time since;
  };

  HeldAnswers(Node& node, const LaneState& state);

  // Nothing that the lane has up to that entry is known to be confirmed.
  void lead(LogIndex index);
  // The lead is lost. The senders are told to ask the next leader.
  void give_up();

  void hold(const LogId& shard, Held held);
  // A round of reports calls `await` for each shard whose counts have changed, and then `reported`. It gives
  // the index that the shard's report follows on.
  LogIndex await(const LogId& shard, LogIndex index);
  void reported(LogIndex index);
  // In that round, a battle's position has risen from `before`.
  void note_rise(const Poll& poll, uint64_t before, LogIndex index);
  // Makes a seal with Standing::kOrAsAnswered drop the votes that this leader has saved and never had
  // confirmed. If it keeps votes that the stage lacks and this leader cannot vouch for, it is forced.
  void place(Standing& seal);
  // If orders came with it, it takes effect only after `proposal`, which carries them.
  void confirm(const tally::Reach& reach, std::optional<uint64_t> proposal);
  void obeyed(uint64_t proposal, LogIndex index, const LaneOrders& orders);

  // Whether answers have waited for that shard in vain, and it has confirmed nothing since.
  bool gave_up_on(const LogId& shard) const;
  size_t size() const;

 private:
  struct Deferred {
    uint64_t proposal = 0;
    LogIndex index = 0;
  };
  // A battle's position was `before` at the entry `after`, and higher at the entry `index`.
  struct Rise {
    uint64_t serial = 0;
    uint64_t before = 0;
    LogIndex after = 0;
    LogIndex index = 0;
  };
  // One shard's.
  struct Account {
    // How far confirmations have come, whether or not they have taken effect.
    LogIndex accepted() const { return deferred.empty() ? confirmed : deferred.back().index; }

    // The last change that was reported, and how far confirmations have taken effect.
    LogIndex awaited = 0;
    LogIndex confirmed = 0;
    // When the gap between those two opened, or last shrank.
    Time since;
    // The last entry with an order that can overturn an answer.
    LogIndex ordered = 0;
    std::deque<Deferred> deferred;
    // Those that are not confirmed, in order. Without confirmations the shard's lease ends, and they stop.
    std::deque<Rise> rises;
    bool given_up = false;
    std::deque<Held> held;
  };

  Account& account_of(const LogId& shard);
  void settle(Account& account, LogIndex index);
  void release();
  // Gives the time at which the rest must go.
  Time release(Account& account);

  Node& node_;
  const LaneState& state_;
  std::map<LogId, Account> accounts_;
  LogIndex inherited_ = 0;
  LogIndex reported_ = 0;
  Timer release_timer_;
  uint64_t& withheld_;
};

}  // namespace duelcast
