#include "runtime/http/web_socket.h"

#include <gmock/gmock.h>

#include "contracts/protocol/frame.h"
#include "front/peer.h"
#include "runtime/node/metrics.h"

namespace duelcast::test {
namespace {

using testing::HasSubstr;

std::string frame_of(std::string_view payload) {
  std::string frame;
  protocol::append_frame(frame, payload);
  return frame;
}

std::string pattern(size_t size, size_t seed) {
  std::string bytes(size, 0);
  for (size_t at = 0; at < size; ++at) bytes[at] = static_cast<char>((at + seed) % 251);
  return bytes;
}

class Echo : public Session {
 public:
  Echo(Socket& socket, std::vector<Socket*>& sockets, Socket::Ending& ending)
      : socket_(socket), sockets_(sockets), ending_(ending) {
    sockets_.push_back(&socket_);
  }
  ~Echo() override {
    ending_ = socket_.ending();
    socket_.send(frame_of("too late"));
    std::erase(sockets_, &socket_);
  }

  void on_message(std::string_view message) override {
    if (message == "refuse") throw Refusal(Code::forbidden, "not you");
    socket_.send(frame_of(message));
    if (message == "close") socket_.close();
  }
  void on_pong(uint16_t payload) override { socket_.send(frame_of("pong " + std::to_string(payload))); }
  size_t max_message_bytes() const override { return 300'000; }

 private:
  Socket& socket_;
  std::vector<Socket*>& sockets_;
  Socket::Ending& ending_;
};

// Each test runs over plain TCP and over TLS.
class Sockets : public testing::TestWithParam<bool> {
 protected:
  Sockets() {
    HttpOptions options{.metrics = &metrics};
    if (GetParam()) options.tls = certificate.emplace().files();
    server.emplace(loop.io, options, [this](const HttpRequest& request, const Respond& respond) {
      respond(upgrade_to_web_socket(request, files, [this](Socket& socket) {
        if (draining) throw Refusal(Code::draining, "go elsewhere");
        if (greets) socket.send(frame_of("hello"));
        return std::make_unique<Echo>(socket, sockets, ending);
      }));
    });
  }

  Peer connect(const std::string& early = {}) {
    Peer peer(loop, server->endpoint(), GetParam());
    EXPECT_EQ(peer.call(handshake_text("/") + early)["Sec-WebSocket-Accept"], "s3pPLMBiTxaQ9kYGzzhZRbK+xOo=");
    return peer;
  }

  static void expect_goodbye(Peer& peer, Code code) {
    const std::string message = peer.message().payload;
    ASSERT_EQ(message[0], protocol::Goodbye::kType);
    EXPECT_EQ(name_of(wire::decode<protocol::Goodbye>(std::string_view(message).substr(1)).code),
              name_of(code));
    EXPECT_EQ(peer.message().opcode, Opcode::close);
    EXPECT_EQ(peer.rest(), "");
  }

