#include "check/judge.h"

#include <fmt/format.h>

#include <algorithm>

#include "contracts/model/deadlines.h"

namespace duelcast::check {
namespace {

constexpr WallMs kFreshMs = to_ms(deadline::kFreshBar);
constexpr WallMs kEver = kStillOpen;
// Only an index that is older may be bridged.
constexpr WallMs kYoungestBridgeMs = 1000;

using Counts = std::vector<uint64_t>;

uint64_t count_of(const Counts& counts, size_t host) { return host < counts.size() ? counts[host] : 0; }

// A series as running totals. A step that straddles the time asked about counts in the system's favour.
class Totals {
 public:
  explicit Totals(const Series& series) {
    for (const auto& [key, amount] : series.amounts) {
      if (key % 256 >= hosts_.size()) hosts_.resize(key % 256 + 1);
      auto& steps = hosts_[key % 256];
      steps.emplace_back(key / 256, amount + (steps.empty() ? 0 : steps.back().second));
    }
  }

  size_t hosts() const { return hosts_.size(); }
  uint64_t at_most(size_t host, WallMs by) const { return before(host, by / Series::kStepMs + 1); }
  uint64_t at_least(size_t host, WallMs by) const { return before(host, by / Series::kStepMs); }

 private:
  uint64_t before(size_t host, uint64_t step) const {
    if (host >= hosts_.size()) return 0;
    const auto later = std::ranges::lower_bound(hosts_[host], std::pair(step, uint64_t{0}));
    return later == hosts_[host].begin() ? 0 : std::prev(later)->second;
  }

  std::vector<std::vector<std::pair<uint64_t, uint64_t>>> hosts_;
};

class BattleJudge {
 public:
  BattleJudge(const Record& record, const BattleId& id, Findings& findings)
      : record_(record),
        id_(id),
        battle_(record.battles.at(id)),
        faults_(record.faults),
        findings_(findings) {}

  void judge() {
    find_final();
    if (final_ != nullptr) judge_final();
    const Closing closing(id_, record_);
    closing.judge_votes(scores_);
    auto slow_end = closing.time(
        [this](Sides sides) -> Timings& {
          return sides.abroad() ? findings_.abroad[sides.viewer] : findings_.at_home;
        },
        scores_);
    if (slow_end) findings_.slow_ends[id_] = std::move(*slow_end);
    if (!battle_.anybody_abroad()) findings_.camera_within_region.merge(battle_.camera_to_screen);
    findings_.close_delay.keep_worst(closing.excess());
    findings_.segments_watched += battle_.pruned_copies;
    const IndexRecord* previous = nullptr;
    for (const auto& [number, index] : battle_.indexes) {
      findings_.segments_watched += index.copies.size();
      const size_t hosts = std::max({index.header.counts.size(), saved_.hosts(),
                                     previous == nullptr ? 0 : previous->header.counts.size()});
      for (size_t host = 0; host < hosts; ++host) judge_bar(index, previous, host);
      judge_countdown(index.header);
      if (index.first_bridged != 0) judge_bridge(index);
      previous = &index;
    }
    judge_samples();
    judge_runs_cut_short();
  }

 private:
  // Whatever kept a viewer from the last segments, its run ends no sooner than its battle.
  void judge_runs_cut_short() {
    const WallMs last_cut = battle_.indexes.empty() ? 0 : battle_.indexes.rbegin()->second.cut_from;
    for (const auto& [at, runs] : battle_.cut_short) {
      if (at + kSkewMs < last_cut) findings_.at_home.broken_runs += runs;
    }
  }

  void find_final() {
    const auto agree = [&](const Counts& counts) {
      if (final_ == nullptr) final_ = &counts;
      scores_.expect(Promise::votes, counts == *final_,
                     [&] {
                       return fmt::format("the final of {} was both {} and {}", to_string(id_),
                                          fmt::join(*final_, ":"), fmt::join(counts, ":"));
                     },
                     {id_});
    };
    for (const Counts& counts : battle_.finals) agree(counts);
    for (const auto& [number, index] : battle_.indexes) {
      if (index.header.has(CutHeader::kLost)) {
        scores_.violate(Promise::votes, describe(id_, number) + " says that the result is lost", 1,
                        {id_, index.first_received});
      } else if (index.header.phase == Phase::result) {
        agree(index.header.counts);
      }
    }
  }

  // The two bounds are equal once every vote has its answer.
  void judge_final() {
    const Totals rejected(battle_.rejected);
    for (size_t host = 0; host < std::max(final_->size(), sent_.hosts()); ++host) {
      const uint64_t points = count_of(*final_, host);
      const uint64_t saved = saved_.at_most(host, kEver);
      const uint64_t possible = sent_.at_most(host, kEver) - rejected.at_most(host, kEver);
      scores_.expect(Promise::votes, saved <= points && points <= possible,
                     [&] {
                       return fmt::format(
                           "host {} of {} has {} points, but {} were answered as saved and {} not at all",
                           host, to_string(id_), points, saved, possible - saved);
                     },
                     {id_});
    }
  }

  // It starts at the full voting time, and falls no faster than the timeline goes on.
  void judge_countdown(const CutHeader& header) {
    if (battle_.segment_ms == 0 || header.phase != Phase::voting) return;
    const uint64_t shown = header.countdown * battle_.segment_ms;
    const bool right = shown + header.index * battle_.segment_ms >= battle_.voting_ms &&
                       shown < battle_.voting_ms + battle_.segment_ms;
    scores_.expect(Promise::votes, right,
                   [&] {
                     return fmt::format("{} counts down from {} ms, of {} ms for voting",
                                        describe(id_, header.index), shown, battle_.voting_ms);
                   },
                   {id_, header.cut_ms});
  }

