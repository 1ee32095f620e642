#include "stage/feed_announcer.h"

namespace duelcast::stage {
namespace {

// It counts posts in place of bytes.
constexpr Window::Limits kFeedWindow{.least_bytes = 1, .most_bytes = 8, .most_messages = 8, .queue = 1s};
constexpr Duration kRestAfterFailure = 2s;

}  // namespace

FeedAnnouncer::FeedAnnouncer(Term& term)
    : term_(term), window_(kFeedWindow), timer_(term.node, [this] { send_due(); }) {}

void FeedAnnouncer::on_cut(const Staged& staged) {
  if (!term_.services.announces_feeds || staged.battle.phase != Phase::voting) return;
  Known& known = known_[staged.serial()];
  if (staged.battle.newest == 0) known.told = 0;
  if (known.told == staged.battle.on_air.feeding || std::exchange(known.in_hand, true)) return;
  due_.push_back(staged.serial());
  timer_.set_soon();
}

void FeedAnnouncer::send_due() {
  if (term_.node.now() < resting_until_) return timer_.set(resting_until_);
  for (; !due_.empty() && window_.open(); due_.pop_front()) {
    const uint64_t serial = due_.front();
    const Staged* staged = term_.state.find(serial);
    if (staged == nullptr || staged->battle.phase != Phase::voting) continue;
    known_[serial].told = staged->battle.on_air.feeding;
    const Window::Ticket ticket = window_.send(term_.node.now(), 1);
    term_.services.notifier(staged->battle, term_.guard([this, serial, ticket](bool delivered) {
      finish(serial, ticket, delivered);
    }));
  }
}

// The battle's next cut finds what is still untold.
void FeedAnnouncer::finish(uint64_t serial, const Window::Ticket& ticket, bool delivered) {
  if (const auto found = known_.find(serial); found != known_.end())
    found->second = {.told = delivered ? found->second.told : std::nullopt};
  if (delivered) {
    window_.answered(term_.node.now(), ticket);
  } else {
    window_.failed(term_.node.now(), ticket);
    resting_until_ = term_.node.now() + kRestAfterFailure;
  }
  timer_.set_soon();
}

}  // namespace duelcast::stage
