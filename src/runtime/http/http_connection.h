#pragma once

#include <boost/beast/http/parser.hpp>

#include "runtime/http/connection.h"
#include "runtime/http/http_server.h"
#include "runtime/http/lobby.h"

namespace duelcast::http {

// Reads requests, and has one answered at a time.
class HttpConnection final : public Connection, private Lobby::Guest {
 public:
  // `options`, `handler` and `lobby` outlive it.
  HttpConnection(Poller& poller, Channel channel, const HttpOptions& options, const HttpHandler& handler,
                 Lobby& lobby, bool extra, const TrustedAddresses::Address& from);

 private:
  // Beast's own would add trailers to the headers, where no proxy in front has checked them.
  class Parser final : public boost::beast::http::request_parser<boost::beast::http::string_body> {
    void on_field_impl(boost::beast::http::field field, boost::beast::string_view name,
                       boost::beast::string_view value, boost::beast::error_code& /*error*/) override {
      if (!is_header_done()) get().insert(field, name, value);
    }
  };
  // The request whose response is due.
  struct Exchange {
    HttpConnection& connection;
    std::shared_ptr<void> mark;
    bool keep_alive = false;
    bool head_only = false;
    std::optional<HttpResponse> response;
  };

  void take_turn(bool late) override;
  void turn_away() override { drop(); }
  void on_readable() override;
  void on_bytes(std::span<char> bytes) override;
  void on_end() override;
  void on_progress() override;
  void on_deadline() override;

  bool parse();
  void handle(const HttpRequest::Message& message);
  void respond(HttpResponse response);
  void send_response();
  size_t kept_bytes() const;
  void refuse(const Error& error);

  const HttpOptions& options_;
  const HttpHandler& handler_;
  // Until its first request has shown whose it is.
  std::optional<TrustedAddresses::Address> from_;
  std::string input_;
  std::unique_ptr<Parser> parser_;
  std::shared_ptr<Exchange> exchange_;
  std::function<void(Poller&, Channel, std::string early)> upgrade_;
  bool used_ = false;
  // It has sent more than refusals, so it waits for a slow reader.
  bool delivers_ = false;
  bool paced_ = false;
  bool handling_ = false;
  bool goes_first_;
};

}  // namespace duelcast::http
