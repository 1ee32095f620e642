#include "check/record.h"

#include <fmt/format.h>

#include <algorithm>

namespace duelcast::check {
namespace {

void merge_index(const BattleId& id, IndexRecord& index, const IndexRecord& other, Scores& scores) {
  if (index.header != other.header) {
    scores.violate(Promise::identical, describe(id, index.header.index) + " has two different headers", 1,
                   {id, other.first_received});
  }
  index.first_received = std::min(index.first_received, other.first_received);
  if (other.fresh_at > index.fresh_at) index.fresh_edge = other.fresh_edge;
  index.fresh_at = std::max(index.fresh_at, other.fresh_at);
  index.cut_from = std::max(index.cut_from, other.cut_from);
  keep_earliest(index.first_bridged, other.first_bridged);
  // Records that have been packed list their copies in one order, so most are found without a search.
  size_t next = 0;
  for (const Copy& copy : other.copies) {
    while (next < index.copies.size() && index.copies[next].layout < copy.layout) ++next;
    if (next == index.copies.size() || index.copies[next] != copy) add_copy(id, index, copy, scores);
  }
  if (!std::ranges::is_sorted(index.copies, {}, &Copy::layout))
    std::ranges::sort(index.copies, {}, &Copy::layout);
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
  for (const auto& [plea, viewers] : other.pleas) battle.pleas[plea] += viewers;
  for (const auto& [at, runs] : other.cut_short) battle.cut_short[at] += runs;
  keep_earliest(battle.created, other.created);
  battle.voting_ms = std::max(battle.voting_ms, other.voting_ms);
  battle.segment_ms = std::max(battle.segment_ms, other.segment_ms);
  battle.close.merge(other.close);
  battle.host_abroad = battle.host_abroad || other.host_abroad;
  battle.camera_to_screen.merge(other.camera_to_screen);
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
                             to_string(copy.layout)),
                 1, {battle, index.first_received});
  return true;
}

std::string describe(const BattleId& battle, Index index) {
  return fmt::format("segment {} of {}", index, to_string(battle));
}

void Series::merge(const Series& other) {
  for (const auto& [key, amount] : other.amounts) amounts[key] += amount;
}

void CloseRecord::merge(const CloseRecord& other) {
  for (const auto time : {&CloseRecord::confirmed, &CloseRecord::timed, &CloseRecord::called,
                          &CloseRecord::stated, &CloseRecord::first_closed_answer}) {
    keep_earliest(this->*time, other.*time);
  }
  last_saved_sent = std::max(last_saved_sent, other.last_saved_sent);
  for (const auto& [vote, times] : other.missed) missed[vote] += times;
  outcomes.insert(outcomes.end(), other.outcomes.begin(), other.outcomes.end());
  winners.insert(winners.end(), other.winners.begin(), other.winners.end());
  unheard_voters.insert(unheard_voters.end(), other.unheard_voters.begin(), other.unheard_voters.end());
  for (const auto& [voter, votes] : other.short_voters) short_voters[voter] += votes;
  voter_fell_silent = voter_fell_silent || other.voter_fell_silent;
  slow_votes.merge(other.slow_votes);
  for (const auto& [edge, first] : other.edges) keep_earliest(edges[edge], first);
  for (const auto& [edge, spans] : other.silences) silences[edge].merge(spans);
  for (const auto& [region, first] : other.voters_abroad) keep_earliest(voters_abroad[region], first);
}

Sides Regions::sides(uint8_t viewer, const BattleId& battle) const {
  const auto home = of_cells.find(battle.shard.cell);
  if (home == of_cells.end() || home->second == viewer) return {viewer, viewer};
  return {viewer, home->second, round_trip_ms};
}

void Record::merge(Record other) {
  scores.merge(other.scores);
  timings.merge(other.timings);
  for (const auto& [region, more] : other.abroad) abroad[region].merge(more);
  if (regions.of_cells.empty()) regions = other.regions;
  // This leaves only the battles that both have.
  battles.merge(other.battles);
  for (const auto& [id, battle] : other.battles) merge_battle(id, battles[id], battle, scores);
  for (const Fault& fault : other.faults) {
    if (std::ranges::find(faults, fault) == faults.end()) faults.push_back(fault);
  }
  turned_away.merge(other.turned_away);
  for (const auto& [edge, spans] : other.ignored_dials) ignored_dials[edge].merge(spans, kDialGapMs);
  runs.merge(other.runs);
  votes_sent += other.votes_sent;
  votes_answered += other.votes_answered;
  votes_counted += other.votes_counted;
  segments_received += other.segments_received;
  bridges_received += other.bridges_received;
  bytes_received += other.bytes_received;
}

}  // namespace duelcast::check
