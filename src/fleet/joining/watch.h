#pragma once

#include "fleet/joining/changes.h"

namespace duelcast::joining {

// What a keeper has heard of the machines, and which changes follow from that.
class Watch {
 public:
  // Of silence, before a machine is drained, its members are moved, and it is forgotten.
  static constexpr Duration kSilent = 10s;
  static constexpr Duration kLost = 2min;
  static constexpr Duration kForgotten = 10min;
  // In place of kLost after a clean stop. Backups of machines whose members move meanwhile do not fit
  // together.
  static constexpr Duration kLostAfterAStop = 30min;

  Watch(const Edition& edition, Time now) { follow({}, edition, now); }

  // A machine that is new at its address counts as heard.
  void follow(const Edition& before, const Edition& after, Time now);
  void hear(const Report& report, Time now);
  // Call it in each period. Silence is held against nobody while this keeper may be the one that is cut off.
  void look(const Edition& edition, bool has_quorum, Time now);

  Changes due(const Edition& edition, Time now) const;
  // Those that it has not heard of late.
  std::vector<Peer> missing(const Edition& edition, Time now) const;
  // See Answer::use.
  const std::map<std::string, double>& use() const { return use_; }

 private:
  // How long the machine has been silent, or 0 if it is too early to tell that.
  Duration silence_of(const Page& page, Time now) const;

  // By number.
  std::vector<Time> heard_;
  // By region: since when some machine of it has been heard throughout. One that is silent as a whole has no
  // entry, and is left alone.
  std::map<std::string, Time> audible_since_;
  // Since when this keeper has been among a quorum.
  Time able_since_ = kNever;
  Time looked_ = kLongAgo;
  std::map<std::string, std::pair<Wish, Time>> wishes_;
  std::map<std::string, Load> loads_;
  Time loads_since_;
  std::map<std::string, double> use_;
};

}  // namespace duelcast::joining
