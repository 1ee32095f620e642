#pragma once

#include <boost/beast/http/parser.hpp>

#include "front/connection.h"
#include "front/http_server.h"

namespace duelcast::front {

// Reads requests, and has one answered at a time.
class HttpConnection final : public Connection {
 public:
  // `options` and `handler` outlive it.
  HttpConnection(Poller& poller, Channel channel, const HttpOptions& options, const HttpHandler& handler);

 private:
  using Parser = boost::beast::http::request_parser<boost::beast::http::string_body>;
  // The request whose response is due.
  struct Exchange {
    HttpConnection& connection;
    bool keep_alive = false;
    bool head_only = false;
  };

  void on_bytes(std::span<char> bytes) override;
  void on_end() override;
  void on_progress() override;
  void on_deadline() override;

  bool parse();
  void handle(const HttpRequest::Message& message);
  void respond(HttpResponse response);
  void refuse(const Error& error);

  const HttpOptions& options_;
  const HttpHandler& handler_;
  std::string input_;
  std::unique_ptr<Parser> parser_;
  std::shared_ptr<Exchange> exchange_;
  decltype(HttpResponse::upgrade) upgrade_;
  bool used_ = false;
  bool handling_ = false;
};

}  // namespace duelcast::front
