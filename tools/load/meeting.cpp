#include "load/meeting.h"

#include <fmt/ranges.h>
#include <spdlog/spdlog.h>

#include "base/wire.h"
#include "client/net/network.h"
#include "fleet/admin_client.h"

namespace duelcast::load {
namespace {

using boost::asio::ip::tcp;

constexpr Duration kHelloLimit = 5s;
constexpr Duration kLastCallers = 10s;

// A machine's name and its digest.
using Hello = std::pair<std::string, uint64_t>;

}  // namespace

std::map<std::string, ControlLine> Meeting::await(boost::asio::io_context& io, std::set<std::string> missing,
                                                  size_t dispensable) const {
  std::map<std::string, ControlLine> lines;
  tcp::acceptor acceptor(io, point);
  spdlog::info("waiting for {} other machines", missing.size());
  for (Time deadline = client::steady_now() + patience; !missing.empty(); idle()) {
    if (missing.size() <= dispensable) {
      deadline = std::min(deadline, client::steady_now() + kLastCallers);
      if (client::steady_now() > deadline) break;
    }
    if (client::steady_now() > deadline && missing.size() > dispensable)
      throw std::runtime_error(fmt::format("{} never called", fmt::join(missing, ", ")));
    if (!readable(acceptor.native_handle())) continue;
    ControlLine line(acceptor.accept(), idle);
    Hello hello;
    try {
      line.prove(secret, false);
      hello = wire::decode<Hello>(std::string_view(line.receive(kHelloLimit)));
    } catch (const Interrupted&) {
      throw;
    } catch (const std::exception& error) {
      spdlog::warn("a caller is passed over: {}", error.what());
      continue;
    }
    if (hello.second != digest || missing.erase(hello.first) == 0) {
      throw Refusal(
          Code::malformed,
          hello.first +
              " called twice, or has another scenario, fleet file, number of cores or other options");
    }
    lines.emplace(hello.first, std::move(line));
  }
  return lines;
}

ControlLine Meeting::call(boost::asio::io_context& io, const std::string& own_name) const {
  std::optional<ControlLine> line;
  repeat_until_done(patience, [&]() -> std::string {
    idle();
    try {
      tcp::socket socket(io);
      socket.connect(point);
      // The first machine hangs up on a caller that is slow to answer, as one may be that has only just
      // started.
      line.emplace(std::move(socket), idle).prove(secret, true);
      line->send(wire::encode(Hello{own_name, digest}));
      return "";
    } catch (const boost::system::system_error& error) {
      return "cannot call the first machine: " + error.code().message();
    }
  });
  return std::move(*line);
}

}  // namespace duelcast::load
