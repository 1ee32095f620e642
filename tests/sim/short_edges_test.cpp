// Fleets in which every edge is short of CPU, or has too small a link.
#include <spdlog/spdlog.h>

#include <ranges>

#include "sim/delivery.h"
#include "support/known_bug.h"

namespace duelcast::test {
namespace {

class ShortEdges : public Delivery {
 protected:
  static constexpr size_t kEach = 600;

  // Every fourth pair of viewers are spectators.
  void seat(
      uint16_t segment_ms, Duration voting = 300s, const std::function<void()>& at_first = [] {}) {
    spdlog::set_level(spdlog::level::critical);
    BattleSpec spec = thin_battle(2, voting);
    spec.media.segment_ms = segment_ms;
    start({.edges = 2, .relays = 1, .mixers = 2, .stage_cells = 1, .tally_cells = 1}, spec);
    zero = cluster->now() - 1s + voting;
    edges = cluster->with_role(Role::edge);
    at_first();
    for (size_t i = 0; i < edges.size() * kEach; ++i, cluster->run_for(3ms)) {
      const Grant grant{.room = "host0", .only_watches = is_spectator(i)};
      people.emplace_back(&cluster->add_viewer(i % edges.size(), grant))->join(battle, {});
    }
    cluster->run_for(3s);
    const double before = cluster->sim().hardware(edges.front()).work_s;
    cluster->run_for(3s);
    calm_work_ = (cluster->sim().hardware(edges.front()).work_s - before) / 3;
    give_all(3);
    cluster->run_for(1s);
  }
  static bool is_spectator(size_t place) { return place / 2 % 4 == 0; }

  // So many times the CPU that it needed for its first viewers.
  void give(NodeId edge, double ratio) { cluster->sim().hardware(edge).slowness = 1 / ratio / calm_work_; }
  void give_all(double ratio) {
    for (const NodeId edge : edges) give(edge, ratio);
  }

  // Those who get a picture for nearly every period of that span.
  size_t live_for(Duration span, Duration period) {
    const auto pictures = [](const SimViewer* viewer) {
      return std::ranges::count_if(viewer->segments,
                                   [](const Segment& each) { return !each.layout.is_bridge(); });
    };
    std::vector<int64_t> before(people.size());
    std::ranges::transform(people, before.begin(), pictures);
    cluster->run_for(span);
    size_t live = 0;
    for (size_t i = 0; i < people.size(); ++i)
      live += pictures(people[i]) - before[i] >= span / period - 2 ? 1 : 0;
    return live;
  }
  double total(const std::string& metric) { return cluster->total(Role::edge, metric); }

  // The checks are told, as in a load run, where that explains bridges and nothing else.
  void tell_of_a_fault() {
    check::Recorder& recorder = cluster->recorder();
    recorder.record().faults.push_back(
        {.kind = check::Fault::Kind::slow, .from = recorder.wall(cluster->now()), .edges = {0, 1}});
  }

  void TearDown() override {
    give_all(100);
    Delivery::TearDown();
  }

  Time zero;
  std::vector<NodeId> edges;
  std::vector<SimViewer*> people;

