// What the log puts on a link: never more than it carries soon, and nothing twice.
#include "log/rig.h"
#include "runtime/log/context.h"

namespace duelcast::test {
namespace {

constexpr size_t kMiB = 1U << 20U;
// 20 Mbit/s.
constexpr double kNarrow = 2.5e6;

class Flow : public testing::Test {
 protected:
  Flow() {
    rig_.sim.tap = [this](NodeId /*from*/, NodeId to, const Bytes& message) { sent_[to] += message.size(); };
    rig_.sim.run_for(3s);
  }

  void narrow(double bytes_per_s = kNarrow) { rig_.sim.network().budget.bytes_per_s = bytes_per_s; }

  // Each leader keeps a backlog of a megabyte, as a lane in a finale does.
  void flood(Duration span) {
    for (const Time end = rig_.sim.now() + span; rig_.sim.now() < end; rig_.sim.run_for(5ms)) {
      for (LogNumber log = 0; log < rig_.options.logs; ++log) {
        const NodeId leader = rig_.leader(log);
        if (leader != NodeId::none && rig_.replica(leader).backlog(log) < kMiB)
          rig_.propose(leader, std::string(kEntryBytes, 'x'), log);
      }
    }
  }

  double total(const std::string& metric) {
    double sum = 0;
    for (const NodeId id : rig_.members) sum += rig_.metric(id, metric);
    return sum;
  }
  size_t committed(LogNumber log) const { return rig_.histories[log].commands.size() * kEntryBytes; }
  size_t committed() const {
    size_t bytes = 0;
    for (LogNumber log = 0; log < rig_.options.logs; ++log) bytes += committed(log);
    return bytes;
  }

  void fall_behind(NodeId late, size_t snapshot_bytes) {
    for (const NodeId id : rig_.members) rig_.recorder(id).ballast = Bytes(std::string(snapshot_bytes, 'b'));
    rig_.sim.crash(late);
    rig_.sim.run_for(100ms);
    for (int i = 0; i < 50; ++i) ASSERT_TRUE(rig_.commit(std::string(100'000, 'x')));
  }

  static constexpr size_t kEntryBytes = 8000;
  Rig rig_{{.members = 5, .logs = 5}};
  std::map<NodeId, size_t> sent_;
};

TEST_F(Flow, FullLinksDeposeNobodyAndEveryLogGetsItsShare) {
  narrow();
  const double elections = total("log_elections_total");
  const double resets = total("link_resets_total");
  flood(10s);
  EXPECT_EQ(total("log_elections_total"), elections);
  EXPECT_EQ(total("link_resets_total"), resets);
  // Each entry crosses four links, and takes room at both ends of each.
  const double most = 10 * kNarrow * 5 / 8;
  EXPECT_GT(committed(), 0.8 * most);
  for (LogNumber log = 0; log < rig_.options.logs; ++log) EXPECT_GT(committed(log), 0.5 * most / 5);
}

TEST_F(Flow, AfterALagOrABlackoutOnFullLinksItIsSoonAsFastAsBefore) {
  narrow();
  flood(2s);
  for (const bool dark : {false, true}) {
    rig_.sim.network().blackout = dark;
    rig_.sim.network().lag = dark ? 0ms : 600ms;
    flood(1s);
    rig_.sim.network().blackout = false;
    rig_.sim.network().lag = 0ms;
    flood(4s);
    const size_t before = committed();
    flood(4s);
    EXPECT_GT(committed() - before, 0.8 * 4 * kNarrow * 5 / 8) << dark;
  }
}

TEST_F(Flow, ALongPathIsFilled) {
  rig_.sim.latency = [](NodeId, NodeId) { return 50ms; };
  flood(3s);
  const size_t before = committed();
  flood(2s);
  EXPECT_GT(committed() - before, 0.95 * 5 * kEntryBytes * (2s / 5ms));
}

TEST_F(Flow, ASilentFollowerIsSentOneSmallWindow) {
  const NodeId silent = rig_.by_role().back();
  rig_.sim.pause(silent, true);
  sent_.clear();
  flood(300ms);
  EXPECT_LT(sent_[silent], 4 * (4 * raft::Flow::kLeastBytes + 2 * kEntryBytes));
}

TEST_F(Flow, ANewLeaderSendsEachFollowerJustWhatItLacks) {
  const auto [a, b, c, d, e] = rig_.leader_first<5>();
  rig_.sim.isolate(e, true);
  rig_.sim.run_for(2s);
  for (int i = 0; i < 200; ++i) ASSERT_TRUE(rig_.commit(std::string(kEntryBytes, 'x')));
  rig_.sim.run_for(100ms);
  sent_.clear();
  rig_.sim.crash(a);
  rig_.sim.isolate(e, false);
  ASSERT_TRUE(rig_.converges());
  for (const NodeId id : {b, c, d}) EXPECT_LT(sent_[id], kEntryBytes);
  EXPECT_LT(sent_[e], 202 * kEntryBytes);
}

TEST_F(Flow, ASnapshotOnANarrowLinkDeposesNobodyAndOutlastsResets) {
  const NodeId late = rig_.by_role().back();
  fall_behind(late, 8 * kMiB);
  const NodeId leader = rig_.leader();
  const uint64_t term = rig_.replica(leader).status()[0].term;
  narrow();
  sent_.clear();
  rig_.start(late);
  for (int i = 0; i < 3; ++i) {
    rig_.sim.run_for(700ms);
    EXPECT_TRUE(rig_.commit("meanwhile", 0, 300ms));
    rig_.sim.break_session(leader, late);
  }
  ASSERT_TRUE(rig_.converges());
  EXPECT_EQ(rig_.replica(leader).status()[0].term, term);
  EXPECT_EQ(rig_.metric(leader, "log_snapshots_sent_total"), 1);
  EXPECT_LT(sent_[late], 9 * kMiB);
}

TEST_F(Flow, ANewLeaderSendsNoSnapshotToAMemberThatIsSavingOne) {
  const NodeId late = rig_.by_role().back();
  fall_behind(late, kMiB);
  rig_.sim.work_time = [&](NodeId id, Workers kind) {
    return id == late && kind == Workers::bulk ? 1s : 1ms;
  };
  sent_.clear();
  rig_.start(late);
  ASSERT_TRUE(rig_.sim.run_until([&] { return sent_[late] > kMiB; }));
  rig_.sim.run_for(100ms);
  rig_.sim.crash(rig_.leader());
  ASSERT_TRUE(rig_.converges());
  EXPECT_LT(sent_[late], 1.1 * kMiB);
}

TEST_F(Flow, AMemberThatKeepsRestartingIsSentFewSnapshots) {
  const NodeId late = rig_.by_role().back();
  fall_behind(late, 8 * kMiB);
  narrow();
  for (int i = 0; i < 100; ++i) {
    rig_.restart(late);
    rig_.sim.run_for(150ms);
  }
  EXPECT_LE(total("log_snapshots_sent_total"), 50);
  EXPECT_TRUE(rig_.converges());
}

}  // namespace
}  // namespace duelcast::test
