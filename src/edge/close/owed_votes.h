#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/flat_hash_map.h>

#include "contracts/model/grant.h"
#include "contracts/protocol/messages.h"

namespace duelcast {

// The votes that one socket has brought, and that have no lasting answer yet. Their answers keep it up to
// date after the socket has ended, since the client's last word waits for them.
class OwedVotes {
 public:
  // A vote that is `refused` has been told to come again, and this edge may have dropped it.
  enum class Owing : uint8_t { nothing, answers, refused };
  // How far the socket had come at its client's word.
  struct Point {
    uint64_t votes = 0;
    uint32_t given_up = 0;
  };

  // Stands for all of a token that decides whether a vote is `forbidden`.
  using Rights = uint64_t;
  static Rights rights_of(const Grant& grant);

  // The tag now stands for this vote. Its last one may have had its answer from another edge.
  void read(const protocol::CastVote& vote, Rights rights);
  // False if the client no longer awaits that answer under the vote's tag.
  bool answer(const protocol::CastVote& vote, VoteAnswer answer);
  // For a vote that is answered as it is read.
  void answer_at_once(const protocol::CastVote& vote, Rights rights, VoteAnswer answer);
  // The client has a lasting answer to every vote, from whichever edge.
  void forget();
  void give_up() { ++point_.given_up; }
  void hang_up() { hung_up_ = true; }

  Point point() const { return point_; }
  // Answers to later votes are left out, and refusals are not.
  Owing in(const BattleId& battle, Point until) const;
  // Whether the client may have dropped a vote that stood refused.
  bool has_given_up_since(Point point) const { return point_.given_up != point.given_up; }
  // No refused vote can come again on this socket.
  bool hung_up() const { return hung_up_; }
  void prefetch() const { by_tag_.prefetch(0); }

 private:
  using Named = std::pair<BattleId, VoteId>;
  struct Tagged {
    Named vote;
    // So many votes had come before its first copy.
    uint64_t turn = 0;
    // Of its last copy.
    Rights rights = 0;
    bool refused = false;
  };

  void note(const Named& vote, Rights rights, VoteAnswer answer);

  absl::flat_hash_map<uint16_t, Tagged> by_tag_;
  // The client may send these again under other tags. Each has the rights under which it was first refused.
  absl::btree_map<Named, Rights> refused_;
  Point point_;
  bool refused_too_many_ = false;
  bool hung_up_ = false;
};

}  // namespace duelcast
