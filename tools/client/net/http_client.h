#pragma once

#include <map>

#include "client/net/network.h"

namespace duelcast::client {

struct HttpRequest {
  std::string method = "GET";
  std::string target;
  // A token or the platform's key, if not empty.
  std::string bearer;
  // JSON, if not empty.
  std::string body;
  // Counts from `send`, so it includes any wait for a connection.
  Duration timeout = 5s;
};

struct HttpAnswer {
  std::string body;
  // Names are in lower case.
  std::map<std::string, std::string> headers;
};

// HTTP and HTTPS with keep-alive. It must last as long as the io_context runs.
class HttpClient {
 public:
  // Further requests wait their turn. Past this many waiting for one edge, they fail as `overloaded`.
  static constexpr size_t kMaxWaiting = 100'000;

  explicit HttpClient(Network& network, size_t connections_per_edge = 32);
  ~HttpClient();

  // Never replies before it returns. A status outside 2xx gives the error that its body names, and a failed
  // connection gives `timeout` or `unavailable`. A request may reach the edge twice.
  void send(EdgeNumber edge, HttpRequest request, Reply<HttpAnswer> reply);

 private:
  class Pool;

  Network& network_;
  size_t connections_per_edge_;
  std::map<EdgeNumber, std::unique_ptr<Pool>> pools_;
};

}  // namespace duelcast::client
