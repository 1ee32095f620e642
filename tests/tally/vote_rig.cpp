#include "vote_rig.h"

#include "tally/count_reporter.h"

namespace duelcast::test {
namespace {

FleetPtr fleet_of(Shape shape) {
  shape.stage_cells = 1;
  shape.edges = std::max<size_t>(shape.edges, 2);
  shape.tally_cells = std::max<size_t>(shape.tally_cells, 1);
  return make_fleet(shape);
}

}  // namespace

VoteRig::VoteRig(Shape shape, uint64_t seed) : sim(fleet_of(shape), seed) {
  ballot = {{kShard, 1}, {}, sim.rng()()};
  for (const auto& [number, cell] : sim.fleet().cells()) {
    if (cell.role != Role::tally) continue;
    const Epoch epoch = boot_cell<Tally>(sim, number, disks);
    for (LogNumber log = 0; log < cell.logs; ++log) ballot.lanes.push_back({epoch, number, log});
  }
  for (const NodeId id : sim.fleet().with_role(Role::relay)) sim.start<WithLeaders<VoteMerger>>(id);
  for (const NodeId id : sim.fleet().with_role(Role::edge)) {
    routers_.push_back(&sim.start<WithLeaders<VoteRouter>>(id).logic);
  }
  start_stage(0);
  sim.run_for(2s);
  tick();
}

void VoteRig::start_stage(size_t number) {
  stage_ = number;
  watcher = &sim.start<WithLeaders<LaneWatcher>>(nth(Role::stage, number)).logic;
  watcher->watch(kShard, *this);
  watcher->add(ballot, false);
}

void VoteRig::crash_stage() { sim.crash(nth(Role::stage, std::exchange(stage_, SIZE_MAX))); }

void VoteRig::on_reports(const tally::Counts::Group& group, bool /*urgent*/,
                         LaneWatcher::Committed committed) {
  sim.after(stage_commit, [this, stage = stage_, group, committed] {
    if (stage != stage_) return;
    LaneOrders orders;
    uint64_t& position = positions_[group.reach.pair.lane];
    for_each_report(group.reports, [&](const LaneReport& report) {
      if (report.serial < open_from_) {
        orders.seal.push_back({{kShard, report.serial}, position});
      } else if (report.serial == ballot.poll.serial) {
        position = std::max(position, position_of(report.points));
      }
    });
    committed(orders);
  });
}

LaneOrders VoteRig::review(const tally::Holdings& holdings) {
  LaneOrders orders{.forget_below = {{kShard, known_from_}}};
  for (const uint64_t serial : holdings.serials) {
    if (serial < kept_from_) orders.expire.push_back({kShard, serial});
  }
  return orders;
}

std::shared_ptr<std::vector<VoteAnswer>> VoteRig::cast(std::span<const Vote> votes, size_t edge,
                                                       VoteRouter::Asker asker) {
  auto answers = std::make_shared<std::vector<VoteAnswer>>();
  routers_[edge]->cast(
      ballot, votes,
      [answers](std::span<const VoteAnswer> given) {
        EXPECT_TRUE(answers->empty()) << "answered twice";
        answers->assign(given.begin(), given.end());
      },
      asker);
  EXPECT_TRUE(answers->empty()) << "answered before the call returned";
  return answers;
}

VoteAnswer VoteRig::await(const std::shared_ptr<std::vector<VoteAnswer>>& answers, Duration limit) {
  EXPECT_TRUE(sim.run_until([&] { return !answers->empty(); }, limit));
  return answers->at(0);
}

VoteAnswer VoteRig::vote(uint64_t id, HostNumber host, size_t edge) {
  return await(cast(std::array{Vote{{id, 0}, host}}, edge));
}

void VoteRig::keep_voting(size_t votes) { votes_a_tick_ = votes; }

void VoteRig::tick() {
  std::vector<Vote> votes(votes_a_tick_);
  for (Vote& vote : votes) vote = {{++sent, 1}, static_cast<HostNumber>(sim.rng()() % 2)};
  unanswered += votes.size();
  cast_until_answered(std::move(votes));
  sim.after(10ms, [this] { tick(); });
}

void VoteRig::cast_until_answered(std::vector<Vote> votes) {
  if (votes.empty()) return;
  routers_[sim.rng()() % routers_.size()]->cast(ballot, votes, [this, votes](auto answers) {
    std::vector<Vote> again;
    for (size_t i = 0; i < votes.size(); ++i) {
      if (answers[i].verdict == Verdict::retry) again.push_back(votes[i]);
      if (!answers[i].saved()) continue;
      EXPECT_EQ(answers[i].host, votes[i].host);
      ++acknowledged;
    }
    unanswered -= votes.size() - again.size();
    sim.after(20ms, [this, again] { cast_until_answered(again); });
  });
}

void VoteRig::close(bool told) {
  open_from_ = ballot.poll.serial + 1;
  for (const LogId& lane : ballot.lanes) {
    if (told) watcher->orders_for(lane).seal.push_back({ballot.poll, positions_[lane]});
  }
}

uint64_t VoteRig::final_points() {
  close();
  return bar();
}

void VoteRig::expire(bool forget) {
  kept_from_ = open_from_;
  if (forget) known_from_ = open_from_;
  sim.run_for(CountReporter::kShowHoldings + 100ms);
}

void VoteRig::expect_exact_final() {
  const uint64_t points = final_points();
  stop_voting();
  EXPECT_TRUE(sim.run_until([this] { return unanswered == 0; }));
  EXPECT_GT(points, 0);
  EXPECT_EQ(points, acknowledged);
}

uint64_t VoteRig::bar() const {
  uint64_t points = 0;
  for (const auto& [lane, position] : positions_) points += position;
  return points;
}

bool VoteRig::all_fresh() const { return watcher->fresh(ballot); }

}  // namespace duelcast::test
