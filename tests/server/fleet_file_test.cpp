#include "fleet/fleet_file.h"

#include <absl/strings/str_replace.h>
#include <fmt/format.h>
#include <gmock/gmock.h>

#include "base/files.h"
#include "fleet/settings_keys.h"
#include "support/system.h"

namespace duelcast::test {
namespace {

using testing::AllOf;
using testing::HasSubstr;
using testing::Not;

const std::string kSmall = R"(version = 1
[secrets]
node = "node-secret"
platform_keys = ["platform-secret"]
token_keys = [{id = "one", secret = "token-secret"}]
[[cell]]
number = 1
role = "tally"
logs = 2
[[node]]
name = "tally0"
role = "tally"
cell = 1
link_port = 7001
admin_port = 7002
[[node]]
name = "edge0"
role = "edge"
link_port = 7003
admin_port = 7004
client_port = 7005
)";

class FleetFileTest : public testing::Test {
 protected:
  FleetFile load(const std::string& text) {
    replace_file(path, text);
    return FleetFile::load(path);
  }

  std::string saved(const FleetFile& file) {
    file.save(path);
    return read_whole_file(path);
  }

  std::string complaint_about(const std::string& text) {
    try {
      load(text);
    } catch (const Refusal& refusal) {
      return refusal.what();
    }
    return "no complaint";
  }

