// `duelcast up` and `duelcast machine`, as the long-running processes that they are.
#include <fcntl.h>
#include <gmock/gmock.h>
#include <spawn.h>
#include <sys/socket.h>
#include <sys/wait.h>

#include <boost/json.hpp>
#include <fstream>

#include "base/files.h"
#include "fleet/admin_client.h"
#include "fleet/fleet_plan.h"
#include "server/command.h"

namespace duelcast::test {
namespace {

using testing::HasSubstr;

class Supervision : public testing::Test {
 protected:
  ~Supervision() override {
    if (supervisor_ != 0) end(SIGKILL);
  }

  void start(const std::string& arguments, const std::string& errors = "&1") {
    const std::string line = fmt::format("cd '{}' && exec '{}' {} >>output 2>{}", folder.path().string(),
                                         program.string(), arguments, errors);
    const std::array<const char*, 4> shell = {"sh", "-c", line.c_str()};
    replace_file(folder / "output", "");
    ASSERT_EQ(
        posix_spawnp(&supervisor_, shell[0], nullptr, nullptr, const_cast<char**>(shell.data()), environ), 0);
  }

  void send(int signal) const { kill(supervisor_, signal); }

  int end(int signal) {
    int status = 0;
    send(signal);
    waitpid(std::exchange(supervisor_, 0), &status, 0);
    return status;
  }

  bool says(const std::string& text) {
    return eventually([&] { return read_whole_file(folder / "output").find(text) != std::string::npos; });
  }

  // 0 if it does not answer.
  pid_t pid_of(const std::string& name) const {
    const Result<HttpAnswer> answer = ask_nodes(file, {name}, "/status").front();
    return answer ? boost::json::parse(answer->body).at("pid").to_number<pid_t>() : 0;
  }

  void expect_a_restart_of(const std::string& name) {
    pid_t first = 0;
    ASSERT_TRUE(eventually([&] { return (first = pid_of(name)) != 0; }));
    kill(first, SIGKILL);
    EXPECT_TRUE(eventually([&] {
      const pid_t second = pid_of(name);
      return second != 0 && second != first;
    }));
  }

  void write_fleet(const FleetShape& shape) {
    grow(file, shape);
    place_on_loopback(file);
    for (NodeEntry& node : file.nodes) node.machine = node.member.name == "relay1" ? "there" : "here";
    file.save(folder / "fleet.toml");
  }

  TempFolder folder;
  std::filesystem::path program = DUELCAST_BINARY;
  FleetFile file{.secrets = Secrets::generate()};

