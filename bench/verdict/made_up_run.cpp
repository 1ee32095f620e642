#include "verdict/made_up_run.h"

#include <fmt/format.h>

#include <bitset>

#include "contracts/placement/homes.h"

namespace duelcast::bench {
namespace {

using load::Odds;
using load::Random;

constexpr double kMachinesAtPeak = 256;
constexpr WallMs kZeroMs = 1'800'000'000'000;
constexpr uint32_t kSetupMs = 30'000;
constexpr uint32_t kPlayMs = 60'000;
// A viewer who moves goes to one of so many edges after its own.
constexpr uint32_t kNeighbours = 8 * MadeUpRun::kPartsEach;
// What each viewer of the top battle and of another casts, and how often each dials in a collapse.
constexpr double kFinaleVotes = 25;
constexpr double kVotes = 0.75;
constexpr uint32_t kDialsInVain = 70;

Layout draw_layout(Random& random) {
  static const Odds kFocusOdds = Odds::skewed(kFocuses - 1, 1.5);
  static const Odds kSizeOdds = Odds::skewed(kSizes, 1.5);
  return {static_cast<Focus>(kFocusOdds.draw(random)), static_cast<Size>(kSizeOdds.draw(random))};
}

}  // namespace

MadeUpRun::MadeUpRun(uint32_t machines, bool collapsed)
    : collapsed_(collapsed),
      scenario_(load::read_scenario(DUELCAST_SOURCE "/scenarios/peak.toml", machines / kMachinesAtPeak)),
      audiences_(size_t{machines} * kPartsEach) {
  const auto parts = static_cast<uint32_t>(audiences_.size());
  docket_ = {{.start_ms = kZeroMs, .parts = parts}, load::plan_battles(scenario_)};
  for (uint32_t part = 0; part < parts; ++part) {
    docket_.run.edge_names.push_back(fmt::format("edge{}", part));
    docket_.run.edge_machines.push_back(fmt::format("m{}", part / kPartsEach));
  }
  const Odds odds = Odds::skewed(scenario_.battles.count, scenario_.viewers.battle_skew);
  Random random(1);
  for (load::BattleNumber battle = 0; battle < docket_.plan.size(); ++battle) {
    const load::PlannedBattle& planned = docket_.plan[battle];
    const uint32_t home = planned.rank == 1 ? 0 : Random(planned.rank).below(parts);
    docket_.ids.push_back({{static_cast<CellNumber>(1 + home / kNeighbours), 1, 0}, random.next()});
    docket_.home_edges.push_back(home);
    const double audience = odds.share(planned.rank - 1) * scenario_.viewers.count;
    const auto width =
        std::min<uint32_t>(parts, edges_for_audience(audience, scenario_.media.rung_bits_per_s.back(), {}));
    for (uint32_t viewer = 0; viewer < audience; ++viewer) {
      const uint32_t seat = home + random.below(width);
      ++audiences_[seat % parts][battle];
      for (int moves = collapsed ? 3 : random.chance(0.2) ? 1 : 0; moves > 0; --moves)
        ++audiences_[(seat + random.below(kNeighbours)) % parts][battle];
    }
  }
  for (const Duration at : {32s, 40s})
    notices_.emplace_back(load::Fault{.at = at,
                                      .nodes = {"edge1", "stage0"},
                                      .ranks = {{1}},
                                      .until = at + 3s,
                                      .led = {1},
                                      .watched = {1}});
}

load::PartRecord MadeUpRun::record_of(uint32_t part, std::optional<uint32_t> judge) const {
  load::PartRecord record{.run = docket_.run, .part = part + 1};
  for (const auto& [battle, viewers] : audiences_[part]) {
    if (judge && docket_.home_edges[battle] / kPartsEach != judge) continue;
    Random random(part, battle);
    add_pictures(part, battle, viewers, random, record);
    add_actions(part, battle, viewers, random, record);
  }
  if (collapsed_) add_dials(part, judge, record);
  if (judge) return record;
  Random random(part);
  for (uint64_t vote = 0; vote < 20'000; ++vote) {
    record.record.timings.votes_by_second[{kZeroMs / 1000 + vote % 60, Verdict::counted}].add(
        from_seconds(random.exponential(0.3)));
  }
  return record;
}

void MadeUpRun::add_pictures(uint32_t part, load::BattleNumber battle, uint32_t viewers, Random& random,
                             load::PartRecord& record) const {
  const load::PlannedBattle& planned = docket_.plan[battle];
  const WallMs segment_ms = scenario_.media.segment_ms;
  const WallMs began = planned.start == 0s ? kZeroMs - kSetupMs : kZeroMs + planned.start / 1ms;
  const auto count = static_cast<uint32_t>((kZeroMs + planned.close / 1ms - began) / segment_ms);
  // A viewer who passes through stays for a quarter of the time.
  const uint32_t stay = collapsed_ ? count / 4 : count;
  std::vector<std::bitset<kFocuses * kSizes>> watched(count);
  for (uint32_t viewer = 0; viewer < viewers; ++viewer) {
    const Layout layout = draw_layout(random);
    const uint32_t first = random.below(count - stay + 1);
    for (uint32_t index = first; index < first + stay; ++index) watched[index].set(layout.number());
  }
  check::BattleRecord& seen = record.record.battles[docket_.ids[battle]];
  for (Index number = 0; number < count; ++number) {
    if (watched[number].none()) continue;
    const WallMs cut = began + number * segment_ms + mix64(battle, number) % 20;
    check::IndexRecord& index =
        seen.indexes[number] = {.header = {.index = number,
                                           .cut_ms = cut,
                                           .countdown = count - number,
                                           .counts = std::vector<uint64_t>(planned.hosts)},
                                .first_received = cut + random.below(100),
                                .fresh_at = cut + random.below(500),
                                .cut_from = cut};
    for (size_t layout = 0; layout < watched[number].size(); ++layout) {
      if (!watched[number][layout]) continue;
      const bool damaged =
          part + kPartsEach >= docket_.run.parts && battle == 0 && number == count / 2 && layout == 0;
      index.copies.push_back({{static_cast<Focus>(layout / kSizes), static_cast<Size>(layout % kSizes)},
                              static_cast<uint32_t>(damaged ? 0 : mix64(battle, number << 16U | layout))});
    }
  }
}

// The votes are answered after the last picture, so that no bar need show them.
void MadeUpRun::add_actions(uint32_t part, load::BattleNumber battle, uint32_t viewers, Random& random,
                            load::PartRecord& record) const {
  const double people = collapsed_ ? viewers / 4.0 : viewers;
  const auto edge = static_cast<uint16_t>(part);
  check::BattleRecord& seen = record.record.battles[docket_.ids[battle]];
  seen.close.edges[edge] = kZeroMs - kSetupMs;
  seen.close.timed = kZeroMs + docket_.plan[battle].close / 1ms;
  for (int64_t left = std::lround(people * (battle == 0 ? kFinaleVotes : kVotes)); left > 0; --left) {
    const WallMs at = kZeroMs + random.below(kPlayMs);
    const auto host = static_cast<HostNumber>(random.below(docket_.plan[battle].hosts));
    seen.sent.add(at, host, 1);
    seen.saved.add(at + kPlayMs, host, 1);
  }
  for (int64_t left = std::lround(people * (battle == 0 ? 1.2 : 0.25)); left > 0; --left) {
    const load::Outlet outlet{edge, battle, draw_layout(random)};
    const uint64_t at_us = random.below(kPlayMs * 1000);
    record.taps.taps.push_back({outlet, at_us, random.below(500'000), random.below(800'000)});
    record.taps.receptions.push_back({outlet, at_us + 500'000, at_us + 5'000'000});
  }
  for (int64_t left = collapsed_ ? std::lround(people) : 0; left > 0; --left) {
    const auto some_time = [&] { return kZeroMs + random.below(kPlayMs / 20) * WallMs{20}; };
    for (int plea = 0; plea < 10; ++plea) {
      const WallMs at = some_time();
      ++seen.pleas[{plea % 2 == 0 ? check::Plea::Kind::bridge : check::Plea::Kind::wait_for_picture, at,
                    at + 3000, edge, edge}];
    }
    ++seen.close.missed[{.tapped = some_time(), .edge = edge, .edges = {edge, 1, 2, 3}}];
    ++seen.close.short_voters[random.next()];
    seen.close.first_closed_answer = seen.close.timed;
    const WallMs silent = some_time();
    seen.close.silences[edge].add(silent, silent + 1500);
  }
}

// A tenth of the dials go anywhere, and the others to the neighbours.
void MadeUpRun::add_dials(uint32_t part, std::optional<uint32_t> judge, load::PartRecord& record) const {
  Random random(part, UINT32_MAX);
  const uint32_t parts = docket_.run.parts;
  for (uint32_t left = scenario_.viewers.count / parts * kDialsInVain; left > 0; --left) {
    const uint32_t edge = (part + random.below(left % 10 == 0 ? parts : kNeighbours)) % parts;
    const WallMs at = kZeroMs - kSetupMs + random.below(kSetupMs + kPlayMs);
    if (!judge || edge / kPartsEach == judge)
      record.record.ignored_dials[edge].add(at, at, check::Record::kDialGapMs);
  }
}

}  // namespace duelcast::bench
