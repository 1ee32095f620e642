// What a platform calls: creating, reading, listing and closing battles, and single votes.
#include <fmt/format.h>

#include <set>

#include "common/finale.h"
#include "contracts/protocol/battle_json.h"
#include "parts.h"

namespace duelcast::bench {
namespace {

using tools::battle_path;

constexpr size_t kLiveBattles = 400;
constexpr size_t kCreatesPerS = 133;
constexpr size_t kReadsPerS = 1000;
constexpr size_t kListsPerS = 10;
constexpr size_t kVotesPerS = 2000;
constexpr size_t kVotedBattles = 40;
constexpr Duration kPollEvery = 5ms;

// Reads the battle until it has a final, and gives that.
void await_final(Caller& caller, tools::Gateway& gateway, const BattleId& battle, const std::string& body,
                 const std::function<void(const boost::json::value&)>& final) {
  const auto json = parse_json(body);
  if (json.at("outcome") == "exact") return final(json);
  auto pause = std::make_shared<boost::asio::steady_timer>(gateway.network().io(), kPollEvery);
  pause->async_wait([=, &caller, &gateway, kept = pause](auto /*error*/) {
    caller.send({.target = battle_path(battle)}, [=, &caller, &gateway](const std::string& next) {
      await_final(caller, gateway, battle, next, final);
    });
  });
}

std::vector<BattleId> create(Caller& caller, size_t per_s) {
  std::vector<BattleId> battles;
  caller.measure("create", per_s, [&](size_t /*number*/, const Caller::Done& done) {
    caller.send({"POST", "/v1/battle-ids"}, [&, done](const std::string& minted) {
      const BattleId id = battles.emplace_back(parse_battle_id(parse_json(minted).at("id").as_string()));
      caller.send({"PUT", battle_path(id), "", kTwoHosts}, [done](const std::string& body) {
        require(parse_json(body).at("phase") == "voting", "a new battle is not voting");
        done();
      });
    });
  });
  return battles;
}

// Each battle first gets a gift that tells it from the others.
void end(Cluster& cluster, Caller& caller, size_t per_s, const std::vector<BattleId>& battles) {
  caller.measure("gift", per_s, [&](size_t number, const Caller::Done& done) {
    caller.send({"POST", battle_path(battles[number]) + "/votes", "",
                 fmt::format(R"({{"id": "{}", "host": "b", "points": {}}})",
                             to_string(tools::random_vote_id()), number + 1)},
                [done](const std::string& body) {
                  require(parse_json(body).at("host") == "b", "a gift was not counted");
                  done();
                });
  });
  caller.measure("end_to_final", per_s, [&](size_t number, const Caller::Done& done) {
    const auto check = [number, done](const boost::json::value& final) {
      require(final.at("hosts").at(1).at("points") == number + 1, "a battle has the wrong final");
      done();
    };
    caller.send({"POST", battle_path(battles[number]) + "/end"}, [&, number, check](const std::string& body) {
      await_final(caller, cluster.gateway(), battles[number], body, check);
    });
  });
}

void read(Caller& caller, const std::string& name, size_t per_s, const std::vector<BattleId>& battles,
          const std::vector<std::string>& tokens) {
  caller.measure(name, per_s, [&](size_t /*number*/, const Caller::Done& done) {
    const size_t rank = skewed(battles.size());
    caller.send({"GET", battle_path(battles[rank]), tokens.empty() ? "" : tokens[rank]},
                [id = to_string(battles[rank]), done](const std::string& body) {
                  require(parse_json(body).at("id").as_string() == id, "a read gave another battle");
                  done();
                });
  });
}

void list(Cluster& cluster, Caller& caller, const Trial& trial, const std::vector<BattleId>& battles) {
  caller.measure("list_100", kListsPerS * trial.size, [&](size_t /*number*/, const Caller::Done& done) {
    caller.send({.target = "/v1/battles"}, [done](const std::string& body) {
      require(parse_json(body).at("battles").as_array().size() == 100, "a page is not full");
      done();
    });
  });
  std::set<BattleId> listed;
  const Time start = client::steady_now();
  for (boost::json::value cursor = ""; !cursor.is_null();) {
    const auto page = cluster.call_all(
        {{.target = fmt::format("/v1/battles?limit=1000&cursor={}", cursor.as_string().c_str())}})[0];
    for (const auto& battle : page.at("battles").as_array())
      listed.insert(parse_battle_id(battle.at("id").as_string()));
    cursor = page.at("cursor");
  }
  require(listed == std::set(battles.begin(), battles.end()), "the list is not the live battles");
  trial.add("list_all", {{"s", to_seconds(client::steady_now() - start)}});
}

}  // namespace

void measure_battles(const Trial& trial) {
  Cluster cluster({});
  Caller caller(cluster, trial);
  const std::vector<BattleId> live = cluster.create_battles(kLiveBattles * trial.size, kTwoHosts);
  list(cluster, caller, trial, live);
  read(caller, "platform_read", kReadsPerS * trial.size, live, {});
  read(caller, "viewer_read", kReadsPerS * trial.size, live, viewer_tokens(cluster, live));
  end(cluster, caller, kCreatesPerS * trial.size, create(caller, kCreatesPerS * trial.size));
}

void measure_votes(const Trial& trial) {
  Cluster cluster({});
  Caller caller(cluster, trial);
  const std::vector<BattleId> battles = cluster.create_battles(kVotedBattles * trial.size, kTwoHosts);
  std::vector<uint64_t> sent(battles.size());
  // An edge limits the votes of one token, so each viewer has its own: they differ in their expiry.
  std::vector<std::pair<BattleId, std::string>> voters;
  for (size_t number = 0; number < Caller::count_at(kVotesPerS * trial.size); ++number) {
    const size_t rank = skewed(battles.size());
    ++sent[rank];
    const Claims claims{.grant = {.battle = battles[rank]},
                        .expires_s = static_cast<int64_t>(client::wall_now() / 1000 + 3600 + number * 60)};
    voters.emplace_back(battles[rank], sign_token(cluster.file().secrets.keys.tokens.at(0), claims));
  }
  caller.measure("vote", kVotesPerS * trial.size, [&](size_t number, const Caller::Done& done) {
    caller.send({"POST", battle_path(voters[number].first) + "/votes?visit=the-tokens-only-one",
                 voters[number].second,
                 fmt::format(R"({{"id": "{}", "host": "a"}})", to_string(tools::random_vote_id()))},
                [done](const std::string& body) {
                  require(parse_json(body).at("host") == "a", "a vote was not counted");
                  done();
                });
  });
  size_t finals = 0;
  for (size_t rank = 0; rank < battles.size(); ++rank) {
    caller.send({"POST", battle_path(battles[rank]) + "/close"}, [&, rank](const std::string& body) {
      await_final(caller, cluster.gateway(), battles[rank], body, [&, rank](const boost::json::value& final) {
        require(final.at("hosts").at(0).at("points") == sent[rank], "a battle has the wrong final");
        ++finals;
      });
    });
  }
  require(cluster.gateway().run_until([&] { return finals == battles.size(); }, 30s), "a final is missing");
}

}  // namespace duelcast::bench
