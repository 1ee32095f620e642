// No fleet file needs to be current, so an edge cannot tell a wrong key from one that its own file lacks. It
// refuses a key for good only once most members of a stage cell lack it too.
#pragma once

#include <map>

#include "contracts/messages/keys.h"
#include "contracts/protocol/tokens.h"
#include "runtime/node/node.h"

namespace duelcast {

// A stage member's side.
class KeyWitness {
 public:
  KeyWitness(Node& node, const Keys& keys);
  void set(const Keys& keys) { names_ = names_of(keys); }

 private:
  std::vector<uint64_t> names_;
};

// An edge's side. However many keys are tried, one round of questions is out at a time.
class KeyInquiry {
 public:
  explicit KeyInquiry(Node& node);

  // Replies once and within about 2 s, by answers that were given after this call: with the key's own
  // refusal, or else with a transient one.
  void judge(const UnknownKey& key, std::function<void(const Error&)> reply);

 private:
  struct Case {
    uint64_t name = 0;
    Error refusal;
    std::function<void(const Error&)> reply;
  };

  void begin_round();
  void take(NodeId from, KeysTold told);
  // Replies to the cases that the answers so far decide, or to all of them.
  void settle(bool is_over);

  Node& node_;
  // Each case holds a client's request, so the limit on those bounds both lists.
  std::vector<Case> asked_;
  std::vector<Case> waiting_;
  uint64_t round_ = 0;
  size_t majority_ = 0;
  std::map<NodeId, std::vector<uint64_t>> answers_;
  Time next_round_from_{};
  Timer next_round_;
  Timer round_over_;
};

}  // namespace duelcast
