#include "check/record.h"

#include <fmt/format.h>

#include <algorithm>

namespace duelcast::check {
namespace {

void merge_index(const BattleId& id, IndexRecord& index, const IndexRecord& other, Scores& scores) {
  if (index.header != other.header) {
    scores.violate(Promise::identical, describe(id, index.header.index) + " has two different headers");
  }
  index.first_received = std::min(index.first_received, other.first_received);
  index.fresh_at = std::max(index.fresh_at, other.fresh_at);
  for (const Copy& copy : other.copies) add_copy(id, index, copy, scores);
}

void merge_battle(const BattleId& id, BattleRecord& battle, const BattleRecord& other, Scores& scores) {
  for (const auto& [number, index] : other.indexes) {
    const auto [place, added] = battle.indexes.try_emplace(number, index);
    if (!added) merge_index(id, place->second, index, scores);
  }
  battle.samples.insert(battle.samples.end(), other.samples.begin(), other.samples.end());
  battle.finals.insert(battle.finals.end(), other.finals.begin(), other.finals.end());
  battle.pruned_copies += other.pruned_copies;
  battle.sent.merge(other.sent);
  battle.saved.merge(other.saved);
  battle.rejected.merge(other.rejected);
  battle.finals_shown.merge(other.finals_shown);
  keep_earliest(battle.scheduled_close, other.scheduled_close);
  keep_earliest(battle.actual_close, other.actual_close);
  keep_earliest(battle.first_closed_answer, other.first_closed_answer);
}

}  // namespace

void keep_earliest(WallMs& kept, WallMs other) {
  if (other != 0 && (kept == 0 || other < kept)) kept = other;
}

bool add_copy(const BattleId& battle, IndexRecord& index, const Copy& copy, Scores& scores) {
  const auto known = std::ranges::find(index.copies, copy.layout, &Copy::layout);
  if (known == index.copies.end()) {
    index.copies.push_back(copy);
    return true;
  }
  if (known->hash == copy.hash) return false;
  scores.violate(Promise::identical,
                 fmt::format("{} in {} came with different bytes", describe(battle, index.header.index),
                             to_string(copy.layout)));
  return true;
}

std::string describe(const BattleId& battle, Index index) {
  return fmt::format("segment {} of {}", index, to_string(battle));
}

void Series::merge(const Series& other) {
  for (const auto& [key, amount] : other.amounts) amounts[key] += amount;
}

void Record::merge(const Record& other) {
  scores.merge(other.scores);
  timings.merge(other.timings);
  for (const auto& [id, battle] : other.battles) merge_battle(id, battles[id], battle, scores);
  for (const Outage& outage : other.outages) {
    if (std::ranges::find(outages, outage) == outages.end()) outages.push_back(outage);
  }
  votes_sent += other.votes_sent;
  votes_answered += other.votes_answered;
  votes_counted += other.votes_counted;
  segments_received += other.segments_received;
  bytes_received += other.bytes_received;
}

}  // namespace duelcast::check
