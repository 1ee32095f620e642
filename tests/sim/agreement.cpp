#include "sim/agreement.h"

#include <gtest/gtest.h>

#include "base/hash.h"

namespace duelcast::test {
namespace {

// A lane's IDs would cost too much to compare, and a finale's are alike if its answers are.
constexpr size_t kLargestState = 1 << 20;

uint64_t digest_of(Machine& machine, Role role) {
  const std::vector<Bytes> pieces = machine.snapshot();
  // A shard's first piece has the reels, which each member drops by its own clock.
  std::string whole;
  for (const Bytes& piece : std::span(pieces).subspan(role == Role::stage ? 1 : 0)) whole += piece.view();
  return hash64(whole);
}

}  // namespace

void expect_members_to_agree(Machines& machines) {
  Sim& sim = machines.sim();
  // The term tells a history from one that a restore has given up.
  using Place = std::tuple<LogId, uint64_t, LogIndex, Format>;
  std::map<Place, std::vector<NodeId>> level;
  for (const Role role : {Role::stage, Role::tally}) {
    for (const NodeId id : machines.with_role(role)) {
      Replica* replica = sim.running(id) ? sim.node(id).part<Replica>() : nullptr;
      if (replica == nullptr) continue;
      const std::vector<LogStatus> logs = replica->status();
      for (LogNumber log = 0; log < static_cast<LogNumber>(logs.size()); ++log) {
        if (replica->current(log) && replica->applied(log) != 0 &&
            replica->machine(log).state_bytes() < kLargestState)
          level[{replica->id(log), logs[log].term, replica->applied(log), sim.node(id).format()}].push_back(
              id);
      }
    }
  }
  for (const auto& [place, members] : level) {
    const auto& log = std::get<LogId>(place);
    const auto digest = [&](NodeId id) {
      return digest_of(sim.node(id).part<Replica>()->machine(log.log), sim.node(id).self().role);
    };
    const uint64_t first = members.size() > 1 ? digest(members[0]) : 0;
    for (const NodeId other : std::span(members).subspan(1)) {
      EXPECT_EQ(digest(other), first)
          << sim.node(other).self().name << " and " << sim.node(members[0]).self().name
          << " have parted in log " << log.log << ", by entry " << std::get<2>(place);
    }
  }
}

}  // namespace duelcast::test
