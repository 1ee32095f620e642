#include "edge/api/front_door.h"

#include "edge/api/call.h"
#include "edge/api/hls/state.h"
#include "edge/hosts/call_dialler.h"
#include "runtime/net/resends.h"

namespace duelcast {
namespace {

constexpr Duration kCountPeriod = 500ms;
constexpr size_t kRationsInSecond = 10;

// No cookie is ever a credential, so pages of any origin may call. Browsers must not take JSON with a host's
// name in it for a page.
HttpOptions for_clients(HttpOptions options, Metrics& metrics, Timer& spare_time, const Edge& edge,
                        const api::Keyring& keyring) {
  options.metrics = &metrics;
  options.handles_extras = true;
  options.trusts = [&keyring](const HttpRequest& request) {
    return api::shows_platform_key(request, keyring.keys());
  };
  // It fires behind every segment that is due, so handshakes and requests get less of the loop as the viewers
  // need more.
  options.want_spare_time = [&spare_time, &edge] { spare_time.set_in(edge.door_rest()); };
  options.headers += "Access-Control-Allow-Origin: *\r\nX-Content-Type-Options: nosniff\r\n";
  return options;
}

}  // namespace

struct FrontDoor::Parts : Part {
  Parts(boost::asio::io_context& io, Node& node, Edge& edge, FrontDoorOptions options)
      : Part(node),
        edge(edge),
        keys(node, std::move(options.keys)),
        limits(node),
        hls(node, edge),
        spare_time(node,
                   [this, &node] {
                     const Time start = node.now();
                     server.serve_waiting();
                     shaking += node.now() - start;
                   }),
        server(io, for_clients(std::move(options.http), node.metrics(), spare_time, edge, keys),
               [this, &node, &edge](const HttpRequest& request, const Respond& respond) {
                 api::dispatch({edge, node, keys, files, limits, hls, request, respond});
               }),
        count(node,
              [this, &edge] {
                edge.count_connections(server.connections_in_use(), server.max_connections(),
                                       to_seconds(std::exchange(shaking, 0us)) / to_seconds(kCountPeriod));
                count.set_in(kCountPeriod);
              }),
        ration(node,
               [this, &edge] {
                 const std::optional<size_t> per_s = edge.connections_per_s();
                 server.ration(per_s ? std::optional(*per_s / kRationsInSecond) : std::nullopt);
                 if (const uint64_t count = server.turned_away(); count != std::exchange(turned_away, count))
                   edge.turned_away();
                 ration.set_in(Duration(1s) / kRationsInSecond);
               }),
        press(node, [this, &node] {
          server.press_resends(node.hearing().deaf_for(node.now()));
          press.set_in(net::kPressEvery);
        }) {
    edge.unread_for = [this] { return server.unread_for(); };
    count.set_in(kCountPeriod);
    ration.set_soon();
    press.set_soon();
    node.metrics().gauge("client_frame_files", "Segments held in memory files for sendfile.",
                         [this] { return files.open_files(); });
  }

  ~Parts() override { edge.unread_for = {}; }

  void on_drain() override {
    server.stop_listening();
    hls.playlists.drain();
  }
  bool drained() const override { return !server.owes_responses(); }

  Edge& edge;
  api::Keyring keys;
  http::FrameFiles files;
  api::TokenLimits limits;
  api::HlsState hls;
  call::Dialler dialler{node_};
  // Since the last count.
  Duration shaking{};
  uint64_t turned_away = 0;
  Timer spare_time;
  HttpServer server;
  Timer count;
  Timer ration;
  Timer press;
};

FrontDoor::FrontDoor(boost::asio::io_context& io, Node& node, Edge& edge, FrontDoorOptions options)
    : parts_(std::make_unique<Parts>(io, node, edge, std::move(options))) {}

FrontDoor::~FrontDoor() = default;

boost::asio::ip::tcp::endpoint FrontDoor::endpoint() const { return parts_->server.endpoint(); }

void FrontDoor::set_keys(Keys keys) { parts_->keys.set(std::move(keys)); }

void FrontDoor::set_tls(const Certificate& certificate) { parts_->server.set_tls(certificate); }

}  // namespace duelcast