  Loop loop;
  Metrics metrics;
  http::FrameFiles files;
  std::vector<Socket*> sockets;
  Socket::Ending ending{};
  bool draining = false;
  bool greets = false;
  std::optional<TestCertificate> certificate;
  std::optional<HttpServer> server;
};
INSTANTIATE_TEST_SUITE_P(, Sockets, testing::Bool(),
                         [](const auto& tls) { return tls.param ? "tls" : "plain"; });

TEST_P(Sockets, AServersCloseCodeIsNoGoodbye) {
  Peer peer = connect();
  peer.send(client_frame("echo"));
  EXPECT_EQ(peer.message().payload, "echo");
  peer.send(client_frame("\x03\xf4", 0x88));
  loop.until([&] { return sockets.empty(); });
  EXPECT_EQ(ending, Socket::Ending::end_of_stream);
}

TEST_P(Sockets, ASessionLearnsOfPongsAndOfHowItsClientWent) {
  using enum Socket::Ending;
  for (const Socket::Ending way : {end_of_stream, close_frame, going_away, broken}) {
    std::optional<Peer> peer = connect();
    peer->send(client_frame("\x01\x02", 0x8a) + client_frame("odd", 0x8a) + client_frame("echo"));
    EXPECT_EQ(peer->message().payload, "pong 513");
    EXPECT_EQ(peer->message().payload, "echo");
    if (way == close_frame) peer->send(client_frame("", 0x88));
    if (way == going_away) peer->send(client_frame("\x03\xe9", 0x88));
    // A close with unread bytes is a reset.
    if (way == broken) sockets.at(0)->send(frame_of("unread"));
    if (way < close_frame) peer.reset();
    loop.until([&] { return sockets.empty(); });
    EXPECT_EQ(ending, way);
  }
}

TEST_P(Sockets, CarryEarlyLargeAndFragmentedMessagesAndAnswerPingsAndCloses) {
  Peer peer = connect(client_frame("early"));
  EXPECT_EQ(peer.message().payload, "early");
  peer.send(client_frame(pattern(300'000, 1)));
  EXPECT_EQ(peer.message().payload, pattern(300'000, 1));

  peer.send(client_frame("du", 0x02) + client_frame("there?", 0x89));
  const Received pong = peer.message();
  EXPECT_EQ(pong.opcode, Opcode::pong);
  EXPECT_EQ(pong.payload, "there?");
  peer.send(client_frame("el", 0x80) + client_frame("", 0x88));
  EXPECT_EQ(peer.message().payload, "duel");
  EXPECT_EQ(peer.message().opcode, Opcode::close);
  EXPECT_EQ(peer.rest(), "");
  EXPECT_TRUE(sockets.empty());
}

TEST_P(Sockets, BadInputGetsAGoodbyeEvenWhileMoreArrivesAndDisturbsNobody) {
  Peer bystander = connect();
  const std::vector<std::pair<std::string, Code>> cases = {
      {client_frame("text", 0x81), Code::unsupported},
      {frame_of("unmasked"), Code::malformed},
      {client_frame(std::string(2'000'000, 'x')), Code::too_large},
      {client_frame("refuse") + client_frame("unheard"), Code::forbidden},
  };
  for (const auto& [bytes, code] : cases) {
    Peer peer = connect();
    peer.send(bytes);
    expect_goodbye(peer, code);
    bystander.send(client_frame("fine"));
    EXPECT_EQ(bystander.message().payload, "fine");
  }
  EXPECT_EQ(sockets.size(), 1);
}

TEST_P(Sockets, ASessionsFirstMessageSharesTheUpgradesPacket) {
  greets = true;
  Peer peer(loop, server->endpoint(), GetParam());
  peer.call(request_text("GET", "/"));
  const uint32_t before = peer.packets_received();
  EXPECT_EQ(peer.call(handshake_text("/")).result_int(), 101);
  EXPECT_EQ(peer.message().payload, "hello");
  EXPECT_EQ(peer.packets_received() - before, 1);
}

TEST_P(Sockets, ADrainingEdgeSaysGoodbye) {
  draining = true;
  Peer peer = connect(client_frame("unheard"));
  expect_goodbye(peer, Code::draining);
}

TEST_P(Sockets, ABadHandshakeGetsAnHttpError) {
  Peer peer(loop, server->endpoint(), GetParam());
  EXPECT_THAT(peer.call(request_text("GET", "/")).body(), HasSubstr("only a WebSocket handshake"));
  std::string old_version = handshake_text("/");
  old_version.replace(old_version.rfind("13"), 2, "8");
  EXPECT_EQ(peer.call(old_version)["Sec-WebSocket-Version"], "13");
}

TEST_P(Sockets, ALostClientEndsItsSession) {
  connect().send(client_frame("half a frame").substr(0, 9));
  loop.until([&] { return sockets.empty() && metrics.value("client_connections") == 0; });
}

TEST_P(Sockets, ASlowReaderSharesTheFrameDelaysNobodyAndLosesNothingAtTheClose) {
  Peer slow = connect();
  Peer quick = connect();
  const std::string payload = pattern(3'000'000, 2);
  auto storage = std::make_shared<const std::string>(frame_of(payload));
  sockets[0]->send(frame_of("before"), std::make_unique<SharedFrame>(Bytes(storage, *storage)).get());
  EXPECT_EQ(storage.use_count(), 2) << "the queue holds the frame itself";
  EXPECT_GT(metrics.value("client_backlog_bytes"), 2'000'000) << "the kernel holds little";
  EXPECT_GE(sockets[0]->unsent(), metrics.value("client_backlog_bytes"));

  quick.send(client_frame("hello"));
  EXPECT_EQ(quick.message().payload, "hello");
  slow.send(client_frame("close"));
  loop.until([&] { return sockets.size() == 1; });

  EXPECT_EQ(slow.message().payload, "before");
  EXPECT_EQ(slow.message().payload, payload);
  EXPECT_EQ(slow.message().payload, "close");
  EXPECT_EQ(slow.message().opcode, Opcode::close);
  EXPECT_EQ(storage.use_count(), 1);
  loop.until([&] { return sockets[0]->unsent() == 0; });
}

TEST_P(Sockets, UnsentCountsNoMoreThanTheSessionSent) {
  Peer peer = connect();
  peer.send(client_frame("settle"));
  peer.message();
  loop.until([&] { return sockets[0]->unsent() == 0; });
  // The client's machine delays its acknowledgements of these.
  for (size_t count = 1; count <= 20; ++count) {
    sockets[0]->send(frame_of("x"));
    ASSERT_LE(sockets[0]->unsent(), 3 * count);
  }
}

TEST_P(Sockets, TheirWaitGrowsOnlyWhileBytesAreUnacknowledged) {
  Peer peer = connect();
  const auto growth = [&] {
    const Duration before = sockets[0]->flight().waited;
    std::this_thread::sleep_for(100ms);
    return sockets[0]->flight().waited - before;
  };
  sockets[0]->send(frame_of(pattern(3'000'000, 2)));
  EXPECT_GE(growth(), 80ms);
  peer.message();
  loop.until([&] { return sockets[0]->unsent() == 0; });
  EXPECT_EQ(growth(), 0ms);
}

TEST_P(Sockets, AClientThatReadsNoAnswersIsHeldBackAndLaterGetsThemAll) {
  Peer peer = connect();
  const std::string request = client_frame(pattern(1000, 3));
  size_t offered = 0;
  for (int stuck = 0; stuck < 200; loop.turn()) {
    const size_t taken = peer.offer(std::string_view(request).substr(offered % request.size()));
    offered += taken;
    stuck = taken == 0 ? stuck + 1 : 0;
    ASSERT_LT(metrics.value("client_backlog_bytes"), 200'000);
  }
  EXPECT_GT(metrics.value("client_backlog_bytes"), 0);
  for (size_t count = offered / request.size(); count > 0; --count)
    ASSERT_EQ(peer.message().payload, pattern(1000, 3));
}

TEST_P(Sockets, AReaderPastTheQueuesBoundIsDropped) {
  Peer peer = connect();
  const SharedFrame frame{Bytes(frame_of(pattern(1'000'000, 4)))};
  for (int count = 0; count < 20; ++count) sockets[0]->send({}, &frame);
  EXPECT_EQ(sockets.size(), 1) << "a send never destroys its session";
  loop.until([&] { return sockets.empty(); });
  EXPECT_EQ(metrics.value("client_readers_dropped_total"), 1);
  EXPECT_EQ(metrics.value("client_backlog_bytes"), 0);
}

TEST_P(Sockets, EveryViewerOfAPopularFrameGetsTheSameBytes) {
  std::vector<Peer> peers;
  peers.reserve(2 * http::FrameFiles::kSendsFirst);
  while (peers.size() < peers.capacity()) peers.push_back(connect());
  // The larger does not fit in a socket, so its start comes from the file and its end from the queue.
  for (const size_t size : {62'500, 1'000'000}) {
    const double sent_before = metrics.value("client_sent_bytes_total");
    auto frame = std::make_unique<SharedFrame>(Bytes(frame_of(pattern(size, 5))));
    const size_t framed_size = frame->bytes.size();
    for (Socket* socket : sockets) socket->send({}, frame.get());
    EXPECT_EQ(files.open_files(), GetParam() ? 0 : 1);
    frame.reset();
    EXPECT_EQ(files.open_files(), 0);
    for (Peer& peer : peers) ASSERT_EQ(peer.message().payload, pattern(size, 5));
    EXPECT_EQ(metrics.value("client_sent_bytes_total") - sent_before, peers.size() * framed_size);
  }
}

TEST(FrameFiles, NeverHoldMoreThanTheirShareOfDescriptors) {
  http::FrameFiles files;
  const Bytes bytes(std::string(http::FrameFiles::kMinBytes, 'x'));
  const std::vector<SharedFrame> frames(2 * http::FrameFiles::kMaxFiles, {bytes});
  for (const SharedFrame& frame : frames) {
    for (size_t send = 1; send < http::FrameFiles::kSendsFirst; ++send) ASSERT_FALSE(files.file_for(frame));
    files.file_for(frame);
    ASSERT_THAT(files.open_files(), testing::AllOf(testing::Ge(1), testing::Le(http::FrameFiles::kMaxFiles)));
  }
}

}  // namespace
}  // namespace duelcast::test
