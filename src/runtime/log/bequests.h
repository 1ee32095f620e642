#pragma once

#include "runtime/log/log.h"

namespace duelcast::raft {

// Carries a seat over a clean restart that the others cannot readmit. The stopping process falls silent, and
// tells one running member what it has promised. If that one lacks a leader, it passes this on to the next
// process, which goes on as the first if it holds all of it. To the cell it is one process that was paused.
class Bequests {
 public:
  // `pulses` is the number of this member's last pulse.
  Bequests(Context& context, std::deque<Log>& logs, uint64_t& pulses);

  // This process takes no further part in the logs.
  bool silent() const { return keeper_ != nullptr; }
  // It is silent, and has nothing to wait for.
  bool settled() const { return kept_ || !context_.node.healthy(keeper_->id); }
  // For a process that is about to stop. Once it is silent, this is repeated until its seat is kept.
  void leave();
  void on_pulse(const Peer& peer, bool first_of_session);
  // This member's memory has gone back, so it may have passed them on already.
  void forget_held() { held_.clear(); }

 private:
  struct Held {
    Bequest bequest;
    Nonce heir = 0;
    // In the heir's present session.
    bool told = false;
  };

  const Peer* choose_keeper() const;
  void inherit(const Bequest& bequest);

  Context& context_;
  std::deque<Log>& logs_;
  uint64_t& pulses_;
  const Peer* keeper_ = nullptr;
  bool kept_ = false;
  std::map<NodeId, Held> held_;
};

}  // namespace duelcast::raft