  // No cut comes more than one segment before its place on a timeline that began at the battle's creation.
  WallMs cut_of(const IndexRecord& index) const {
    const Index periods = std::max<Index>(index.header.index, 1) - 1;
    return std::min(std::max(index.cut_from, battle_.created + periods * battle_.segment_ms),
                    index.first_received);
  }

  void judge_bridge(const IndexRecord& index) {
    const WallMs age = index.first_bridged - cut_of(index);
    scores_.expect(Promise::gapless, age > kYoungestBridgeMs,
                   [&] {
                     return fmt::format("{} came as a bridge only {} ms after its cut",
                                        describe(id_, index.header.index), age);
                   },
                   {id_, index.first_bridged});
  }

  void judge_bar(const IndexRecord& index, const IndexRecord* previous, size_t host) {
    const uint64_t count = count_of(index.header.counts, host);
    Place place{id_, index.first_received};
    const auto expect = [&](Promise promise, bool holds, std::string_view problem, uint64_t bound) {
      scores_.expect(
          promise, holds,
          [&] {
            return fmt::format("{} shows {} for host {}, {} {}", describe(id_, index.header.index), count,
                               host, problem, bound);
          },
          place);
    };
    const auto at_most = [&](uint64_t bound, std::string_view problem) {
      expect(Promise::bar_monotonic, count <= bound, problem, bound);
    };
    if (previous != nullptr) {
      const uint64_t earlier = count_of(previous->header.counts, host);
      expect(Promise::bar_monotonic, count >= earlier, "after an earlier", earlier);
    }
    at_most(sent_.at_most(host, index.first_received), "when the points sent were");
    if (final_ != nullptr) at_most(count_of(*final_, host), "and the final is");
    for (const Fault& fault : faults_) {
      if (fault.kind == Fault::Kind::tally && index.first_received < fault.until &&
          fault.battles.holds(id_)) {
        at_most(sent_.at_most(host, fault.from), "when the points sent before the tally's outage were");
      }
    }
    const WallMs cut = cut_of(index);
    const WallMs as_of = std::max(index.fresh_at, tally_is_out(faults_, id_, cut) ? 0 : cut);
    if (as_of > kFreshMs) {
      if (as_of == index.fresh_at) place = {id_, as_of, index.fresh_edge};
      const uint64_t due = saved_.at_least(host, as_of - kFreshMs);
      expect(Promise::bar_fresh, count >= due, "when the points acknowledged 3 s before were", due);
    }
  }

  void judge_samples() {
    std::map<std::pair<Index, Layout>, std::vector<const Sample*>> by_segment;
    for (const Sample& sample : battle_.samples)
      by_segment[{sample.index, sample.copy.layout}].push_back(&sample);
    for (const auto& [key, samples] : by_segment) {
      IndexRecord known{.header = {.index = key.first}};
      if (const auto watched = battle_.indexes.find(key.first); watched != battle_.indexes.end()) {
        known.copies = watched->second.copies;
      }
      bool two_mixers = false;
      for (const Sample* sample : samples) {
        add_copy(id_, known, sample->copy, scores_);
        two_mixers = two_mixers || sample->mixer != samples.front()->mixer;
      }
      if (two_mixers) ++scores_[Promise::identical].checked;
    }
  }

  const Record& record_;
  const BattleId& id_;
  const BattleRecord& battle_;
  const std::vector<Fault>& faults_;
  Findings& findings_;
  Scores& scores_ = findings_.scores;
  const Totals sent_{battle_.sent};
  const Totals saved_{battle_.saved};
  const Counts* final_ = nullptr;
};

}  // namespace

Findings judge(const Record& record) {
  Findings findings = judge_share(record);
  findings.conclude();
  return findings;
}

Findings judge_share(const Record& record) {
  Findings findings{.scores = record.scores,
                    .votes_counted = record.votes_counted,
                    .votes_unanswered = record.votes_sent - record.votes_answered,
                    .segments_received = record.segments_received,
                    .bridges_received = record.bridges_received,
                    .bytes_received = record.bytes_received,
                    .at_home = record.timings,
                    .abroad = record.abroad};
  PleaJudge pleas(record.faults, findings.scores, findings.ways_back);
  for (const auto& [id, battle] : record.battles) {
    BattleJudge(record, id, findings).judge();
    pleas.hear(id, battle.pleas);
  }
  const Totals runs(record.runs);
  for (const Fault& fault : record.faults) {
    if (fault.kind != Fault::Kind::blackout) continue;
    WaysBack::Blackout& blackout = findings.ways_back.blackouts[fault.from];
    blackout.begun = runs.at_least(0, fault.from);
    blackout.ended = runs.at_least(1, fault.from);
  }
  return findings;
}

// A vote may be sent in one share and answered in another. The unanswered ones then wrap round in that share,
// and their sum is still right.
void Findings::merge(const Findings& other) {
  scores.merge(other.scores);
  timings.merge(other.timings);
  for (const auto count :
       {&Findings::votes_counted, &Findings::votes_unanswered, &Findings::segments_watched,
        &Findings::segments_received, &Findings::bridges_received, &Findings::bytes_received}) {
    this->*count += other.*count;
  }
  close_delay.keep_worst(other.close_delay);
  at_home.merge(other.at_home);
  for (const auto& [region, more] : other.abroad) abroad[region].merge(more);
  camera_within_region.merge(other.camera_within_region);
  ways_back.merge(other.ways_back);
  slow_ends.insert(other.slow_ends.begin(), other.slow_ends.end());
}

void Findings::conclude() {
  timings.merge(at_home);
  for (const auto& [region, more] : abroad) timings.merge(more);
  way_back = ways_back.worst();
}

}  // namespace duelcast::check
