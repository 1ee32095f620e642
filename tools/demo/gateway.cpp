#include "demo/gateway.h"

#include <boost/json.hpp>

#include "base/crypto.h"
#include "contracts/protocol/battle_json.h"

namespace duelcast::tools {
namespace {

constexpr Duration kPatience = 8s;
constexpr Duration kRetryPause = 200ms;
// A silent edge costs no more than this at first. Later rounds wait longer, for an edge that is only slow.
constexpr Duration kFirstTimeout = 1s;
// A client goes round all its edges, so those of a large fleet file must not crowd out the battle's.
constexpr size_t kMostEdges = 6;

std::string token_for_a_day(const Keys& keys, TokenRole role, const Grant& grant) {
  return sign_token(
      keys.tokens.at(0),
      {.role = role, .grant = grant, .expires_s = static_cast<int64_t>(client::wall_now() / 1000 + 86'400)});
}

}  // namespace

uint64_t random_number() {
  return std::bit_cast<uint64_t>(wire::decode<std::array<char, 8>>(random_bytes(8)));
}

std::string own_token(const Keys& keys, const BattleId& battle, const std::string& host) {
  if (!host.empty()) return token_for_a_day(keys, TokenRole::host, {.battle = battle, .host = host});
  // Viewers who share a token share its limits.
  return own_viewer_token(keys, battle, std::to_string(random_number()));
}

std::string own_viewer_token(const Keys& keys, const BattleId& battle, const std::string& sub) {
  return token_for_a_day(keys, TokenRole::viewer, {.battle = battle, .host = sub});
}

std::string own_spectator_token(const Keys& keys, const BattleId& battle) {
  return token_for_a_day(keys, TokenRole::viewer, {.battle = battle, .only_watches = true});
}

Gateway::Gateway(const std::filesystem::path& ca, size_t connections_per_edge)
    : signals_(io_, SIGINT, SIGTERM), network_(io_, {.ca = ca}), http_(network_, connections_per_edge) {
  signals_.async_wait([this](auto error, int) { interrupted_ = !error; });
}

bool Gateway::run_until(const std::function<bool()>& done, Duration limit) {
  const Time deadline = client::steady_now() + limit;
  while (!done()) {
    if (interrupted_) throw Interrupted();
    if (client::steady_now() >= deadline) return false;
    io_.run_one_until(deadline);
  }
  return true;
}

void Gateway::send(client::HttpRequest request, Reply<boost::json::value> reply) {
  send_for_bytes(std::move(request), 0s, [reply = std::move(reply)](const Result<std::string>& body) {
    body ? reply(parse_json(*body)) : reply(body.error());
  });
}

void Gateway::send_for_bytes(client::HttpRequest request, Duration queued, Reply<std::string> reply) {
  attempt(std::move(request), std::move(reply), client::steady_now() + kPatience, queued, 0);
}

void Gateway::attempt(client::HttpRequest request, Reply<std::string> reply, Time deadline, Duration queued,
                      size_t tries) {
  const size_t turn = turn_;
  const client::EdgeNumber edge = (*edges_)[turn % edges_->size()];
  const size_t round = tries / std::max<size_t>(edges_->size(), 3);
  client::HttpRequest timed = request;
  timed.timeout = std::min(request.timeout, kFirstTimeout * static_cast<int64_t>(1 + 3 * round)) + queued;
  http_.send(edge, std::move(timed), [=, this](Result<client::HttpAnswer> answer) {
    if (answer) return reply(std::move(answer->body));
    if (!is_transient(answer.error().code) || (round > 0 && client::steady_now() >= deadline))
      return reply(answer.error());
    ++failures_;
    // Requests that fail together pass over their edge only once.
    if (turn == turn_) pass_over_edge();
    if (tries + 1 >= edges_->size()) turn_to_a_spare();
    auto pause = std::make_shared<boost::asio::steady_timer>(io_, kRetryPause);
    pause->async_wait([this, pause, request, reply, deadline, queued, tries](auto) {
      attempt(request, reply, deadline, queued, tries + 1);
    });
  });
}

// It asks all at once, since a dead region's are silent. Only the first to answer is taken.
void Gateway::turn_to_a_spare() {
  if (open_probes_ > 0) return;
  std::vector<client::EdgeNumber> spares = spares_;
  if (abroad_) spares.insert(spares.end(), abroad_->begin(), abroad_->end());
  for (const client::EdgeNumber spare : spares) {
    if (std::ranges::count(*edges_, spare) > 0) continue;
    ++open_probes_;
    probe(spare, [this, spare, known = edges_->size()](bool is_up) {
      --open_probes_;
      if (!is_up || edges_->size() != known) return;
      add_edge(spare);
      stand_ins_.push_back(spare);
      turn_ = (turn_ / edges_->size() + 1) * edges_->size() + known;
    });
  }
}

// An edge refuses the request for good.
void Gateway::probe(client::EdgeNumber edge, std::function<void(bool)> done) {
  http_.send(edge, {.target = "/v1/"}, [done = std::move(done)](const Result<client::HttpAnswer>& answer) {
    done(answer || !is_transient(answer.error().code));
  });
}

void Gateway::add_edge(client::EdgeNumber edge) {
  std::vector<client::EdgeNumber> known = *edges_;
  if (std::ranges::count(known, edge) == 0) known.push_back(edge);
  edges_ = std::make_shared<const std::vector<client::EdgeNumber>>(std::move(known));
}

boost::json::value Gateway::call(client::HttpRequest request) {
  return parse_json(fetch(std::move(request)));
}

std::string Gateway::fetch(client::HttpRequest request) {
  std::optional<Result<std::string>> answer;
  send_for_bytes(std::move(request), 0s, [&](Result<std::string> result) { answer = std::move(result); });
  run_until([&] { return answer.has_value(); });
  if (answer->has_error()) throw Refusal(answer->error().code, answer->error().message);
  return **answer;
}

client::Edges Gateway::find_edges(const BattleId& battle, const std::string& token) {
  return take_edges(call({.target = battle_path(battle) + "/edges", .bearer = token}));
}

client::Edges Gateway::take_edges(const boost::json::value& answer) {
  std::vector<client::EdgeNumber> named;
  std::vector<client::EdgeNumber> known = *edges_;
  for (const boost::json::value& url : answer.at("edges").as_array()) {
    named.push_back(network_.number_of(std::string(url.as_string())));
    if (std::ranges::count(known, named.back()) == 0) known.push_back(named.back());
  }
  for (const client::EdgeNumber given : *edges_) {
    if (std::ranges::count(stand_ins_, given) > 0) continue;
    if (named.size() < kMostEdges && std::ranges::count(named, given) == 0) named.push_back(given);
  }
  spares_.clear();
  if (const auto* spares = answer.as_object().if_contains("spares")) {
    for (const boost::json::value& url : spares->as_array())
      spares_.push_back(network_.number_of(std::string(url.as_string())));
  }
  const auto* abroad = answer.as_object().if_contains("abroad");
  abroad_ = abroad == nullptr ? nullptr
                              : network_.edges_of(boost::json::value_to<std::vector<std::string>>(*abroad));
  if (abroad_) std::erase_if(spares_, [this](auto spare) { return std::ranges::count(*abroad_, spare) > 0; });
  edges_ = std::make_shared<const std::vector<client::EdgeNumber>>(std::move(known));
  return std::make_shared<const std::vector<client::EdgeNumber>>(std::move(named));
}

void Gateway::try_spare(std::function<void(client::EdgeNumber)> if_up) {
  if (spares_.empty()) return;
  std::ranges::rotate(spares_, spares_.begin() + 1);
  const client::EdgeNumber spare = spares_.back();
  probe(spare, [this, spare, if_up = std::move(if_up)](bool is_up) {
    if (!is_up) return;
    add_edge(spare);
    if_up(spare);
  });
}

}  // namespace duelcast::tools
