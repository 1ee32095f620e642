// Hosts who stay on air into a rematch, and banners, through faults.
#include <gmock/gmock.h>
#include <spdlog/spdlog.h>

#include "common/media/synthetic/frames.h"
#include "sim/mischief.h"

namespace duelcast::test {
namespace {

// Her token is for her room, and she follows to `next` when the first battle has ended.
class RoomHost final : private client::HostListener {
 public:
  RoomHost(Cluster& cluster, const std::string& id, const BattleId& first, const BattleId& next)
      : cluster_(cluster),
        next_(next),
        line_(cluster, host_,
              [id](Edge& door, Socket& socket) { return door.open_host(socket, {.room = id, .host = id}); }),
        host_(line_, edges_from(cluster, 0), cluster.sim().rng()(), *this) {
    host_.feed(cluster.now(), first);
    line_.arm();
  }

  bool feeding() const { return host_.feeding(); }

  std::vector<Code> stops;

 private:
  void on_feed_started(Time /*now*/, const protocol::FeedStarted& feed) override {
    if (!std::exchange(feed_, feed)) keep_sending();
  }
  void on_stopped(Time now, const Error& error) override {
    stops.push_back(error.code);
    if (stops.size() == 1) host_.feed(now, next_, host_.since());
  }
  void keep_sending() {
    host_.send_chunk(synthetic::make_chunk(feed_->media, feed_->host, frame_++, 1, 0).chunk);
    cluster_.sim().after(feed_->media.segment(), [this] { keep_sending(); });
  }

  Cluster& cluster_;
  BattleId next_;
  std::optional<protocol::FeedStarted> feed_;
  uint32_t frame_ = 0;
  Line line_;
  client::Host host_;
};

class Evening : public testing::TestWithParam<uint64_t> {
 protected:
  Evening() {
    spdlog::set_level(spdlog::level::critical);
    crowd.calm_down();
  }

  static Shape shape() {
    Shape shape = kSmallCluster;
    shape.stage_cells = 2;
    shape.settings.log_snapshot_bytes = 4000;
    return shape;
  }
  void make_trouble() { GetParam() % 3 == 0 ? mischief.cause_outage() : mischief.run_wild(); }
  BattlePtr read(const BattleId& battle) { return *cluster.command(battle, command::Read{}); }

  // The edges know of her until they go.
  std::optional<RoomHost> room_host;
  Cluster cluster{shape(), GetParam()};
  Crowd crowd{cluster};
  Mischief mischief{cluster, crowd, false};
};
INSTANTIATE_TEST_SUITE_P(Seed, Evening, testing::Range<uint64_t>(0, 4));

TEST_P(Evening, AHostWithHerRoomsTokenIsInTheRematchFromZeroOnAndMovesThere) {
  BattleSpec spec = thin_battle(2, 8s, 30s);
  const BattleId first = cluster.create(spec);
  const BattleId rematch{cluster.create().shard, 1};
  spec.manual_start = true;
  ASSERT_TRUE(cluster.command(rematch, command::Create{spec}));
  ASSERT_TRUE(cluster.command(first, command::NameNext{rematch}));
  cluster.run_for(1s);
  const RoomHost& host = room_host.emplace(cluster, "host0", first, rematch);
  cluster.run_for(3s);
  EXPECT_EQ(read(rematch)->on_air.feeding, 0);

  while (read(first)->phase == Phase::voting) make_trouble();
  do {
    cluster.run_for(5s);
    // The other host's token opens only the first battle.
    EXPECT_EQ(read(rematch)->on_air.feeding, 0b01) << cluster.story();
    make_trouble();
  } while (read(first)->phase != Phase::ended);
  cluster.await("her move", [&] { return !host.stops.empty() && host.feeding(); });
  cluster.run_for(5s);
  EXPECT_THAT(host.stops, testing::ElementsAre(Code::ended)) << cluster.story();
  EXPECT_EQ(read(rematch)->on_air.feeding, 0b01) << cluster.story();
}

TEST_P(Evening, EachConfirmedBannerIsKeptInItsTurnAndEveryMixerGetsTheSame) {
  const BattleId battle = cluster.create(thin_battle(2, 900s));
  cluster.join(battle);
  std::set<std::pair<Index, std::string>> in_cuts;
  const auto tap = std::exchange(cluster.sim().tap, [&](NodeId, NodeId, const Bytes& message) {
    wire::Reader reader(message);
    if (take_type(reader) != stage::CutReplies::kType) return;
    for (const auto& item : reader.get<stage::CutReplies>().items) {
      if (const auto* sent = std::get_if<stage::CutSent>(&item); sent != nullptr && sent->battle == battle)
        in_cuts.emplace(sent->cut.header.index, sent->cut.banner);
    }
  });
  constexpr size_t kBanners = 8;
  std::vector<std::string> confirmed;
  const std::function<void()> show_next = [&] {
    const std::string text = "Line " + std::to_string(confirmed.size());
    cluster.begin_command(battle, command::ShowBanner{text, 300'000}, [&, text](const auto& result) {
      ASSERT_TRUE(result);
      confirmed.push_back(text);
      if (confirmed.size() < kBanners) cluster.sim().after(2s, show_next);
    });
  };
  show_next();
  for (const Time end = cluster.now() + 20s; cluster.now() < end;) make_trouble();
  cluster.await(
      "the banners", [&] { return confirmed.size() == kBanners; }, 30s);
  cluster.run_for(5s);
  cluster.sim().tap = tap;

  const BattlePtr kept = *cluster.command(battle, command::Read{.with_history = true});
  std::vector<std::string> listed;
  for (const History::Event& event : kept->history.value().events) {
    if (event.kind == History::Kind::banner) listed.push_back(event.subject);
  }
  EXPECT_EQ(listed, confirmed) << cluster.story();
  ASSERT_EQ(in_cuts.rbegin()->second, confirmed.back());
  for (const auto& [index, text] : in_cuts) EXPECT_EQ(text, banner_at(index, kept->banners)) << index;
}

}  // namespace
}  // namespace duelcast::test
