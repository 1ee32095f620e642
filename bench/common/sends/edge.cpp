// Duelcast's side: a real battle on a real cluster with one edge, which also takes the hosts' feeds.
#include <fmt/format.h>

#include "client/net/upgrade.h"
#include "common/cluster.h"
#include "demo/feeder.h"
#include "sides.h"

namespace duelcast::bench {
namespace {

class Watching : public Talk {
 public:
  Watching(const client::Address& edge, const Keys& keys, const BattleId& battle, Layout layout)
      : request_(upgrade_->request(edge, "/v1/watch", tools::own_token(keys, battle))),
        join_{.battle = battle, .layout = layout} {}

  void tick(Line& line) override {
    if (!request_.empty()) line.send(std::exchange(request_, {}));
    if (!upgrade_ && !std::exchange(joined_, true)) say(line, join_);
  }
  void rest(Line& line) override {
    if (std::exchange(joined_, false)) say(line, protocol::Leave{});
  }

  bool seated() const override { return joined_; }
  void received(Line& line, std::span<char> bytes) override {
    if (upgrade_) open(line, bytes);
    if (upgrade_) return;
    while (const auto message = frames_.next(bytes, SIZE_MAX)) {
      if (message->opcode == Opcode::ping) send_frame(line, Opcode::pong, message->payload);
      if (message->opcode == Opcode::binary) line.got_message(message->payload);
    }
  }

 private:
  void open(Line& line, std::span<char>& bytes) {
    const std::optional<Error> answer = upgrade_->read(bytes);
    if (!answer) return;
    if (answer->code != Code::ok) throw Refusal(answer->code, answer->message);
    upgrade_.reset();
    tick(line);
  }

  static void say(Line& line, const auto& message) {
    send_frame(line, Opcode::binary, protocol::encode(message));
  }

  static void send_frame(Line& line, Opcode opcode, std::string_view payload) {
    std::string frame;
    client::append_masked_frame(frame, opcode, payload, tools::random_number());
    line.send(frame);
  }

  std::unique_ptr<client::Upgrade> upgrade_ = std::make_unique<client::Upgrade>(tools::random_number());
  std::string request_;
  protocol::Join join_;
  bool joined_ = false;
  FrameReader frames_{FrameReader::From::server};
};

std::string spec_of(const Media& media) {
  std::vector<std::string> hosts;
  hosts.reserve(kSeats);
  for (size_t host = 0; host < kSeats; ++host)
    hosts.push_back(fmt::format(R"({{"id": "{0}", "room": "{0}"}})", host));
  return fmt::format(
      R"({{"hosts": [{0}], "media": {{"segment_ms": {3}, "fps": {1}, "rungs_kbit": [{2}, {2}, {2}, {2}], "mix_cpu_ms": 0}}}})",
      fmt::join(hosts, ", "), media.fps, media.rung_bits_per_s.back() / 1000, media.segment_ms);
}

}  // namespace

void with_edge(const Case& setup, const std::function<void(const Side&, const Pass&)>& use) {
  const Media& media = setup.media;
  // The default limit is for a network of 1 Gbit/s.
  Cluster cluster({.edges = 1, .relays = 1, .mixers = 1}, {.edge_mbit_per_s = 20'000}, setup.tls);
  const BattleId battle = cluster.create_battles(1, spec_of(media)).at(0);
  const Keys& keys = cluster.file().secrets.keys;
  std::deque<tools::Feeder> hosts;
  for (size_t host = 0; host < kSeats; ++host) {
    hosts.emplace_back(cluster.gateway(), battle, tools::own_token(keys, battle, std::to_string(host)));
  }
  const auto edge = client::Address::resolve(cluster.file().edge_urls().at(0));
  const auto talk = [&](Layout layout) { return std::make_unique<Watching>(edge, keys, battle, layout); };
  const std::filesystem::path certificate = setup.tls ? cluster.file().client_tls->cert : "";
  use({cluster.nodes().pid("edge0"), {edge.endpoint, media, talk, certificate, setup.source, battle}},
      [&](Duration span) { cluster.gateway().run_until([] { return false; }, span); });
}

}  // namespace duelcast::bench
