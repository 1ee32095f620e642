// Random faults under load, then healing. DUELCAST_SEEDS=first-last picks the seeds.
#include <fmt/format.h>

#include <csignal>

#include "log/rig.h"
#include "runtime/log/inspect.h"

namespace duelcast::test {
namespace {

class Storm {
 public:
  Storm(size_t members, uint64_t seed, bool moves_machines, bool restarts_cleanly)
      : moves_machines_(moves_machines),
        restarts_cleanly_(restarts_cleanly),
        rig_({.members = members,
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
    rig_.holders.tell_all(sim_);
    for (const NodeId id : rig_.members) mend(id);
    rig_.heal();
    sim_.run_for(2s);
    proposing_ = false;
    if (moves_machines_ && must_wait()) return;
    ASSERT_TRUE(rig_.converges()) << waits();
    // A handover may drop one proposal, as the contract allows.
    for (LogNumber log = 0; log < rig_.options.logs; ++log) {
      EXPECT_TRUE(rig_.commit("after the healing", log) || rig_.commit("after the handover", log));
    }
    EXPECT_TRUE(rig_.converges());
  }

 private:
  // A seat, and the number of a machine that has held it.
  using Holder = std::pair<NodeId, size_t>;

  size_t pick(size_t choices) { return sim_.rng()() % choices; }

  std::string waits() {
    std::string text;
    for (const NodeId id : rig_.members)
      text += fmt::format("{} waits for: {}\n{}", rig_.name(id), rig_.replica(id).waiting_for(),
                          describe_logs(rig_.disks[id]));
    return text;
  }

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
    if (moves_machines_ && pick(4) == 0) return move_machine(id);
    if (restarts_cleanly_ && pick(3) == 0) return restart_cleanly(id);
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
        backups_[holder(id)] = rig_.disks[id];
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

  // The backup then passes for the disk that was left.
  void restart_cleanly(NodeId id) {
    if (!sim_.running(id) || sim_.paused(id)) return;
    rig_.stop(id);
    backups_[holder(id)] = rig_.disks[id];
    if (pick(4) != 0) rig_.start(id);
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

  Holder holder(NodeId id) { return {id, rig_.holders.present(id)}; }

  // Only a minority of the seats may be old, empty or cloned at once. A disk is good again when its node
  // votes in all logs. A replaced machine that still runs does not count.
  bool may_spoil(NodeId id) {
    forgive_repaired_disks();
    std::set<NodeId> seats = cloned_;
    seats.insert(id);
    for (const Holder& spoilt : spoilt_) seats.insert(spoilt.first);
    return seats.size() <= rig_.members.size() / 2;
  }

  // Any machine that ever held a seat may return, and any member may have missed that.
  void move_machine(NodeId id) {
    std::vector<NodeId> untold;
    std::ranges::copy_if(rig_.members, std::back_inserter(untold),
                         [&](NodeId other) { return other != id && pick(3) == 0; });
    const bool may = may_spoil(id);
    if (const size_t how = pick(12); how > 3 || !may) {
      const size_t machine = pick(rig_.holders.count(id));
      machine == holder(id).second ? rig_.holders.tell_all(sim_) : rig_.bring_back(id, machine, untold);
    } else if (how == 0) {
      cloned_.insert(id);
      rig_.clone(id);
    } else {
      rig_.replace(id, untold);
      spoilt_.insert(holder(id));
    }
  }

  std::set<NodeId> kept_out() {
    std::set<NodeId> members;
    for (const NodeId id : rig_.members) {
      for (const LogStatus& log : rig_.replica(id).status())
        members.insert(log.waits_for.begin(), log.waits_for.end());
    }
    return members;
  }

  // Does what an operator does about a member that is kept out: empties its disk, or tries the seat's other
  // machines. The cell is right to wait if none of them will do, and no further disk may be given up.
  bool must_wait() {
    for (int round = 0; round < 20; ++round) {
      if (rig_.converges(2s)) return false;
      for (const NodeId id : kept_out()) {
        if (may_spoil(id)) {
          spoilt_.insert(holder(id));
          rig_.restart_with(id, {});
        } else if (const size_t machine = pick(rig_.holders.count(id)); machine != holder(id).second) {
          rig_.bring_back(id, machine);
          mend(id);
        }
      }
    }
    return !rig_.converges(2s) && std::ranges::any_of(kept_out(), [this](NodeId id) {
      return rig_.holders.count(id) > 1 && !may_spoil(id);
    });
  }

  void spoil_disk(NodeId id) {
    if (!may_spoil(id)) return;
    stop(id);
    spoilt_.insert(holder(id));
    const size_t how = pick(3);
    if (how == 0) rig_.disks[id].wipe();
    if (how == 1) rig_.disks[id] = backups_[holder(id)];
    if (how == 2) rig_.disks[id].flip_bit(sim_.rng());
    rig_.start(id);
  }

  void forgive_repaired_disks() {
    std::erase_if(spoilt_, [this](const Holder& spoilt) {
      const NodeId id = spoilt.first;
      return spoilt == holder(id) && sim_.running(id) &&
             std::ranges::all_of(rig_.replica(id).status(), &LogStatus::voter);
    });
  }

  void mend(NodeId id) {
    rig_.disks[id].append_error = rig_.disks[id].sync_error = 0;
    sim_.isolate(id, false);
    sim_.running(id) ? sim_.pause(id, false) : rig_.start(id);
  }

  bool moves_machines_;
  bool restarts_cleanly_;
  Rig rig_;
  Sim& sim_ = rig_.sim;
  std::map<Holder, SimDisk> backups_;
  std::set<Holder> spoilt_;
  std::set<NodeId> cloned_;
  bool proposing_ = true;
  uint64_t proposals_ = 0;
};

// For a broken invariant, which ends the process.
std::string replay_hint;
void print_replay_hint(int /*signal*/) {
  std::ignore = ::write(STDERR_FILENO, replay_hint.data(), replay_hint.size());
}

void play_storms(size_t members, uint64_t last, bool moves_machines, bool restarts_cleanly = false) {
  uint64_t first = 1;
  if (const char* range = std::getenv("DUELCAST_SEEDS")) {
    // NOLINTNEXTLINE(bugprone-unchecked-string-to-number-conversion)
    ASSERT_EQ(std::sscanf(range, "%lu-%lu", &first, &last), 2) << "DUELCAST_SEEDS must be first-last";
  }
  const auto earlier_handler = std::signal(SIGABRT, print_replay_hint);
  for (uint64_t seed = first; seed <= last && !testing::Test::HasFailure(); ++seed) {
    replay_hint = fmt::format("replay with DUELCAST_SEEDS={0}-{0}\n", seed);
    SCOPED_TRACE(replay_hint);
    EXPECT_NO_THROW(Storm(members, seed, moves_machines, restarts_cleanly).run());
  }
  std::signal(SIGABRT, earlier_handler);
}

class RandomFaults : public testing::TestWithParam<size_t> {};
class RandomMachines : public testing::TestWithParam<size_t> {};

TEST_P(RandomFaults, LoseNothingCommittedAndEndInProgress) { play_storms(GetParam(), 150, false); }

TEST_P(RandomMachines, SuccessorsClonesAndStaleFilesLoseNothingCommitted) {
  play_storms(GetParam(), 60, true);
}

TEST_P(RandomMachines, SeatsThatAreKeptOverCleanRestartsLoseNothingCommitted) {
  play_storms(GetParam(), 60, true, true);
}

INSTANTIATE_TEST_SUITE_P(Cells, RandomFaults, testing::Values(1, 3, 5), testing::PrintToStringParamName());
INSTANTIATE_TEST_SUITE_P(Cells, RandomMachines, testing::Values(3, 5), testing::PrintToStringParamName());

}  // namespace
}  // namespace duelcast::test
