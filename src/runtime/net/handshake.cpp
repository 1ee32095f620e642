#include "runtime/net/handshake.h"

#include <fmt/format.h>

#include <boost/asio/read.hpp>
#include <boost/asio/ssl/error.hpp>
#include <boost/asio/use_awaitable.hpp>
#include <boost/asio/write.hpp>

#include "base/crypto.h"
#include "base/wire.h"

namespace duelcast::net {
namespace {

constexpr std::string_view kMagic = "DUEL";
constexpr size_t kNonceBytes = 16;
constexpr size_t kProofBytes = 32;
constexpr size_t kHelloBytes = kMagic.size() + sizeof kLinkVersion + 2 * sizeof(NodeId) + kNonceBytes;

asio::awaitable<std::string> receive(AsyncSocket& stream, size_t size) {
  std::string bytes(size, 0);
  co_await asio::async_read(stream, asio::buffer(bytes), asio::use_awaitable);
  co_return bytes;
}

asio::awaitable<void> send(AsyncSocket& stream, std::string bytes) {
  co_await asio::async_write(stream, asio::buffer(bytes), asio::use_awaitable);
}

asio::awaitable<void> prepare(AsyncSocket& stream, TlsSession::Side side) {
  stream.socket.set_option(asio::ip::tcp::no_delay(true));
  // Packets from an address to itself never leave the machine.
  const bool one_machine =
      stream.socket.local_endpoint().address() == stream.socket.remote_endpoint().address();
  if (!stream.context || one_machine) co_return;
  try {
    co_await stream.start_tls(*stream.context, side);
  } catch (const boost::system::system_error& failure) {
    if (failure.code().category() != asio::error::get_ssl_category()) throw;
    throw Refusal(Code::unauthorized, "TLS failed: " + failure.code().message());
  }
}

// The side is part of it, so that one end's proof cannot be played back as the other's.
std::string proof_of(std::string_view side, const std::string& secret, const std::string& transcript) {
  return hmac_sha256(secret, fmt::format("{}{}", side, transcript));
}

void check_proof(std::string_view shown, std::string_view wanted) {
  if (!same_secret(shown, wanted)) throw Refusal(Code::unauthorized, "it has another node secret");
}

}  // namespace

asio::awaitable<std::string> send_hello(AsyncSocket& stream, std::string secret, NodeId self, NodeId peer) {
  co_await prepare(stream, TlsSession::Side::client);
  const std::string hello =
      std::string(kMagic) + wire::encode(kLinkVersion, self, peer) + random_bytes(kNonceBytes);
  co_await send(stream, hello);
  const std::string answer = co_await receive(stream, kNonceBytes + kProofBytes);
  const std::string transcript = hello + answer.substr(0, kNonceBytes);
  check_proof(answer.substr(kNonceBytes), proof_of("listener", secret, transcript));
  co_return proof_of("dialler", secret, transcript);
}

asio::awaitable<bool> send_proof(AsyncSocket& stream, std::string proof) {
  co_await send(stream, std::move(proof));
  const std::string verdict = co_await receive(stream, 1);
  co_return verdict[0] == kWelcome;
}

asio::awaitable<Hello> read_hello(AsyncSocket& stream, NodeId self) {
  co_await prepare(stream, TlsSession::Side::server);
  Hello hello;
  hello.bytes = co_await receive(stream, kHelloBytes);
  wire::Reader reader(hello.bytes);
  if (reader.take(kMagic.size()) != kMagic) {
    throw Refusal(Code::malformed, "it is not a Duelcast node, or it uses TLS and this node does not");
  }
  if (const auto version = reader.get<uint16_t>(); version < kOldestFormat || version > kFormat + 1) {
    throw Refusal(
        Code::unsupported,
        fmt::format("its release has format {}, which cannot run beside this one's {}", version, kFormat));
  }
  reader.get(hello.peer);
  if (reader.get<NodeId>() != self) throw Refusal(Code::not_found, "it expects another node at this address");
  co_return hello;
}

asio::awaitable<void> challenge(AsyncSocket& stream, std::string secret, const Hello& hello) {
  const std::string nonce = random_bytes(kNonceBytes);
  const std::string transcript = hello.bytes + nonce;
  co_await send(stream, nonce + proof_of("listener", secret, transcript));
  const std::string proof = co_await receive(stream, kProofBytes);
  check_proof(proof, proof_of("dialler", secret, transcript));
}

}  // namespace duelcast::net
