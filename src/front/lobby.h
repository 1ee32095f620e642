#pragma once

#include <boost/intrusive/list.hpp>
#include <chrono>
#include <functional>

#include "node/metrics.h"

namespace duelcast::front {

// What one server's HTTP connections share. Anybody can open one, so the lobby bounds the time and the memory
// that they take together, and sends away those that have waited longest.
class Lobby {
 public:
  class Guest {
   public:
    explicit Guest(Lobby& lobby) : lobby_(lobby) {}
    Guest(const Guest&) = delete;
    Guest& operator=(const Guest&) = delete;
    virtual ~Guest() { leave(); }

   protected:
    virtual void shake_hands() = 0;
    virtual void turn_away() = 0;

    // Has `shake_hands` or `turn_away` called later. Those who have `begun` go first.
    void wait_for_turn(bool begun);
    // It keeps this much for a handshake, a request or a response that is unfinished. Any guest may be turned
    // away before this returns.
    void hold(size_t bytes);
    void set_idle(bool idle);
    void leave();

   private:
    friend class Lobby;
    using Hook =
        boost::intrusive::list_member_hook<boost::intrusive::link_mode<boost::intrusive::auto_unlink>>;

    Lobby& lobby_;
    // Among the idle, or among those who wait for a turn.
    Hook waiting_;
    Hook holding_;
    std::chrono::steady_clock::time_point since_;
    size_t bytes_ = 0;
    bool idle_ = false;
  };

  // `want_turn` asks for a call of `take_turn`.
  Lobby(Metrics& metrics, size_t most_bytes, std::function<void()> want_turn);

  // Works on handshakes for a moment.
  void take_turn();
  // Sends away the guest that has been idle longest, if there is one.
  bool make_room();
  size_t idle() const { return idle_count_; }

 private:
  template <Guest::Hook Guest::*kHook>
  using List = boost::intrusive::list<Guest, boost::intrusive::member_hook<Guest, Guest::Hook, kHook>,
                                      boost::intrusive::constant_time_size<false>>;

  static void turn_away(Guest& guest);

  size_t most_bytes_;
  std::function<void()> want_turn_;
  uint64_t& refused_handshakes_;
  uint64_t& displaced_;
  size_t bytes_ = 0;
  size_t idle_count_ = 0;
  // Each has the longest there first.
  List<&Guest::waiting_> idle_;
  List<&Guest::waiting_> fresh_;
  List<&Guest::waiting_> begun_;
  List<&Guest::holding_> holding_;
};

}  // namespace duelcast::front
