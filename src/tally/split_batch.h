#pragma once

#include "tally/held_answers.h"

namespace duelcast {

// Puts together the answers to a batch whose votes several lanes decide.
class SplitBatch : public std::enable_shared_from_this<SplitBatch> {
 public:
  // A batch that is `shared` by several battles waits no longer for other lanes, whose votes then get
  // `retry`. Otherwise the outage of a further cell would stop battles that have no lane there.
  static constexpr Duration kPatience = 1s;

  SplitBatch(Node& node, size_t votes, size_t parts, bool shared, HeldAnswers::Reply reply)
      : node_(node), answers_(votes), parts_(parts), reply_(std::move(reply)), patience_(node, [this] {
          overdue_ = true;
          finish();
        }) {
    if (shared) patience_.set_in(kPatience);
  }

  // Gives what takes the answers of one part. Without any, the whole batch goes back to its sender.
  auto await(std::vector<uint32_t> places, bool own) {
    awaits_own_ |= own;
    return [self = shared_from_this(), places = std::move(places), own](std::span<const VoteAnswer> answers,
                                                                        Duration held) {
      self->decided_ = std::max(self->decided_, self->node_.now() - held);
      if (answers.empty()) self->answers_.clear();
      for (size_t i = 0; i < answers.size() && !self->answers_.empty(); ++i)
        self->answers_[places[i]] = answers[i];
      --self->parts_;
      self->awaits_own_ &= !own;
      self->finish();
    };
  }

 private:
  void finish() {
    if (reply_ && (parts_ == 0 || (overdue_ && !awaits_own_)))
      std::exchange(reply_, nullptr)(std::exchange(answers_, {}), parts_ == 0 ? node_.now() - decided_ : 0s);
  }

  Node& node_;
  std::vector<VoteAnswer> answers_;
  // When the last part would have come without its stage.
  Time decided_ = kLongAgo;
  size_t parts_;
  bool awaits_own_ = false;
  bool overdue_ = false;
  HeldAnswers::Reply reply_;
  Timer patience_;
};

}  // namespace duelcast
