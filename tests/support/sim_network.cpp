#include "support/sim_network.h"

#include <fmt/format.h>

#include "contracts/placement/homes.h"
#include "support/sim.h"

namespace duelcast::test {
namespace {

constexpr Duration kPolicerBurst = 100ms;
constexpr Duration kKernelQueue = 500ms;
// Ethernet, IP and TCP with timestamps.
constexpr size_t kPacketHeader = 66;

}  // namespace

PacketCounts PacketCounts::operator-(const PacketCounts& earlier) const {
  PacketCounts since{.dropped = dropped - earlier.dropped};
  std::ranges::transform(by_traffic, earlier.by_traffic, since.by_traffic.begin(), std::minus());
  return since;
}

std::string describe(const PacketCounts& counts) {
  std::string text = fmt::format("{} packets (", counts.total());
  for (size_t i = 0; i < kTrafficNames.size(); ++i)
    text += fmt::format("{} {}, ", counts.by_traffic[i], kTrafficNames[i]);
  return text + fmt::format("{} dropped)", counts.dropped);
}

std::optional<Duration> SimNetwork::carry(Machine* from, Machine* to, Traffic traffic, size_t packets,
                                          size_t payload) {
  if (from == to) return 0us;
  const size_t bytes = payload + packets * kPacketHeader;
  std::optional<Duration> delay;
  if (!blackout) delay = from == nullptr || to == nullptr ? client_lag : lag;
  if (delay && from != nullptr && to != nullptr && from->region != to->region) {
    *delay += crossing(from->region, to->region);
    const double loss = std::min(1.0, lost_between_regions * static_cast<double>(packets));
    if (parted(from->region, to->region) || (loss > 0 && std::bernoulli_distribution(loss)(sim_.rng())))
      delay.reset();
  }
  if (from != nullptr && to != nullptr && from->loss != to->loss &&
      std::bernoulli_distribution(std::max(from->loss, to->loss))(sim_.rng()))
    delay.reset();
  for (Machine* machine : {from, to}) {
    if (machine == nullptr || !delay) continue;
    const auto wait = pass_link(*machine, packets, bytes);
    delay = wait ? std::optional(*delay + *wait) : std::nullopt;
    if (!delay || from == nullptr || to == nullptr || machine->kernel.cores == nullptr) continue;
    const auto work = pass_kernel(machine->kernel, packets);
    delay = work ? std::optional(*delay + *work) : std::nullopt;
  }
  for (Machine* machine : {from, to}) {
    if (machine == nullptr) continue;
    // TCP sends no more of a long message once its first packet is lost.
    machine->packets.by_traffic[static_cast<size_t>(traffic)] += delay ? packets : 1;
    machine->bytes += delay ? bytes : kPacketHeader;
    if (!delay) ++machine->packets.dropped;
  }
  return delay;
}

std::optional<Duration> SimNetwork::pass_link(Machine& machine, size_t packets, size_t bytes) {
  if (machine.dark) return std::nullopt;
  const LinkBudget limit = machine.budget.value_or(budget);
  if (!limit.limited()) return 0us;
  const bool policed = limit.queue == 0us;
  const Duration behind = std::max(machine.free_at - sim_.now(), 0us);
  if (behind > (policed ? kPolicerBurst : limit.queue)) return std::nullopt;
  const auto time_for = [](size_t amount, double per_s) {
    return per_s > 0 ? static_cast<double>(amount) / per_s : 0;
  };
  machine.free_at =
      sim_.now() + behind +
      from_seconds(std::max(time_for(packets, limit.packets_per_s), time_for(bytes, limit.bytes_per_s)));
  return policed ? 0us : behind;
}

std::optional<Duration> SimNetwork::pass_kernel(const SimCores::User& kernel, size_t packets) {
  const Duration behind = std::max(kernel.thread->busy_until - sim_.now(), 0us);
  if (behind > kKernelQueue) return std::nullopt;
  return behind + kernel.cores->run(sim_.now(), *kernel.thread, kernel.cost * static_cast<int64_t>(packets));
}

SimNetwork::Machine* SimNetwork::machine_of(NodeId node) {
  Machine*& machine = machine_of_[node];
  if (machine != nullptr) return machine;
  const Member* member = sim_.fleet().find(node);
  const std::string name = member == nullptr ? "" : member->machine.empty() ? member->name : member->machine;
  const auto known = std::ranges::find(machines_, name, &Machine::name);
  if (known != machines_.end()) return machine = &*known;
  const size_t region = member == nullptr ? 0 : sim_.fleet().homes().region_of(node);
  return machine = &machines_.emplace_back(Machine{.name = name, .region = region});
}

PacketCounts SimNetwork::packets() const {
  PacketCounts sum;
  for (const Machine& machine : machines_) {
    std::ranges::transform(sum.by_traffic, machine.packets.by_traffic, sum.by_traffic.begin(), std::plus());
    sum.dropped += machine.packets.dropped;
  }
  return sum;
}

}  // namespace duelcast::test
