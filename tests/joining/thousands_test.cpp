// What the couriers pay while a tenth of the machines join or leave each minute. DUELCAST_MACHINES sets the
// fleet's size, and `bench/run elastic thousands` compares the figures of two.
#include <fmt/format.h>
#include <gmock/gmock.h>

#include "joining/machines.h"

namespace duelcast::test {
namespace {

constexpr Duration kSpan = 2min;
// The peers of so long count as a machine's links, since it keeps a connection for that time.
constexpr Duration kLook = 2s;

TEST(Thousands, NoCourierHasMoreThanAFewDozenPeers) {
  const char* wanted = std::getenv("DUELCAST_MACHINES");
  const size_t size = wanted != nullptr ? std::stoul(wanted) : 300;
  Machines sim(planned_file(size / 10, 5, size / 50));
  sim.encodes = false;
  sim.seeds = [lasting = sim.seeds()] { return lasting; };
  std::vector<Machines::Machine*> passing;
  const auto join = [&] {
    Machines::Machine& machine = *passing.emplace_back(&sim.add(fmt::format("spot{}", sim.all().size())));
    machine.self.cores = 6;
    sim.start(machine);
  };
  while (sim.all().size() < size) join();
  ASSERT_TRUE(sim.run_until([&] { return sim.is_settled(); }, 2min));

  // One in three of those that go is not told.
  const Duration gap = Duration(1min) * 20 / size;
  for (Duration when{}; when < kSpan; when += gap) {
    sim.after(when, [&] {
      std::swap(passing[sim.random()() % passing.size()], passing.back());
      sim.random()() % 3 == 0 ? sim.crash(*passing.back()) : sim.leave(*passing.back());
      passing.pop_back();
      join();
    });
  }
  size_t editions = 0;
  sim.on_edition = [&](const joining::Edition&, const joining::Edition& after) {
    ++editions;
    for (const Machines::Machine* machine : passing) {
      const joining::Page* page = after.find(machine->self.name);
      EXPECT_TRUE(page == nullptr || page->entry.state != MachineState::silent) << machine->self.name;
    }
  };
  size_t most_peers = 0;
  for (Machines::Machine& machine : sim.all()) machine.traffic = {};
  for (const Time end = sim.now() + kSpan; sim.now() < end;) {
    sim.run_for(kLook);
    for (Machines::Machine& machine : sim.all())
      most_peers = std::max(most_peers, std::exchange(machine.traffic.peers, {}).size());
  }
  double most_packets = 0;
  double all_packets = 0;
  for (const Machines::Machine& machine : sim.all()) {
    const double rate = static_cast<double>(machine.traffic.packets) / to_seconds(kSpan);
    most_packets = std::max(most_packets, rate);
    all_packets += rate;
  }
  EXPECT_TRUE(sim.run_until([&] { return sim.is_settled(); }, 2min));
  EXPECT_THAT(sim.forks, testing::IsEmpty());
  EXPECT_LE(most_peers, 64U);
  fmt::print(
      R"({{"most_peers": {}, "packets_per_s": {{"mean": {:.1f}, "most": {:.0f}}}, "editions": {}, "file_bytes": {}}})"
      "\n",
      most_peers, all_packets / static_cast<double>(size), most_packets, editions,
      sim.newest().text().size());
}

}  // namespace
}  // namespace duelcast::test
