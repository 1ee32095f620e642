#include "app/webhook.h"

#include <mutex>
#include <thread>

#include "base/files.h"
#include "runtime/http/http_server.h"
#include "server/cluster.h"
#include "support/sim.h"

namespace duelcast::test {
namespace {

// The platform's back end, which fails the first post.
class Platform {
 public:
  struct Post {
    std::string target;
    std::string timestamp;
    std::string signature;
    std::string body;
  };

  explicit Platform(std::optional<Certificate> tls)
      : server_(io_, {.tls = std::move(tls)}, std::bind_front(&Platform::take, this)),
        thread_([this] { io_.run(); }) {}
  ~Platform() { io_.stop(); }

  uint16_t port() const { return server_.endpoint().port(); }
  std::vector<Post> posts() {
    const std::scoped_lock lock(mutex_);
    return posts_;
  }

 private:
  void take(const HttpRequest& request, const Respond& respond) {
    const std::scoped_lock lock(mutex_);
    posts_.push_back({request.message.target(), std::string(request.header("Duelcast-Timestamp")),
                      std::string(request.header("Duelcast-Signature")), request.message.body()});
    respond(HttpResponse::text("", posts_.size() == 1 ? 500 : 200));
  }

  boost::asio::io_context io_;
  std::mutex mutex_;
  std::vector<Post> posts_;
  HttpServer server_;
  std::jthread thread_;
};

class WebhookTest : public ClusterTest {
 protected:
  void play_a_battle() {
    start();
    const std::string battle = create_battle();
    send_gift(battle, 42);
    EXPECT_EQ(final_points(battle), 42);
  }

  void expect_a_signed_result(Platform& platform) {
    ASSERT_TRUE(eventually([&] { return platform.posts().size() >= 2; }));
    const Platform::Post post = platform.posts()[1];
    EXPECT_EQ(post.target, "/results?from=duelcast");
    EXPECT_EQ(boost::json::parse(post.body).at("hosts").at(0).at("gift_points"), 42);
    replace_file(folder / "signed", post.timestamp + "." + post.body);
    const Ran digest = shell("openssl dgst -sha256 -hmac hook-secret -r " + (folder / "signed").string());
    EXPECT_EQ(post.signature, "v1=" + digest.output.substr(0, 64));
  }

  void expect_a_refused_certificate(Platform& platform) {
    EXPECT_TRUE(eventually([&] {
      return shell(fmt::format("grep 'webhook failed.*verify' '{}'/stage*.log", options.folder.string()))
                 .status == 0;
    }));
    EXPECT_TRUE(platform.posts().empty());
  }

  static Webhook hook(const std::string& origin, const Platform& platform,
                      const std::filesystem::path& ca = {}) {
    return {fmt::format("{}:{}/results?from=duelcast", origin, platform.port()), "hook-secret", ca};
  }

  SelfSigned files = make_self_signed(folder, "platform");
};

TEST_F(WebhookTest, TheResultIsPostedSignedUntilThePlatformTakesIt) {
  Platform platform(std::nullopt);
  options.webhook = hook("http://127.0.0.1", platform);
  play_a_battle();
  expect_a_signed_result(platform);
}

TEST(WebhookSender, WithoutAnAddressNothingCountsAsDelivered) {
  boost::asio::io_context io;
  Sim sim(make_fleet({.stage_cells = 1}));
  std::optional<bool> delivered;
  sim.start(node_id("stage0"), [&](Node& node) {
    const auto sender = std::make_shared<WebhookSender>(io, node);
    sender->post({.outcome = Outcome::exact}, 0, [&](bool taken) { delivered = taken; });
    return sender;
  });
  io.run();
  EXPECT_EQ(delivered, false);
}

TEST_F(WebhookTest, SoItIsOverHttps) {
  Platform platform(Certificate{files.cert, files.key});
  options.webhook = hook("https://127.0.0.1", platform, files.cert);
  play_a_battle();
  expect_a_signed_result(platform);
}

TEST_F(WebhookTest, AnUntrustedCertificateGetsNothing) {
  Platform platform(Certificate{files.cert, files.key});
  options.webhook = hook("https://127.0.0.1", platform);
  play_a_battle();
  expect_a_refused_certificate(platform);
}

TEST_F(WebhookTest, NorDoesOneForAnotherName) {
  Platform platform(Certificate{files.cert, files.key});
  options.webhook = hook("https://localhost", platform, files.cert);
  play_a_battle();
  expect_a_refused_certificate(platform);
}

}  // namespace
}  // namespace duelcast::test
