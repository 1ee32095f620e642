// A member that starts from a snapshot or an outline comes to the state of one that has applied every entry.
#include <list>
#include <random>

#include "base/wire.h"
#include "stage/rig.h"
#include "stage/state/shard_state.h"

namespace duelcast::test {
namespace {

using namespace stage;

constexpr uint32_t kWindow = 12;
constexpr HostNumber kHosts = 3;
const BattleId kBattle{.nonce = 1};

class ShardCopy : public Observer {
 public:
  void apply(const Bytes& entry) {
    verdicts.clear();
    state.apply(entry, Time(), std::array<Observer*, 1>{this});
  }
  Bytes snapshot(Format format = kFormat) const { return state.snapshot(format).at(0); }
  const Staged& battle() const { return *state.find(kBattle); }

  ShardState state;
  // Of the last entry.
  std::vector<Code> verdicts;

 private:
  void on_feed(const Feed& /*feed*/, uint64_t /*sequence*/, Code code) override { verdicts.push_back(code); }
};

// What a leader could log for one battle whose hosts send streams and lone chunks, rest, dial again and are
// moderated, and whose chunks get lost.
class RandomLog {
 public:
  RandomLog(uint64_t seed, Format format) : random_(seed) {
    BattleSpec spec = small_spec();
    spec.hosts = {{.id = "host0"}, {.id = "host1"}, {.id = "host2"}};
    spec.voting_ms = 3'600'000;
    spec.media.codec = seed % 2 == 0 ? CodecKind::h264 : CodecKind::synthetic;
    leader.apply(entry(
        format,
        step::RunCommand{
            .battle = kBattle, .command = command::Create{spec}, .lanes = {LogId{}}, .window = kWindow}));
  }

  // The leader has applied it.
  Bytes next(Format format, bool calm = false) {
    const Bytes made = entry(format, calm ? calm_step() : any_step(format));
    leader.apply(made);
    return made;
  }

  ShardCopy leader;

 private:
  struct Sender {
    uint64_t ticket = 1;
    uint64_t sequence = 0;
    Index rests_until = 0;
  };

  bool one_in(uint64_t count) { return random_() % count == 0; }
  Bytes entry(Format format, const Step& step) {
    return Bytes(wire::encode_in(format, format, ++now_ms_, step));
  }
  Step cut() {
    return step::MakeCut{leader.battle().serial(), false, static_cast<uint8_t>(one_in(8) ? 7 : 0)};
  }

  Step chunk(HostNumber host, ChunkLink link) {
    Sender& sender = senders_[host];
    const Feed feed{.id = sender.ticket, .ticket = sender.ticket, .since = sender.ticket};
    return step::TakeChunk{.source = {kBattle, host, feed},
                           .sequence = ++sender.sequence,
                           .digest = {random_()},
                           .link = link,
                           .after = leader.battle().battle.hosts[host].liftings};
  }

  // The hosts never start their streams anew by themselves.
  Step calm_step() {
    const auto turn = static_cast<HostNumber>(turns_++ % (kHosts + 1));
    return turn == kHosts ? cut() : chunk(turn, {.follows = true, .has_key = one_in(4)});
  }

  Step any_step(Format format) {
    const auto host = static_cast<HostNumber>(random_() % kHosts);
    const Staged& staged = leader.battle();
    Sender& sender = senders_[host];
    if (one_in(40)) sender.rests_until = *staged.battle.newest + random_() % (2 * kWindow);
    if (one_in(4) || sender.rests_until > *staged.battle.newest) return cut();
    if (one_in(100)) sender = {.ticket = sender.ticket + 1};
    if (one_in(100)) ++sender.sequence;
    if (one_in(40)) return moderation(host);
    const auto seat = staged.battle.hosts[host].seat;
    if (seat && format >= step::BenchSeat::kSince && one_in(300))
      return step::BenchSeat{staged.serial(), *seat, *staged.battle.newest};
    if (const ChunkNumber shown = seat ? staged.timeline.seats[*seat].shown : 0; shown != 0 && one_in(20)) {
      std::vector<ChunkNumber> path = staged.timeline.earlier(shown);
      path.push_back(shown);
      const Loss loss = staged.timeline.loss_of(*seat, path[random_() % path.size()]);
      return step::LoseChunk{staged.serial(), loss.chunk, {}, loss.seat, loss.sound};
    }
    return chunk(host, one_in(20) ? ChunkLink() : ChunkLink{!one_in(6), one_in(3)});
  }

