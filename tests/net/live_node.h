// A node in a RealWorld on a thread of its own, which records what it hears from its one peer.
#pragma once

#include <boost/asio/post.hpp>
#include <boost/asio/use_future.hpp>
#include <future>
#include <thread>

#include "runtime/net/real_world.h"
#include "support/sim.h"
#include "support/system.h"

namespace duelcast::test {

struct Note {
  static constexpr uint16_t kType = 900;
  std::string text;
};

inline const NodeId kAna = node_id("relay0");
inline const NodeId kBo = node_id("relay1");

// Ana and Bo on loopback addresses that no other process of the tests has.
inline net::LinkConfig pair_config(TlsContext tls = nullptr) {
  const auto address = [](uint32_t last) {
    return net::asio::ip::address_v4(0x7f00'0000 + (getpid() << 2U) % 0xfa'0000 + 0x1'0000 + last);
  };
  return {{{kAna, {address(1), 0}}, {kBo, {address(2), 0}}}, "the fleet's secret", std::move(tls)};
}

class LiveNode {
 public:
  using Events = std::vector<std::string>;

  // Fills in its port if `config` has none.
  LiveNode(NodeId id, net::LinkConfig& config)
      : world(make_fleet({.relays = 2}), id, config),
        peer_(id == kAna ? kBo : kAna),
        ears_(world.node(), events_) {
    config.endpoints[id] = world.links().endpoint();
    world.node().on<Note>([this](NodeId, Note note) { events_.push_back(std::move(note.text)); });
    thread_ = std::jthread([this] { world.run(); });
  }
  ~LiveNode() { world.stop(); }

  // These two run the action on the node's thread.
  void start(std::function<void()> action) { net::asio::post(world.io(), std::move(action)); }
  template <class Action>
  auto call(Action action) {
    return net::asio::post(world.io(), net::asio::use_future(std::move(action))).get();
  }

  void configure(const net::LinkConfig& config) {
    call([&] { world.links().configure(config); });
  }
  void say(const std::string& text) {
    call([&] { world.node().send(peer_, Note{text}); });
  }
  // Holds up the node's thread, as SIGSTOP would, until the result is destroyed.
  std::promise<void> freeze() {
    std::promise<void> thaw;
    const auto frozen = std::make_shared<std::promise<void>>();
    const auto held = frozen->get_future();
    start([frozen, thawed = thaw.get_future().share()] {
      frozen->set_value();
      thawed.wait();
    });
    held.wait();
    return thaw;
  }

  // The notes' texts, and "reset" for each ended session.
  Events events() {
    return call([this] { return events_; });
  }
  bool hears(const std::string& event) {
    return eventually([&] { return call([&] { return std::ranges::count(events_, event) > 0; }); });
  }
  bool finds_peer(bool healthy) {
    return eventually([&] { return call([&] { return world.healthy(peer_) == healthy; }); });
  }
  double metric(const std::string& name) {
    return call([&] { return world.node().metrics().value(name); });
  }
  int health_changes() {
    return call([this] { return ears_.health_changes; });
  }

  RealWorld world;

 private:
  struct Ears : Part {
    Ears(Node& node, Events& heard) : Part(node), events(heard) {}
    void on_peer_reset(NodeId /*peer*/) override { events.emplace_back("reset"); }
    void on_peer_health(NodeId /*peer*/) override { ++health_changes; }
    Events& events;
    int health_changes = 0;
  };

  NodeId peer_;
  Events events_;
  Ears ears_;
  std::jthread thread_;
};

struct Pair {
  explicit Pair(TlsContext tls = nullptr) : config(pair_config(std::move(tls))) {
    bo.emplace(kBo, config);
    ana.emplace(kAna, config);
    bo->configure(config);
  }

  net::LinkConfig config;
  std::optional<LiveNode> ana;
  std::optional<LiveNode> bo;
};

}  // namespace duelcast::test
