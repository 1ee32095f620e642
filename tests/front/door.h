// A front door on a real port, before a simulated fleet. Every call is checked against the OpenAPI
// description.
#pragma once

#include <gmock/gmock.h>

#include <boost/json.hpp>

#include "common/keys/key_inquiry.h"
#include "edge/api/front_door.h"
#include "front/openapi.h"
#include "stage/results/results.h"
#include "support/cells.h"

namespace duelcast::test {

// Skips the messages of other types.
template <class Message>
Message next(Peer& peer) {
  for (;;) {
    const Bytes payload(peer.message().payload);
    wire::Reader reader(payload);
    if (reader.get<uint8_t>() == Message::kType) return reader.get<Message>();
  }
}

class Door : public testing::Test {
 protected:
  static constexpr const char* kKey = "the-platform-key";
  static inline const TokenKey kTokenKey{"one", "the token secret"};
  static inline const std::string kVisit = "?visit=the-doors-own-visit";

  explicit Door(const HttpOptions& http = {}, Format format = kFormat);

  // Like a back end, it sends the ETag of the last answer about the battle. Like an app, it gives a vote a
  // visit.
  Response call(std::string_view method, const std::string& target, std::string_view bearer = kKey,
                std::string_view body = {});
  // With this If-Match, or none if it is empty. Nothing remembers its answer's ETag.
  Response call_if(std::string_view tag, std::string_view method, const std::string& target,
                   std::string_view body = {}, std::string_view bearer = kKey);
  // The body of a call that must succeed.
  boost::json::value ok(std::string_view method, const std::string& target, std::string_view bearer = kKey,
                        std::string_view body = {});
  // "404 unknown_host: the cause" for a call that must fail.
  std::string refusal(std::string_view method, const std::string& target, std::string_view bearer = kKey,
                      std::string_view body = {});

  // Gives the address of a new battle of ana and bo, in rooms of the same names. `more` is further JSON keys.
  std::string create(const std::string& more = {});
  static BattleId id_of(const std::string& battle) {
    return parse_battle_id(battle.substr(battle.rfind('/') + 1));
  }
  std::string token(const Grant& grant, const TokenKey& key = kTokenKey) const;
  Peer open_socket(const std::string& path, const std::string& credential);

  const OpenApi api;
  // The operations that have succeeded.
  std::set<std::string> worked;
  // By the battle's address.
  std::map<std::string, std::string> tags;
  SimDisks disks;
  ResultStore results;
  Sim sim{make_fleet({.edges = 1, .mixers = 2, .stage_cells = 1, .tally_cells = 1, .cell_size = 1})};
  Loop loop;
  Edge* the_edge = nullptr;
  StageClient* edges_stage = nullptr;
  // The stage's fleet file.
  std::optional<KeyWitness> stages_keys;
  std::optional<FrontDoor> door;
  std::optional<Peer> client;
};

}  // namespace duelcast::test
