// The door and TCP's resends, for clients who are a round trip away.
#include <fmt/format.h>
#include <gmock/gmock.h>
#include <poll.h>

#include <deque>
#include <thread>

#include "front/peer.h"
#include "load/interfaces.h"
#include "runtime/net/resends.h"

namespace duelcast::test {
namespace {

using boost::asio::ip::tcp;

// In a network of its own, what is sent to the far address comes back from it, some steps later.
class FarClients : public testing::Test {
 protected:
  static constexpr int kStepsEachWay = 40;

  void SetUp() override {
    if (access("/dev/net/tun", R_OK | W_OK) != 0) GTEST_SKIP() << "it needs /dev/net/tun";
    enter_namespace(CLONE_NEWNET);
    tun = load::open_tun("far", 1500);
    load::run_ip("link set lo up\nroute add 198.51.100.2 dev far\n");
  }

  // Swapping the addresses leaves the checksums right.
  void step() {
    ++now;
    std::array<char, 1500> packet{};
    for (ssize_t size = 0; (size = read(tun.get(), packet.data(), packet.size())) > 0;) {
      std::swap_ranges(&packet[12], &packet[16], &packet[16]);
      if (!dark) on_the_way.emplace_back(now + kStepsEachWay, std::string(packet.data(), size));
    }
    for (; !on_the_way.empty() && on_the_way.front().first <= now; on_the_way.pop_front())
      std::ignore = write(tun.get(), on_the_way.front().second.data(), on_the_way.front().second.size());
    loop.io.poll();
    loop.io.restart();
  }

  tcp::socket dial(uint16_t port) {
    tcp::socket socket(loop.io, tcp::v4());
    socket.non_blocking(true);
    const tcp::endpoint far(boost::asio::ip::make_address("198.51.100.2"), port);
    std::ignore = connect(socket.native_handle(), far.data(), far.size());
    return socket;
  }

  static bool is(int16_t event, tcp::socket& socket) {
    pollfd asked{.fd = socket.native_handle(), .events = event};
    return poll(&asked, 1, 0) == 1 && asked.revents == event;
  }

  Loop loop;
  Descriptor tun;
  std::deque<std::pair<int, std::string>> on_the_way;
  int now = 0;
  bool dark = false;
};

// A step stands for 1 ms, and one client comes in each.
TEST_F(FarClients, ARationedDoorServesThoseThatItAnswersAndIgnoresTheRest) {
  HttpServer server(loop.io, {.listen = {tcp::v4(), 0}},
                    [](const HttpRequest& /*request*/, const Respond& respond) { respond({}); });
  const std::string request = request_text("GET", "/");
  std::deque<tcp::socket> clients;
  const auto connected_and_served_in = [&](int steps, std::optional<size_t> ration) {
    std::pair counts{0, 0};
    for (const int end = now + steps; now < end; step()) {
      if (now % 100 == 0) server.ration(ration);
      clients.push_back(dial(server.endpoint().port()));
      if (clients.size() <= 300) continue;
      if (is(POLLOUT, clients[200])) clients[200].send(boost::asio::buffer(request));
      counts.first += is(POLLOUT, clients.front()) ? 1 : 0;
      counts.second += is(POLLIN, clients.front()) ? 1 : 0;
      clients.pop_front();
    }
    return counts;
  };
  connected_and_served_in(1000, 10);
  const auto [connected, served] = connected_and_served_in(2000, 10);
  EXPECT_THAT(connected, testing::AllOf(testing::Gt(120), testing::Lt(300)));
  EXPECT_GE(served, connected * 9 / 10);

  connected_and_served_in(400, std::nullopt);
  EXPECT_EQ(connected_and_served_in(300, std::nullopt), std::pair(300, 300));
}

// Neither socket has TCP_RTO_MAX_MS, as on an older kernel. TCP resends after about 3 s, and then after 6 s.
TEST_F(FarClients, PressedResendsDoNotBackOff) {
  tcp::acceptor acceptor(loop.io, {tcp::v4(), 0});
  std::vector<tcp::socket> senders;
  std::vector<tcp::socket> readers;
  for (int i = 0; i < 2; ++i) {
    senders.push_back(dial(acceptor.local_endpoint().port()));
    for (int steps = 0; steps < 4 * kStepsEachWay; ++steps) step();
    readers.push_back(acceptor.accept());
  }
  dark = true;
  for (tcp::socket& sender : senders) sender.send(boost::asio::buffer("x"));
  for (const auto began = std::chrono::steady_clock::now(); !is(POLLIN, readers[0]); step()) {
    const auto outage = std::chrono::duration_cast<Duration>(std::chrono::steady_clock::now() - began);
    ASSERT_LT(outage, 10s);
    dark = outage < 3800ms;
    net::press_resends(senders[0].native_handle(), outage);
    std::this_thread::sleep_for(1ms);
  }
  for (int steps = 0; steps < 200; ++steps, step()) std::this_thread::sleep_for(1ms);
  EXPECT_FALSE(is(POLLIN, readers[1]));
}

}  // namespace
}  // namespace duelcast::test
