// The event loop and the HTTP calls of a command that talks to edges.
#pragma once

#include <boost/asio/signal_set.hpp>
#include <boost/json/value.hpp>

#include "client/net/http_client.h"
#include "contracts/protocol/tokens.h"

namespace duelcast::tools {

// SIGINT or SIGTERM came.
struct Interrupted : std::runtime_error {
  Interrupted() : std::runtime_error("interrupted") {}
};

// From the system's secure source.
uint64_t random_number();
inline VoteId random_vote_id() { return {random_number(), random_number()}; }

// A token for a day, signed with a fleet's own key: a viewer's, or that of the host with this ID.
std::string own_token(const Keys& keys, const BattleId& battle, const std::string& host = {});
// The same for the viewer with this `sub`.
std::string own_viewer_token(const Keys& keys, const BattleId& battle, const std::string& sub);
// The same for a spectator, whom no close counts as a voter.
std::string own_spectator_token(const Keys& keys, const BattleId& battle);

inline std::string battle_path(const BattleId& battle) { return "/v1/battles/" + to_string(battle); }

class Gateway {
 public:
  explicit Gateway(const std::filesystem::path& ca = {}, size_t connections_per_edge = 32);

  void set_edges(const std::vector<std::string>& urls) { edges_ = network_.edges_of(urls); }
  client::Network& network() { return network_; }

  // Runs the loop until `done` holds, which it returns, or the limit passes. Throws Interrupted.
  bool run_until(const std::function<bool()>& done, Duration limit = std::chrono::years(1));

  // Runs it for that long, also after an interrupt.
  void linger(Duration span) { io_.run_for(span); }

  // After a transient error it tries the next edge, for some seconds and until each has had its turn. Once
  // all have failed, it also tries a spare that answers.
  void send(client::HttpRequest request, Reply<boost::json::value> reply);
  // The same for a body that is not JSON. Each attempt has `queued` more time, for requests that share its
  // link.
  void send_for_bytes(client::HttpRequest request, Duration queued, Reply<std::string> reply);
  // As `send`, running the loop meanwhile. Throws Refusal.
  boost::json::value call(client::HttpRequest request);
  // The same for a body that is not JSON.
  std::string fetch(client::HttpRequest request);
  // Later calls begin at the next edge. One that is cut off answers from its old copy without an error.
  void pass_over_edge() { ++turn_; }
  // Where the battle's clients should connect.
  client::Edges find_edges(const BattleId& battle, const std::string& token);
  // The edges of an answer to /edges, and behind them some that were given. Later calls may use any of them.
  client::Edges take_edges(const boost::json::value& answer);
  // Asks the next of that answer's spares for a sign of life.
  void try_spare(std::function<void(client::EdgeNumber)> if_up);
  // That answer's spares in other regions, which the above leaves out. Null if it had none.
  const client::Edges& abroad() const { return abroad_; }
  // Attempts that were given up for another, though an edge may have read them.
  size_t failures() const { return failures_; }

 private:
  void attempt(client::HttpRequest request, Reply<std::string> reply, Time deadline, Duration queued,
               size_t tries);
  void turn_to_a_spare();
  void probe(client::EdgeNumber edge, std::function<void(bool is_up)> done);
  void add_edge(client::EdgeNumber edge);

  boost::asio::io_context io_;
  boost::asio::signal_set signals_;
  client::Network network_;
  client::HttpClient http_;
  client::Edges edges_;
  std::vector<client::EdgeNumber> spares_;
  client::Edges abroad_;
  // The spares that calls have turned to. Sockets have their own rules for leaving a region.
  std::vector<client::EdgeNumber> stand_ins_;
  size_t open_probes_ = 0;
  size_t failures_ = 0;
  // Picks the edge that the next attempt goes to.
  size_t turn_ = 0;
  bool interrupted_ = false;
};

}  // namespace duelcast::tools
