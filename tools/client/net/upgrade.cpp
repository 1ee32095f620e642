#include "client/net/upgrade.h"

#include <absl/strings/escaping.h>
#include <fmt/format.h>
#include <openssl/sha.h>

#include <boost/beast/http/parser.hpp>
#include <boost/beast/http/string_body.hpp>

#include "base/hash.h"
#include "contracts/protocol/frame.h"

namespace duelcast::client {
namespace {

namespace beast = boost::beast;

template <class Array>
std::string base64(const Array& bytes) {
  return absl::Base64Escape({reinterpret_cast<const char*>(bytes.data()), sizeof bytes});
}

// RFC 6455, section 4.2.2.
std::string accept_for(const std::string& key) {
  const std::string text = key + "258EAFA5-E914-47DA-95CA-C5AB0DC85B11";
  std::array<unsigned char, SHA_DIGEST_LENGTH> digest{};
  SHA1(reinterpret_cast<const unsigned char*>(text.data()), text.size(), digest.data());
  return base64(digest);
}

}  // namespace

struct Upgrade::Answer {
  beast::http::response_parser<beast::http::string_body> parser;
  // The parser takes a header only whole.
  std::string unparsed;
};

Upgrade::Upgrade(uint64_t random)
    : key_(base64(std::array{random, mix64(random, 1)})), answer_(std::make_unique<Answer>()) {
  answer_->parser.eager(true);
}

Upgrade::~Upgrade() = default;

std::string Upgrade::request(const Address& address, std::string_view path, std::string_view token) const {
  return fmt::format(
      "GET {}{} HTTP/1.1\r\nHost: {}\r\nUpgrade: websocket\r\nConnection: Upgrade\r\nSec-WebSocket-Key: "
      "{}\r\n"
      "Sec-WebSocket-Version: 13\r\nAuthorization: Bearer {}\r\n\r\n",
      address.prefix, path, address.authority, key_, token);
}

std::optional<Error> Upgrade::read(std::span<char>& input) {
  auto& [parser, unparsed] = *answer_;
  unparsed.append(input.data(), input.size());
  boost::system::error_code error;
#ifndef __clang_analyzer__  // It misreads Beast's error codes, and reports in Beast, out of reach of a
                            // comment.
  unparsed.erase(0, parser.put(boost::asio::buffer(unparsed), error));
#endif
  if (error && error != beast::http::error::need_more) {
    return Error{Code::unavailable, "the answer is not HTTP: " + error.message()};
  }
  if (!parser.is_done()) return std::nullopt;

  input = input.last(unparsed.size());
  const auto& answer = parser.get();
  if (answer.result() != beast::http::status::switching_protocols)
    return http_error(answer.result_int(), answer.body());
  if (answer[beast::http::field::sec_websocket_accept] == accept_for(key_)) return Error{};
  return Error{Code::unavailable, "the WebSocket handshake has a wrong Sec-WebSocket-Accept"};
}

void append_masked_frame(std::string& out, Opcode opcode, std::string_view payload, uint32_t mask) {
  const size_t start = out.size();
  protocol::append_frame(out, payload);
  out[start] = static_cast<char>(0x80U | static_cast<uint8_t>(opcode));
  out[start + 1] = static_cast<char>(0x80U | static_cast<uint8_t>(out[start + 1]));
  const auto key = std::bit_cast<std::array<char, 4>>(mask);
  out.insert(out.size() - payload.size(), key.data(), key.size());

  char* const body = out.data() + out.size() - payload.size();
  size_t at = 0;
  for (uint32_t word = 0; at + sizeof word <= payload.size(); at += sizeof word) {
    std::memcpy(&word, body + at, sizeof word);
    word ^= mask;
    std::memcpy(body + at, &word, sizeof word);
  }
  for (; at < payload.size(); ++at) body[at] ^= key[at % key.size()];
}

}  // namespace duelcast::client
