#pragma once

#include <map>

#include "common/clocks/clock_vote.h"
#include "runtime/node/node.h"

namespace duelcast {

// The one part of a node that says what time it is. It reads the clocks of a few machines nearby, and the
// platform's if that has stated it, and carries each on by the monotonic clock. Where they disagree too much
// to tell, the bounds are wide and `fault` says why. See journal/fleet-time.md.
class FleetTime final : public Part {
 public:
  // The platform's clock counts for this long after it has been stated.
  static constexpr Duration kPlatformKept = 1h;

  // A step of this machine's own clock shows at once, so the others' need to be read only rarely. A node that
  // judges no tokens can read them so rarely that its links to them close in between.
  explicit FleetTime(Node& node, Duration ask_every = 5s);

  // Until a new node has heard another machine, or has waited for that, it may be any time.
  TimeBounds now();
  bool awaits_others() const { return awaits_others_; }
  // For one who keeps a copy of that. It is called when the wait ends.
  std::function<void()> on_known = [] {};
  void hear_platform(WallMs wall_ms);

  // Boot clocks outlast a process and cannot be set, so they measure a span that no process has lived
  // through. This is a moment on those of all the machines that are heard, and of this one.
  std::vector<BootMoment> on_boot_clocks(Time moment) const;
  size_t machines_heard() const { return readings_.size() + 1; }
  // Asks those nodes for their clocks, and says whether any has yet to answer.
  bool ask(std::span<const BootMoment> moment);
  // The longest time since then by any of these clocks that is heard and still runs.
  std::optional<Duration> since(std::span<const BootMoment> moment) const;

  void on_peer_health(NodeId peer) override;
  std::string waiting_for() const override;
  std::string fault() const override;
  // Empty unless this machine's clock is wrong, and others stand in for it.
  std::string warning() const;

 private:
  struct Reading {
    WallMs ms = 0;
    Time at;

    WallMs carried_to(Time now) const { return ms + (now - at) / 1ms; }
  };
  struct Read {
    Time at;
    ClockRead clock;
  };

  void ask_around();
  void ask(NodeId peer);
  void answer(NodeId peer);
  void take(NodeId from, const ClockRead& clock);
  void take_platform(Reading reading, bool first_hand);
  bool has_platform() const { return platform_ && node_.now() < platform_->at + kPlatformKept; }
  bool hears_too_few() const;
  bool could_serve_alone() const;
  void note_known();
  Duration next_pause() const;
  std::vector<ClockVoice> voices(WallMs wall) const;
  void judge();

  Duration ask_every_;
  Time started_ = node_.now();
  bool awaits_others_ = true;
  // One for each other machine.
  std::map<NodeId, Read> readings_;
  std::map<NodeId, Time> asked_;
  std::optional<Reading> platform_;
  bool platform_first_hand_ = false;
  // The last time that was sure, and this machine's clock at that moment.
  Reading agreed_{node_.world().wall_ms(), node_.now()};
  Reading own_when_agreed_ = agreed_;
  ClockRecord record_ = ClockRecord::unchecked;
  // The last verdict, and this machine's clock at that moment.
  TimeBounds bounds_;
  Reading own_when_judged_;
  Timer ask_{node_, [this] { ask_around(); }};
};

// By the node's FleetTime. A node without one has only its own clock.
TimeBounds fleet_time(const Node& node);

}  // namespace duelcast
