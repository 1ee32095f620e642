// Links that many viewers share: a venue's, or the edge's own at the default bitrates.
#include <spdlog/spdlog.h>

#include "edge/load/level.h"
#include "sim/delivery.h"

namespace duelcast::test {
namespace {

class SharedLinks : public Delivery {
 protected:
  using People = std::vector<SimViewer*>;

  void begin(uint32_t bits_per_s) {
    spdlog::set_level(spdlog::level::critical);
    BattleSpec spec = thin_battle();
    spec.media.segment_ms = 250;
    spec.media.rung_bits_per_s = {bits_per_s, 2 * bits_per_s, 3 * bits_per_s, 4 * bits_per_s};
    start({.edges = 1, .relays = 1, .mixers = 1, .stage_cells = 1, .tally_cells = 1, .machines = 1}, spec);
  }
  People seat(size_t count, SimNetwork::Machine* access) {
    People people;
    for (; people.size() < count; cluster->run_for(3ms)) {
      SimViewer& viewer = *people.emplace_back(&cluster->add_viewer());
      viewer.line().access = access;
      viewer.after_segment = [this, &viewer] {
        pictures[&viewer] += viewer.last_picture == cluster->now() ? 1 : 0;
        viewer.segments.clear();
      };
      viewer.join(battle, {});
    }
    return people;
  }
  // To that share of what it has carried.
  void narrow(double share) {
    cluster->run_for(3s);
    const uint64_t before = link.bytes;
    cluster->run_for(2s);
    link.budget = {.queue = 0s, .bytes_per_s = share * static_cast<double>(link.bytes - before) / 2};
  }
  int64_t live_for(const People& people, Duration span) {
    pictures.clear();
    cluster->run_for(span);
    return std::ranges::count_if(people,
                                 [&](SimViewer* each) { return pictures[each] >= span / 250ms * 95 / 100; });
  }
  // The checks know nothing of this link, and its connections must end before it does.
  void TearDown() override { cluster.reset(); }

  SimNetwork::Machine link;
  absl::flat_hash_map<SimViewer*, int64_t> pictures;
};

TEST_F(SharedLinks, OfAVenueCostOtherViewersNothing) {
  begin(40'000);
  seat(400, &link);
  const People others = seat(100, nullptr);
  narrow(0.5);
  EXPECT_EQ(live_for(others, 20s), others.size());
  for (const SimViewer* viewer : others) ASSERT_THAT(viewer->run_ends, testing::IsEmpty());
}

// The simulator's TCP does not back off, so these sockets play that.
TEST_F(SharedLinks, AreNoticedThoughTcpBacksOffAndResendsLittle) {
  struct BackingOff : Socket {
    void send(std::string_view frames, const SharedFrame* shared) override {
      const size_t bytes = frames.size() + (shared != nullptr ? shared->bytes.size() : 0);
      now.packets += 1 + bytes / 1448;
      if (stuck) now.unsent += bytes;
    }
    size_t unsent() override { return now.unsent; }
    Flight flight() override { return now; }
    void close() override {}

    Flight now{.least_round_trip = 10ms};
    bool stuck = false;
    std::unique_ptr<Session> session;
  };
  begin(300'000);
  const NodeId edge = cluster->with_role(Role::edge).front();
  std::deque<BackingOff> sockets;
  for (uint64_t token = 1; token <= 320; ++token, cluster->run_for(3ms)) {
    BackingOff& socket = sockets.emplace_back();
    socket.session = cluster->edge(edge)->edge.open_viewer(socket, {.room = "host0", .token = token});
    socket.session->on_message(protocol::encode(protocol::Join{.battle = battle}));
  }
  cluster->run_for(3s);
  double level = 0;
  for (size_t turn = 0; turn < 30; ++turn, cluster->run_for(100ms)) {
    // Two thirds get stuck, and each resends one packet in a second.
    for (size_t i = turn % 10; i < sockets.size() * 2 / 3; i += 10) {
      sockets[i].now.resends += std::exchange(sockets[i].stuck, true) ? 1 : 0;
    }
    level = std::max(level, cluster->total(Role::edge, "edge_level"));
  }
  EXPECT_GE(level, static_cast<double>(duelcast::Level::narrow));
}

}  // namespace
}  // namespace duelcast::test
