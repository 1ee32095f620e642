#pragma once

#include <deque>
#include <map>

#include "contracts/messages/tally.h"
#include "runtime/log/types.h"

namespace duelcast {

// Until when a lane's leader may save each shard's votes.
//
// A shard whose whole cell has restarted takes all that its lanes hold, even after a take-down. So a lane
// must stop saving votes by itself, and the shard confirms a take-down only once every earlier lease is over.
// A lease runs from the time of a question that the shard has answered, so no pause or held-up answer
// lengthens it. The question is tally::AskLease, or else an entry whose counts the shard has confirmed.
class Leases {
 public:
  // Whether a vote that came at that time may be saved.
  bool covers(const LogId& shard, Time came) const;
  // The shard has answered a tally::AskLease of that time.
  void grant(const LogId& shard, Time asked, uint64_t roster_reports);
  // The latest such time. An entry tells of no leader at its time, since a later one may confirm it.
  std::optional<Time> last_asked(const LogId& shard) const;
  // Of the answer to that question, or 0.
  uint64_t roster_reports(const LogId& shard) const;

  // This leader has applied an entry that it made at that time.
  void note_entry(LogIndex index, Time made);
  // The shard has committed all the lane's counts as of that entry.
  void grant_by_entry(const LogId& shard, LogIndex index);

 private:
  struct Entry {
    LogIndex index = 0;
    Time made;
  };

  // The latest answered question of each kind.
  struct Answered {
    Time asked = kLongAgo;
    Time entry = kLongAgo;
    uint64_t roster_reports = 0;
  };

  std::map<LogId, Answered> answered_;
  // The recent ones, in order.
  std::deque<Entry> entries_;
};

}  // namespace duelcast
