#include <gmock/gmock.h>

#include "fleet/fleet_plan.h"
#include "server/command.h"

namespace duelcast::test {
namespace {

using testing::HasSubstr;

class TokenCommand : public testing::Test {
 protected:
  TokenCommand() {
    grow(file, {});
    place_on_loopback(file);
    file.save(folder / "fleet.toml");
  }

  Ran run(const std::string& arguments) {
    return duelcast_in(folder, "token --fleet fleet.toml " + arguments);
  }
  std::string printed(const std::string& arguments) {
    const Ran ran = run(arguments);
    EXPECT_EQ(ran.status, 0) << ran.output;
    return ran.output.substr(0, ran.output.find('\n'));
  }

  TempFolder folder;
  FleetFile file{.secrets = Secrets::generate()};
  const BattleId battle{{1, 2, 3}, 4};
};

TEST_F(TokenCommand, PrintsCredentialsThatTheFleetAccepts) {
  const Keys& keys = file.secrets.keys;
  const int64_t start_s = std::time(nullptr);
  EXPECT_TRUE(is_platform_key(keys, printed("platform")));

  const Claims viewer = check_token(keys, printed("viewer --room r1 --seconds 60"), start_s * 1000);
  EXPECT_EQ(viewer.role, TokenRole::viewer);
  EXPECT_EQ(viewer.grant.room, "r1");
  EXPECT_GE(viewer.expires_s, start_s + 60);
  EXPECT_LE(viewer.expires_s, std::time(nullptr) + 60);

  EXPECT_NE(printed("viewer --room r1"), printed("viewer --room r1"));
  EXPECT_FALSE(viewer.grant.only_watches);
  EXPECT_TRUE(check_token(keys, printed("spectator --room r1"), start_s * 1000).grant.only_watches);

  const Claims host =
      check_token(keys, printed("host --host ana --battle " + to_string(battle)), start_s * 1000);
  EXPECT_EQ(host.role, TokenRole::host);
  EXPECT_EQ(host.grant.battle, battle);
  EXPECT_EQ(host.grant.host, "ana");
}

TEST_F(TokenCommand, NamesWhatIsMissing) {
  for (const auto& [arguments, cause] : {std::pair{"viewer", "--battle or --room"},
                                         {"host --room r", "needs --host"},
                                         {"viewer --battle 12", "a battle ID must be"},
                                         {"platform --room r", "opens everything"},
                                         {"admin", "admin"}}) {
    const Ran ran = run(arguments);
    EXPECT_EQ(ran.status, 2);
    EXPECT_THAT(ran.output, HasSubstr(cause));
  }
}

}  // namespace
}  // namespace duelcast::test