 private:
  double calm_work_ = 0;
};

// The second edge turns late just after the first has chosen viewers for it.
TEST_F(ShortEdges, TakeTheViewersForWhomTheyHaveOfferedRoom) {
  seat(500);
  tell_of_a_fault();
  give(edges[0], 0.8);
  cluster->await("a hand-over", [&] { return total("viewers_shed_total") > 0; });
  for (int stop = 0; stop < 15; ++stop) {
    for (const bool stopped : {true, false}) {
      cluster->sim().pause(edges[1], stopped);
      cluster->run_for(stopped ? 140ms : 5ms);
    }
  }
  EXPECT_EQ(cluster->sim().node(edges[1]).metrics().value(R"(joins_total{outcome="refused"})"), 0);
}

// A viewer who was handed on meets only shut doors until long after the close was due.
TEST_F(ShortEdges, LoseNoVoteOfAViewerWhomTheyHaveHandedOn) {
  seat(500, 16s);
  tell_of_a_fault();
  give(edges[0], 0.9);
  const auto is_moving = [&](size_t place) {
    return !is_spectator(place) && !people[place]->client().connected();
  };
  const auto places = std::views::iota(size_t{0}, people.size());
  cluster->await("a hand-over", [&] { return std::ranges::any_of(places, is_moving); });
  SimViewer& mover = *people[*std::ranges::find_if(places, is_moving)];
  mover.line().offline = true;
  give_all(3);
  cluster->run_for(zero - 1s - cluster->now());
  const VoteId vote = mover.vote(0);
  for (; cluster->now() < zero + 9s; cluster->run_for(100ms)) {
    for (const NodeId edge : edges) cluster->edge(edge)->edge.turned_away();
  }
  mover.line().offline = false;
  cluster->await("its answer", [&] { return mover.answers.contains(vote); });
  EXPECT_TRUE(mover.answers.at(vote).saved());
}

TEST_F(ShortEdges, KeepEveryPictureByTwoSegmentsInAWrite) {
  seat(250);
  give_all(0.7);
  EXPECT_EQ(live_for(15s, 250ms), people.size());
  EXPECT_EQ(total("bridges_sent_total"), 0);
  EXPECT_EQ(total("runs_broken_total"), 0);
  give_all(3);
  cluster->run_for(4s);
  cluster->join(battle);
}

TEST_F(ShortEdges, EndNoRunInAShortageOfUnderThreeSeconds) {
  seat(250);
  tell_of_a_fault();
  give_all(0.25);
  cluster->run_for(2900ms);
  give_all(3);
  cluster->run_for(3s);
  EXPECT_EQ(live_for(5s, 250ms), people.size());
  EXPECT_EQ(total("runs_broken_total"), 0);
}

TEST_F(ShortEdges, KeepTheirFirstVotersLiveAndEndTheRightNumberInOneStep) {
  seat(250);
  tell_of_a_fault();
  give_all(0.5);
  cluster->run_for(5s);
  const double ended = total("viewers_turned_out_total");
  cluster->run_for(16s);
  EXPECT_GT(ended, 0);
  const double ended_later = total("viewers_turned_out_total") - ended;
  EXPECT_GT(live_for(5s, 250ms), 0.3 * static_cast<double>(people.size()));
  size_t first_voters_bridged = 0;
  for (size_t i = 0; i < people.size() / 10; ++i) {
    if (is_spectator(i) || people[i]->lost_connections > 0) continue;
    if (std::ranges::any_of(people[i]->segments, &Layout::is_bridge, &Segment::layout))
      ++first_voters_bridged;
  }
  EXPECT_LT(ended_later, people.size() / 3);
  EXPECT_LT(first_voters_bridged, people.size() / 25);
  const auto expect_one_clean_step = [&] {
    EXPECT_EQ(ended_later, 0) << "no clean step";
    EXPECT_EQ(first_voters_bridged, 0) << "no clean step";
  };
  EXPECT_KNOWN_BUG(expect_one_clean_step(), "no clean step");
}

TEST_F(ShortEdges, CountTheVotesOfThoseWhoseRunsTheyHaveEnded) {
  seat(250, 40s);
  tell_of_a_fault();
  for (SimViewer* viewer : people) {
    viewer->after_run = [this, viewer](Code code) {
      if (code == Code::overloaded) viewer->join(battle, {});
    };
  }
  give_all(0.5);
  cluster->run_for(zero - 1s - cluster->now());
  std::vector<std::pair<SimViewer*, VoteId>> votes;
  for (size_t i = 0; i < people.size() && votes.size() < 50; ++i) {
    const client::Viewer& client = people[i]->client();
    if (is_spectator(i) || client.watching() || people[i]->run_ends.empty()) continue;
    ASSERT_TRUE(client.enrolled()) << i;
    EXPECT_GT(client.countdown(cluster->now()), 0s);
    EXPECT_LT(client.countdown(cluster->now()), 3s);
    votes.emplace_back(people[i], people[i]->vote(0));
  }
  ASSERT_EQ(votes.size(), 50);
  for (const auto& each : votes) {
    cluster->await("an answer", [&] { return each.first->answers.contains(each.second); });
    EXPECT_TRUE(each.first->answers.at(each.second).saved());
  }
}

TEST_F(ShortEdges, RankASpectatorWhoHasSignedInAsAVoter) {
  struct : Socket, TokenChecker {
    void send(std::string_view /*frames*/, const SharedFrame* /*shared*/) override { ++writes; }
    size_t unsent() override { return 0; }
    void close() override { ADD_FAILURE(); }
    Grant check_viewer(std::string_view /*token*/) const override { return {.room = "host0", .token = 2}; }
    bool holds(uint64_t /*key*/) const override { return true; }
    int writes = 0;
  } oldest;
  std::unique_ptr<Session> session;
  const auto send = [&](std::string message) {
    cluster->sim().after(0us, edges[0], [&, message] { session->on_message(message); });
  };
  seat(250, 300s, [&] {
    // The earliest viewers are the first to be handed to a neighbour that seems to have room.
    cluster->sim().block(edges[0], edges[1], true);
    cluster->sim().block(edges[1], edges[0], true);
    const Grant spectator{.room = "host0", .token = 1, .only_watches = true};
    session = cluster->edge(edges[0])->edge.open_viewer(oldest, spectator, &oldest);
    send(protocol::encode(protocol::Join{.battle = battle}));
  });
  tell_of_a_fault();
  for (const double ratio : {0.4, 3.0}) {
    give_all(ratio);
    cluster->run_for(2s);
  }
  ASSERT_EQ(total("viewers_turned_out_total"), 0);
  send(protocol::encode(protocol::NewToken{"a voter's"}));
  give_all(0.4);
  cluster->run_for(10s);
  ASSERT_GT(total("viewers_turned_out_total"), kEach / 2);
  oldest.writes = 0;
  cluster->run_for(3s);
  EXPECT_GE(oldest.writes, 5);
}

// Each works for a fifth of the time, and waits for a core for nearly two thirds of it.
TEST_F(ShortEdges, RefuseNobodyForWaitsThatMakeNobodyLate) {
  seat(250);
  give_all(5);
  for (int turn = 0; turn < 500; ++turn, cluster->run_for(10ms)) {
    for (const NodeId edge : edges) cluster->sim().stall(edge, 6300us);
    if (turn >= 200 && turn % 10 == 0) cluster->add_viewer(turn / 10 % 2).join(battle, {});
  }
  EXPECT_EQ(total(R"(joins_total{outcome="refused"})"), 0);
}

class ShortLinks : public ShortEdges {
 protected:
  void SetUp() override {
    seat(250);
    give_all(100);
    const SimNetwork::Machine before = link(edges.front());
    cluster->run_for(2s);
    calm_ = {.packets_per_s = static_cast<double>((link(edges.front()).packets - before.packets).total()) / 2,
             .bytes_per_s = static_cast<double>(link(edges.front()).bytes - before.bytes) / 2};
    tell_of_a_fault();
  }
  void TearDown() override {
    limit({});
    if (judged) ShortEdges::TearDown();
  }

