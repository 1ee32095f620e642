// Which edge a client tries next, and when.
#pragma once

#include <memory>
#include <optional>
#include <vector>

#include "base/time.h"

namespace duelcast::client {

// The owner's number for an edge's address.
using EdgeNumber = uint32_t;
// The best first, and never empty. Many clients may share one list.
using Edges = std::shared_ptr<const std::vector<EdgeNumber>>;

class Rota {
 public:
  // A dead edge and a long path look alike, so with nothing open the older attempt is kept. This is enough
  // for a lost SYN, and then TCP, TLS and the upgrade at a round trip of 1 s.
  static constexpr Duration kAttemptLife = 4s;

  // How hard a client tries.
  enum class Pace : uint8_t {
    // It has a deadline, so its turns do not grow.
    steady,
    usual,
    // It has nothing to lose but time. After a quick round it dials seldom, so that full edges have peace.
    patient,
    // It waits in an edge's line. After a quick round it dials only when it is told to.
    in_line,
  };

  // `seed` spreads the clients of a lost edge over the others.
  Rota(Edges edges, uint64_t seed) : edges_(std::move(edges)), seed_(seed) {}

  EdgeNumber best() const { return edges_->front(); }
  const Edges& edges() const { return edges_; }
  void set_edges(Edges edges) { edges_ = std::move(edges); }
  // These are tried next, in this order, and stay known.
  void prefer(std::vector<EdgeNumber> named);
  // The order is random, but the same in every round, and ends with `last`. It passes over `busy`, since a
  // browser would queue a second handshake with one edge behind the first.
  std::optional<EdgeNumber> next(EdgeNumber last, std::optional<EdgeNumber> busy);

  // Some edge has had no attempt since the last success.
  bool in_first_round() const { return attempts_ < edges_->size(); }

  // Whether an edge of another region should be probed. One that has answered gets a turn, once the client's
  // own edges have failed since.
  bool needs_way_abroad() const;
  void found_way_abroad(EdgeNumber edge);

  // When the next attempt is due.
  Time due(Pace pace) const;
  // When to give up the attempts without making another, or kNever.
  Time rest_begins(Pace pace) const { return backs_off(pace) ? rest_from_ : kNever; }
  Duration handshake() const { return handshake_.value_or(0s); }
  Time dialled_at() const { return dialled_at_; }
  // A random wait, from half of that up.
  Duration jittered(Duration longest) { return jittered(longest, ++draws_); }
  // No other edge is likely to have room.
  void skip_round() { attempts_ = std::max(attempts_, quick_attempts()); }
  // The next attempt need not wait out a back-off.
  void allow_attempt() { told_ = true; }
  void set_due(Time due);
  // Each of these sets it.
  void dialled(Time now);
  void opened(Time now, Duration handshake);
  void failed(Time now, bool overloaded);
  // The last attempt has had its turn.
  void lengthen_turns(bool it_opened);
  void forget_failures();
  void forget_path() { handshake_.reset(); }

  // See Luggage.
  void carry(auto& luggage) {
    luggage(edges_, round_, seed_, due_, steady_due_, rest_, turn_, handshake_, attempts_, draws_, unopened_,
            abroad_, turn_is_abroad_, dialled_at_, rest_from_, told_, unhindered_);
  }

 private:
  void wait(Time now, Duration usual, Duration least);
  Duration jittered(Duration longest, uint64_t draw) const;
  uint32_t quick_attempts() const;
  bool backs_off(Pace pace) const;

  Edges edges_;
  // The edges that are left to try in this round, the next one last.
  std::vector<EdgeNumber> round_;
  uint64_t seed_;
  Time due_ = kNever;
  Time steady_due_ = kNever;
  Time dialled_at_;
  // When the newest attempt has failed, or has had its time.
  Time rest_from_;
  // The longest wait after the last failure, or zero if an edge has served since.
  Duration rest_{};
  // The longest that the newest attempt has before it is replaced, or zero likewise.
  Duration turn_{};
  // The least that a connection has taken to open on this path.
  std::optional<Duration> handshake_;
  uint32_t attempts_ = 0;
  uint32_t draws_ = 0;
  // Attempts in a row that have not opened.
  uint32_t unopened_ = 0;
  // The edge of another region that has answered, and `attempts_` at that time.
  std::optional<std::pair<EdgeNumber, uint32_t>> abroad_;
  bool turn_is_abroad_ = false;
  // An edge has named the next one.
  bool told_ = false;
  // What has happened last is no sign of a full edge.
  bool unhindered_ = false;
};

}  // namespace duelcast::client