 private:
  pid_t supervisor_ = 0;
};

TEST_F(Supervision, UpRestartsADeadNodeAndTakesItsNodesWithIt) {
  start("up --edges 1 --relays 1 --mixers 1 --cell-size 1");
  ASSERT_TRUE(says("Ready."));
  file = FleetFile::load(folder / "duelcast-data/fleet.toml");
  EXPECT_EQ(file.nodes.size(), 6);
  EXPECT_TRUE(says(file.edge_urls()[0]));
  expect_a_restart_of("mixer0");

  end(SIGKILL);
  for (const NodeEntry& node : file.nodes)
    EXPECT_TRUE(eventually([&] { return pid_of(node.member.name) == 0; }));
  start("up");
  ASSERT_TRUE(says("Restarted the 6 nodes"));
  EXPECT_EQ(end(SIGINT), 0);
}

TEST_F(Supervision, PutsTheSessionsOfCellsMembersFirst) {
  if (geteuid() != 0 || !std::filesystem::exists("/proc/self/autogroup"))
    GTEST_SKIP() << "it needs root, and a kernel that shares cores by session";
  start("up --edges 1 --relays 1 --mixers 1 --cell-size 1");
  ASSERT_TRUE(says("Ready."));
  file = FleetFile::load(folder / "duelcast-data/fleet.toml");
  for (const auto& [name, niceness] : {std::pair("stage0", "-10"), {"tally0", "-10"}, {"edge0", "0"}}) {
    std::string line;
    std::getline(std::ifstream(fmt::format("/proc/{}/autogroup", pid_of(name))), line);
    EXPECT_THAT(line, testing::EndsWith(fmt::format(" nice {}", niceness))) << name;
  }
}

TEST_F(Supervision, MachineRunsItsOwnNodesAndFollowsEdits) {
  write_fleet({.edges = 0, .relays = 2, .mixers = 1, .stage_cells = 0, .tally_cells = 0});
  start("machine here --fleet fleet.toml");
  expect_a_restart_of("relay0");
  EXPECT_EQ(pid_of("relay1"), 0);
  const pid_t untouched = pid_of("relay0");

  write_fleet({.edges = 0, .stage_cells = 0, .tally_cells = 1, .cell_size = 1});
  EXPECT_THAT(duelcast_in(folder, "found --fleet fleet.toml").output, HasSubstr("cell 1 is founded"));
  EXPECT_TRUE(eventually([&] { return pid_of("mixer1") != 0; }));

  FleetFile smaller = file;
  std::erase_if(smaller.nodes, [](const NodeEntry& node) { return node.member.name == "mixer0"; });
  smaller.save(folder / "fleet.toml");
  EXPECT_TRUE(says("[mixer0] [info] drained"));

  EXPECT_EQ(pid_of("relay0"), untouched);
  EXPECT_EQ(end(SIGTERM), 0);
  EXPECT_TRUE(says("[relay0] [info] drained"));
}

TEST_F(Supervision, ANodeThatDiesAfterAnInstallComesBackOnItsMachinesProgram) {
  write_fleet({.edges = 0, .relays = 1, .mixers = 0, .stage_cells = 0, .tally_cells = 0});
  program = folder / "duelcast";
  copy_file(DUELCAST_BINARY, program);
  start("machine here --fleet fleet.toml");
  ASSERT_TRUE(eventually([&] { return pid_of("relay0") != 0; }));
  replace_file(program, "#!/bin/sh\necho a later release\n");
  expect_a_restart_of("relay0");
  EXPECT_THAT(read_whole_file(folder / "output"), Not(HasSubstr("a later release")));
  EXPECT_EQ(read_whole_file(fmt::format("/proc/{}/comm", pid_of("relay0"))), "duelcast\n");
}

TEST_F(Supervision, AFailedForkCostsNoOtherNodeAndIsTriedAgain) {
  replace_file(folder / "fork.cpp", R"(#include <dlfcn.h>
    #include <errno.h>
    extern "C" int access(const char*, int);
    extern "C" int fork() {
      if (access("short", 0) != 0) return ((int (*)())dlsym(RTLD_NEXT, __func__))();
      errno = EAGAIN;
      return -1;
    })");
  ASSERT_EQ(
      shell(fmt::format("cd '{}' && c++ -shared -fPIC fork.cpp -o fork.so", folder.path().string())).status,
      0);
  write_fleet({.edges = 0, .relays = 1, .mixers = 1, .stage_cells = 0, .tally_cells = 0});
  setenv("LD_PRELOAD", (folder / "fork.so").c_str(), 1);
  setenv("ASAN_OPTIONS", "verify_asan_link_order=0", 1);
  start("machine here --fleet fleet.toml");
  unsetenv("LD_PRELOAD");
  unsetenv("ASAN_OPTIONS");
  pid_t relay = 0;
  pid_t mixer = 0;
  ASSERT_TRUE(eventually([&] { return (relay = pid_of("relay0")) != 0 && (mixer = pid_of("mixer0")) != 0; }));

  replace_file(folder / "short", "");
  kill(relay, SIGKILL);
  write_fleet({.edges = 0, .relays = 1, .mixers = 2, .stage_cells = 0, .tally_cells = 0});
  ASSERT_TRUE(says("cannot start relay0") && says("cannot start mixer1"));
  remove(folder / "short");
  EXPECT_TRUE(eventually([&] { return pid_of("relay0") != 0 && pid_of("mixer1") != 0; }));
  EXPECT_EQ(pid_of("mixer0"), mixer);
  EXPECT_EQ(end(SIGTERM), 0);
}

TEST_F(Supervision, AReadErrorOnTheFleetFileEndsNothing) {
  write_fleet({.edges = 0, .relays = 1, .mixers = 0, .stage_cells = 0, .tally_cells = 0});
  start("machine here --fleet fleet.toml");
  pid_t relay = 0;
  ASSERT_TRUE(eventually([&] { return (relay = pid_of("relay0")) != 0; }));
  // It opens, and a read at its start gives EIO.
  create_symlink("/proc/self/mem", folder / "bad");
  rename(folder / "bad", folder / "fleet.toml");
  EXPECT_TRUE(
      says("[duelcast] [error] keeps its fleet as it was: cannot read fleet.toml: Input/output error"));
  EXPECT_EQ(pid_of("relay0"), relay);
  EXPECT_EQ(end(SIGTERM), 0);
}

TEST_F(Supervision, FieldCaseAStalledReaderOfStandardErrorStopsNoNode) {
  write_fleet({.edges = 0, .relays = 1, .mixers = 0, .stage_cells = 0, .tally_cells = 0});
  // The system's journal is a socket.
  for (const bool journal : {false, true}) {
    std::array<int, 2> ends{};
    ASSERT_EQ(journal ? socketpair(AF_UNIX, SOCK_STREAM, 0, ends.data()) : pipe(ends.data()), 0);
    const auto [reader, writer] = ends;
    std::string block(4096, 'x');
    fcntl(writer, F_SETFL, O_NONBLOCK);
    while (write(writer, block.data(), block.size()) > 0) continue;
    fcntl(writer, F_SETFL, 0);
    start("machine here --fleet fleet.toml", fmt::format("&{}", writer));
    expect_a_restart_of("relay0");

    fcntl(reader, F_SETFL, O_NONBLOCK);
    while (read(reader, block.data(), block.size()) > 0) continue;
    EXPECT_EQ(end(SIGTERM), 0);
    EXPECT_GT(read(ends[0], block.data(), block.size()), 0);
    EXPECT_THAT(block, testing::ContainsRegex("relay0. .warning. dropped [0-9]+ lines"));
    for (const int descriptor : ends) close(descriptor);
  }
}

TEST_F(Supervision, BadInputGetsOneLineAndStatus2) {
  write_fleet({});
  for (const auto& [arguments, cause] :
       {std::pair{"machine elsewhere --fleet fleet.toml", "has machine = \"elsewhere\""},
        {"node edge9 --fleet fleet.toml", "no node named \"edge9\""},
        {"found 9 --fleet fleet.toml", "no cell 9"},
        {"status", "cannot read duelcast-data/fleet.toml"},
        {"inspect fleet.toml", "is not a sound segment"},
        {"up --cell-size 2", "--cell-size"}}) {
    const Ran ran = duelcast_in(folder, arguments);
    EXPECT_EQ(ran.status, 2) << arguments;
    EXPECT_THAT(ran.output, HasSubstr(cause));
    EXPECT_EQ(std::ranges::count(ran.output, '\n'), 1) << ran.output;
  }
}

TEST_F(Supervision, AHangupMakesAMachineOrANodeReloadAndEndsNothing) {
  write_fleet({.edges = 0, .relays = 1, .mixers = 1, .stage_cells = 0, .tally_cells = 0});
  start("machine here --fleet fleet.toml");
  pid_t relay = 0;
  pid_t mixer = 0;
  ASSERT_TRUE(eventually([&] { return (relay = pid_of("relay0")) != 0 && (mixer = pid_of("mixer0")) != 0; }));

  kill(relay, SIGHUP);
  EXPECT_TRUE(says("[relay0] [info] took up"));
  send(SIGHUP);
  EXPECT_TRUE(says("[mixer0] [info] took up"));
  EXPECT_EQ(pid_of("relay0"), relay);
  EXPECT_EQ(pid_of("mixer0"), mixer);
  EXPECT_EQ(end(SIGTERM), 0);
}

}  // namespace
}  // namespace duelcast::test
