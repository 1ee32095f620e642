#include "check/timings.h"

namespace duelcast::check {

void SwitchGroup::add(const TimedTap& tap) {
  ++count;
  if (tap.code == Code::ok) {
    to_arrival.add(tap.arrived - tap.tap.intent.scheduled);
    to_display.add(tap.displayed - tap.tap.intent.scheduled);
  } else if (!tap.refused()) {
    ++untimed;
  } else {
    ++refusals;
    ++to_arrival.infinite;
    ++to_display.infinite;
  }
}

void SwitchGroup::merge(const SwitchGroup& other) {
  count += other.count;
  refusals += other.refusals;
  untimed += other.untimed;
  to_arrival.merge(other.to_arrival);
  to_display.merge(other.to_display);
}

void Timings::add_tap(const TimedTap& tap, std::span<const WallMs> hits) {
  for (const WallMs fault : hits) fault_hit[fault].add(tap);
  if (!hits.empty()) return;
  all.add(tap);
  if ((tap.tap.intent.marks & kStorm) != 0) storm.add(tap);
  if ((tap.tap.intent.marks & kCold) != 0) cold.add(tap);
  if ((tap.tap.intent.marks & kSmall) != 0) small.add(tap);
}

double Timings::stall_share() const {
  return watched_us == 0 ? 0 : static_cast<double>(stalled_us) / static_cast<double>(watched_us);
}

void Timings::merge(const Timings& other) {
  for (const auto group : {&Timings::all, &Timings::storm, &Timings::cold, &Timings::small,
                           &Timings::impaired, &Timings::in_outage}) {
    (this->*group).merge(other.*group);
  }
  for (const auto& [fault, group] : other.fault_hit) fault_hit[fault].merge(group);
  for (const auto& [cause, taps] : other.refused_taps) refused_taps[cause].merge(taps);
  for (const auto& [sent, waits] : other.votes_by_second) votes_by_second[sent].merge(waits);
  for (const auto waits :
       {&Timings::join, &Timings::join_after_end, &Timings::camera_to_screen, &Timings::vote_ack,
        &Timings::final_on_screen, &Timings::final_after_close, &Timings::close_delay}) {
    (this->*waits).merge(other.*waits);
  }
  for (const auto count : {&Timings::watched_us, &Timings::stalled_us, &Timings::broken_runs,
                           &Timings::auto_bits_asked, &Timings::auto_bits_given}) {
    this->*count += other.*count;
  }
}

}  // namespace duelcast::check
