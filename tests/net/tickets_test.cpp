#include "runtime/http/tickets.h"

#include <gtest/gtest.h>

#include "base/time.h"
#include "support/tls_pair.h"

namespace duelcast::test {
namespace {

using Ticket = std::shared_ptr<SSL_SESSION>;

struct TicketServer {
  explicit TicketServer(std::string_view secret = "secret", int version = TLS1_3_VERSION) {
    tickets.serve(kit.tested->native_handle(), secret);
    SSL_CTX_set_max_proto_version(kit.peer->native_handle(), version);
  }

  // Replaces the ticket with the one that is given.
  bool resumes(Ticket& ticket) const {
    net::TlsSession server(kit.tested->native_handle(), TlsPair::Side::server);
    net::TlsSession client(kit.peer->native_handle(), TlsPair::Side::client);
    if (ticket)
      SSL_set_session(client.handle(), Ticket(SSL_SESSION_dup(ticket.get()), SSL_SESSION_free).get());
    for (int flight = 0; flight < 4; ++flight) {
      opened(client, sealed(server));
      opened(server, sealed(client));
    }
    EXPECT_EQ(opened(client, sealed(server, "hello")), "hello");
    ticket = {SSL_SESSION_dup(SSL_get0_session(client.handle())), SSL_SESSION_free};
    return SSL_session_reused(client.handle()) == 1;
  }
  bool takes(Ticket ticket) const { return resumes(ticket); }

  http::Tickets::Clock::time_point now{500'000h + 59min};
  http::Tickets tickets{[this] { return now; }};
  TlsPair::Kit kit;
};

TEST(Tickets, AnHoursKeyIsGoodAtEveryServerUntilItsTicketsHaveRunOut) {
  Ticket ticket;
  EXPECT_FALSE(TicketServer().resumes(ticket));
  EXPECT_FALSE(TicketServer("another").takes(ticket));
  for (const auto& [later, good] :
       {std::pair(-120min, false), {-60min, true}, {1min, true}, {120min, true}, {121min, false}}) {
    TicketServer other;
    other.now += later;
    other.tickets.forget_old_keys();
    EXPECT_EQ(other.takes(ticket), good) << later.count();
  }
}

TEST(Tickets, TheKeyOfAnOldTls12TicketIsGoneForGood) {
  TicketServer server("secret", TLS1_2_VERSION);
  Ticket ticket;
  server.resumes(ticket);
  for (const auto later : {120min, 121min}) {
    server.now += later;
    server.tickets.forget_old_keys();
    server.now -= later;
    EXPECT_EQ(server.takes(ticket), later == 120min);
  }
}

TEST(Tickets, RenewalsEndADayAfterTheFullHandshake) {
  TicketServer server;
  Ticket ticket;
  for (int hour = 0; hour < 50; ++hour, server.now += 1h)
    EXPECT_EQ(server.resumes(ticket), hour % 24 != 0) << hour;
}

}  // namespace
}  // namespace duelcast::test
