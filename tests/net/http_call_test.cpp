#include "runtime/net/http_call.h"

#include <fmt/format.h>
#include <gtest/gtest.h>

#include <cstdlib>

#include "runtime/http/http_server.h"

namespace duelcast::test {
namespace {

class HttpCalls : public testing::Test {
 protected:
  std::unique_ptr<HttpServer> serve(HttpHandler handler, const char* address = "127.0.0.1",
                                    uint16_t port = 0) {
    HttpOptions options{.listen = {boost::asio::ip::make_address(address), port}};
    return std::make_unique<HttpServer>(io, std::move(options), std::move(handler));
  }

  static HttpHandler answering(const HttpResponse& response) {
    return [=](const HttpRequest&, const Respond& respond) { respond(response); };
  }

  static std::string url_of(const HttpServer& server, const char* host = "127.0.0.1") {
    return fmt::format("http://{}:{}/", host, server.endpoint().port());
  }

  Result<HttpAnswer> call(HttpCall call) {
    std::optional<Result<HttpAnswer>> answer;
    call_http(io, std::move(call), [&](Result<HttpAnswer> result) { answer = std::move(result); });
    io.restart();
    while (!answer) io.run_one();
    return *answer;
  }

  std::string body_or_trouble(const std::string& url, Duration limit = 20s) {
    const Result<HttpAnswer> answer = call({.url = url, .limit = limit});
    return answer ? answer->body : answer.error().message;
  }

  boost::asio::io_context io;
};

TEST_F(HttpCalls, APostArrivesAsItWasGiven) {
  const std::string body = std::string(3000, '\0') + "end";
  const auto server = serve([&](const HttpRequest& request, const Respond& respond) {
    EXPECT_EQ(request.message.target(), "/a/../b%20c?d=e");
    EXPECT_EQ(request.message.body(), body);
    EXPECT_EQ(request.header("Content-Type"), "application/json");
    respond(HttpResponse::text("no", 503));
  });
  const auto answer =
      call({url_of(*server) + "a/../b%20c?d=e", body, {{"Content-Type", "application/json"}}, 20s});
  ASSERT_TRUE(answer) << answer.error().message;
  EXPECT_EQ(answer->status, 503U);
  EXPECT_EQ(answer->body, "no");
}

TEST_F(HttpCalls, AFailureNamesItsCause) {
  auto server = serve([](const HttpRequest&, const Respond&) {});
  EXPECT_EQ(body_or_trouble(url_of(*server), 50ms), "no answer in time");
  server = serve(answering(HttpResponse::text(std::string(9 << 20, 'x'))));
  const std::string url = url_of(*server);
  EXPECT_EQ(body_or_trouble(url), "the answer is too long");
  server.reset();
  EXPECT_EQ(body_or_trouble(url), "Connection refused");
}

TEST_F(HttpCalls, NeitherARedirectNorAProxyVariableSendsItElsewhere) {
  const auto other = serve(answering(HttpResponse::text("elsewhere")));
  const auto server =
      serve(answering(HttpResponse::text("here", 307).with_header("Location", url_of(*other))));
  setenv("http_proxy", url_of(*other).c_str(), 1);
  unsetenv("no_proxy");
  unsetenv("NO_PROXY");
  EXPECT_EQ(body_or_trouble(url_of(*server)), "here");
  unsetenv("http_proxy");
}

// To libcurl, "localhost" always has both addresses.
TEST_F(HttpCalls, StayWithOneAddressUntilItGivesNoAnswer) {
  bool six_is_silent = false;
  const HttpHandler six_handler = [&](const HttpRequest&, const Respond& respond) {
    if (!six_is_silent) respond(HttpResponse::text("six"));
  };
  std::unique_ptr<HttpServer> six;
  try {
    six = serve(six_handler, "::1");
  } catch (const std::exception&) {
    GTEST_SKIP() << "it needs IPv6 on loopback";
  }
  const uint16_t port = six->endpoint().port();
  const std::string url = url_of(*six, "localhost");
  EXPECT_EQ(body_or_trouble(url), "six");
  auto four = serve(answering(HttpResponse::text("four")), "127.0.0.1", port);
  EXPECT_EQ(body_or_trouble(url), "six");

  six_is_silent = true;
  EXPECT_EQ(body_or_trouble(url, 500ms), "no answer in time");
  EXPECT_EQ(body_or_trouble(url), "four");
  six_is_silent = false;
  EXPECT_EQ(body_or_trouble(url), "four");

  // A refusal costs no call.
  four.reset();
  EXPECT_EQ(body_or_trouble(url), "six");
  six.reset();
  EXPECT_EQ(body_or_trouble(url), "Connection refused");
  six = serve(six_handler, "::1", port);
  EXPECT_EQ(body_or_trouble(url), "six");
}

}  // namespace
}  // namespace duelcast::test
