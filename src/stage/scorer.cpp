#include "stage/scorer.h"

#include <spdlog/spdlog.h>

#include <algorithm>

namespace duelcast::stage {

Scorer::Scorer(Term& term)
    : term_(term),
      lost_(term.node.metrics().counter("stage_finals_lost_total",
                                        "Finals withheld because a tally cell lost counted votes")) {
  term_.services.lanes.watch(term_.shard);
}

Scorer::~Scorer() { term_.services.lanes.unwatch(term_.shard); }

// Even counts that change nothing go through the log, since a deposed leader may not know their battle.
void Scorer::on_reports(const tally::Counts::Group& group, bool urgent, std::function<void()> committed) {
  term_.propose_later(step::Count{group.reach.lane, group.reports}, urgent ? Term::kTick / 2 : Term::kTick,
                      std::move(committed));
  for_each_report(group.reports, [&](const LaneReport& report) {
    if (report.state != LaneReport::State::open) note_end(group.reach.lane, report);
  });
}

void Scorer::note_end(const LogId& lane, const LaneReport& report) {
  const auto found = scores_.find(report.serial);
  if (found == scores_.end()) return;
  Score& score = found->second;
  const size_t position = term_.state.find(report.serial)->battle.ballot.position_of(lane);
  if (position == score.ends.size() || score.ends[position]) return;
  score.ends[position] = report;
  try_final(report.serial, score);
}

bool Scorer::stale(const Battle& battle) const {
  return !std::ranges::all_of(battle.ballot.lanes,
                              [&](const LogId& lane) { return term_.services.lanes.fresh(lane); });
}

void Scorer::on_change(const Staged& staged) {
  const Battle& battle = staged.battle;
  if (battle.outcome != Outcome::pending) {
    if (scores_.erase(staged.serial()) != 0 && battle.outcome == Outcome::lost) {
      ++lost_;
      spdlog::error("battle {} has no final, because a tally cell lost counted votes", to_string(battle.id));
    }
    return;
  }
  Score& score = scores_[staged.serial()];
  score.ends.resize(battle.ballot.lanes.size());
  if (battle.phase == Phase::voting || std::exchange(score.sealing, true)) return;
  try_final(staged.serial(), score);
  term_.services.lanes.seal(battle.ballot);
}

void Scorer::try_final(uint64_t serial, Score& score) {
  if (!score.sealing || score.proposed) return;
  if (!std::ranges::all_of(score.ends, [](const auto& end) { return end.has_value(); })) return;
  step::Finalize step{.serial = serial, .notify = static_cast<bool>(term_.services.notifier)};
  for (const std::optional<LaneReport>& end : score.ends) {
    step.sealed.push_back(end->points);
    step.lost |= end->state == LaneReport::State::lost;
  }
  score.proposed = true;
  term_.propose(step);
}

}  // namespace duelcast::stage
