#pragma once

#include "common/feeds/feed_line.h"

namespace duelcast::ingest {

// Finds out whether this node alone has lost its way to a stage, by asking other ingest nodes. While the
// stage is down for them too, its senders are better off here, since not every encoder dials again.
class StageReach {
 public:
  StageReach(Node& node, stage::FeedLines& lines);

  // Whether another node that takes senders has been reaching the shard's leader, and this one has not.
  bool cut_off_from(const LogId& shard) const;
  // The same for any shard of its own region.
  bool cut_off() const;
  // It watches the shards of its feeds anyway, and this one for a while.
  void look_for(const LogId& shard);

 private:
  // A shard that is out of reach, with the first and the last time that another node was heard to reach it.
  struct Missed {
    Time first_reached = kNever;
    Time last_reached = kLongAgo;
  };

  void look();

  Node& node_;
  stage::FeedLines& lines_;
  std::map<LogId, Missed> missed_;
  std::map<LogId, Time> wanted_until_;
  Timer look_;
};

}  // namespace duelcast::ingest
