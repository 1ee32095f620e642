#include "load/crew.h"

#include <fmt/ranges.h>
#include <spdlog/spdlog.h>

#include "base/wire.h"
#include "fleet/admin_client.h"

namespace duelcast::load {
namespace {

using boost::asio::ip::tcp;
using client::steady_now;

constexpr Duration kHelloLimit = 5s;
// For the machines' last words in a run that has broken down.
constexpr Duration kAbandonLimit = 15s;
// The first machine may take this long over a step of its own.
constexpr Duration kLongestStep = 60s;
// For the slowest machines, once the others have answered.
constexpr Duration kStragglersWait = 500ms;
constexpr size_t kErrorsShown = 5;

// A machine's name, and a digest of all that the machines must agree on.
using Hello = std::pair<std::string, uint64_t>;

tcp::endpoint meeting_point(const RunOptions& options) {
  return {boost::asio::ip::make_address(options.fleet.nodes.front().address), options.port};
}

std::string in_short(const std::vector<std::string>& errors) {
  const auto shown = std::span(errors).first(std::min(errors.size(), kErrorsShown));
  return fmt::format(
      "{}{}", fmt::join(shown, "; "),
      shown.size() < errors.size() ? fmt::format("; and {} more", errors.size() - shown.size()) : "");
}

}  // namespace

void Crew::assemble() {
  const RunOptions& options = site_.options();
  std::set<std::string> missing = options.machines();
  missing.erase(options.machine);
  if (missing.empty()) return;
  tcp::acceptor acceptor(io_, meeting_point(options));
  spdlog::info("waiting for {} other machines", missing.size());
  for (const Time deadline = steady_now() + options.patience(); !missing.empty(); site_.idle()) {
    if (steady_now() > deadline)
      throw std::runtime_error(fmt::format("{} never called", fmt::join(missing, ", ")));
    if (!readable(acceptor.native_handle())) continue;
    ControlLine line(acceptor.accept(), [this] { site_.idle(); });
    Hello hello;
    try {
      line.prove(options.fleet.secrets.node, false);
      hello = wire::decode<Hello>(std::string_view(line.receive(kHelloLimit)));
    } catch (const Interrupted&) {
      throw;
    } catch (const std::exception& error) {
      spdlog::warn("a caller is passed over: {}", error.what());
      continue;
    }
    if (hello.second != site_.digest() || missing.erase(hello.first) == 0) {
      throw Refusal(Code::malformed,
                    hello.first + " called twice, or has another scenario, fleet file or other options");
    }
    members_.emplace(hello.first, Member{std::move(line)});
  }
}

std::vector<Answer> Crew::ask(const Order& order, const std::vector<std::string>& nodes) {
  std::set<std::string> machines;
  for (const std::string& node : nodes) machines.insert(site_.options().fleet.node(node).machine);
  Round round = go_round(order, machines, site_.options().patience());
  if (!round.errors.empty()) throw std::runtime_error(in_short(round.errors));
  return std::move(round.answers);
}

std::vector<Answer> Crew::ask_in_time(const Order& order) {
  const auto spared = std::ssize(members_) / 10;
  if (spared == 0) return ask(order);
  const std::string message = wire::encode(order);
  for (auto& [name, member] : members_) {
    member.line.send(message);
    ++member.answers_due;
  }
  Round round;
  take(site_.obey(order), round);
  const auto owing = [this](int least) {
    return std::ranges::count_if(members_,
                                 [least](const auto& entry) { return entry.second.answers_due >= least; });
  };
  // One that was behind already is not waited for again.
  for (Time deadline = steady_now() + site_.options().patience(); steady_now() < deadline; site_.idle(2ms)) {
    for (auto& [name, member] : members_) {
      while (const auto answer = member.line.receive_if_whole()) take(member, *answer, round);
    }
    if (owing(1) <= spared)
      deadline = std::min(deadline, steady_now() + (owing(1) > owing(2) ? kStragglersWait : 0s));
  }
  for (const auto& [name, member] : members_) {
    if (member.answers_due == 1) spdlog::warn("{} is slow to answer, and the run goes on", name);
  }
  if (owing(1) > spared) round.errors.push_back(fmt::format("{} machines have left the run", owing(1)));
  if (!round.errors.empty()) throw std::runtime_error(in_short(round.errors));
  return std::move(round.answers);
}

std::vector<std::string> Crew::abandon() {
  Round round = go_round(order::Abandon{}, {}, std::min(kAbandonLimit, site_.options().patience()));
  for (Answer& answer : round.answers) std::ranges::move(answer.failures, std::back_inserter(round.errors));
  return round.errors;
}

// The machines share one deadline, so that many silent ones take no longer than one.
Crew::Round Crew::go_round(const Order& order, const std::set<std::string>& machines, Duration patience) {
  Round round;
  const auto with_each = [&](const std::function<void(Member&)>& step) {
    std::erase_if(members_, [&](auto& entry) {
      try {
        if (machines.empty() || machines.contains(entry.first)) step(members_.at(entry.first));
        return false;
      } catch (const Interrupted&) {
        throw;
      } catch (const std::exception& failure) {
        round.errors.push_back(fmt::format("{} has left the run: {}", entry.first, failure.what()));
        return true;
      }
    });
  };
  const std::string message = wire::encode(order);
  with_each([&](Member& member) {
    member.line.send(message);
    ++member.answers_due;
  });
  take(site_.obey(order), round);
  const Time deadline = steady_now() + patience;
  with_each([&](Member& member) {
    while (member.answers_due > 0) take(member, member.line.receive(deadline - steady_now()), round);
  });
  return round;
}

// Only the errors of earlier orders still matter.
void Crew::take(Member& member, std::string_view answer, Round& round) {
  take(wire::decode<Answer>(answer), round);
  if (--member.answers_due > 0) round.answers.pop_back();
}

void Crew::take(Answer answer, Round& round) {
  const std::string name = answer.machine.name;
  machines_[name].seconds.merge(answer.machine.seconds);
  answer.machine.seconds.swap(machines_[name].seconds);
  if (!answer.error.empty())
    round.errors.push_back(site_.options().local() ? answer.error : name + ": " + answer.error);
  machines_[name] = std::exchange(answer.machine, {name});
  round.answers.push_back(std::move(answer));
}

void follow_orders(Site& site) {
  boost::asio::io_context io;
  std::optional<ControlLine> called;
  const Duration patience = site.options().patience();
  repeat_until_done(patience, [&]() -> std::string {
    site.idle();
    try {
      tcp::socket socket(io);
      socket.connect(meeting_point(site.options()));
      // The first machine hangs up on a caller that is slow to answer, as one may be that has only just
      // started.
      called.emplace(std::move(socket), [&site] { site.idle(); })
          .prove(site.options().fleet.secrets.node, true);
      return "";
    } catch (const boost::system::system_error& error) {
      return "cannot call the first machine: " + error.code().message();
    }
  });
  ControlLine& line = *called;
  try {
    line.send(wire::encode(Hello{site.options().machine, site.digest()}));
    for (Order order; !std::holds_alternative<order::Finish>(order);) {
      order = wire::decode<Order>(std::string_view(line.receive(2 * patience + kLongestStep)));
      line.send(wire::encode(site.obey(order)));
      if (std::holds_alternative<order::Abandon>(order))
        throw std::runtime_error("the run has broken down, and the first machine says why");
    }
  } catch (const boost::system::system_error&) {
    throw std::runtime_error("the first machine has ended the run, and says why");
  }
}

}  // namespace duelcast::load
