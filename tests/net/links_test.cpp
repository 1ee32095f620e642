#include <gmock/gmock.h>

#include <boost/asio/read.hpp>
#include <boost/asio/write.hpp>

#include "net/live_node.h"
#include "runtime/net/handshake.h"

namespace duelcast::test {
namespace {

using testing::Contains;
using testing::Each;
using testing::ElementsAre;
using testing::IsEmpty;
using testing::Not;

TlsContext own_authority(const TempFolder& folder, const std::string& name) {
  const SelfSigned files = make_self_signed(folder, name);
  return mutual_tls(files.cert, files.key, files.cert);
}

bool resting(LiveNode& node) {
  return node.call([&] { return node.world.node().next_timer() > node.world.now() + 1s; });
}

void expect_every_size_to_arrive(Pair& pair) {
  std::mt19937 random(1);
  LiveNode::Events notes;
  for (const size_t size : {0, 1, 2040, 2048, 65'527, 65'536, 20'000'000})
    notes.emplace_back(size, 'a' + size % 26);
  for (int i = 0; i < 3000; ++i) notes.push_back(std::to_string(i) + std::string(random() % 5000, 'x'));
  notes.emplace_back("last");
  pair.ana->call([&] {
    for (const std::string& note : notes) pair.ana->world.node().send(kBo, Note{note});
  });
  ASSERT_TRUE(pair.bo->hears("last"));
  EXPECT_TRUE(pair.bo->events() == notes);
  EXPECT_TRUE(eventually([&] { return pair.ana->metric("link_queued_bytes") == 0; }));
  EXPECT_GT(pair.ana->metric("link_sent_bytes_total"), 20'000'000);
}

TEST(RealWorld, ReadsTheClockThatNoTimeDaemonSlews) {
  const auto raw = [] {
    timespec now{};
    clock_gettime(CLOCK_MONOTONIC_RAW, &now);
    return now.tv_sec * 1'000'000 + now.tv_nsec / 1000;
  };
  Pair pair;
  const int64_t before = raw();
  const int64_t reading = pair.ana->world.now().time_since_epoch().count();
  EXPECT_GE(reading, before);
  EXPECT_LE(reading, raw());
}

TEST(Links, MessagesOfEverySizeArriveWholeOnceAndInOrder) {
  Pair pair;
  expect_every_size_to_arrive(pair);
}

TEST(Links, SoTheyDoOverTls) {
  const TempFolder folder;
  Pair pair(own_authority(folder, "fleet"));
  expect_every_size_to_arrive(pair);
}

TEST(Links, NodesThatDialEachOtherAtOnceLoseNothing) {
  for (int round = 0; round < 200; ++round) {
    Pair pair;
    const auto moment = std::chrono::steady_clock::now() + 1ms;
    const auto say_at = [](LiveNode& node, NodeId to, auto when) {
      node.start([&node, to, when] {
        std::this_thread::sleep_until(when);
        node.world.node().send(to, Note{"first"});
      });
    };
    say_at(*pair.ana, kBo, moment);
    say_at(*pair.bo, kAna, moment + Duration(3 * (round - 100)));
    pair.ana->say("second");
    pair.bo->say("second");
    ASSERT_TRUE(pair.ana->hears("second") && pair.bo->hears("second"));
    ASSERT_THAT(pair.ana->events(), ElementsAre("first", "second"));
    ASSERT_THAT(pair.bo->events(), ElementsAre("first", "second"));
  }
}

TEST(Links, ARestartedPeerIsFoundAgainWithoutASend) {
  Pair pair;
  pair.bo->say("old life");
  ASSERT_TRUE(pair.ana->hears("old life"));
  pair.bo.reset();
  ASSERT_TRUE(pair.ana->finds_peer(false));

  pair.bo.emplace(kBo, pair.config);
  ASSERT_TRUE(pair.ana->finds_peer(true));
  pair.bo->say("new life");
  ASSERT_TRUE(pair.ana->hears("new life"));
  EXPECT_THAT(pair.ana->events(), ElementsAre("old life", "reset", "new life"));
}

TEST(Links, APeerThatVanishedAndReturnsResetsTheOldSessionFirst) {
  Pair pair;
  pair.bo->say("old life");
  ASSERT_TRUE(pair.ana->hears("old life"));
  const auto silent = pair.bo->freeze();
  pair.config.endpoints[kBo].port(0);
  LiveNode reborn(kBo, pair.config);
  reborn.say("new life");
  ASSERT_TRUE(pair.ana->hears("new life"));
  EXPECT_THAT(pair.ana->events(), ElementsAre("old life", "reset", "new life"));
}

TEST(Links, ASendToADeadPeerEndsItsSession) {
  Pair pair;
  pair.bo.reset();
  pair.ana->say("anyone?");
  ASSERT_TRUE(pair.ana->hears("reset"));
  EXPECT_TRUE(pair.ana->finds_peer(false));
  EXPECT_EQ(pair.ana->metric("link_queued_bytes"), 0);
}

TEST(Links, AFrozenPeerTurnsUnhealthyIsResetAndHearsOfItOnWaking) {
  Pair pair;
  pair.ana->say("before");
  ASSERT_TRUE(pair.bo->hears("before"));
  {
    const auto frozen = pair.bo->freeze();
    pair.ana->say("during");
    ASSERT_TRUE(pair.ana->finds_peer(false));
    ASSERT_TRUE(pair.ana->hears("reset"));
  }
  ASSERT_TRUE(pair.ana->finds_peer(true));
  pair.ana->say("after");
  ASSERT_TRUE(pair.bo->hears("after"));
  EXPECT_THAT(pair.bo->events(), ElementsAre("before", "during", "reset", "after"));
}

TEST(Links, ANodeDoesNotBlameItsPeerForItsOwnStall) {
  Pair pair;
  pair.ana->say("before");
  ASSERT_TRUE(pair.bo->hears("before"));
  const int changes = pair.ana->health_changes();
  {
    const auto both = std::pair(pair.ana->freeze(), pair.bo->freeze());
    std::this_thread::sleep_for(World::kLinkReset + 100ms);
  }
  pair.bo->say("after");
  ASSERT_TRUE(pair.ana->hears("after"));
  EXPECT_THAT(pair.ana->events(), ElementsAre("after"));
  EXPECT_EQ(pair.ana->health_changes(), changes);
}

TEST(Links, PingsStopOnALinkThatIsNoLongerInUse) {
  Pair pair;
  pair.ana->say("hello");
  ASSERT_TRUE(pair.bo->hears("hello"));
  ASSERT_TRUE(eventually([&] { return resting(*pair.ana) && resting(*pair.bo); }));
  EXPECT_GT(pair.bo->metric("link_sent_bytes_total"), 0);
  EXPECT_EQ(pair.ana->metric("links_open"), 1);
  EXPECT_THAT(pair.ana->events(), IsEmpty());
}

struct Notice {
  static constexpr uint16_t kType = 901 | kNotice;
};

TEST(Links, ANoticeIsFollowedByPingsOnlyUntilThePeerIsHeard) {
  Pair pair;
  const auto notify = [&] { pair.ana->call([&] { pair.ana->world.node().send(kBo, Notice{}); }); };
  notify();
  ASSERT_TRUE(eventually([&] { return resting(*pair.ana) && pair.bo->metric("link_pings_total") > 0; }));
  EXPECT_LT(pair.ana->metric("link_pings_total"), 10);
  const auto frozen = pair.bo->freeze();
  notify();
  EXPECT_TRUE(pair.ana->finds_peer(false));
}

TEST(Links, APeerThatAnswersNoneOfAStreamOfNoticesStaysHealthy) {
  Pair pair;
  for (int i = 0; i < 40; ++i) {
    pair.ana->call([&] { pair.ana->world.node().send(kBo, Notice{}); });
    std::this_thread::sleep_for(25ms);
  }
  EXPECT_EQ(pair.ana->health_changes(), 0);
}

TEST(Links, AnIdleLinkClosesAndStaysHealthy) {
  Pair pair;
  pair.ana->say("hello");
  ASSERT_TRUE(pair.bo->hears("hello"));
  const int changes = pair.ana->health_changes() + pair.bo->health_changes();
  ASSERT_TRUE(pair.ana->hears("reset") && pair.bo->hears("reset"));
  EXPECT_EQ(pair.ana->metric("links_open") + pair.bo->metric("links_open"), 0);
  EXPECT_EQ(pair.ana->health_changes() + pair.bo->health_changes(), changes);
  pair.bo->say("again");
  EXPECT_TRUE(pair.ana->hears("again"));
}

TEST(Links, AFullQueueEndsTheSessionAndTheNextOneWorks) {
  Pair pair;
  const Bytes large = pack(Note{std::string(1'000'000, 'x')});
  pair.ana->call([&] {
    for (int i = 0; i < 200; ++i) pair.ana->world.send(kBo, large);
    EXPECT_LE(pair.ana->world.queued(kBo), Link::kMaxQueued);
  });
  ASSERT_TRUE(pair.ana->hears("reset"));
  ASSERT_TRUE(pair.ana->finds_peer(true));
  pair.ana->say("after");
  ASSERT_TRUE(pair.bo->hears("after"));
  EXPECT_THAT(pair.bo->events(), ElementsAre("after"));
}

TEST(Links, AMalformedMessageEndsTheSessionOnBothSides) {
  Pair pair;
  pair.ana->call([&] {
    pair.ana->world.send(kBo, pack(Note{"cut short"}).slice(0, 5));
    pair.ana->world.node().send(kBo, Note{"behind it"});
  });
  ASSERT_TRUE(pair.ana->hears("reset") && pair.bo->hears("reset"));
  EXPECT_THAT(pair.bo->events(), Not(Contains("behind it")));
}

void expect_no_session(Pair& pair) {
  pair.ana->say("from ana");
  pair.bo->say("from bo");
  ASSERT_TRUE(pair.ana->hears("reset") && pair.bo->hears("reset"));
  EXPECT_THAT(pair.ana->events(), Each("reset"));
  EXPECT_THAT(pair.bo->events(), Each("reset"));
}

TEST(Links, AnotherSecretGetsNoSessionUntilItIsPutRight) {
  Pair pair;
  net::LinkConfig wrong = pair.config;
  wrong.secret = "another fleet's secret";
  pair.bo->configure(wrong);
  expect_no_session(pair);
  pair.bo->configure(pair.config);
  EXPECT_TRUE(pair.ana->finds_peer(true));
}

TEST(Links, NorDoesACertificateOfAnotherAuthority) {
  const TempFolder folder;
  Pair pair(own_authority(folder, "fleet"));
  pair.config.tls = own_authority(folder, "stranger");
  pair.bo->configure(pair.config);
  expect_no_session(pair);
}

TEST(Links, BetweenRegionsOnlyTheKeyOfTheSameSecretGetsASession) {
  Pair pair;
  const auto configure = [&](LiveNode& node, NodeId peer, TlsContext tls) {
    net::LinkConfig config = pair.config;
    config.abroad = {config.endpoints[peer].address()};
    config.abroad_tls = std::move(tls);
    node.configure(config);
  };
  // It would take any peer, so only Ana's check stands in its way.
  const TlsContext stranger = secret_tls("another secret");
  stranger->set_verify_mode(net::asio::ssl::verify_none);
  configure(*pair.ana, kBo, secret_tls(pair.config.secret));
  configure(*pair.bo, kAna, stranger);
  expect_no_session(pair);
  configure(*pair.bo, kAna, secret_tls(pair.config.secret));
  EXPECT_TRUE(pair.ana->finds_peer(true));
}

TEST(Links, NorDoesANodeThatThePeerDoesNotList) {
  Pair pair;
  pair.config.endpoints.erase(kAna);
  pair.bo->configure(pair.config);
  expect_no_session(pair);
}

TEST(Links, FieldCaseAReplacedNodeIsTurnedAway) {
  Pair pair;
  pair.ana->say("before");
  ASSERT_TRUE(pair.bo->hears("before"));
  net::LinkConfig edited = pair.config;
  edited.endpoints[kAna] = {net::asio::ip::address_v4(edited.endpoints[kBo].address().to_v4().to_uint() + 1),
                            0};
  LiveNode successor(kAna, edited);
  pair.bo->configure(edited);
  ASSERT_TRUE(pair.ana->hears("reset"));
  ASSERT_TRUE(eventually([&] {
    successor.say("new");
    return std::ranges::count(pair.bo->events(), "new") > 0;
  }));

  const double refusals = pair.bo->metric("link_refusals_total");
  EXPECT_TRUE(eventually([&] {
    pair.ana->say("old");
    return pair.bo->metric("link_refusals_total") > refusals + 1;
  }));
  EXPECT_EQ(std::ranges::count(pair.bo->events(), "old"), 0);
  EXPECT_TRUE(pair.ana->finds_peer(false));
}

TEST(Links, APeerThatLeavesTheFleetIsNotProbedUntilItReturns) {
  Pair pair;
  pair.ana->say("hello");
  ASSERT_TRUE(pair.bo->hears("hello"));
  pair.bo.reset();
  net::LinkConfig alone = pair.config;
  alone.endpoints.erase(kBo);
  pair.ana->configure(alone);
  ASSERT_TRUE(pair.ana->hears("reset"));
  ASSERT_TRUE(eventually([&] { return resting(*pair.ana); }));

  pair.bo.emplace(kBo, pair.config);
  pair.ana->configure(pair.config);
  EXPECT_TRUE(pair.ana->finds_peer(true));
}

TEST(Links, AWrongProofOrAStrayClientDisplacesNobody) {
  Pair pair;
  pair.ana->say("before");
  ASSERT_TRUE(pair.bo->hears("before"));
  const auto hello = [](uint16_t version) {
    return "DUEL" + wire::encode(version, kAna, kBo) + std::string(16, 'n');
  };
  for (const std::string& bytes :
       {hello(net::kLinkVersion) + std::string(32, 'p'), hello(net::kLinkVersion + 2),
        std::string("GET /metrics HTTP/1.1\r\nHost: example\r\n\r\n")}) {
    net::asio::io_context io;
    net::asio::ip::tcp::socket socket(io);
    socket.connect(pair.config.endpoints[kBo]);
    net::asio::write(socket, net::asio::buffer(bytes));
    std::string answer;
    net::ErrorCode closed;
    net::asio::read(socket, net::asio::dynamic_buffer(answer), closed);
  }
  EXPECT_EQ(pair.bo->metric("link_refusals_total"), 3);
  pair.ana->say("after");
  ASSERT_TRUE(pair.bo->hears("after"));
  EXPECT_THAT(pair.bo->events(), ElementsAre("before", "after"));
}

TEST(Links, ANodeDialsFromItsOwnAddress) {
  net::LinkConfig config = pair_config();
  net::asio::io_context io;
  net::asio::ip::tcp::acceptor bo(io, config.endpoints[kBo]);
  config.endpoints[kBo] = bo.local_endpoint();
  LiveNode ana(kAna, config);
  ana.say("hello");
  EXPECT_EQ(bo.accept().remote_endpoint().address(), config.endpoints[kAna].address());
}

}  // namespace
}  // namespace duelcast::test
