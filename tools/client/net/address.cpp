#include "client/net/address.h"

#include <fmt/format.h>

#include <boost/asio/io_context.hpp>
#include <boost/json/parse.hpp>

#include "base/http_url.h"

namespace duelcast::client {

namespace asio = boost::asio;

Address Address::resolve(const std::string& url) {
  const auto parts = parse_http_url(url);
  if (!parts) {
    throw Refusal(Code::malformed, fmt::format("\"{}\" is not an address like http://HOST:PORT", url));
  }
  const std::string path(parts->encoded_path());
  Address address{.url = url,
                  .host = parts->host_address(),
                  .authority = std::string(parts->encoded_host_and_port()),
                  .prefix = path.substr(0, path.find_last_not_of('/') + 1),
                  .tls = parts->scheme() == "https"};
  address.port = parts->has_port() ? std::string(parts->port()) : address.tls ? "443" : "80";
  asio::io_context io;
  boost::system::error_code error;
  address.take(asio::ip::tcp::resolver(io).resolve(address.host, address.port, {}, error));
  if (error) address.unresolved = fmt::format("cannot resolve {}: {}", url, error.message());
  return address;
}

void Address::take(const asio::ip::tcp::resolver::results_type& found) {
  std::vector<asio::ip::tcp::endpoint> all(found.begin(), found.end());
  if (all.empty()) return;
  // Nodes listen on IPv4 by default, while "localhost" gives ::1 first.
  std::ranges::stable_partition(all, [](const auto& other) { return other.address().is_v4(); });
  // The order of those that are known says which have failed.
  std::vector<asio::ip::tcp::endpoint> known = spares;
  known.push_back(endpoint);
  if (std::ranges::is_permutation(all, known)) return;
  unresolved.clear();
  endpoint = all.front();
  spares.assign(all.begin() + 1, all.end());
  ++turn;
}

void Address::pass_over(uint32_t failed_turn) {
  if (spares.empty() || failed_turn != turn) return;
  ++turn;
  spares.push_back(std::exchange(endpoint, spares.front()));
  spares.erase(spares.begin());
}

Error http_error(unsigned status, std::string_view body) {
  Error error{Code::unavailable, fmt::format("HTTP status {}", status)};
  boost::system::error_code unreadable;
  const boost::json::value json = boost::json::parse(body, unreadable);
  const boost::json::value* name = json.find_pointer("/error", unreadable);
  const boost::json::value* message = json.find_pointer("/message", unreadable);
  if (!name || !name->is_string() || !message || !message->is_string()) return error;
  error.message = message->get_string();
  for (auto code = Code::malformed; code <= Code::precondition_required;
       code = Code(static_cast<uint8_t>(code) + 1)) {
    if (name->get_string() == name_of(code)) error.code = code;
  }
  return error;
}

}  // namespace duelcast::client
