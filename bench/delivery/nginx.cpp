// nginx's side: each viewer asks for the playlist and then the newest segment, on one kept connection.
#include <fmt/format.h>

#include <boost/beast/http/parser.hpp>
#include <boost/beast/http/string_body.hpp>
#include <fstream>

#include "client/net/network.h"
#include "common/process.h"
#include "common/sends/recording.h"
#include "common/sends/sides.h"
#include "fleet/self_signed.h"

namespace duelcast::bench {
namespace {

namespace beast = boost::beast;

// Below this, nginx is faster when it reads a file and writes it together with the header.
constexpr size_t kSendfileFrom = 16 * 1024;

constexpr auto kConfig = R"(daemon off;
master_process off;
pid {folder}/nginx.pid;
error_log stderr;
events {{ worker_connections 12000; }}
http {{
  access_log off;
  tcp_nopush off;
  open_file_cache max=8000 inactive=60s;
  open_file_cache_valid 60s;
  keepalive_requests 1000000000;
  keepalive_timeout 600s;
  client_body_temp_path {folder}/temp;
  proxy_temp_path {folder}/temp;
  fastcgi_temp_path {folder}/temp;
  uwsgi_temp_path {folder}/temp;
  scgi_temp_path {folder}/temp;
  server {{
    listen 127.0.0.1:{port} backlog=4096 {tls};
    {certificate}
    root {folder};
    location ~ m4s$ {{ sendfile {sendfile}; }}
  }}
}}
)";

// With these buffers, it reads a segment in one call and fills every record.
constexpr auto kTlsConfig =
    "ssl_certificate {}; ssl_certificate_key {}; ssl_protocols TLSv1.3; ssl_session_cache off; "
    "output_buffers 1 64k;";

class Pulling : public Talk {
 public:
  explicit Pulling(Layout layout) : layout_(layout) {}

  void tick(Line& line) override {
    if (due_++ == 0) get(line, Recording::playlist_name(layout_, index_));
  }

  void received(Line& line, std::span<char> bytes) override {
    boost::system::error_code error;
    // On loopback a header comes whole.
    parser_.value().put(boost::asio::buffer(bytes.data(), bytes.size()), error);
    if (error || parser_->get().result() != beast::http::status::ok)
      throw std::runtime_error("nginx refused a request");
    if (!parser_->is_done()) return;
    const std::string body = std::move(parser_->get().body());
    const std::string newest = Recording::segment_name(layout_, index_);
    if (!std::exchange(listed_, !listed_)) {
      if (!body.ends_with(newest + "\n")) throw std::runtime_error("a playlist lacks the newest segment");
      return get(line, newest);
    }
    line.got_segment(body);
    ++index_;
    if (--due_ > 0) get(line, Recording::playlist_name(layout_, index_));
  }

 private:
  void get(Line& line, const std::string& name) {
    parser_.emplace().eager(true);
    line.send(fmt::format("GET /{} HTTP/1.1\r\nHost: 127.0.0.1\r\n\r\n", name));
  }

  Layout layout_;
  Index index_ = 0;
  size_t due_ = 0;
  bool listed_ = false;
  std::optional<beast::http::response_parser<beast::http::string_body>> parser_;
};

}  // namespace

void with_nginx(const Case& setup, const std::function<void(const Side&)>& use) {
  const Media& media = setup.media;
  const Recording recording(media, false);
  const uint16_t port = free_port();
  const bool tls = setup.tls;
  TlsFiles files;
  if (tls) files = write_self_signed(recording.folder(), {NodeEntry{.address = "127.0.0.1"}});
  const std::string config = recording.folder() / "nginx.conf";
  std::ofstream(config) << fmt::format(
      kConfig, fmt::arg("folder", recording.folder().string()), fmt::arg("port", port),
      fmt::arg("tls", tls ? "ssl" : ""),
      fmt::arg("certificate", tls ? fmt::format(kTlsConfig, files.cert.string(), files.key.string()) : ""),
      fmt::arg("sendfile", !tls && media.segment_budget(kRungs - 1) >= kSendfileFrom ? "on" : "off"));
  const Process nginx({"nginx", "-e", "stderr", "-c", config});
  wait_for_port(port);
  const auto talk = [](Layout layout) { return std::make_unique<Pulling>(layout); };
  use({nginx.pid(), {{boost::asio::ip::address_v4::loopback(), port}, media, talk, files.cert}});
}

}  // namespace duelcast::bench
