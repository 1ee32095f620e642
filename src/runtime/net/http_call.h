// HTTP and HTTPS requests, each on a connection of its own, for webhooks and the operator's commands.
#pragma once

#include <boost/asio/io_context.hpp>
#include <optional>
#include <utility>
#include <vector>

#include "base/error.h"
#include "base/time.h"
#include "runtime/net/tls.h"

namespace duelcast {

struct HttpCall {
  // A user and a password in it are sent as Basic credentials.
  std::string url;
  // With a body it is a POST, and otherwise a GET.
  std::optional<std::string> body;
  std::vector<std::pair<std::string, std::string>> headers;
  // Counts from when the name has been looked up, which the system's resolver bounds by its own settings.
  Duration limit = 2s;
  // Has the authorities to trust. Needed for an https URL.
  TlsContext tls;
  // The answer's body is not awaited.
  bool status_only = false;
};

struct HttpAnswer {
  unsigned status = 0;
  std::string body;
};

// Replies later on `io`, with `timeout` or `unavailable` if no whole answer came. If the name has several
// addresses, calls to a URL stay with one until it gives no answer.
void call_http(boost::asio::io_context& io, HttpCall call, Reply<HttpAnswer> reply);
// Makes the calls, many at a time, and blocks until all are over.
std::vector<Result<HttpAnswer>> call_http(const std::vector<HttpCall>& calls);

}  // namespace duelcast
