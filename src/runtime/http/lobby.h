#pragma once

#include <boost/intrusive/list.hpp>
#include <chrono>
#include <functional>
#include <memory>

#include "base/time.h"
#include "runtime/http/trusted_addresses.h"
#include "runtime/node/metrics.h"

namespace duelcast::http {

// What one server's HTTP connections share. Anybody can open one, so the lobby bounds the time and the memory
// that they take together, and sends away those that have waited longest.
class Lobby {
 public:
  class Guest {
   public:
    // An `extra` one came when the server had reached its limit of connections.
    explicit Guest(Lobby& lobby, bool extra = false);
    Guest(const Guest&) = delete;
    Guest& operator=(const Guest&) = delete;
    virtual ~Guest();

   protected:
    enum class Progress : uint8_t { silent, under_way, answered };

    // `late` if it has waited too long for a handshake.
    virtual void take_turn(bool late) = 0;
    // Only for one that is idle or extra, or holds memory.
    virtual void turn_away() {}

    // Calls `take_turn` at once, unless such calls have had their share of the loop since the last `serve`.
    bool try_turn();
    // Has `take_turn` called later. Its input from before `read_until` has been handled.
    void wait_for_turn(std::chrono::steady_clock::time_point read_until = std::chrono::steady_clock::now());
    // It keeps this much for a handshake, a request or a response that is unfinished. Any guest may be turned
    // away before this returns.
    void hold(size_t bytes);
    void set_idle(bool idle);
    // An extra one gives way to any newer one once it is answered, or while it is silent and not `trusted`.
    // Otherwise it does only to a trusted one, and not if it is trusted and under way.
    void set_progress(Progress progress, bool trusted);
    bool extra() const { return extra_; }
    void leave();

    Lobby& lobby_;

   private:
    friend class Lobby;
    using Hook =
        boost::intrusive::list_member_hook<boost::intrusive::link_mode<boost::intrusive::auto_unlink>>;

    // Among the idle, or among those who wait for a turn.
    Hook waiting_;
    Hook holding_;
    Hook yielding_;
    std::chrono::steady_clock::time_point since_;
    std::chrono::steady_clock::time_point read_until_;
    size_t bytes_ = 0;
    bool idle_ = false;
    bool extra_;
  };

  // Well within a client's patience, so that no handshake is made for one that has given up.
  static constexpr Duration kLongestWait = 1s;

  // `want_turn` asks for a call of `serve`.
  Lobby(Metrics& metrics, size_t most_bytes, std::function<void()> want_turn);

  // Serves those who wait, for a moment.
  void serve();
  void count_refusal() { ++refused_handshakes_; }
  uint64_t refusals() const { return refused_handshakes_; }
  // Sends away the guest that has been idle longest, if there is one.
  bool make_room();
  // Sends away an extra one that has its answer, or else the one that has been silent longest.
  bool make_room_for_extra(bool trusted_one);
  size_t extras() const { return extras_; }
  // Somebody waits for a turn.
  bool has_line() const { return !line_.empty(); }
  // None of them has input from before that.
  std::chrono::steady_clock::time_point read_until() const;
  size_t idle() const { return idle_count_; }
  // A guest holds one while its request is being handled.
  std::shared_ptr<void> request_mark() const { return requests_; }
  // Whether any handshake, request or response is unfinished.
  bool busy() const { return bytes_ > 0 || !line_.empty() || requests_.use_count() > 1; }

  TrustedAddresses trusted;

 private:
  template <Guest::Hook Guest::*kHook>
  using List = boost::intrusive::list<Guest, boost::intrusive::member_hook<Guest, Guest::Hook, kHook>,
                                      boost::intrusive::constant_time_size<false>>;

  static void turn_away(Guest& guest);

  size_t most_bytes_;
  std::function<void()> want_turn_;
  uint64_t& refused_handshakes_;
  uint64_t& displaced_;
  std::shared_ptr<bool> requests_ = std::make_shared<bool>();
  // On guests who did not wait, since `serve`.
  std::chrono::steady_clock::duration spent_{};
  size_t bytes_ = 0;
  size_t idle_count_ = 0;
  size_t extras_ = 0;
  // The next to give way is first.
  List<&Guest::yielding_> yielding_;
  List<&Guest::yielding_> yielding_to_trusted_;
  // Each has the longest there first.
  List<&Guest::waiting_> idle_;
  List<&Guest::waiting_> line_;
  List<&Guest::holding_> holding_;
};

}  // namespace duelcast::http
