// What players call: joins, segment fetches and HLS.
#include <absl/strings/str_split.h>
#include <fmt/format.h>

#include <boost/json/value_to.hpp>

#include "base/hash.h"
#include "client/viewer.h"
#include "common/finale.h"
#include "common/media/synthetic/frames.h"
#include "contracts/model/segment.h"
#include "contracts/protocol/battle_json.h"
#include "parts.h"

namespace duelcast::bench {
namespace {

using tools::battle_path;

constexpr size_t kBattles = 4;
constexpr size_t kJoinsPerS = 200;
constexpr size_t kFetchesPerS = 1000;
constexpr Layout kLayout{0, 1};
constexpr auto kVideoBattle =
    R"({"hosts": [{"id": "a", "room": "a"}, {"id": "b", "room": "b"}], "media": {"codec": "h264"}})";

// Leaves once it has its first segment, and has checked the frames.
class Joiner final : client::ViewerListener {
 public:
  Joiner(client::Network& network, client::Edges edges, const BattleId& battle, const std::string& token,
         Caller::Done done)
      : done_(std::move(done)),
        socket_(network, "/v1/watch", token),
        viewer_(socket_, std::move(edges), tools::random_number(), *this) {
    socket_.drive(viewer_);
    const Time now = client::steady_now();
    viewer_.join(now, battle, kLayout, {now});
  }

 private:
  void on_joined(Time /*now*/, Layout /*layout*/, const Media& media) override { media_ = media; }
  void on_segment(Time now, const client::Arrival& arrival) override {
    const auto segment = wire::decode<Segment>(arrival.bytes.substr(1));
    synthetic::verify_mixed_track(media_, kLayout, segment.header, segment.tracks.at(0).data.view(),
                                  [](const synthetic::MixedFrame& /*frame*/) {});
    done_();
    viewer_.close(now);
  }

  Caller::Done done_;
  Media media_;
  client::WebSocket socket_;
  client::Viewer viewer_;
};

// Checks that all copies of one address have the same bytes.
class Copies {
 public:
  void check(const std::string& address, const std::string& body) {
    const uint64_t hash = hash64(body);
    require(hashes_.emplace(address, hash).first->second == hash, address + " has two contents");
  }

 private:
  std::map<std::string, uint64_t> hashes_;
};

// The last line of a playlist.
std::string last_address(const std::string& playlist) {
  require(playlist.starts_with("#EXTM3U"), "that is no playlist");
  return std::vector<std::string>(absl::StrSplit(playlist, '\n', absl::SkipEmpty())).back();
}

}  // namespace

void measure_joins(const Trial& trial) {
  Cluster cluster({});
  Caller caller(cluster, trial);
  const std::vector<BattleId> battles = cluster.create_battles(kBattles * trial.size, kTwoHosts);
  const std::vector<std::string> tokens = viewer_tokens(cluster, battles);
  const auto feeds = start_feeds(cluster, battles);
  client::Network& network = cluster.gateway().network();
  std::deque<Joiner> joiners;
  caller.measure("join", kJoinsPerS * trial.size, [&](size_t /*number*/, const Caller::Done& done) {
    const size_t rank = skewed(battles.size());
    caller.send({"GET", battle_path(battles[rank]) + "/edges", tokens[rank]},
                [&, rank, done](const std::string& body) {
                  const auto urls =
                      boost::json::value_to<std::vector<std::string>>(parse_json(body).at("edges"));
                  joiners.emplace_back(network, network.edges_of(urls), battles[rank],
                                       tools::own_token(cluster.file().secrets.keys, battles[rank]), done);
                });
  });
}

void measure_segments(const Trial& trial) {
  Cluster cluster({});
  Caller caller(cluster, trial);
  const std::vector<BattleId> battles = cluster.create_battles(kBattles * trial.size, kTwoHosts);
  const std::vector<std::string> tokens = viewer_tokens(cluster, battles);
  const auto feeds = start_feeds(cluster, battles);
  std::vector<Index> newest(battles.size());
  Copies copies;
  const auto fetch = [&](size_t rank, const std::string& index, const Caller::Done& done) {
    const std::string folder = fmt::format("{}/segments/{}/", battle_path(battles[rank]), to_string(kLayout));
    caller.send({"GET", folder + index, tokens[rank]}, [&, rank, folder, index,
                                                        done](const std::string& body) {
      const auto segment = wire::decode<Segment>(std::string_view(body).substr(1));
      const std::string fetched = std::to_string(segment.header.index);
      require(segment.layout == kLayout && (index == "newest" || index == fetched), "a wrong segment came");
      copies.check(folder + fetched, body);
      newest[rank] = std::max(newest[rank], segment.header.index);
      done();
    });
  };
  caller.measure(
      "newest_segment", kFetchesPerS * trial.size,
      [&](size_t /*number*/, const Caller::Done& done) { fetch(skewed(battles.size()), "newest", done); });
  caller.measure("older_segment", kFetchesPerS * trial.size,
                 [&](size_t /*number*/, const Caller::Done& done) {
                   const size_t rank = skewed(battles.size());
                   fetch(rank, std::to_string(newest[rank] - std::min<Index>(newest[rank], skewed(6))), done);
                 });
}

// Each action is a player's turn: the playlist, and then its newest fragment.
void measure_hls(const Trial& trial) {
  Cluster cluster({});
  Caller caller(cluster, trial);
  const std::vector<BattleId> battles = cluster.create_battles(1, kVideoBattle);
  const auto feeds = start_feeds(cluster, battles);
  const std::string base = battle_path(battles[0]) + "/hls/";
  std::string playlist;
  caller.send({"GET", base + to_string(kLayout) + ".m3u8", viewer_tokens(cluster, battles)[0]},
              [&](const std::string& body) { playlist = base + last_address(body); });
  cluster.gateway().run_until([&] { return !playlist.empty(); });
  const std::string folder = playlist.substr(0, playlist.rfind('/') + 1);
  Copies copies;
  caller.measure("hls_turn", kFetchesPerS / 2 * trial.size, [&](size_t /*number*/, const Caller::Done& done) {
    caller.send({.target = playlist}, [&, done](const std::string& list) {
      const std::string address = folder + last_address(list);
      caller.send({.target = address}, [&, address, done](const std::string& fragment) {
        require(fragment.substr(4, 4) == "moof", "that is no MP4 fragment");
        copies.check(address, fragment);
        done();
      });
    });
  });
}

}  // namespace duelcast::bench
