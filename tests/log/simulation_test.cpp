// Random faults under load, then healing. DUELCAST_SEEDS=first-last picks the seeds.
#include <fmt/format.h>

#include <csignal>

#include "log/rig.h"

namespace duelcast::test {
namespace {

class Storm {
 public:
  Storm(size_t members, uint64_t seed)
      : rig_({.members = members,
              .logs = static_cast<LogNumber>(1 + seed % 3),
              .seed = seed,
              .snapshot_bytes = 256U << (seed / 3 % 4 * 3)}) {
    const Duration slowest = std::array<Duration, 3>{1ms, 10ms, 60ms}[pick(3)];
    sim_.latency = [this, slowest](NodeId, NodeId) {
      return sim_.between(50us, pick(8) == 0 ? slowest : 1ms);
    };
    sim_.work_time = [this, slowest](NodeId, Workers) {
      return sim_.between(100us, pick(8) == 0 ? 4 * slowest : 2ms);
    };
  }

  void run() {
    propose();
    const Duration longest_calm = std::array<Duration, 3>{60ms, 300ms, 900ms}[pick(3)];
    for (int step = 0; step < 60 && !testing::Test::HasFailure(); ++step) {
      const NodeId leader = rig_.leader();
      disturb(leader != NodeId::none && pick(4) == 0 ? leader : rig_.members[pick(rig_.members.size())]);
      pick(2) == 0 ? sim_.run_for(sim_.between(0s, longest_calm)) : run_to_a_delicate_moment();
    }
    for (const NodeId id : rig_.members) mend(id);
    rig_.heal();
    sim_.run_for(2s);
    proposing_ = false;
    ASSERT_TRUE(rig_.converges()) << rig_.replica(rig_.members[0]).waiting_for();
    // A handover may drop one proposal, as the contract allows.
    for (LogNumber log = 0; log < rig_.options.logs; ++log) {
      EXPECT_TRUE(rig_.commit("after the healing", log) || rig_.commit("after the handover", log));
    }
    EXPECT_TRUE(rig_.converges());
  }

 private:
  size_t pick(size_t choices) { return sim_.rng()() % choices; }

  // Just after a commit, or after some member's term, leader or right to vote has changed.
  void run_to_a_delicate_moment() {
    const auto state = [this, commits = pick(2) == 0] {
      if (commits) return rig_.histories[0].commands.size();
      uint64_t sum = 0;
      for (const NodeId id : rig_.members) {
        if (!sim_.running(id)) continue;
        const LogStatus status = rig_.replica(id).status()[0];
        sum += 2 * status.term + static_cast<uint32_t>(status.leader) + (status.voter ? 1 : 0);
      }
      return sum;
    };
    for (size_t changes = 1 + pick(8); changes > 0; --changes) {
      if (!sim_.run_until([&, before = state()] { return state() != before; }, 500ms)) return;
    }
  }

  // Every member that believes it leads gets proposals, stale leaders too.
  void propose() {
    if (!proposing_) return;
    for (const NodeId id : rig_.members) {
      if (!sim_.running(id) || sim_.paused(id)) continue;
      const LogNumber log = pick(rig_.options.logs);
      if (rig_.replica(id).leads(log))
        rig_.propose(id, std::to_string(++proposals_) + std::string(pick(100), '.'), log);
    }
    sim_.after(sim_.between(0s, 30ms), [this] { propose(); });
  }

