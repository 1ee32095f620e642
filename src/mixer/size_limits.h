#pragma once

#include "mixer/mix_budget.h"
#include "runtime/node/node.h"

namespace duelcast::delivery {

// Makes room on a mixer by limiting the automatic sizes of its battles, first of those that cost most for
// each viewer, and lifts the limits again.
//
// A load alone proves no shortage, since a battle fills one mixer before it spills to the next. A rendition
// that insists has found no room to spare on any.
class SizeLimits {
 public:
  SizeLimits(Node& node, MixBudget& budget, std::function<MixLimits()> limits);

  // A rendition has insisted here.
  void note_shortage();
  // A picture has waited too long for a thread. That shows a slowdown sooner than the cost of jobs does.
  void note_backlog();
  // This mixer has more than it should, as when it has slowed down, and has no sign that the others are full.
  bool alone_in_shortage() const;
  // A larger automatic size has insisted in vain, so its battle waits for a raise.
  void note_too_large(const Rendition& rendition);
  // The rendition must be admitted. `top_rung` is its cut's.
  SizeLimit of(const Rendition& rendition, uint8_t top_rung) const;
  // The highest rung that hosts' pictures are needed for. The battle must have an admitted rendition.
  uint8_t useful_rung(const BattleId& battle) const;

 private:
  void on_tick();
  // Returns the cost of all battles once their viewers have moved.
  MixCost lower(bool pressed);
  void raise_one(MixCost planned, bool pressed);
  // Whether one of its layouts waits for room at a rung that its others have.
  bool lacks_one(const MixBudget::Account& account) const;
  void lower_one(MixBudget::Account& account);

  Node& node_;
  MixBudget& budget_;
  std::function<MixLimits()> limits_;
  Time short_until_;
  Time behind_until_;
  Time next_raise_;
  uint64_t& lowerings_;
  Timer tick_{node_, [this] { on_tick(); }};
};

}  // namespace duelcast::delivery
