#pragma once

#include "edge/load/overload.h"
#include "edge/load/turnstile.h"

namespace duelcast {

// Who asks for a run.
enum class Newcomer : uint8_t {
  fresh,
  // It comes from another edge.
  resuming,
  // It has left that edge because this one said Ready.
  invited,
  // Its connection has had a run here.
  staying,
};

// Which runs and connections an edge takes, by its limits and its Level.
//
// A voter who has left one edge must get into another, or its votes miss the close. So an edge keeps its word
// whatever its level has become since: to a client that it told Ready, and to a neighbour that is sending it
// viewers because it had room.
class Admission {
 public:
  Admission(Node& node, Overload& overload, const EdgeLoads& loads);

  // Whether the edge can carry this many more runs and bits a second. Viewers who were watching already may
  // go a little over the limits, which is the slack for taking over from a dead edge.
  bool has_room(size_t runs, int64_t bits_per_s, Newcomer who) const;
  // The same for one Join. A refusal tells the door that a crowd may be outside.
  bool admit(uint32_t bits_per_s, Newcomer who);
  // The share in use of the nearest limit: viewers, bitrate, connections or CPU.
  double load() const;
  int64_t runs() const { return runs_; }
  // See Edge::connections_per_s. So many further viewers seem gone, and may be back.
  std::optional<size_t> connections_per_s(int64_t away) const;
  Duration door_rest() const;

  // A client that has been told no Ready has dialled in vain, as one that is refused has.
  void note_unwelcome() {
    if (overload_.gives_up(Comfort::resumes)) turnstile_.note_refusal(node_.now());
  }
  // Viewers wait in its line, and will take any seat that comes free.
  void note_line() { line_seen_at_ = node_.now(); }
  void carry(int runs, int64_t bits_per_s);
  // See Edge::count_connections.
  void count_connections(size_t in_use, size_t most, double handshake_share);
  // Call it after each look at the signs.
  void adjust_door();

 private:
  bool is_door_free() const { return !overload_.measuring() || loads_.expects_movers(); }

  Node& node_;
  Overload& overload_;
  const EdgeLoads& loads_;
  Turnstile turnstile_;
  int64_t runs_ = 0;
  int64_t bits_per_s_ = 0;
  double connection_share_ = 0;
  Time line_seen_at_ = kLongAgo;
};

}  // namespace duelcast
