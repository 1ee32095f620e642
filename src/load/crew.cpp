#include "load/crew.h"

#include <fmt/ranges.h>
#include <spdlog/spdlog.h>

#include "base/wire.h"
#include "server/admin_client.h"

namespace duelcast::load {
namespace {

using boost::asio::ip::tcp;

// For all machines to start the command, and for any one step.
constexpr Duration kPatience = 300s;

// A machine's name, and a digest of all that the machines must agree on.
using Hello = std::pair<std::string, uint64_t>;

tcp::endpoint meeting_point(const RunOptions& options) {
  return {boost::asio::ip::make_address(options.fleet.nodes.front().address), options.port};
}

Answer answer_of(Site& site, const Order& order) {
  try {
    return site.obey(order);
  } catch (const std::exception& error) {
    return {.error = error.what()};
  }
}

}  // namespace

Crew::Crew(Site& site) : site_(site) {
  std::set<std::string> missing = site.options().machines();
  missing.erase(site.options().machine);
  if (missing.empty()) return;
  tcp::acceptor acceptor(io_, meeting_point(site.options()));
  spdlog::info("waiting for {} other machines", missing.size());
  for (const Time deadline = client::steady_now() + kPatience; !missing.empty(); site.idle()) {
    if (client::steady_now() > deadline) throw std::runtime_error(fmt::format("{} never called", missing));
    if (!readable(acceptor.native_handle())) continue;
    ControlLine line(acceptor.accept(), [&site] { site.idle(); });
    Hello hello;
    try {
      line.prove(site.options().fleet.secrets.node, false);
      hello = wire::decode<Hello>(std::string_view(line.receive(kPatience)));
    } catch (const std::exception& error) {
      spdlog::warn("a caller is passed over: {}", error.what());
      continue;
    }
    if (hello.second != site.digest() || missing.erase(hello.first) == 0) {
      throw Refusal(Code::malformed,
                    hello.first + " called twice, or has another scenario, fleet file or other options");
    }
    lines_.emplace(hello.first, std::move(line));
  }
}

std::vector<Answer> Crew::ask(const Order& order, const std::vector<std::string>& nodes) {
  std::set<std::string> machines;
  for (const std::string& node : nodes) machines.insert(site_.options().fleet.node(node).machine);
  const auto asked = [&](const std::string& machine) { return nodes.empty() || machines.contains(machine); };
  const std::string message = wire::encode(order);
  for (auto& [machine, line] : lines_) {
    if (asked(machine)) line.send(message);
  }
  std::vector<Answer> answers = {answer_of(site_, order)};
  std::string error = answers.front().error;
  for (auto& [machine, line] : lines_) {
    if (!asked(machine)) continue;
    try {
      answers.push_back(wire::decode<Answer>(std::string_view(line.receive(kPatience))));
    } catch (const std::exception& failure) {
      throw std::runtime_error(fmt::format("{} has left the run: {}", machine, failure.what()));
    }
    if (error.empty() && !answers.back().error.empty()) error = machine + ": " + answers.back().error;
  }
  if (!error.empty()) throw std::runtime_error(error);
  return answers;
}

void follow_orders(Site& site) {
  boost::asio::io_context io;
  tcp::socket socket(io);
  repeat_until_done(kPatience, [&]() -> std::string {
    site.idle();
    boost::system::error_code error;
    socket = tcp::socket(io);
    return socket.connect(meeting_point(site.options()), error)
               ? "cannot call the first machine: " + error.message()
               : "";
  });
  ControlLine line(std::move(socket), [&site] { site.idle(); });
  try {
    line.prove(site.options().fleet.secrets.node, true);
    line.send(wire::encode(Hello{site.options().machine, site.digest()}));
    for (Order order; !std::holds_alternative<order::Finish>(order);) {
      order = wire::decode<Order>(std::string_view(line.receive(2 * kPatience)));
      line.send(wire::encode(answer_of(site, order)));
    }
  } catch (const boost::system::system_error&) {
    throw std::runtime_error("the first machine has ended the run, and says why");
  }
}

}  // namespace duelcast::load
