#include "sim/live_battle.h"

#include <spdlog/cfg/env.h>
#include <spdlog/spdlog.h>

namespace duelcast::test {

testing::internal::ParamGenerator<uint64_t> story_seeds() {
  const char* count = std::getenv("DUELCAST_STORY_SEEDS");
  return testing::Range<uint64_t>(1, 1 + (count == nullptr ? 3 : std::stoull(count)));
}

void LiveBattle::start(const Shape& shape) {
  spdlog::set_level(spdlog::level::critical);
  spdlog::cfg::load_env_levels();
  viewers.clear();
  quiet = false;
  cluster.emplace(shape, GetParam());
  battle = cluster->create(thin_battle(2, 300s, result_time));
  for (size_t i = 0; i < 2 * shape.edges; ++i) {
    cluster->run_for(cluster->sim().between(0ms, 200ms));
    viewers.push_back(&cluster->join(battle, {}, i % shape.edges));
  }
  keep_voting();
  keep_switching();
  cluster->run_for(cluster->sim().between(1s, 1500ms));
}

void LiveBattle::TearDown() {
  quiet = true;
  const check::Findings findings = cluster->finish();
  EXPECT_EQ(findings.scores.examples(), "") << cluster->story();
  EXPECT_EQ(findings.timings.broken_runs, 0) << cluster->story();
  EXPECT_EQ(findings.way_back.example, "") << cluster->story();
  EXPECT_EQ(findings.close_delay.example, "") << cluster->story();
  EXPECT_EQ(findings.votes_unanswered, 0);
  for (const check::Promise promise : check::kPromises) {
    if (promise == check::Promise::identical) continue;
    EXPECT_GT(findings.scores[promise].checked, 0) << name_of(promise);
  }
}

void LiveBattle::keep_voting() {
  if (quiet) return;
  if (SimViewer& viewer = anyone(); viewer.client().watching()) viewer.vote(cluster->draw(2));
  cluster->sim().after(cluster->sim().between(0us, 2 * vote_gap), [this] { keep_voting(); });
}

void LiveBattle::keep_switching() {
  if (quiet) return;
  SimViewer& viewer = anyone();
  viewer.switch_to({static_cast<Focus>(cluster->draw(3)), static_cast<Size>(cluster->draw(kSizes))});
  const Segment& last = viewer.segments.back();
  cluster->compare_mixers({battle, last.layout}, last.header.index);
  cluster->sim().after(400ms, [this] { keep_switching(); });
}

std::vector<uint64_t> LiveBattle::saved_points() const {
  std::vector<uint64_t> points(2);
  for (const SimViewer* viewer : viewers) {
    for (const auto& [id, answer] : viewer->answers) {
      if (answer.saved()) ++points.at(answer.host);
    }
  }
  return points;
}

void LiveBattle::expect_exact_final() {
  quiet = true;
  const auto final = cluster->end(battle);
  for (const SimViewer* viewer : viewers) {
    cluster->await("the answers", [&] { return viewer->client().open_votes() == 0; });
  }
  EXPECT_EQ(final, saved_points()) << cluster->story();
}

void LiveBattle::expect_picture_for(Duration span) {
  std::vector<size_t> had;
  had.reserve(viewers.size());
  for (const SimViewer* viewer : viewers) had.push_back(viewer->segments.size());
  cluster->run_for(span);
  for (size_t i = 0; i < viewers.size(); ++i) {
    EXPECT_GE(viewers[i]->segments.size() - had[i], span / 500ms - 1) << cluster->story();
  }
}

void LiveBattle::expect_voting() {
  SimViewer& viewer = *viewers[0];
  const VoteId id = viewer.vote(0);
  cluster->await("a vote's answer", [&] { return viewer.answers.contains(id); });
  EXPECT_TRUE(viewer.answers.at(id).saved());
}

std::vector<NodeId> LiveBattle::leader_first(Role role) {
  std::vector<NodeId> members = cluster->with_role(role);
  std::iter_swap(members.begin(), std::ranges::find(members, leader_of(role)));
  return members;
}

void LiveBattle::set_outage(Role role, bool begins) {
  const auto kind = role == Role::tally ? check::Fault::Kind::tally : check::Fault::Kind::role;
  check::Recorder& recorder = cluster->recorder();
  begins ? recorder.begin_outage(kind, cluster->now()) : recorder.end_outage(kind, cluster->now());
}

}  // namespace duelcast::test
