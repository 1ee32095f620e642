#pragma once

#include <deque>

#include "fleet/joining/calls.h"

namespace duelcast::joining {

// A machine's edition, and its calls. Both ends of every call end up with the later of their editions.
class Exchange {
 public:
  Exchange(Surroundings& world, Peer self, Life life, Edition edition)
      : world_(world), self_(std::move(self)), life_(life), edition_(std::move(edition)) {}

  Surroundings& world() const { return world_; }
  const Peer& self() const { return self_; }
  Life life() const { return life_; }
  // See Handover.
  void go_on_as(Life life) { life_ = life; }
  // References into it last until the next one.
  const Edition& edition() const { return edition_; }
  // Tries again if the last write has failed.
  bool is_saved() { return saved_ = saved_ || world_.save(edition_); }
  void note_writer(Time when) { writer_seen_ = std::max(writer_seen_, when); }
  Card card() const;

  // An answer from another machine than `peer` comes as `not_found`.
  void call(const Peer& peer, Call call, Reply<Answer> reply);
  Answer answer(const Call& call);
  // Takes up those that lead on from its edition. They must have been decided.
  void take(std::span<const Diff> diffs);

  std::function<void(const Edition& before)> on_edition = [](const Edition&) {};

 private:
  std::vector<Diff> diffs_after(Stamp theirs) const;

  Surroundings& world_;
  Peer self_;
  Life life_;
  Edition edition_;
  bool saved_ = false;
  // The last of them has led to `edition_`.
  std::deque<Diff> recent_;
  Time writer_seen_ = kLongAgo;
};

}  // namespace duelcast::joining
