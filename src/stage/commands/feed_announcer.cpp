#include "stage/commands/feed_announcer.h"

namespace duelcast::stage {
namespace {

// It counts posts in place of bytes.
constexpr Window::Limits kFeedWindow{.least_bytes = 1, .most_bytes = 8, .most_messages = 8, .queue = 1s};
constexpr Duration kRepeatAfter = 2s;
// After a failed repeat, which bounds what thousands of battles send to a back end that is down.
constexpr Duration kRest = 50ms;

uint64_t feeding_hosts(const Battle& battle) {
  uint64_t hosts = 0;
  for (size_t number = 0; number < battle.hosts.size(); ++number) {
    const std::optional<Seat> seat = battle.hosts[number].seat;
    if (seat && (battle.on_air.feeding >> *seat & 1U) != 0) hosts |= uint64_t{1} << number;
  }
  return hosts;
}

}  // namespace

FeedAnnouncer::FeedAnnouncer(Term& term, const Uses& uses)
    : term_(term),
      uses_(uses),
      news_{Window(kFeedWindow)},
      repeats_{Window(kFeedWindow)},
      timer_(term.node, [this] {
        send_due(news_);
        send_due(repeats_);
      }) {}

void FeedAnnouncer::on_cut(const Staged& staged) {
  if (!uses_.announces_feeds || staged.battle.phase != Phase::voting) return;
  Known& known = known_[staged.serial()];
  if (staged.battle.newest == 0) known.told = 0;
  if (known.told == feeding_hosts(staged.battle) || term_.node.now() < known.repeat_at) return;
  if (std::exchange(known.in_hand, true)) return;
  (known.repeat_at ? repeats_ : news_).due.push_back(staged.serial());
  timer_.set_soon();
}

void FeedAnnouncer::send_due(Line& line) {
  if (term_.node.now() < line.resting_until) return timer_.set_by(line.resting_until);
  for (; !line.due.empty() && line.window.open(); line.due.pop_front()) {
    const uint64_t serial = line.due.front();
    const Staged* staged = term_.state.find(serial);
    if (staged == nullptr || staged->battle.phase != Phase::voting) continue;
    known_[serial].told = feeding_hosts(staged->battle);
    const Window::Ticket ticket = line.window.send(term_.node.now(), 1);
    uses_.notifier(staged->battle, term_.guard([this, &line, serial, ticket](bool delivered) {
      const Time now = term_.node.now();
      delivered ? line.window.answered(now, ticket) : line.window.failed(now, ticket);
      if (!delivered && &line == &repeats_) line.resting_until = now + kRest;
      finish(serial, delivered);
    }));
  }
}

// The battle's next cut finds what is still untold.
void FeedAnnouncer::finish(uint64_t serial, bool delivered) {
  timer_.set_soon();
  const auto found = known_.find(serial);
  if (found == known_.end()) return;
  Known& known = found->second;
  known = delivered ? Known{.told = known.told} : Known{.repeat_at = term_.node.now() + kRepeatAfter};
}

}  // namespace duelcast::stage
