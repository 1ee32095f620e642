#include <gmock/gmock.h>

#include <deque>
#include <thread>

#include "front/peer.h"
#include "runtime/http/lobby.h"
#include "runtime/node/metrics.h"

namespace duelcast::test {
namespace {

using testing::HasSubstr;

// Each test runs over plain TCP and over TLS.
class Http : public testing::TestWithParam<bool> {
 protected:
  void start(HttpOptions options = {}) {
    if (GetParam()) options.tls = certificate.emplace("first").files();
    options.metrics = &metrics;
    server.emplace(loop.io, options, [this](const HttpRequest& request, const Respond& respond) {
      if (request.path() == "/later") return waiting.push_back(respond);
      if (request.path() == "/refuse") throw Refusal(Code::conflict, "no \xff way");
      if (request.path() == "/big") return respond({.body = big});
      respond(HttpResponse::text(request.path() + request.query("q").value_or("") + request.message.body()));
    });
  }
  Peer connect() { return {loop, server->endpoint(), GetParam()}; }
  void wait_for_connections(double count) {
    loop.until([&] { return metrics.value("client_connections") == count; });
  }

  Loop loop;
  Metrics metrics;
  Bytes big{std::string(4 << 20, 'x')};
  std::vector<Respond> waiting;
  std::optional<TestCertificate> certificate;
  std::optional<HttpServer> server;
};
INSTANTIATE_TEST_SUITE_P(, Http, testing::Bool(),
                         [](const auto& tls) { return tls.param ? "tls" : "plain"; });

TEST_P(Http, OneConnectionCarriesManyRequests) {
  start();
  Peer peer = connect();
  EXPECT_EQ(peer.call(request_text("POST", "/a%20b?q=%3F", "", "body")).body(), "/a b?body");
  const Response refused = peer.call(request_text("GET", "/refuse"));
  EXPECT_EQ(refused.result_int(), 409);
  EXPECT_EQ(refused.body(), "{\"error\":\"conflict\",\"message\":\"no  way\"}\n");
  EXPECT_EQ(peer.call(request_text("HEAD", "/head"))["Content-Length"], "5");
  EXPECT_EQ(peer.call(request_text("GET", "/big")).body(), big.view());
  EXPECT_EQ(peer.call("GET /old HTTP/1.0\r\n\r\n").body(), "/old");
  EXPECT_EQ(peer.rest(), "");
}

TEST_P(Http, ARequestMayArriveAByteAtATimeInChunksAfterAContinue) {
  start();
  Peer peer = connect();
  EXPECT_EQ(
      peer.call("PUT / HTTP/1.1\r\nExpect: 100-continue\r\nTransfer-Encoding: chunked\r\n\r\n").result_int(),
      100);
  for (const char byte : std::string_view("2\r\nab\r\n1\r\nc\r\n0\r\n\r\n")) {
    peer.send({&byte, 1});
    loop.turn();
  }
  EXPECT_EQ(peer.response().body(), "/abc");
}

TEST_P(Http, PipelinedRequestsAreAnsweredInOrderEvenAfterTheClientStopsSending) {
  start();
  Peer peer = connect();
  std::string requests = request_text("GET", "/later");
  for (int number = 0; number < 500; ++number) requests += request_text("GET", "/" + std::to_string(number));
  peer.send(requests);
  // Under TLS, an end without close_notify is a broken connection.
  if (!GetParam()) peer.stop_sending();
  loop.until([&] { return !waiting.empty(); });
  for (int turn = 0; turn < 10; ++turn) loop.turn();
  waiting[0](HttpResponse::text("first"));
  waiting[0](HttpResponse::text("twice"));
  EXPECT_EQ(peer.response().body(), "first");
  for (int number = 0; number < 500; ++number)
    ASSERT_EQ(peer.response().body(), "/" + std::to_string(number));
}

TEST_P(Http, ALateResponseToALostClientOrServerDoesNothing) {
  start();
  connect().send(request_text("GET", "/later"));
  Peer staying = connect();
  staying.send(request_text("GET", "/later"));
  loop.until([&] { return waiting.size() == 2; });
  waiting[0]({.body = big});
  wait_for_connections(1);
  server.reset();
  waiting[1](HttpResponse::text("late"));
  EXPECT_EQ(staying.rest(), "");
}

TEST_P(Http, BadRequestsAreToldTheCauseAndClosed) {
  start();
  const std::vector<std::tuple<std::string, unsigned, std::string>> cases = {
      {"hello there\r\n\r\n", 400, "not valid HTTP"},
      {"GET / HTTP/1.1\r\nContent-Length: x\r\n\r\n", 400, "Content-Length"},
      {"POST / HTTP/1.1\r\nContent-Length: 3\r\nTransfer-Encoding: chunked\r\n\r\n0\r\n\r\n", 400,
       "not valid HTTP"},
      {"POST / HTTP/1.1\r\nTransfer-Encoding: chunked\r\n\r\nzz\r\n", 400, "chunk"},
      {"POST / HTTP/1.1\r\nTransfer-Encoding: chunked\r\n\r\n1;" + std::string(40'000, 'x'), 413, "16384"},
      {"GET / HTTP/1.1\r\nCookie: " + std::string(20'000, 'x') + "\r\n\r\n", 413,
       "headers may have at most 16384"},
      {request_text("POST", "/", "", std::string(1 << 20, 'x')), 413, "body may have at most 65536"},
      {"GET /%zz HTTP/1.0\r\n\r\n", 400, "percent-encoded"},
  };
  Peer bystander = connect();
  for (const auto& [request, status, cause] : cases) {
    Peer peer = connect();
    const Response response = peer.call(request);
    EXPECT_EQ(response.result_int(), status) << cause;
    EXPECT_THAT(response.body(), HasSubstr(cause));
    EXPECT_EQ(peer.rest(), "");
    EXPECT_EQ(bystander.call(request_text("GET", "/fine")).body(), "/fine");
  }
}

TEST_P(Http, SilentSlowAndIdleClientsAreClosed) {
  start({.request_time = 1s, .idle_time = 1s});
  Peer idle = connect();
  EXPECT_EQ(idle.call(request_text("GET", "/")).result_int(), 200);
  Peer silent(loop, server->endpoint());
  Peer slow = connect();
  slow.send("GET / HTTP/1.1\r\nHost: te");
  EXPECT_THAT(slow.response().body(), HasSubstr("the request took over 1 s"));
  EXPECT_EQ(silent.rest(), "");
  EXPECT_EQ(idle.rest(), "");
  wait_for_connections(0);
}

TEST_P(Http, PastTheLimitClientsAreToldSoUntilThereIsRoom) {
  start({.max_connections = 2});
  std::optional<Peer> first = connect();
  Peer second = connect();
  {
    Peer third = connect();
    const Response refusal = third.call(request_text("GET", "/"));
    EXPECT_EQ(refusal.result_int(), 503);
    EXPECT_THAT(refusal.body(), HasSubstr("overloaded"));
    EXPECT_EQ(third.rest(), "");
  }
  EXPECT_EQ(second.call(request_text("GET", "/")).result_int(), 200);
  first.reset();
  wait_for_connections(1);
  EXPECT_EQ(connect().call(request_text("GET", "/")).result_int(), 200);
  EXPECT_EQ(metrics.value("client_connections_refused_total"), 1);
}

TEST_P(Http, AtTheLimitTheLongestIdleConnectionMakesRoom) {
  start({.max_connections = 3});
  Peer busy = connect();
  Peer oldest = connect();
  Peer newer = connect();
  for (Peer* peer : {&busy, &oldest, &newer}) peer->call(request_text("GET", "/"));
  busy.send(request_text("GET", "/later"));
  loop.until([&] { return !waiting.empty(); });

  EXPECT_EQ(connect().call(request_text("GET", "/")).result_int(), 200);
  EXPECT_EQ(oldest.rest(), "");
  EXPECT_EQ(newer.call(request_text("GET", "/")).result_int(), 200);
  waiting[0](HttpResponse::text("kept"));
  EXPECT_EQ(busy.response().body(), "kept");
}

TEST_P(Http, AClientThatReadsNothingHoldsOneResponse) {
  start();
  Peer peer = connect();
  std::string requests;
  for (int count = 0; count < 5; ++count) requests += request_text("GET", "/big");
  peer.send(requests);
  loop.until([&] { return metrics.value("client_backlog_bytes") > 0; });
  for (int turn = 0; turn < 100; ++turn) loop.turn();
  EXPECT_LE(metrics.value("client_backlog_bytes"), big.size());
  for (int count = 0; count < 5; ++count) EXPECT_EQ(peer.response().body().size(), big.size());
  EXPECT_EQ(metrics.value("client_backlog_bytes"), 0);
}

TEST_P(Http, UnfinishedRequestsShareOneBoundAndTheOldestMakeRoom) {
  constexpr size_t kBound = 1 << 20;
  start({.max_unfinished_bytes = kBound});
  Peer idle = connect();
  idle.call(request_text("GET", "/"));
  std::string small_headers = "POST / HTTP/1.1\r\nContent-Length: 1\r\n";
  for (int count = 0; count < 2000; ++count) small_headers += "a: b\r\n";
  const std::string whole = request_text("POST", "/", "", std::string(60'000, 'x'));
  for (const std::string& unfinished : {small_headers + "\r\n", whole.substr(0, whole.size() - 1)}) {
    std::deque<Peer> peers;
    for (int count = 0; count < 40; ++count) {
      peers.emplace_back(connect()).send(unfinished);
      idle.call(request_text("GET", "/"));
      ASSERT_LE(metrics.value("client_unfinished_bytes"), kBound);
    }
    EXPECT_EQ(peers.front().rest(), "");
    EXPECT_EQ(peers.back().call("x").result_int(), 200);
  }
  wait_for_connections(1);
  EXPECT_EQ(metrics.value("client_unfinished_bytes"), 0);
}

TEST_P(Http, ResponsesThatAreNeverReadFallUnderTheSameBound) {
  start({.max_unfinished_bytes = 3 * big.size()});
  std::deque<Peer> peers;
  for (int count = 0; count < 10; ++count)
    peers.emplace_back(connect()).send(request_text("GET", "/big") + request_text("GET", "/big"));
  loop.until([&] { return metrics.value("client_unfinished_dropped_total") >= 5; });
  EXPECT_LE(metrics.value("client_unfinished_bytes"), 3 * big.size());
  EXPECT_EQ(connect().call(request_text("GET", "/big")).body().size(), big.size());
}

TEST(Listening, ManySlowAnswersLeaveTheLoopToOthersInBetween) {
  Loop loop;
  std::vector<Respond> waiting;
  size_t handled = 0;
  const HttpServer server(loop.io, {}, [&](const HttpRequest& request, const Respond& respond) {
    if (request.path() == "/later") return waiting.push_back(respond);
    std::this_thread::sleep_for(2ms);
    ++handled;
    respond({});
  });
  std::deque<Peer> peers;
  for (int count = 0; count < 10; ++count) {
    peers.emplace_back(loop, server.endpoint())
        .send(request_text("GET", "/later") + request_text("GET", "/") + request_text("GET", "/"));
  }
  loop.until([&] { return waiting.size() == peers.size(); });
  for (const Respond& respond : waiting) respond({});
  for (size_t before = 0; handled < 2 * peers.size(); before = handled) {
    loop.io.run_one();
    ASSERT_LE(handled - before, 2);
  }
}

TEST(Tls, HandshakesWaitForSpareTimeAndThoseThatWaitTooLongAreRefused) {
  Loop loop;
  const TestCertificate certificate;
  Metrics metrics;
  bool wanted = false;
  HttpServer server(
      loop.io, {.tls = certificate.files(), .metrics = &metrics, .want_spare_time = [&] { wanted = true; }},
      [](const HttpRequest&, const Respond& respond) { respond(HttpResponse::text("ok")); });
  const auto spare_time = [&] {
    if (std::exchange(wanted, false)) server.serve_waiting();
  };
  loop.tick = spare_time;
  Peer running(loop, server.endpoint(), true);
  EXPECT_EQ(running.call(request_text("GET", "/")).body(), "ok");

  loop.tick = [] {};
  Peer late(loop, server.endpoint(), true);
  loop.until([&] { return late.offer("GET") == 0 && wanted; });
  EXPECT_EQ(running.call(request_text("GET", "/")).body(), "ok");
  std::this_thread::sleep_for(http::Lobby::kLongestWait + 100ms);
  loop.tick = spare_time;
  EXPECT_EQ(late.rest(), "");
  EXPECT_EQ(metrics.value("client_handshakes_refused_total"), 1);
  EXPECT_EQ(Peer(loop, server.endpoint(), true).call(request_text("GET", "/")).body(), "ok");
}

TEST(Tls, AHealthCheckIsNoClientThatWasTurnedAway) {
  Loop loop;
  const TestCertificate certificate;
  HttpServer server(loop.io, {.tls = certificate.files()},
                    [](const HttpRequest&, const Respond& respond) { respond(HttpResponse::text("ok")); });
  const auto turned_away_after = [&](Duration wait) {
    const uint64_t before = server.turned_away();
    boost::asio::ip::tcp::socket(loop.io).connect(server.endpoint());
    std::this_thread::sleep_for(wait);
    EXPECT_EQ(Peer(loop, server.endpoint(), true).call(request_text("GET", "/")).body(), "ok");
    return server.turned_away() - before;
  };
  // A busy machine may keep any one of them waiting.
  EXPECT_EQ(std::min({turned_away_after(0s), turned_away_after(0s), turned_away_after(0s)}), 0);
  EXPECT_EQ(turned_away_after(600ms), 1);
}

// More are ready than one look of the poller finds, and each takes the loop a while.
TEST(Requests, CountAsUnreadUntilTheLastIsHandled) {
  constexpr int kPeers = 300;
  Loop loop;
  int handled = 0;
  HttpServer server(loop.io, {}, [&](const HttpRequest&, const Respond& respond) {
    ++handled;
    std::this_thread::sleep_for(200us);
    respond(HttpResponse::text("ok"));
  });
  std::deque<Peer> peers;
  for (int count = 0; count < kPeers; ++count)
    peers.emplace_back(loop, server.endpoint(), false).call(request_text("GET", "/"));
  handled = 0;
  const auto began = std::chrono::steady_clock::now();
  for (Peer& peer : peers) ASSERT_GT(peer.offer(request_text("GET", "/")), 0);
  const auto sent = std::chrono::steady_clock::now();
  std::this_thread::sleep_for(sent - began + 10ms);
  for (; handled < kPeers; loop.io.poll_one()) {
    const auto now = std::chrono::steady_clock::now();
    ASSERT_GE(server.unread_for(), now - sent) << handled;
  }
  loop.until([&] { return server.unread_for() < 1ms; });
}

bool is_trusted(const HttpRequest& request) { return request.path() == "/trusted"; }

TEST(Requests, WaitForSpareTimeOnceTheyHaveHadTheirShareUnlessTheirCallerIsTrusted) {
  Loop loop;
  bool wanted = false;
  int handled = 0;
  HttpServer server(loop.io, {.trusts = is_trusted, .want_spare_time = [&] { wanted = true; }},
                    [&](const HttpRequest& request, const Respond& respond) {
                      ++handled;
                      if (request.path() == "/slow") std::this_thread::sleep_for(5ms);
                      respond(HttpResponse::text("ok"));
                    });
  loop.tick = [&] { server.serve_waiting(); };
  Peer trusted(loop, server.endpoint(), false);
  Peer crowd(loop, server.endpoint(), false);
  trusted.call(request_text("GET", "/trusted"));
  crowd.call(request_text("GET", "/"));

  server.serve_waiting();
  loop.tick = [] {};
  wanted = false;
  crowd.call(request_text("GET", "/slow"));
  crowd.offer(request_text("GET", "/"));
  loop.until([&] { return wanted; });
  EXPECT_EQ(trusted.call(request_text("GET", "/trusted")).body(), "ok");
  EXPECT_EQ(handled, 4);
  server.serve_waiting();
  EXPECT_EQ(handled, 5);
}

TEST(Tls, InARushClientsAreAskedForACheapKeyIfTheyKnowOne) {
  Loop loop;
  const TestCertificate certificate;
  HttpServer server(loop.io, {.tls = certificate.files(), .want_spare_time = [] {}},
                    [](const HttpRequest&, const Respond& respond) { respond(HttpResponse::text("ok")); });
  const auto groups_chosen = [&](const std::vector<const char*>& offers) {
    std::deque<Peer> peers;
    for (const char* groups : offers) {
      Peer& peer = peers.emplace_back(loop, server.endpoint(), true);
      SSL_set1_groups_list(peer.session(), groups);
      peer.offer("G");
    }
    loop.tick = [&] { server.serve_waiting(); };
    std::vector<int> chosen;
    for (Peer& peer : peers) {
      EXPECT_EQ(peer.call(request_text("GET", "/")).body(), "ok");
      chosen.push_back(SSL_get_negotiated_group(peer.session()));
    }
    return chosen;
  };
  EXPECT_THAT(groups_chosen({"P-384:X25519"}), testing::ElementsAre(NID_secp384r1));
  EXPECT_THAT(groups_chosen({"P-384:X25519", "P-384", "X25519", "X25519"}),
              testing::ElementsAre(NID_X25519, NID_secp384r1, NID_X25519, NID_X25519));
}

TEST(Tls, ANewCertificateServesNewConnectionsAndABadOneChangesNothing) {
  Loop loop;
  const TestCertificate first("first");
  const TestCertificate second("second");
  HttpServer server(loop.io, {.tls = first.files()},
                    [](const HttpRequest&, const Respond& respond) { respond(HttpResponse::text("ok")); });
  const auto name_shown_to = [](Peer& peer) {
    EXPECT_EQ(peer.call(request_text("GET", "/")).body(), "ok");
    return peer.server_name();
  };
  Peer old(loop, server.endpoint(), true);
  EXPECT_EQ(name_shown_to(old), "/CN=first");

  server.set_tls(second.files());
  const Certificate mismatched{first.files().chain_file, second.files().key_file};
  EXPECT_THAT([&] { server.set_tls(mismatched); },
              testing::ThrowsMessage<std::runtime_error>(HasSubstr(mismatched.key_file)));
  Peer plain(loop, server.endpoint());
  plain.send(request_text("GET", "/"));
  EXPECT_THAT(plain.rest(), Not(HasSubstr("ok")));

  Peer fresh(loop, server.endpoint(), true);
  EXPECT_EQ(name_shown_to(fresh), "/CN=second");
  EXPECT_EQ(name_shown_to(old), "/CN=first");
}

TEST(Listening, OnATakenPortNamesThePort) {
  Loop loop;
  const HttpServer first(loop.io, {}, nullptr);
  EXPECT_THAT([&] { HttpServer(loop.io, {.listen = first.endpoint()}, nullptr); },
              testing::ThrowsMessage<std::runtime_error>(
                  HasSubstr("cannot listen on 127.0.0.1:" + std::to_string(first.endpoint().port()))));
}

TEST_P(Http, AnAddressMayHoldWhatBrowsersLeaveUnescaped) {
  start();
  Peer peer = connect();
  EXPECT_EQ(peer.call(request_text("GET", "/a[b]?a[]=1&q={x|y}^`\\%20%zz5%")).body(), "/a[b]{x|y}^`\\ %zz5%");
}

TEST_P(Http, ABodyInAnUnknownCodingIsRefusedAndNeverReadAsARequest) {
  start();
  for (const std::string head : {"1.1\r\nTransfer-Encoding: gzip", "1.1\r\nTransfer-Encoding: gzip, chunked",
                                 "1.1\r\nTransfer-Encoding: gzip\r\nTransfer-Encoding: chunked",
                                 "1.1\r\nTransfer-Encoding: identity\r\nContent-Length: 0",
                                 "1.0\r\nConnection: keep-alive\r\nTransfer-Encoding: chunked"}) {
    Peer peer = connect();
    const Response refused = peer.call("POST / HTTP/" + head + "\r\n\r\n" + request_text("GET", "/later"));
    EXPECT_EQ(refused.result_int(), 400) << head;
    EXPECT_THAT(refused.body(), HasSubstr("Transfer-Encoding")) << head;
    EXPECT_EQ(peer.rest(), "");
  }
  EXPECT_TRUE(waiting.empty());
}

TEST_P(Http, WhatTheStandardAllowsIsTakenAndResponsesHaveADate) {
  start();
  Peer peer = connect();
  const Response response = peer.call(request_text("GET", "HTTP://[::1]:7000/a?q=b"));
  EXPECT_EQ(response.body(), "/ab");
  EXPECT_THAT(std::string(response["Date"]),
              testing::MatchesRegex("[A-Z].., [0-9]{2} [A-Z].. [0-9]{4} [0-9:]{8} GMT"));
  EXPECT_EQ(peer.call("\r\n" + request_text("GET", "/next")).body(), "/next");
}

TEST_P(Http, AReaderThatPausesPastEveryDeadlineGetsItsWholeResponse) {
  start({.idle_time = 100ms});
  Peer peer = connect();
  peer.send(request_text("GET", "/big"));
  loop.until([&] { return metrics.value("client_backlog_bytes") > 0; });
  const auto end = std::chrono::steady_clock::now() + 1s;
  loop.until([&] { return std::chrono::steady_clock::now() > end; });
  EXPECT_EQ(peer.response().body().size(), big.size());
  wait_for_connections(0);
}

TEST_P(Http, AConnectionThatTheServerEndsIsClosedInOrder) {
  start({.idle_time = 100ms});
  Peer peer = connect();
  peer.call(request_text("GET", "/"));
  EXPECT_EQ(peer.rest(), "");
  EXPECT_TRUE(!GetParam() || (SSL_get_shutdown(peer.session()) & SSL_RECEIVED_SHUTDOWN) != 0);
}

}  // namespace
}  // namespace duelcast::test
