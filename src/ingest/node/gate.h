#pragma once

#include <mutex>
#include <set>

#include "common/feeds/seats.h"
#include "contracts/protocol/tokens.h"

namespace duelcast::ingest {

// Names the host of a token, in her room or in the token's one battle.
seats::Key host_key(const Grant& grant);

// Decides whom a node takes. Any thread may use it.
class Gate {
 public:
  struct State {
    Keys keys;
    size_t room = 0;
    bool draining = false;
    // Those who have a sender here. Another of theirs replaces it, and so needs no room.
    std::set<seats::Key> hosts;
    // The fleet's time, and this machine's clock at that moment.
    TimeBounds time;
    WallMs wall_ms = 0;
  };

  void set(State state);
  // Throws Refusal. `now` is this machine's clock, by which the fleet's time is carried on.
  Grant admit(std::string_view token, WallMs now) const;
  // An SRT caller may keep its token's signature off the network, by giving it as the passphrase. This is the
  // signature that would complete such a stream ID, or empty for a whole token. The caller has yet to prove
  // it. Throws Refusal.
  std::string missing_signature(std::string_view stream_id, WallMs now) const;

 private:
  // With the lock held. Throws Refusal.
  Claims check(std::string_view token, WallMs now) const;

  mutable std::mutex mutex_;
  State state_;
};

}  // namespace duelcast::ingest
