// What running nodes make of their fleet file.
#include <sys/stat.h>

#include <boost/asio/ip/tcp.hpp>
#include <boost/asio/ssl/stream.hpp>

#include "runtime/net/tls.h"
#include "server/cluster.h"

namespace duelcast::test {
namespace {

namespace asio = boost::asio;
using testing::HasSubstr;

// Opening a pipe that nobody writes to takes for ever.
TEST_F(ClusterTest, NodesServeWhileTheyReadAnEditedFleetFile) {
  options.shape.cell_size = 1;
  start();
  ASSERT_EQ(mkfifo((folder / "pipe").c_str(), 0600), 0);
  rename(folder / "pipe", cluster->fleet_path());
  for (const NodeEntry& node : cluster->file().nodes) kill(cluster->pid(node.member.name), SIGHUP);
  for (const NodeEntry& node : cluster->file().nodes)
    ASSERT_EQ(cluster->admin_get(node.member.name, "/healthz", 20s), "ok\n");
  send_gift(create_battle(), 5);
}

TEST_F(ClusterTest, LinksBetweenRegionsHaveTlsWithoutCertificatesAndStatusNamesARegionThatIsDown) {
  options.lay_out = [](FleetFile& file) {
    grow(file, {.edges = 1, .relays = 1, .mixers = 1, .cell_size = 1}, {}, "eu");
    grow(file, {.edges = 1, .relays = 1, .mixers = 0, .stage_cells = 0, .tally_cells = 0}, {}, "us");
  };
  start();
  const FleetFile& file = cluster->file();
  const auto has_tls = [&](const std::string& from, const NodeEntry& to) {
    asio::io_context io;
    const TlsContext context = secret_tls(file.secrets.node);
    asio::ssl::stream<asio::ip::tcp::socket> stream(
        asio::ip::tcp::socket(io, {asio::ip::make_address(cluster->address(from)), 0}), *context);
    stream.next_layer().connect({asio::ip::make_address(to.address), to.link_port});
    boost::system::error_code error;
    return !stream.handshake(asio::ssl::stream_base::client, error);
  };
  EXPECT_TRUE(has_tls("relay1", file.node("relay0")));
  EXPECT_FALSE(has_tls("edge0", file.node("relay0")));
  EXPECT_THAT(command("status").output, HasSubstr("REGION/MACHINE"));

  for (const char* name : {"edge1", "relay1"}) cluster->kill(name);
  std::string output;
  EXPECT_TRUE(eventually([&] {
    return testing::Value(
        output = command("status").output,
        HasSubstr("region eu has 5 of 5 nodes ready; links are DOWN to us\nregion us is DOWN"));
  })) << output;
}

}  // namespace
}  // namespace duelcast::test
