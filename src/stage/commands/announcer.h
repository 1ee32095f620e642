#pragma once

#include <set>

#include "base/window.h"
#include "stage/term.h"

namespace duelcast::stage {

// Tells the platform each final, until the log says that it was taken. Finals wait here while the back end is
// slow, so that its own queue stays short and no post times out in it.
class Announcer : public Observer {
 public:
  struct Uses {
    const Notifier& notifier;
    Archive& archive;
  };

  Announcer(Term& term, const Uses& uses);

  void on_change(const Staged& staged) override;
  void on_unnotified(uint64_t serial) override { add(serial); }
  void on_given_up(const BattleId& battle) override;
  // The finals whose posts have failed for half a minute or more.
  size_t stuck() const { return stuck_.size(); }

 private:
  void add(uint64_t serial);
  void send_due();
  void send(uint64_t serial, const BattleId& id);
  void finish(uint64_t serial, const Window::Ticket& ticket, bool delivered);

  Term& term_;
  Uses uses_;
  // The finals in hand by serial, each with its wait after the next failure.
  std::map<uint64_t, Duration> backoffs_;
  std::set<std::pair<Time, uint64_t>> due_;
  std::set<uint64_t> stuck_;
  Window window_;
  uint64_t& failures_;
  uint64_t& given_up_;
  Timer timer_;
};

}  // namespace duelcast::stage
