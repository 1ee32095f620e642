// Which indexes of a chained rendition a mixer makes chained, and in what order.
//
// A chain begins only at the start of its group, and never catches up: after a mixer's death that would
// multiply the others' work. Wherever no chain is open, the stream carries the plain segment instead. Its
// bytes name the plain layout, so a battle, a layout and an index still stand for one string of bytes.
#pragma once

#include <absl/container/btree_map.h>

#include "common/media/codec.h"

namespace duelcast::delivery {

class OpenChains {
 public:
  struct Step {
    Index index = 0;
    std::shared_ptr<Chain> chain;
  };

  // Whether the index is on its way as a chained segment.
  bool ask(const Media& media, Index index);
  // What can be mixed now. Each step ends in `finish` or `give_up`.
  std::vector<Step> take_steps();
  void finish(const Step& step);
  // The rest of its group is plain.
  void give_up(const Step& step);

 private:
  struct Group {
    // Null once it is complete or given up.
    std::shared_ptr<Chain> chain = std::make_shared<Chain>();
    Index next = 0;
    Index last_asked = 0;
    Index end = 0;
    bool busy = false;
  };

  Group* group_of(const Step& step);

  // By their first index. One may begin before the last has ended.
  absl::btree_map<Index, Group> groups_;
};

}  // namespace duelcast::delivery
