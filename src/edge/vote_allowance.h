#pragma once

#include <absl/container/flat_hash_map.h>

#include <optional>

#include "edge/allowance.h"
#include "model/deadlines.h"
#include "model/vote.h"

namespace duelcast {

// One connection's limit on votes. A vote that was told to retry has been paid for: an outage can leave a
// minute's worth, which must all get through in the grace after it, and must not crowd out new ones.
class VoteAllowance {
 public:
  using Key = std::pair<BattleId, VoteId>;

  // Empty if the vote may go to the tally, and otherwise its answer.
  std::optional<VoteAnswer> admit(Time now, const Key& vote, uint32_t per_s) {
    if (now > last_paid_ + deadline::kGrace && !paid_.empty()) paid_ = {};
    const auto found = paid_.find(vote);
    const bool paid = found != paid_.end();
    if (!(paid ? resends_.take(now, kMaxPaid) : take_brought(now) || fresh_.take(now, per_s)))
      return VoteAnswer{Verdict::rate_limited};
    if (!paid) return std::nullopt;
    last_paid_ = now;
    return found->second.verdict == Verdict::retry ? std::nullopt : std::optional(found->second);
  }

  // A viewer who resumes brings the votes that an outage left open. They may take all the grace to arrive.
  void resume(Time now) { resumed_until_ = now + deadline::kGrace; }

  // Takes the answer to a vote that was admitted. A vote whose answer must `wait` will be sent again too.
  void note(Time now, const Key& vote, VoteAnswer answer, bool wait) {
    const bool decided = answer.saved() || answer.verdict == Verdict::closed;
    if (answer.verdict == Verdict::retry || (wait && decided)) {
      if (paid_.size() < kMaxPaid) paid_.try_emplace(vote, answer);
      last_paid_ = now;
    }
    if (answer.verdict == Verdict::retry) return;
    if (!decided) {
      paid_.erase(vote);
    } else if (const auto found = paid_.find(vote); found != paid_.end()) {
      if (answer.verdict == Verdict::counted) answer.verdict = Verdict::already_counted;
      found->second = answer;
    }
  }

 private:
  // Over a minute of votes at the default rate. A client sends each again once a second.
  static constexpr uint32_t kMaxPaid = 2048;

  bool take_brought(Time now) { return now < resumed_until_ && brought_++ < kMaxPaid; }

  Allowance fresh_;
  Allowance resends_;
  // With what a resend is told. Answers share the bitrate cap, so resends go on for a while after they are
  // decided.
  absl::flat_hash_map<Key, VoteAnswer> paid_;
  Time last_paid_;
  Time resumed_until_;
  uint32_t brought_ = 0;
};

}  // namespace duelcast
