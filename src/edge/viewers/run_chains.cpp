// A run's way into a chain, and out of one.
#include "edge/viewers/run.h"

namespace duelcast {

bool Run::holds_chained(const delivery::Stored& segment) {
  return is_chained(protocol::frame_payload(segment.frame.bytes).view());
}

// The newest cut is the last of its group. However far the viewer is behind, the mixer then has a period to
// hear that the next segment is wanted chained, and not plain.
bool Run::chain_is_due() const {
  if (group_to_enter_ == 0) return false;
  const auto& head = current_.stream()->head();
  return head && !head->last && (head->newest + 1) % group_to_enter_ == 0 &&
         outlet_.transit().suits_chains(outlet_.pacer());
}

// No segment waits for a chain. If that is late or refused, the run stays plain for another group.
void Run::enter_chain() {
  if (tap_ || target_.stream() != nullptr || bridge_.stream() != nullptr) return chain_.close();
  if (chain_.stream() == nullptr) {
    if (!chain_is_due()) return;
    chain_from_ = current_.stream()->head()->newest + 1;
    chain_.open(audience_.streams, {join_.battle, current_.layout().chain()},
                {Need::switching, false, chain_from_, {1, current_.interest().fixed}});
  }
  if (*next_ > chain_from_) return chain_.close();
  if (*next_ < chain_from_ || !chain_.stream()->current()) return;
  current_.set_interest({1, current_.interest().fixed, /*resting=*/true});
  follow(current_.layout().chain(), Need::running);
  chain_.close();
}

// Leaves a chain that goes on from a segment which this viewer has not had.
void Run::mind_chain() {
  if (group_to_enter_ != 0) return enter_chain();
  if (linked_ || !current_.chained() || media().starts_group(*next_)) return;
  const delivery::Stream& stream = *current_.stream();
  const delivery::Stored* segment = stream.find(*next_);
  if (segment == nullptr && stream.head() && stream.head()->newest > *next_)
    segment = stream.find(stream.head()->newest);
  if (segment != nullptr && holds_chained(*segment)) follow(current_.layout(), Need::running);
}

}  // namespace duelcast
