#include "load/spares.h"

#include <pthread.h>
#include <spdlog/spdlog.h>

#include <thread>

#include "base/wire.h"
#include "fleet/machine_list.h"
#include "load/meeting.h"
#include "load/random.h"
#include "load/sizing.h"

namespace duelcast::load {
namespace {

constexpr Duration kSpeedTrial = 2s;

// What all cores get done in the trial, in units that only compare machines.
uint64_t own_speed() {
  std::atomic<uint64_t> rounds = 0;
  const auto end = std::chrono::steady_clock::now() + kSpeedTrial;
  std::vector<std::jthread> threads(usable_cores());
  for (std::jthread& thread : threads) {
    thread = std::jthread([&] {
      // The trial is of what the machine has to spare, and takes nothing from its other work.
      const sched_param none{};
      pthread_setschedparam(pthread_self(), SCHED_IDLE, &none);
      Random random(1);
      for (std::vector<double> numbers(20'000); std::chrono::steady_clock::now() < end; ++rounds) {
        std::ranges::generate(numbers, [&] { return random.unit(); });
        std::ranges::sort(numbers);
      }
    });
  }
  threads.clear();
  return rounds;
}

// One of the `others` that has no line is the slowest of all.
std::vector<std::string> hold_trial(std::map<std::string, ControlLine> lines,
                                    const std::set<std::string>& others, const std::string& own_name,
                                    size_t count, Duration patience) {
  for (auto& [name, line] : lines) line.send("");
  std::vector<std::pair<uint64_t, std::string>> speeds = {{own_speed(), own_name}};
  for (auto& [name, line] : lines)
    speeds.emplace_back(wire::decode<uint64_t>(std::string_view(line.receive(patience))), name);
  for (const std::string& name : others) {
    if (!lines.contains(name)) speeds.emplace_back(0, name);
  }
  std::ranges::sort(speeds);
  const uint64_t median = speeds[speeds.size() / 2].first;
  std::vector<std::string> slowest;
  for (const auto& [speed, name] : std::span(speeds).first(count)) {
    spdlog::info("{} is left out, with {:.2f} of the median speed", name,
                 static_cast<double>(speed) / static_cast<double>(median));
    slowest.push_back(name);
  }
  for (auto& [name, line] : lines) line.send(wire::encode(slowest));
  return slowest;
}

}  // namespace

void leave_out(TestFleet& fleet, const std::vector<std::string>& names) {
  const auto is_out = [&](const std::string& name) { return std::ranges::count(names, name) > 0; };
  std::erase_if(fleet.machines,
                [&](const std::string& text) { return is_out(parse_machine(text, {}).name); });
  const size_t players = fleet.players.size();
  std::erase_if(fleet.players, is_out);
  for (size_t index = fleet.machines.size(); index > 0 && fleet.players.size() < players; --index) {
    const std::string name = fleet.name_of(index - 1);
    if (std::ranges::count(fleet.players, name) == 0) fleet.players.push_back(name);
  }
}

std::vector<std::string> slowest_machines(const TestFleet& fleet, size_t count, size_t index, uint16_t port,
                                          Duration patience) {
  if (count + fleet.players.size() >= fleet.machines.size())
    throw Refusal(Code::malformed, "--spare leaves no machine for the nodes");
  const std::string own_name = fleet.name_of(index);
  const Meeting meeting{
      {boost::asio::ip::make_address(parse_machine(fleet.machines.front(), {}).address), port},
      fleet.secret,
      std::hash<std::string>()(wire::encode(fleet.machines, uint64_t{count})),
      patience};
  boost::asio::io_context io;
  if (index == 0) {
    std::set<std::string> others;
    for (size_t other = 1; other < fleet.machines.size(); ++other) others.insert(fleet.name_of(other));
    return hold_trial(meeting.await(io, others, count), others, own_name, count, patience);
  }
  ControlLine line = meeting.call(io, own_name);
  line.receive(patience);
  line.send(wire::encode(own_speed()));
  return wire::decode<std::vector<std::string>>(std::string_view(line.receive(2 * patience)));
}

}  // namespace duelcast::load
