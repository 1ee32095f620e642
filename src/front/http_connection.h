#pragma once

#include <boost/beast/http/parser.hpp>

#include "front/connection.h"
#include "front/http_server.h"

namespace duelcast::front {

// Reads requests, and has one answered at a time.
class HttpConnection final
    : public Connection,
      public boost::intrusive::list_base_hook<boost::intrusive::link_mode<boost::intrusive::auto_unlink>> {
 public:
  // Those between requests, the longest idle first.
  using Idle = boost::intrusive::list<HttpConnection, boost::intrusive::constant_time_size<false>>;

  // `options`, `handler` and `idle` outlive it.
  HttpConnection(Poller& poller, Channel channel, const HttpOptions& options, const HttpHandler& handler,
                 Idle& idle);

  using Connection::drop;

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
  Idle& idle_;
  std::string input_;
  std::unique_ptr<Parser> parser_;
  std::shared_ptr<Exchange> exchange_;
  decltype(HttpResponse::upgrade) upgrade_;
  bool used_ = false;
  bool handling_ = false;
};

}  // namespace duelcast::front
