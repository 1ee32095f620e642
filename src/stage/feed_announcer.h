#pragma once

#include <deque>

#include "base/window.h"
#include "stage/term.h"

namespace duelcast::stage {

// Tells the platform when the hosts who are feeding change, while a battle is voting. A post has the state
// and not the change, so one for each battle waits at most, and a new leader simply tells them all again.
class FeedAnnouncer : public Observer {
 public:
  explicit FeedAnnouncer(Term& term);

  void on_cut(const Staged& staged) override;
  void on_retire(const Staged& staged) override { known_.erase(staged.serial()); }

 private:
  struct Known {
    std::optional<uint8_t> told;
    // It waits or is on its way.
    bool in_hand = false;
  };

  void send_due();
  void finish(uint64_t serial, const Window::Ticket& ticket, bool delivered);

  Term& term_;
  absl::flat_hash_map<uint64_t, Known> known_;
  std::deque<uint64_t> due_;
  Window window_;
  Time resting_until_;
  Timer timer_;
};

}  // namespace duelcast::stage
