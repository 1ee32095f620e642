#include "vote_rig.h"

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
  for (const auto& [number, cell] : sim.fleet().cells()) {
    if (cell.role == Role::tally) boot_cell<Tally>(sim, number, disks);
  }
  for (const NodeId id : sim.fleet().with_role(Role::relay)) sim.start<WithLeaders<VoteMerger>>(id);
  for (const NodeId id : sim.fleet().with_role(Role::edge)) {
    routers_.push_back(&sim.start<WithLeaders<VoteRouter>>(id).logic);
  }
  start_stage(0);
  sim.run_for(2s);
  ballot = {{kShard, 1}, watcher->pick_lanes(), sim.rng()()};
  tick();
}

void VoteRig::start_stage(size_t number) {
  const NodeId id = nth(Role::stage, number);
  for (auto& [lane, share] : shares_) share.state = LaneReport::State::open;
  LaneWatcher::Reported reported = [this, number](const tally::Counts::Group& group, bool, auto committed) {
    sim.after(stage_commit, [this, number, group, committed] {
      if (number != stage_) return;
      for_each_report(group.reports, [&](const LaneReport& report) { take(group.reach.lane, report); });
      committed();
    });
  };
  stage_ = number;
  watcher = &sim.start<WithLeaders<LaneWatcher>>(id, reported).logic;
  watcher->watch(kShard);
}

void VoteRig::crash_stage() { sim.crash(nth(Role::stage, std::exchange(stage_, SIZE_MAX))); }

void VoteRig::take(const LogId& lane, const LaneReport& report) {
  if (report.serial != ballot.poll.serial || std::ranges::count(ballot.lanes, lane) == 0) return;
  uint64_t points = 0;
  for (const Points& host : report.points) points += host.total();
  Share& share = shares_[lane];
  share.points = std::max(share.points, points);
  share.state = std::max(share.state, report.state);
  if (report.state == LaneReport::State::sealed) share.sealed_points = points;
}

std::shared_ptr<std::vector<VoteAnswer>> VoteRig::cast(std::span<const Vote> votes, size_t edge) {
  auto answers = std::make_shared<std::vector<VoteAnswer>>();
  routers_[edge]->cast(ballot, votes, [answers](std::span<const VoteAnswer> given) {
    EXPECT_TRUE(answers->empty()) << "answered twice";
    answers->assign(given.begin(), given.end());
  });
  EXPECT_TRUE(answers->empty()) << "answered before the call returned";
  return answers;
}

VoteAnswer VoteRig::await(const std::shared_ptr<std::vector<VoteAnswer>>& answers) {
  EXPECT_TRUE(sim.run_until([&] { return !answers->empty(); }, 1100ms));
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

uint64_t VoteRig::final_points() {
  watcher->seal(ballot);
  EXPECT_TRUE(sim.run_until([this] { return all_lanes(LaneReport::State::sealed); }));
  uint64_t points = 0;
  for (const auto& [lane, share] : shares_) points += share.sealed_points;
  return points;
}

void VoteRig::expect_exact_final() {
  const uint64_t points = final_points();
  stop_voting();
  EXPECT_TRUE(sim.run_until([this] { return unanswered == 0; }));
  EXPECT_GT(points, 0);
  EXPECT_EQ(points, acknowledged);
  EXPECT_EQ(points, bar());
}

uint64_t VoteRig::bar() const {
  uint64_t points = 0;
  for (const auto& [lane, share] : shares_) points += share.points;
  return points;
}

bool VoteRig::all_lanes(LaneReport::State state) const {
  return shares_.size() == ballot.lanes.size() &&
         std::ranges::all_of(shares_, [&](const auto& share) { return share.second.state == state; });
}

bool VoteRig::all_fresh() const {
  return std::ranges::all_of(ballot.lanes, [this](const LogId& lane) { return watcher->fresh(lane); });
}

}  // namespace duelcast::test
