// Viewers that read slowly or not at all, on real sockets.
#include <arpa/inet.h>
#include <fmt/format.h>

#include <fstream>

#include "client/net/web_socket.h"
#include "client/viewer.h"
#include "system/fleet.h"

namespace duelcast::test {
namespace {

using testing::ElementsAre;

constexpr Layout kThin{kGridFocus, 0};
constexpr Layout kThick{kGridFocus, 3};
constexpr uint32_t kThickBytesPerS = 2'500'000 / 8;

struct Reader final : client::ViewerListener {
  Reader(tools::Gateway& gateway, const std::string& token, const client::Edges& edges)
      : socket(gateway.network(), "/v1/watch", token), viewer(socket, edges, tools::random_number(), *this) {
    socket.drive(viewer);
  }

  void on_segment(Time /*now*/, const client::Arrival& segment) override { indexes.push_back(segment.index); }
  void on_run_ended(Time /*now*/, Code code, std::optional<BattleId> /*next*/) override {
    run_ends.push_back(code);
  }
  bool gapless() const { return indexes.back() - indexes.front() + 1 == indexes.size(); }

  client::WebSocket socket;
  client::Viewer viewer;
  std::vector<Index> indexes;
  std::vector<Code> run_ends;
};

// The most that the kernel holds for any one connection to that edge. Other clusters use its port too.
size_t longest_send_queue(const NodeEntry& edge) {
  const in_addr_t address = inet_addr(edge.address.c_str());
  size_t longest = 0;
  std::ifstream table("/proc/net/tcp");
  for (std::string line; std::getline(table, line);) {
    in_addr_t local_address = 0;
    unsigned local_port = 0;
    size_t queued = 0;
    // NOLINTNEXTLINE(bugprone-unchecked-string-to-number-conversion): a line that fails matches nothing.
    std::sscanf(line.c_str(), "%*u: %x:%x %*x:%*x %*x %zx", &local_address, &local_port, &queued);
    if (local_address == address && local_port == edge.client_port) longest = std::max(longest, queued);
  }
  return longest;
}

class RealReaders : public RealFleet {};

TEST_F(RealReaders, OneThatStopsAndOneAtHalfRateCostTheOtherNinetyEightNothing) {
  options.settings.cut_window = 5s;
  start();
  const BattleId battle = create_battle();
  const std::string token = tools::own_token(cluster->file().secrets.keys, battle);
  const client::Edges edges = gateway.find_edges(battle, token);
  std::deque<Reader> readers;
  for (size_t i = 0; i < 100; ++i) {
    Reader& reader =
        readers.emplace_back(gateway, tools::own_token(cluster->file().secrets.keys, battle), edges);
    if (i < 2) reader.socket.set_receive_buffer(64 << 10);
    // Two healthy viewers share the rendition of the two bad ones.
    reader.viewer.join(client::steady_now(), battle, i < 4 ? kThick : kThin, {});
  }
  ASSERT_TRUE(await([&] {
    return std::ranges::all_of(readers, [](const Reader& reader) { return reader.viewer.watching(); });
  }));
  Reader& stopped = readers[0];
  Reader& slow = readers[1];
  for (Reader* reader : {&stopped, &slow}) reader->viewer.set_stalled(client::steady_now(), true);
  stopped.socket.set_reading(false);
  slow.socket.limit_reading(kThickBytesPerS / 2);

  size_t in_kernel = 0;
  double in_edge = 0;
  ASSERT_TRUE(await([&] {
    in_kernel = std::max(in_kernel, longest_send_queue(cluster->file().node("edge0")));
    in_edge = std::max(in_edge, metric("edge0", "client_backlog_bytes"));
    return readers[2].indexes.size() > 24;
  }));
  EXPECT_GT(in_kernel, 0);
  EXPECT_LT(in_kernel, kThickBytesPerS) << "a second of the stream";
  EXPECT_LT(in_edge, kThickBytesPerS);
  EXPECT_GT(readers[2].indexes.back(), stopped.indexes.back() + 16)
      << "it was held back with the stopped one";

  // Both return to live, though their chunks are gone.
  stopped.socket.set_reading(true);
  ASSERT_TRUE(await([&] { return stopped.indexes.back() + 3 >= readers[2].indexes.back(); }));
  EXPECT_GT(metric("edge0", "bridges_sent_total"), 16);
  EXPECT_GT(slow.indexes.back() + 12, readers[2].indexes.back());
  for (const Reader& reader : readers) {
    EXPECT_TRUE(reader.gapless());
    EXPECT_THAT(reader.run_ends, ElementsAre());
  }
}

// A turn's bytes are then just short of a record.
TEST_F(RealReaders, OneWithAQuarterToSpareKeepsUpOverTls) {
  options.own_tls = true;
  start();
  gateway.network().tls().load_verify_file(cluster->file().client_tls.value().cert);
  const BattleId battle = create_battle();
  const std::string token = tools::own_token(cluster->file().secrets.keys, battle);
  const client::Edges edges = gateway.find_edges(battle, token);
  Reader fast(gateway, token, edges);
  Reader limited(gateway, tools::own_token(cluster->file().secrets.keys, battle), edges);
  for (Reader* reader : {&fast, &limited}) reader->viewer.join(client::steady_now(), battle, kThick, {});
  ASSERT_TRUE(await([&] { return fast.indexes.size() > 4 && limited.indexes.size() > 4; }));

  limited.socket.limit_reading(kThickBytesPerS * 5 / 4);
  const Index first = fast.indexes.back();
  ASSERT_TRUE(await([&] { return fast.indexes.back() >= first + 32; }));
  EXPECT_GE(limited.indexes.back() + 3, fast.indexes.back());
}

}  // namespace
}  // namespace duelcast::test