  TempFolder folder;
  std::filesystem::path path = folder / "fleet.toml";
};

TEST_F(FleetFileTest, NodesListenOnLoopbackUnlessToldOtherwise) {
  const FleetFile file = load(kSmall);
  EXPECT_EQ(file.node("tally0").admin_url(), "http://127.0.0.1:7002");
  EXPECT_THAT(file.edge_urls(), testing::ElementsAre("http://127.0.0.1:7005"));
  EXPECT_EQ(file.fleet()->find_cell(1)->members.size(), 1);
}

TEST_F(FleetFileTest, AKeyThatIsPastedInPlaceOfItsPathIsNotQuoted) {
  const std::string key = "MC4CAQAwBQYDK2VwBCIEI" + std::string(40, 'x') + "/+A";
  for (const std::string& pasted : {key, key + "\\n", "-----BEGIN PRIVATE KEY----- " + key}) {
    EXPECT_THAT(
        complaint_about(fmt::format("{}[client_tls]\ncert = \"edge.crt\"\nkey = \"{}\"\n", kSmall, pasted)),
        AllOf(HasSubstr("must be a file's path"), Not(HasSubstr("xxxx"))));
  }
}

TEST_F(FleetFileTest, AFileSavedOnWindowsReadsTheSame) {
  const std::string plain = saved(load(kSmall));
  EXPECT_EQ(saved(load("\xEF\xBB\xBF" + absl::StrReplaceAll(kSmall, {{"\n", "\r\n"}}))), plain);
}

TEST_F(FleetFileTest, EverythingSurvivesSavingAndLoading) {
  FleetFile file = load(kSmall);
  for (const SettingKey& key : kSettingKeys) key.set(file.settings, key.high - 1);
  file.secrets = Secrets::generate();
  file.secrets.keys.tokens.push_back({"older", file.secrets.node + "\"\\"});
  file.client_tls = {folder / "edge.crt", "/etc/edge.key"};
  file.link_tls = {folder / "a", folder / "b", folder / "c"};
  file.webhook = {"https://platform.example/hook?a=1", file.secrets.node, folder / "ca"};
  file.cells[0].draining = file.nodes[1].member.draining = true;
  file.nodes[1].machine = "m1";
  file.nodes[1].address = "fd00::1";
  file.nodes[1].client_address = "::";
  file.nodes[1].member.url = "https://edge0.example";

  const std::string text = saved(file);
  const FleetFile again = FleetFile::load(path);
  EXPECT_EQ(saved(again), text);
  EXPECT_THAT(text, AllOf(HasSubstr("cert = \"edge.crt\""), HasSubstr("key = \"/etc/edge.key\"")));
  for (const SettingKey& key : kSettingKeys) EXPECT_EQ(key.get(again.settings), key.high - 1) << key.name;
  EXPECT_EQ(again.secrets.keys.tokens[1].secret, file.secrets.keys.tokens[1].secret);
  EXPECT_EQ(again.link_tls->ca, folder / "c");
  EXPECT_EQ(again.webhook->url, file.webhook->url);
  EXPECT_EQ(again.nodes[1].admin_url(), "http://[fd00::1]:7004");
  EXPECT_TRUE(again.cells[0].draining && again.nodes[1].member.draining);
  EXPECT_EQ(status(path).permissions(), std::filesystem::perms(0600));
}

TEST_F(FleetFileTest, AMistakeIsNamedWithItsLineAndNoSecret) {
  struct Case {
    std::string from;
    std::string to;
    std::string complaint;
  };
  const std::vector<Case> cases = {
      {"version = 1", "version = 4", ":1: version is 4, but this release reads up to 3"},
      {"version = 1", "version = 1\ncolour = 3", ":2: colour is not a known key"},
      {"[secrets]", "[settings]\nedge_viewer = 5\n[secrets]", ":3: settings.edge_viewer is not a known key"},
      {"[secrets]", "[settings]\nmixer_threads = 0\n[secrets]",
       ":3: settings.mixer_threads must be a whole number from 1 to 256, not 0"},
      {"[secrets]", "[webhook]\nurl = \"ftp://x\"\n[secrets]", ":3: webhook.url must be an http"},
      {"\"node-secret\"", "\"\"", ":3: secrets.node must be printable"},
      {"\"node-secret\"", "\"node-secret", "fleet.toml:3: "},
      {"\"node-secret\"", "123456789012345678901234567890", "fleet.toml:3: "},
      {"[\"platform-secret\"]", "\"platform-secret\"", ":4: secrets.platform_keys must be a list of strings"},
      {"[\"platform-secret\"]", "[]", ":4: secrets.platform_keys needs a key"},
      {"logs = 2\n", "", ":6: cell.logs is missing"},
      {"cell = 1", "cell = 2", ":13: node.cell must be the number of a tally cell"},
      {"\"edge0\"", "\"tally0\"", ":17: node.name \"tally0\" is used twice"},
      {"\"edge0\"", "\"../edge\"", ":17: node.name must be 1 to 64 letters"},
      {"\"edge\"", "\"Edge\"",
       ":18: node.role must be edge, relay, mixer, stage, tally or ingest, not \"Edge\""},
      {"\"edge\"", "\"relay\"", ":21: node.client_port is not a known key"},
      {"7003", "7002", ":19: node.link_port 7002 is used twice on 127.0.0.1"},
      {"7003", "\"7003\"", ":19: node.link_port must be a whole number"},
      {"7005", "7005\naddress = \"edge.example\"", ":22: node.address must be an IP address"},
      {"7005", "7005\naddress = \"0.0.0.0\"", ":22: node.address must be one that other nodes can dial"},
      {"7005", "7005\naddress = \"192.0.2.1\"", ":3: secrets.node must be 32 or more random characters"},
      {"7005", "7005\nclient_address = \"0.0.0.0\"", ":3: secrets.node must be 32 or more random characters"},
      {"logs = 2", "logs = 2\n[[cell]]\nnumber = 2\nrole = \"stage\"\nlogs = 1",
       "fleet.toml: cell 2 has 0 members"},
  };
  for (const Case& mistake : cases) {
    EXPECT_THAT(complaint_about(absl::StrReplaceAll(kSmall, {{mistake.from, mistake.to}})),
                AllOf(HasSubstr(mistake.complaint), Not(HasSubstr("-secret")), Not(HasSubstr("1234567890"))));
  }
}

TEST_F(FleetFileTest, ACellsMembersAndLogsNeverChange) {
  const FleetFile file = load(kSmall);
  EXPECT_THROW(file.check_change(load(absl::StrReplaceAll(kSmall, {{"logs = 2", "logs = 3"}}))), Refusal);
  EXPECT_THROW(file.check_change(load(absl::StrReplaceAll(kSmall, {{"tally0", "tally1"}}))), Refusal);
  EXPECT_NO_THROW(
      file.check_change(load(absl::StrReplaceAll(kSmall, {{"edge0", "edge1"}, {"7001", "8001"}}))));
}

TEST_F(FleetFileTest, TheMarksOfVersion1BecomeKeysThatNeedNoComments) {
  FleetFile marked = load(kSmall);
  marked.cells[0].draining = true;
  marked.retiring.insert(marked.cells[0].number);
  NodeEntry& member = *std::ranges::find(marked.nodes, 1, [](auto& node) { return node.member.cell; });
  member.carry = "0123abcd";
  const auto expect_marks = [&](const FleetFile& file) {
    EXPECT_EQ(file.retiring, marked.retiring);
    EXPECT_EQ(file.node(member.member.name).carry, member.carry);
    EXPECT_EQ(file.digest(), marked.digest());
  };
  const std::string old = fmt::format(
      "{}# Cell 1 drains on if its region is undrained.\n# tally0 was carried here ({}) by carry 0123abcd\n",
      absl::StrReplaceAll(kSmall, {{"logs = 2", "logs = 2\ndraining = true"}}), member.place_hash());
  expect_marks(load(old));
  const std::string edited = saved(load(old));
  EXPECT_THAT(edited, testing::AllOf(HasSubstr("version = 2"), testing::Not(HasSubstr("#"))));
  expect_marks(load(edited));
  EXPECT_NE(load(absl::StrReplaceAll(old, {{"was carried", ""}})).digest(), marked.digest());

  load(old);
  ASSERT_TRUE(FleetFile::raise_version(path));
  const std::string raised = read_whole_file(path);
  EXPECT_THAT(raised, testing::Not(HasSubstr("#")));
  expect_marks(load(raised));
  EXPECT_FALSE(FleetFile::raise_version(path));
  EXPECT_EQ(load(absl::StrReplaceAll(raised, {{"127.0.0.1", "127.0.0.2"}})).node(member.member.name).carry,
            "");
  EXPECT_THAT(complaint_about(absl::StrReplaceAll(raised, {{"-0123abcd", ""}})),
              HasSubstr("carry must stay"));
}

TEST_F(FleetFileTest, RaisingTheVersionKeepsTheOperatorsComments) {
  const std::string text = "# version = 1 was written on day 1\n" + kSmall + "# The end.\n";
  const std::string digest = load(text).digest();
  ASSERT_TRUE(FleetFile::raise_version(path));
  EXPECT_EQ(read_whole_file(path), absl::StrReplaceAll(text, {{"\nversion = 1", "\nversion = 3"}}));
  EXPECT_EQ(FleetFile::load(path).digest(), digest);
}

TEST_F(FleetFileTest, TheManualGivesEverySettingsDefault) {
  const std::string manual = read_whole_file(DUELCAST_SOURCE_DIR "/docs/configuration.md");
  for (const SettingKey& key : kSettingKeys) {
    EXPECT_THAT(manual,
                HasSubstr("| `" + std::string(key.name) + "` | " + std::to_string(key.get({})) + " |"));
  }
}

TEST_F(FleetFileTest, AnEdgesUrlIsOneThatClientsCanAppendTo) {
  for (const std::string url : {"url = 'https://live.example/?a=1'", "url = 'https://ana:pw@live.example'"}) {
    EXPECT_THAT([&] { load(kSmall + url); }, testing::ThrowsMessage<Refusal>(HasSubstr("no query")));
  }
}

TEST_F(FleetFileTest, ARegionIsKeptAndAMistakeAboutOneIsNamed) {
  const auto in = [](const std::string& tally, const std::string& edge) {
    return absl::StrReplaceAll(kSmall, {{"cell = 1", "cell = 1\n" + tally}}) + edge;
  };
  EXPECT_EQ(load(saved(load(in("region = 'eu'", "region = 'eu'")))).node("edge0").member.region, "eu");
  EXPECT_THAT(complaint_about(in("region = 'eu'", "")), HasSubstr("needs a region"));
  EXPECT_THAT(complaint_about(in("region = 'eu'", "region = ''")), HasSubstr("node.region must be"));
  EXPECT_THAT(complaint_about(in("region = 'eu'", "region = 'us'")),
              HasSubstr("fleet.toml:23: node.region is us, but the address 127.0.0.1 is in eu"));
}

}  // namespace
}  // namespace duelcast::test
