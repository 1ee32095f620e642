#pragma once

#include <deque>

#include "base/window.h"
#include "stage/term.h"

namespace duelcast::stage {

// Tells the platform when the hosts who are feeding change, while a battle is voting. A post has the state
// and not the change, so one for each battle waits at most, and a new leader simply tells them all again.
class FeedAnnouncer : public Observer {
 public:
  struct Uses {
    const Notifier& notifier;
    const bool& announces_feeds;
  };

  FeedAnnouncer(Term& term, const Uses& uses);

  void on_cut(const Staged& staged) override;
  void on_retire(const Staged& staged) override { known_.erase(staged.serial()); }

 private:
  struct Known {
    // One bit for each host number.
    std::optional<uint64_t> told;
    // It waits or is on its way.
    bool in_hand = false;
    // Set while its last post has failed.
    std::optional<Time> repeat_at;
  };
  struct Line {
    Window window;
    std::deque<uint64_t> due;
    Time resting_until;
  };

  void send_due(Line& line);
  void finish(uint64_t serial, bool delivered);

  Term& term_;
  Uses uses_;
  absl::flat_hash_map<uint64_t, Known> known_;
  // Apart, so that the battles whose posts fail hold up no others.
  Line news_;
  Line repeats_;
  Timer timer_;
};

}  // namespace duelcast::stage
