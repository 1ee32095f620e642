#pragma once

#include <absl/container/btree_map.h>

#include <map>

#include "common/battles/battles.h"
#include "edge/load/admission.h"

namespace duelcast {

class Audience;

// The viewers whom an edge has no room for, and who keep their sockets. They cost it little time while they
// wait, their votes need no door, and each is told Ready when its Join is worth repeating. See
// journal/waiting-line.md.
class WaitingLine {
 public:
  // One who waits is sent a Hold this often, and told to bear the second span of silence.
  static constexpr Duration kHoldEvery = 5s;
  static constexpr Duration kSilence = 8s;

  // What admission has refused.
  struct Wish {
    uint32_t bits_per_s = 0;
    Newcomer who = Newcomer::fresh;
    auto operator<=>(const Wish&) const = default;
  };

  // What a viewer has in place of a run. Its place follows from its `arrival` alone, so a later ticket gets
  // the same one.
  class Ticket {
   public:
    Ticket(WaitingLine& line, uint32_t viewer, uint64_t arrival, Battles::Held battle, Wish wish);
    Ticket(const Ticket&) = delete;
    Ticket& operator=(const Ticket&) = delete;
    ~Ticket();

    const Battle& battle() const { return *battle_->battle; }
    Time since() const { return since_; }
    // From now on it may be called. Ready must not overtake the refusal.
    void enter();
    // Says Ready, unless it has been called already.
    void call();
    // The neighbour for whose room it was called.
    std::optional<NodeId> referred_to() const { return referred_to_; }

    // Its client has said Leave, as those of 0.11.0 do who then wait for the call. It needs no Hold.
    bool left = false;
    bool owed_final = false;

   private:
    friend WaitingLine;
    enum class State : uint8_t { refused, waits, called };

    void leave_queue();

    WaitingLine& line_;
    uint32_t viewer_;
    uint64_t arrival_;
    Battles::Held battle_;
    Wish wish_;
    Time since_;
    State state_ = State::refused;
    std::optional<NodeId> referred_to_;
  };

  explicit WaitingLine(Audience& audience);

  // Whether a viewer who has had no picture may wait. All others may, since they may have votes to cast.
  bool takes_strangers() const;
  // See Edge::count_connections.
  void count_connections(size_t in_use, size_t most) { has_connections_ = 2 * in_use <= most; }

 private:
  // By arrival.
  using Queue = absl::btree_map<uint64_t, Ticket*>;
  struct Promise {
    Time lapses;
    uint32_t bits_per_s;
  };

  // Null if nobody waits whose wish passes `fits`, and who passes `may_go`.
  Ticket* first(const auto& fits, const auto& may_go) const;
  int64_t call_for_own_room(int64_t most);
  void call_for_neighbours(int64_t most);
  void call();

  Audience& audience_;
  // None is empty. A wish that does not fit holds up no other.
  std::map<Wish, Queue> queues_;
  // By viewer: the room that is kept for those who have been called, and have yet to join.
  absl::flat_hash_map<uint32_t, Promise> promised_;
  // By viewer: until when one who was sent to a neighbour is passed over for the next.
  absl::flat_hash_map<uint32_t, Time> referred_;
  // How many more each neighbour may be sent, until `counted_until_`.
  std::vector<std::pair<NodeId, int64_t>> seats_;
  Time counted_until_ = kLongAgo;
  uint64_t& entered_;
  bool has_connections_ = true;
  Timer call_;
};

}  // namespace duelcast