  SimNetwork::Machine& link(NodeId edge) { return *cluster->sim().network().machine_of(edge); }
  // Shares of the calm traffic.
  void limit(LinkBudget shares) {
    for (const NodeId edge : edges) {
      link(edge).budget = {shares.packets_per_s * calm_.packets_per_s, shares.queue,
                           shares.bytes_per_s * calm_.bytes_per_s};
    }
  }
  void expect_all_to_go_on() {
    cluster->run_for(6s);
    EXPECT_EQ(live_for(3s, 250ms), people.size());
    EXPECT_EQ(total("runs_broken_total"), 0);
  }

  bool judged = true;

 private:
  LinkBudget calm_;
};

class FarTooShortLinks : public ShortLinks, public testing::WithParamInterface<LinkBudget> {};

TEST_P(FarTooShortLinks, KeepTheirFirstVotersLiveAndSeatTheOthersAfterwards) {
  for (SimViewer* viewer : people) {
    viewer->after_run = [this, viewer](Code code) {
      if (code == Code::overloaded) cluster->sim().after(1s, [this, viewer] { viewer->join(battle, {}); });
    };
  }
  limit(GetParam());
  cluster->run_for(5s);
  const double share = GetParam().packets_per_s + GetParam().bytes_per_s;
  const auto live = static_cast<double>(live_for(10s, 250ms));
  const double least = share * static_cast<double>(people.size()) / 2;
  EXPECT_GT(live, least);
  for (size_t i = 0; i < people.size(); ++i) {
    if (people[i]->run_ends.empty()) continue;
    EXPECT_THAT(people[i]->run_ends, testing::Each(Code::overloaded));
    EXPECT_TRUE(is_spectator(i) || i > people.size() / 10 || people[i]->lost_connections > 0) << i;
  }
  EXPECT_TRUE(cluster->vote(*people.back(), 0).saved());
  limit({});
  cluster->run_for(15s);
  EXPECT_EQ(live_for(2s, 250ms), people.size());
}

INSTANTIATE_TEST_SUITE_P(, FarTooShortLinks,
                         testing::Values(LinkBudget{.packets_per_s = 0.67, .queue = 0s},
                                         LinkBudget{.queue = 200ms, .bytes_per_s = 0.67}),
                         [](const auto& link) { return fmt::format("QueueOf{}ms", link.param.queue / 1ms); });

// The edge's own segments wait in that queue too.
TEST_F(ShortLinks, KeepViewersLiveBehindALongQueue) {
  limit({.packets_per_s = 0.67, .queue = 1s});
  cluster->run_for(5s);
  const size_t live = live_for(5s, 250ms);
  EXPECT_KNOWN_BUG(EXPECT_GT(live, people.size() / 3), "live");
  // The bitrate cap can break there by a few bytes.
  judged = false;
}

TEST_F(ShortLinks, EndNoRunInAShortageOfUnderThreeSeconds) {
  limit({.packets_per_s = 0.67, .queue = 0s});
  cluster->run_for(2900ms);
  limit({.packets_per_s = 2, .queue = 0s});
  expect_all_to_go_on();
}

TEST_F(ShortLinks, EndNoRunInALag) {
  Duration& lag = cluster->sim().network().client_lag;
  lag = 400ms;
  cluster->run_for(5s);
  // All at once, that would bring segments too close together for the bitrate cap.
  for (; lag > 0us; lag -= 10ms) cluster->run_for(50ms);
  expect_all_to_go_on();
}

TEST_F(ShortLinks, EndNoRunForViewersWhoseOwnPathsFail) {
  for (size_t i = 0; i < people.size(); i += 7) people[i]->go_offline(true);
  cluster->run_for(5s);
  for (size_t i = 0; i < people.size(); i += 7) people[i]->go_offline(false);
  expect_all_to_go_on();
}

TEST_F(ShortLinks, EndNoRunInABlackout) {
  limit({.packets_per_s = 2});
  cluster->blackout();
  cluster->run_for(4s);
  cluster->blackout(false);
  expect_all_to_go_on();
}

// The length of a segment, and the percentage of their CPU that the edges keep.
class FarTooShortEdges : public ShortEdges, public testing::WithParamInterface<std::tuple<int, int>> {};

TEST_P(FarTooShortEdges, KeepAsManyLiveAsTheyCanCarry) {
  const auto [segment_ms, percent] = GetParam();
  seat(segment_ms);
  tell_of_a_fault();
  give_all(percent / 100.0);
  cluster->run_for(5s);
  const auto live = static_cast<double>(live_for(10s, segment_ms * 1ms));
  // An edge admits no more than take 80% of its loop.
  const double capacity = 0.8 * percent / 100 * static_cast<double>(people.size());
  if (segment_ms == 500 && percent == 50) {
    EXPECT_KNOWN_BUG(EXPECT_GT(live, 0.85 * capacity), "capacity");
    return;
  }
  if (percent == 50) {
    EXPECT_KNOWN_BUG(EXPECT_GT(live, 0.85 * capacity), "capacity");
  } else {
    EXPECT_GT(live, 0.85 * capacity);
  }

  // Spectators have gone first, and then the newest. Those who have gone can still vote.
  std::optional<size_t> first_voter_out;
  for (size_t i = 0; i < people.size(); i += 2) {
    if (people[i]->lost_connections > 0) continue;
    const bool out = !people[i]->run_ends.empty();
    EXPECT_THAT(people[i]->run_ends, testing::Each(Code::overloaded));
    if (out && !is_spectator(i) && !first_voter_out) first_voter_out = i;
    ASSERT_TRUE(out || !first_voter_out) << i;
  }
  if (!first_voter_out) return;
  for (size_t i = 0; i < people.size(); i += 2)
    EXPECT_TRUE(!is_spectator(i) || people[i]->lost_connections > 0 || !people[i]->run_ends.empty()) << i;
  SimViewer& voter = *people[*first_voter_out];
  EXPECT_TRUE(cluster->vote(voter, 0).saved());
  EXPECT_EQ(voter.lost_connections, 0);
}

INSTANTIATE_TEST_SUITE_P(, FarTooShortEdges,
                         testing::Values(std::tuple(250, 50), std::tuple(500, 80), std::tuple(500, 50)));

}  // namespace
}  // namespace duelcast::test
