// Many clients on one thread's sockets.
#include <gtest/gtest.h>

#include <boost/asio/ip/tcp.hpp>
#include <thread>

#include "client/net/web_socket.h"
#include "client/viewer.h"

namespace duelcast::client {
namespace {

using boost::asio::ip::tcp;

// It takes connections and never answers.
struct MuteEdge {
  explicit MuteEdge(Network& network)
      : door(network.io(), {boost::asio::ip::address_v4::loopback(), 0}),
        edges(network.edges_of(
            std::array{"http://127.0.0.1:" + std::to_string(door.local_endpoint().port())})) {}

  tcp::acceptor door;
  Edges edges;
};

// Counts the connections that it has given up.
struct Person : Transport, ViewerListener {
  Person(Network& network, const Edges& edges, size_t& closed_by_all)
      : socket(network, "/v1/watch", "token"), viewer(*this, edges, 1, *this), closed(closed_by_all) {
    socket.drive(viewer);
  }

  void connect(Slot slot, EdgeNumber edge) override { socket.connect(slot, edge); }
  void send(Slot slot, std::string_view message) override { socket.send(slot, message); }
  void disconnect(Slot slot) override {
    ++closed;
    socket.disconnect(slot);
  }
  std::optional<EdgeNumber> edge_at(const std::string& url) override { return socket.edge_at(url); }
  void on_switched(Time /*now*/, const Tap& /*tap*/, Code /*code*/) override { closed_at_answer = closed; }

  WebSocket socket;
  Viewer viewer;
  size_t& closed;
  std::optional<size_t> closed_at_answer;
};

TEST(ABusyNetwork, RefusesAnOverdueTapWithoutFirstReadingEverybodyElse) {
  constexpr size_t kCrowd = 900;
  constexpr Duration kLeft = 100ms;
  boost::asio::io_context io;
  Network network(io, {});
  MuteEdge dying(network);
  MuteEdge mute(network);
  size_t closed = 0;
  std::deque<Person> crowd;
  for (size_t i = 0; i < kCrowd; ++i)
    crowd.emplace_back(network, dying.edges, closed).viewer.join(steady_now() + 1min, {}, {}, {});
  Person tapper(network, mute.edges, closed);
  const Time now = steady_now();
  tapper.viewer.join(now + 1min, {}, {}, {});
  tapper.viewer.switch_to(now - deadline::kTapAtClient + kLeft, {}, {});
  io.poll();

  // The deadline passes while the whole crowd has input.
  dying.door.close();
  std::this_thread::sleep_for(kLeft);
  while (!tapper.closed_at_answer) io.run_one();
  EXPECT_LT(*tapper.closed_at_answer, kCrowd / 2);
}

}  // namespace
}  // namespace duelcast::client
