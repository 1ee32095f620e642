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

void Scorer::on_reports(const LogId& lane, std::span<const LaneReport> reports) {
  for (const LaneReport& report : reports) {
    const auto found = scores_.find(report.serial);
    if (found == scores_.end()) continue;
    Score& score = found->second;
    const std::vector<LogId>& lanes = term_.state.find(report.serial)->battle.ballot.lanes;
    const size_t position = std::ranges::find(lanes, lane) - lanes.begin();
    if (position == lanes.size()) continue;
    score.rose |= raise(score.most[position], report.points);
    if (report.state == LaneReport::State::open || score.ends[position]) continue;
    score.ends[position] = report;
    try_final(report.serial, score);
  }
}

void Scorer::propose_counts(uint64_t serial) {
  const auto found = scores_.find(serial);
  if (found != scores_.end() && std::exchange(found->second.rose, false)) {
    term_.propose(step::Count{serial, found->second.most});
  }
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
  const auto [found, added] = scores_.try_emplace(staged.serial());
  Score& score = found->second;
  if (added) {
    score.most = staged.maxima;
    score.ends.resize(staged.maxima.size());
  }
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
  propose_counts(serial);
  term_.propose(step);
}

}  // namespace duelcast::stage