  Step moderation(HostNumber number) {
    const Host& host = leader.battle().battle.hosts[number];
    command::Command command = command::MuteHost{host.spec.id, !host.muted};
    if (host.blanked || one_in(3)) command = command::BlankHost{host.spec.id, !host.blanked};
    if (one_in(6)) command = command::UnseatHost{host.spec.id};
    if (!host.seat) command = command::SeatHost{host.spec};
    if (!host.seat) senders_[number] = {.ticket = now_ms_ + 2};
    return step::RunCommand{.battle = kBattle, .command = command};
  }

  std::mt19937_64 random_;
  WallMs now_ms_ = 1000;
  size_t turns_ = 0;
  std::array<Sender, kHosts> senders_;
};

class MembersAgree : public testing::TestWithParam<uint64_t> {};
INSTANTIATE_TEST_SUITE_P(, MembersAgree, testing::Range<uint64_t>(1, 17));

TEST_P(MembersAgree, FromASnapshotOrAnOutlineAfterAnyEntry) {
  struct Restarted {
    size_t after = 0;
    std::function<bool()> ripe;
    ShardCopy member{};
  };
  RandomLog log(GetParam(), kFormat);
  std::list<Restarted> others;
  size_t compared = 0;
  for (size_t count = 0; count < 600; ++count) {
    for (const Outline& outline : {log.leader.state.outline(), Outline{log.leader.state.snapshot()}})
      others.emplace_back(count, outline.ripe).member.state.restore(outline.pieces, Time());
    const Bytes entry = log.next(kFormat);
    const Bytes whole = log.leader.snapshot();
    for (auto other = others.begin(); other != others.end();) {
      other->member.apply(entry);
      ASSERT_EQ(other->member.verdicts, log.leader.verdicts)
          << "entry " << count << ", from " << other->after;
      if (!other->ripe()) {
        ++other;
        continue;
      }
      ASSERT_TRUE(other->member.snapshot() == whole) << "entry " << count << ", from " << other->after;
      other = others.erase(other);
      ++compared;
    }
  }
  EXPECT_GT(compared, 900);
}

// By format 11's rules, an outline could part a member from its cell.
TEST(PartedMembers, AgreeSoonAfterTheUpgradeIsFinalized) {
  size_t parted = 0;
  for (uint64_t seed = 1; seed <= 24; ++seed) {
    RandomLog log(seed, 11);
    const Staged& battle = log.leader.battle();
    std::list<ShardCopy> others;
    const auto play = [&](Format format, bool calm) {
      const Bytes entry = log.next(format, calm);
      for (ShardCopy& other : others) other.apply(entry);
    };
    for (size_t count = 0; count < 600; ++count) {
      if (count % 10 == 0) others.emplace_back().state.restore(log.leader.state.outline(11).pieces, Time());
      play(11, false);
    }
    parted += std::ranges::count_if(others, [&](const ShardCopy& other) {
      return other.battle().timeline.last_chunk != battle.timeline.last_chunk;
    });
    const Index agreed = *battle.battle.newest + 2 + 2s / battle.period();
    while (*battle.battle.newest < agreed + kWindow) play(12, seed % 4 < 2);
    for (const ShardCopy& other : others) ASSERT_TRUE(other.snapshot() == log.leader.snapshot()) << seed;
  }
  EXPECT_GT(parted, 10);
}

}  // namespace
}  // namespace duelcast::test
