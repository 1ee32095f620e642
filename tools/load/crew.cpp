#include "load/crew.h"

#include <fmt/ranges.h>
#include <spdlog/spdlog.h>

#include "base/wire.h"
#include "load/meeting.h"

namespace duelcast::load {
namespace {

using client::steady_now;

// For the machines' last words in a run that has broken down.
constexpr Duration kAbandonLimit = 15s;
// The first machine may take this long over a step of its own.
constexpr Duration kLongestStep = 60s;
// For the slowest machines, once the others have answered.
constexpr Duration kStragglersWait = 500ms;
constexpr Duration kNameLaggardsEvery = 3s;
constexpr size_t kErrorsShown = 5;

Meeting meeting_of(Site& site) {
  const RunOptions& options = site.options();
  return {{boost::asio::ip::make_address(options.fleet.nodes.front().address), options.port},
          options.fleet.secrets.node,
          site.digest(),
          options.patience(),
          [&site] { site.idle(); }};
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
  for (auto& [name, line] : meeting_of(site_).await(io_, missing))
    members_.emplace(name, Member{std::move(line)});
}

void Crew::Member::send(std::string_view order) {
  line.send(order);
  if (answers_due++ == 0) silent_since = steady_now();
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
  for (auto& [name, member] : members_) member.send(message);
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
    if (member.answers_due > 0 && steady_now() >= member.silent_since + site_.options().patience())
      round.errors.push_back(name + " has left the run: no word came in time");
  }
  if (!round.errors.empty()) throw std::runtime_error(in_short(round.errors));
  return std::move(round.answers);
}

PartsState Crew::look() {
  ask_in_time(order::Look{});
  PartsState all;
  for (const auto& [name, parts] : parts_) all.add(parts);
  return all;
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
  with_each([&](Member& member) { member.send(message); });
  take(site_.obey(order), round);
  const Time deadline = steady_now() + patience;
  for (Time next_word = steady_now() + kNameLaggardsEvery;; site_.idle(2ms)) {
    const Time now = steady_now();
    with_each([&](Member& member) {
      while (member.answers_due > 0) {
        const auto answer = member.line.receive_if_whole();
        if (!answer && now > deadline) throw std::runtime_error("no word came in time");
        if (!answer) return;
        take(member, *answer, round);
      }
    });
    std::vector<std::string> laggards;
    for (const auto& [name, member] : members_) {
      if (member.answers_due > 0 && (machines.empty() || machines.contains(name))) laggards.push_back(name);
    }
    if (laggards.empty()) break;
    if (now < next_word) continue;
    spdlog::info("waiting for {}", in_short(laggards));
    next_word = now + kNameLaggardsEvery;
  }
  return round;
}

// Only the errors and the loads of earlier orders still matter.
void Crew::take(Member& member, std::string_view answer, Round& round) {
  take(wire::decode<Answer>(answer), round);
  member.silent_since = steady_now();
  if (--member.answers_due > 0 && round.answers.back().loads.empty()) round.answers.pop_back();
}

void Crew::take(Answer answer, Round& round) {
  const std::string name = answer.machine.name;
  machines_[name].seconds.merge(answer.machine.seconds);
  answer.machine.seconds.swap(machines_[name].seconds);
  if (answer.parts) parts_[name] = *answer.parts;
  if (!answer.error.empty())
    round.errors.push_back(site_.options().local() ? answer.error : name + ": " + answer.error);
  machines_[name] = std::exchange(answer.machine, {name});
  round.answers.push_back(std::move(answer));
}

void follow_orders(Site& site) {
  boost::asio::io_context io;
  const Duration patience = site.options().patience();
  ControlLine line = meeting_of(site).call(io, site.options().machine);
  try {
    for (Order order; !std::holds_alternative<order::Judge>(order);) {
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
