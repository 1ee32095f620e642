#include "check/witness.h"

#include <fmt/format.h>

#include <algorithm>

namespace duelcast::check {
namespace {

constexpr Duration kSwitchLimit = 2s;
// The time to read what waited in the receive buffer during a stall.
constexpr Duration kAfterStall = 1s;
// A viewer has caught up once segments come this soon after their cuts.
constexpr Duration kCaughtUp = 1s;
// A join that is given up sooner says nothing about the system.
constexpr Duration kJoinPatience = 2s;

// Whether a layout is the one that was asked for, or one that the request left to the edge.
bool satisfies(Layout given, Layout asked) {
  const Layout wanted{asked.focus, static_cast<Size>(asked.size & ~protocol::kAutoSize)};
  if (given.focus != asked.focus && asked.focus != protocol::kOwnRoomFocus) return false;
  if (asked.size == wanted.size) return given.size == wanted.size;
  given.size &= ~protocol::kAutoSize;
  return given.landscape() == wanted.landscape() && given.rung() <= wanted.rung();
}

}  // namespace

void Witness::set_stalled(Time now, bool stalled) {
  meter();
  if (stalled) {
    stall_ends_ = kNever;
  } else if (stall_ends_ == kNever) {
    stall_ends_ = now + kAfterStall;
  }
}

void Witness::hit_by_fault(Time at) {
  std::erase_if(faults_, [at](Time fault) { return fault == at || fault + 3 * kAfterFault < at; });
  faults_.push_back(at);
}

void Witness::give_up_on_final(Time now) {
  if (std::exchange(awaits_final_, false) && timed(now - 5s, now)) {
    ++recorder_.record().timings.final_on_screen.infinite;
  }
}

bool Witness::disturbed(Time from, Time until) const {
  return behind_ || stalled_since(from) || recorder_.in_outage(from, until);
}

void Witness::on_join(Time /*now*/, const BattleId& battle, Layout layout, client::Intent intent) {
  battle_ = battle;
  battle_record_ = &recorder_.record().battles[battle];
  layout_ = layout;
  joining_ = intent;
  player_ = {};
  last_index_.reset();
  behind_ = awaits_final_ = saw_last_ = false;
}

void Witness::on_joined(Time /*now*/, Layout layout, const Media& media) {
  if (!satisfies(layout, layout_)) {
    recorder_.record().scores.violate(Promise::gapless, to_string(battle_) + " was joined in another layout");
  }
  if (layout_.focus == protocol::kOwnRoomFocus) layout_.focus = layout.focus;
  // Rungs of different ladders cannot be compared.
  if (media_ && media_->rung_bits_per_s != media.rung_bits_per_s) meter_ = {};
  media_ = media;
  rung_ = layout.rung();
}

void Witness::on_segment(Time now, const client::Arrival& segment) {
  const Time since = last_index_ ? last_segment_ : now;
  const bool held_back = stalled_since(since) || recorder_.in_outage(since, now, /*of_picture=*/true);
  behind_ = behind_ || held_back;
  const IndexRecord* index = recorder_.receive(now, battle_, *battle_record_, *media_, segment, behind_);
  if (segment.layout.is_bridge()) {
    player_.pass_over();
    check_order(segment);
    last_segment_ = now;
    return meter();
  }
  const Player::Showing showing = player_.play(now, media_->segment());
  if (index != nullptr) {
    lag_ = std::chrono::milliseconds(static_cast<int64_t>(recorder_.wall(now) - index->header.cut_ms));
    least_lag_ = last_index_ ? std::min(least_lag_, lag_) : lag_;
    behind_ = held_back || (behind_ && abs(lag_) > kCaughtUp);
    time_segment(now, showing, *index);
  }
  time_join(now, Code::ok);
  time_taps_displayed_by(now);
  check_switch(now, segment, showing.at);
  check_order(segment);
  last_segment_ = now;
  rung_ = segment.layout.rung();
  meter();
}

void Witness::check_order(const client::Arrival& segment) {
  const bool next = !last_index_ || (segment.index == *last_index_ + 1 && !saw_last_);
  const bool bridge = segment.layout.is_bridge() && last_index_;
  const Layout shown{bridge ? layout_.focus : segment.layout.focus, segment.layout.size};
  recorder_.record().scores.expect(Promise::gapless, next && satisfies(shown, layout_), [&] {
    const std::string name = describe(battle_, segment.index);
    if (!next) return fmt::format("{} came after segment {}", name, *last_index_);
    return fmt::format("{} has focus {} and size {}, not {} and {}", name, segment.layout.focus,
                       segment.layout.size, layout_.focus, layout_.size);
  });
  last_index_ = segment.index;
  saw_last_ = (segment.flags & CutHeader::kLast) != 0;
}

void Witness::time_segment(Time now, Player::Showing showing, const IndexRecord& index) {
  const bool is_final = index.header.phase == Phase::result && std::exchange(awaits_final_, false);
  if (index.header.phase == Phase::voting) awaits_final_ = true;
  if (!timed(last_index_ ? last_segment_ : now, now)) return;
  Timings& timings = recorder_.record().timings;
  timings.watched_us += (media_->segment() + showing.stall).count();
  timings.stalled_us += showing.stall.count();
  const WallMs shown = recorder_.wall(showing.at);
  for (const uint32_t captured : index.live_frames) {
    timings.camera_to_screen.add(std::chrono::milliseconds(static_cast<int32_t>(shown - captured)));
  }
  if (is_final) battle_record_->finals_shown.add(shown, 0, 1);
}

void Witness::time_join(Time now, Code code) {
  const auto intent = std::exchange(joining_, {});
  if (!intent || !timed(intent->scheduled, now)) return;
  const Duration wait = now - intent->scheduled;
  if (code == Code::ended && wait < kJoinPatience) return;
  const auto add = [&](Histogram& waits) { code == Code::ok ? waits.add(wait) : void(++waits.infinite); };
  add(recorder_.record().timings.join);
  if ((intent->marks & kAfterEnd) != 0) add(recorder_.record().timings.join_after_end);
}

void Witness::on_run_ended(Time now, Code code, std::optional<BattleId> /*next*/) {
  const bool over = code == Code::ok || code == Code::ended || code == Code::taken_down;
  time_join(now, over ? Code::ended : code);
  time_taps_displayed_by(kNever);
  switching_.reset();
  meter();
  if (!last_index_ || !timed(last_segment_, now)) return;
  Timings& timings = recorder_.record().timings;
  if (!over || (code == Code::ended && !saw_last_)) ++timings.broken_runs;
  if (code == Code::ok && !saw_last_) {
    timings.watched_us += player_.stall_at(now).count();
    timings.stalled_us += player_.stall_at(now).count();
  }
}

void Witness::on_tap(Time /*now*/, const client::Tap& tap) { newest_tap_ = tap.number; }

void Witness::on_switched(Time now, const client::Tap& tap, Code code) {
  check_answer_time(now, tap);
  if (code == Code::ok) {
    switching_ = tap;
    return;
  }
  if (code == Code::superseded && tap.number == newest_tap_) {
    recorder_.record().scores.violate(Promise::switching, "a tap was superseded, but no other followed it");
  }
  time_tap({tap, code, now, now});
}

void Witness::check_answer_time(Time now, const client::Tap& tap) {
  if (stalled_since(tap.at)) return;
  recorder_.record().scores.expect(Promise::switching, now - tap.at <= kSwitchLimit, [&] {
    return fmt::format("a tap in {} was answered after {:.3f} s", to_string(battle_),
                       to_seconds(now - tap.at));
  });
}

void Witness::check_switch(Time now, const client::Arrival& segment, Time displayed) {
  const auto tap = std::exchange(switching_, {});
  if (!tap) return;
  layout_ = tap->layout;
  if (satisfies(segment.layout, layout_)) {
    answered_.push_back({*tap, Code::ok, now, displayed});
    return;
  }
  recorder_.record().scores.violate(Promise::switching,
                                    describe(battle_, segment.index) + " is not in the layout switched to");
  time_tap({*tap, Code::unknown_layout, now, now});
}

void Witness::time_taps_displayed_by(Time by) {
  std::erase_if(answered_, [&](const TimedTap& answered) {
    if (answered.displayed <= by) time_tap(answered);
    return answered.displayed <= by;
  });
}

void Witness::time_tap(const TimedTap& answered) {
  Timings& timings = recorder_.record().timings;
  if (impaired_) return timings.impaired.add(answered);
  if (disturbed(answered.tap.intent.scheduled, answered.displayed)) return timings.in_outage.add(answered);
  if (diverted_) return diverted_(answered);
  std::vector<WallMs> hits;
  for (const Time fault : faults_) {
    if (answered.overlaps(fault)) hits.push_back(recorder_.wall(fault));
  }
  timings.add_tap(answered, hits);
}

void Witness::on_vote(Time /*now*/, const client::Cast& cast) { recorder_.vote_sent(cast); }

void Witness::on_vote_answered(Time now, const client::Cast& cast, VoteAnswer answer) {
  recorder_.vote_answered(now, cast, answer, times_vote(cast));
}

// A message is metered once it has been handled, because a segment may change the rung in force.
void Witness::on_bytes(Time now, size_t bytes) {
  meter();
  recorder_.record().bytes_received += bytes;
  unmetered_at_ = now;
  unmetered_bytes_ = bytes;
  unread_ = recorder_.unread_for(now);
}

void Witness::meter() {
  const uint32_t bytes = std::exchange(unmetered_bytes_, 0);
  if (bytes == 0 || !media_) return;
  const size_t rung = std::max(std::exchange(metered_rung_, rung_), rung_);
  if (stalled_since(unmetered_at_ - unread_)) return;
  const auto excess = meter_.add(unmetered_at_, bytes, rung, *media_, unread_);
  recorder_.record().scores.expect(Promise::bitrate, !excess, [&] {
    return fmt::format("in {}, {}{}", to_string(battle_), *excess, impaired_ ? ", on a bad link" : "");
  });
}

}  // namespace duelcast::check
