// What people and platforms write: JSON bodies, names, tokens, the fleet file and scenarios.
#include <gtest/gtest.h>

#include <boost/json/serialize.hpp>

#include "base/files.h"
#include "base/wire.h"
#include "contracts/protocol/battle_json.h"
#include "contracts/protocol/tokens.h"
#include "fleet/fleet_plan.h"
#include "fuzz/mutant_file.h"
#include "load/scenario.h"
#include "support/fuzzer.h"

namespace duelcast::test {
namespace {

const BattleSpec kSpec{.hosts = {{"ana", "Aña", "r1"}, {"bo", "Bo", "r2"}}, .focuses = 0x83, .sizes = 6};

TEST(Fuzz, BattleSpecs) {
  fuzz({serialize(spec_to_json(kSpec))}, 20'000, [](const std::string& input) {
    const BattleSpec spec = spec_from_json(parse_json(input));
    EXPECT_EQ(spec_from_json(parse_json(serialize(spec_to_json(spec)))), spec);
  });
}

TEST(Fuzz, Battles) {
  const Battle sample{
      .spec = kSpec, .hosts = {{kSpec.hosts[0], 0}}, .seats_used = 1, .newest = 5, .next = BattleId{}};
  fuzz({serialize(battle_to_json(sample))}, 20'000, [](const std::string& input) {
    const boost::json::object json = battle_to_json(battle_from_json(parse_json(input)));
    EXPECT_EQ(battle_to_json(battle_from_json(json)), json);
  });
}

TEST(Fuzz, Layouts) {
  fuzz({"grid.portrait0", "pair5-4.landscape3", "seat2.portrait1"}, 10'000, [](const std::string& input) {
    const Layout layout = parse_layout(input);
    EXPECT_TRUE(layout.exists());
    EXPECT_EQ(to_string(layout), input);
  });
}

TEST(Fuzz, IdsMeanAllOfTheirDigitsAndNothingElse) {
  fuzz({"00112233445566778899aabbccddeeff", "00112233-4455-6677-8899-AABBCCDDEEFF"}, 20'000,
       [](const std::string& input) {
         std::string digits;
         for (const unsigned char letter : input) {
           if (letter != '-' && letter != '{' && letter != '}')
             digits.push_back(static_cast<char>(std::tolower(letter)));
         }
         EXPECT_EQ(to_string(parse_vote_id(input)), digits);
         EXPECT_EQ(to_string(parse_battle_id(input)), digits);
       });
}

TEST(Fuzz, NoAlteredTokenGrantsAnythingElse) {
  const Keys keys{{}, {{"one", "a secret"}}};
  Claims claims{TokenRole::host, {BattleId{{1, 2, 3}, 4}, "room", "ana"}, 2000};
  const std::string token = sign_token(keys.tokens[0], claims);
  claims.grant.expires = 2'000'000;
  claims.grant.token = check_token(keys, token, 0).grant.token;
  claims.grant.key = check_token(keys, token, 0).grant.key;
  claims.grant.subject = check_token(keys, token, 0).grant.subject;
  claims.grant.person = person_of("ana");
  claims.grant.sub = "ana";
  fuzz({token}, 10'000, [&](const std::string& input) {
    EXPECT_EQ(wire::encode(check_token(keys, input, 0)), wire::encode(claims));
  });
}

TEST(Fuzz, Scenarios) {
  std::vector<std::string> samples;
  for (const std::string name : {"peak-faults", "explosion", "top-battle"}) {
    samples.push_back(read_whole_file(DUELCAST_SOURCE_DIR "/scenarios/" + name + ".toml"));
  }
  const TempFolder folder;
  fuzz(samples, 3000,
       [&](const std::string& input) { load::read_scenario(file_with(input, folder), 0.002); });
}

TEST(Fuzz, FleetFiles) {
  const TempFolder folder;
  const std::filesystem::path path = folder / "fleet.toml";
  FleetFile sample{
      .secrets = {std::string(64, 'n'), {{std::string(64, 'p')}, {{"one", std::string(64, 't')}}}}};
  grow(sample, {.edges = 1, .relays = 1, .mixers = 1, .cell_size = 1});
  place_on_machines(sample, {{"here", "127.0.0.1"}});
  sample.save(path);
  fuzz({read_whole_file(path)}, 2000, [&](const std::string& input) {
    const FleetFile file = FleetFile::load(file_with(input, folder));
    EXPECT_EQ(file.fleet()->members().size(), file.nodes.size());
  });
}

}  // namespace
}  // namespace duelcast::test