  void disturb(NodeId id) {
    const NodeId other = rig_.members[pick(rig_.members.size())];
    switch (pick(16)) {
      case 0:
        return stop(id);
      case 1:
        stop(id);
        return rig_.start(id);
      case 2:
      case 3:
        return spoil_disk(id);
      case 4:
        backups_[id] = rig_.disks[id];
        return;
      case 5:
        return split();
      case 6:
        return id == other ? sim_.isolate(id, true) : sim_.block(id, other, true);
      case 7:
        if (id != other) sim_.break_session(id, other);
        return;
      case 8:
        if (sim_.running(id)) sim_.pause(id, true);
        return;
      case 9:
        (pick(2) == 0 ? rig_.disks[id].append_error : rig_.disks[id].sync_error) = EIO;
        return;
      case 10:
        return pick(3) == 0 ? restart_all() : drain(id);
      case 11:
        return rig_.heal();
      case 12:
        return mend(id);
      default:
        for (const NodeId member : rig_.members) mend(member);
        if (pick(2) == 0) rig_.heal();
    }
  }

  void stop(NodeId id) {
    if (!sim_.running(id)) return;
    forgive_repaired_disks();
    pick(2) == 0 ? sim_.crash(id) : rig_.lose_power(id);
  }

  void restart_all() {
    for (const NodeId id : rig_.members) stop(id);
    for (const NodeId id : rig_.members) rig_.start(id);
  }

  void drain(NodeId id) {
    if (sim_.running(id) && pick(2) == 0) sim_.after(0s, id, [this, id] { rig_.replica(id).on_drain(); });
  }

  void split() {
    std::vector<std::vector<NodeId>> sides(2);
    for (const NodeId id : rig_.members) sides[pick(2)].push_back(id);
    rig_.partition(sides);
  }

  // Only a minority may be old or empty at once. A disk is good again when its node votes in all logs.
  void spoil_disk(NodeId id) {
    forgive_repaired_disks();
    if (!spoilt_.contains(id) && spoilt_.size() >= rig_.members.size() / 2) return;
    stop(id);
    spoilt_.insert(id);
    const size_t how = pick(3);
    if (how == 0) rig_.disks[id].wipe();
    if (how == 1) rig_.disks[id] = backups_[id];
    if (how == 2) rig_.disks[id].flip_bit(sim_.rng());
    rig_.start(id);
  }

  void forgive_repaired_disks() {
    std::erase_if(spoilt_, [this](NodeId id) {
      return sim_.running(id) && std::ranges::all_of(rig_.replica(id).status(), &LogStatus::voter);
    });
  }

  void mend(NodeId id) {
    rig_.disks[id].append_error = rig_.disks[id].sync_error = 0;
    sim_.isolate(id, false);
    sim_.running(id) ? sim_.pause(id, false) : rig_.start(id);
  }

  Rig rig_;
  Sim& sim_ = rig_.sim;
  SimDisks backups_;
  std::set<NodeId> spoilt_;
  bool proposing_ = true;
  uint64_t proposals_ = 0;
};

// For a broken invariant, which ends the process.
std::string replay_hint;
void print_replay_hint(int /*signal*/) {
  std::ignore = ::write(STDERR_FILENO, replay_hint.data(), replay_hint.size());
}

class RandomFaults : public testing::TestWithParam<size_t> {};

TEST_P(RandomFaults, LoseNothingCommittedAndEndInProgress) {
  uint64_t first = 1;
  uint64_t last = 150;
  if (const char* range = std::getenv("DUELCAST_SEEDS")) {
    // NOLINTNEXTLINE(bugprone-unchecked-string-to-number-conversion)
    ASSERT_EQ(std::sscanf(range, "%lu-%lu", &first, &last), 2) << "DUELCAST_SEEDS must be first-last";
  }
  const auto earlier_handler = std::signal(SIGABRT, print_replay_hint);
  for (uint64_t seed = first; seed <= last && !HasFailure(); ++seed) {
    replay_hint = fmt::format("replay with DUELCAST_SEEDS={0}-{0}\n", seed);
    SCOPED_TRACE(replay_hint);
    EXPECT_NO_THROW(Storm(GetParam(), seed).run());
  }
  std::signal(SIGABRT, earlier_handler);
}

INSTANTIATE_TEST_SUITE_P(Cells, RandomFaults, testing::Values(1, 3, 5), testing::PrintToStringParamName());

}  // namespace
}  // namespace duelcast::test
