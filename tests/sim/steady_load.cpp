#include "sim/steady_load.h"

namespace duelcast::test {
namespace {

constexpr size_t kSmallBattles = 30;
constexpr size_t kSmallAudience = 3;
constexpr size_t kTopAudience = 480;
constexpr size_t kHosts = 4;
constexpr int kVotesPerS = 1500;
constexpr int kGiftsPerS = 100;
constexpr int kTapsPerS = 10;

BattleSpec battle_with_large_feeds() {
  BattleSpec spec = thin_battle(kHosts);
  spec.media.rung_bits_per_s = {20'000, 40'000, 80'000, 160'000};
  return spec;
}

}  // namespace

SteadyLoad::SteadyLoad(Cluster& cluster)
    : cluster_(cluster), top_(cluster.create(battle_with_large_feeds())) {
  for (size_t i = 0; i < kTopAudience; ++i) seat(top_, i % kShape.edges, 0);
  for (size_t i = 0; i < kSmallBattles; ++i) {
    const BattleId battle = cluster.create(battle_with_large_feeds());
    for (Size size = 0; size < kSmallAudience; ++size) seat(battle, cluster.draw(kShape.edges), size);
    cluster.run_for(cluster.sim().between(0ms, 40ms));
  }
  cluster.await("everybody's picture", [&] {
    return std::ranges::all_of(watchers_, [](const Watcher& one) { return one.last_picture != Time(); });
  });

  at_rate(kVotesPerS, [this] {
    Watcher& voter = watchers_[cluster_.draw(kTopAudience)];
    voter.open_votes[voter.viewer->vote(cluster_.draw(2))] = cluster_.now();
  });
  at_rate(kGiftsPerS, [this] { cluster_.gift(top_, cluster_.draw(2), 10); });
  at_rate(kTapsPerS, [this] {
    watchers_[cluster_.draw(kTopAudience)].viewer->switch_to(
        {static_cast<Focus>(cluster_.draw(1 + kHosts)), 0});
  });
  cluster.run_for(3s);
}

void SteadyLoad::seat(const BattleId& battle, client::EdgeNumber edge, Size size) {
  SimViewer& viewer = cluster_.add_viewer(edge);
  Watcher& watcher = watchers_.emplace_back(Watcher{&viewer});
  viewer.after_segment = [this, &viewer, &watcher] {
    viewer.segments.clear();
    waits_.picture = std::max(waits_.picture, viewer.last_picture - watcher.last_picture);
    watcher.last_picture = viewer.last_picture;
  };
  viewer.after_answer = [this, &viewer, &watcher](const client::Cast& cast, VoteAnswer) {
    viewer.answers.clear();
    watcher.open_votes.erase(cast.vote.id);
    waits_.vote = std::max(waits_.vote, cluster_.now() - cast.first_sent);
  };
  const Layout layout{static_cast<Focus>(cluster_.draw(1 + kHosts)), size};
  cluster_.sim().after(cluster_.sim().between(0ms, 500ms),
                       [&viewer, battle, layout] { viewer.join(battle, layout); });
}

void SteadyLoad::at_rate(int per_s, std::function<void()> action) {
  if (stopped_) return;
  action();
  cluster_.sim().after(cluster_.sim().between(0us, Duration(2s) / per_s),
                       [this, per_s, action = std::move(action)] { at_rate(per_s, action); });
}

SteadyLoad::Waits SteadyLoad::waits() const {
  Waits waits = waits_;
  for (const Watcher& watcher : watchers_) {
    waits.picture = std::max(waits.picture, cluster_.now() - watcher.last_picture);
    for (const auto& [id, sent] : watcher.open_votes)
      waits.vote = std::max(waits.vote, cluster_.now() - sent);
  }
  return waits;
}

}  // namespace duelcast::test
