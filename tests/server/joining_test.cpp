// Machines' calls over real sockets, and what they keep on disk. Their rules are tested in tests/joining.
#include <fmt/format.h>
#include <gmock/gmock.h>
#include <unistd.h>

#include <thread>

#include "app/machine/machine_disk.h"
#include "base/files.h"
#include "base/temp_folder.h"
#include "fleet/fleet_plan.h"
#include "fleet/joining/live_world.h"

namespace duelcast::test {
namespace {

using joining::Release;

Error outcome_of_call(Release caller, Release listener, const std::string& callers_secret = "secret") {
  boost::asio::io_context io;
  joining::Post from(io, callers_secret);
  joining::Post to(io, "secret");
  from.release = caller;
  to.release = listener;
  const auto pid = static_cast<unsigned>(getpid());
  const std::string address = fmt::format("127.{}.{}.{}", 128 + (pid >> 16U), pid >> 8U & 255U, pid & 255U);
  to.listen(address, [](const joining::Call& call) { return joining::Answer{{{call.to}}}; });
  std::optional<Error> outcome;
  from.call(address, {.to = "m1"}, [&](const Result<joining::Answer>& answer) {
    outcome = answer ? Error{Code::ok, answer->from.peer.name} : answer.error();
  });
  while (!outcome) io.run_one();
  EXPECT_EQ(!from.outdated.empty(), outcome->code == Code::unsupported && listener.fleet > caller.newest);
  return *outcome;
}

TEST(MachinesCalls, NeedTheSecretAndAReleaseThatCanRunInTheFleet) {
  EXPECT_EQ(outcome_of_call({11, 0}, {11, 11}).message, "m1");
  EXPECT_EQ(outcome_of_call({11, 0}, {12, 11}).message, "m1");
  EXPECT_EQ(outcome_of_call({12, 0}, {11, 11}).message, "m1");
  EXPECT_EQ(outcome_of_call({11, 0}, {11, 11}, "other").code, Code::unauthorized);
  EXPECT_EQ(outcome_of_call({13, 0}, {11, 11}).code, Code::unsupported);
  EXPECT_EQ(
      outcome_of_call({11, 0}, {12, 12}).message,
      "its release has format 12 in a fleet of format 12, and this one has 11: install the fleet's release");
}

TEST(MachinesCalls, TellOfMembersWhoseAdminPortsAreClosed) {
  const auto pid = static_cast<unsigned>(getpid());
  const std::string address = fmt::format("127.{}.{}.{}", 128 + (pid >> 16U), pid >> 8U & 255U, pid & 255U);
  FleetFile file{.secrets = Secrets::generate(), .join = Joining()};
  grow(file, {.cell_size = 1});
  place_on_machines(file, {{"m1", address}});
  boost::asio::io_context io;
  joining::LiveWorld world(io, file.secrets.node);
  world.post.release.fleet = kFormat;
  world.post.listen(address, [](const joining::Call& call) {
    joining::Answer answer{{{call.to}}};
    if (call.wants_statuses) answer.statuses["stage0"] = R"({"name": "stage0", "machine": "m1"})";
    return answer;
  });
  std::thread machine([&] { io.run(); });
  const joining::CellsHealth health = world.inspect(file, {1, 2});
  io.stop();
  machine.join();
  EXPECT_THAT(health.at(1).running, testing::ElementsAre("stage0"));
  EXPECT_THAT(health.at(2).running, testing::IsEmpty());
}

TEST(MachinesDisks, AnEditionThatIsDamagedOrOfAnotherFleetCountsAsLost) {
  FleetFile file{.secrets = Secrets::generate(), .join = Joining()};
  grow(file, {.cell_size = 1});
  place_on_machines(file, {{"m1", "127.0.0.1"}});
  const joining::Edition edition = joining::Edition::given(file, "fleet.toml");
  const TempFolder data;
  const MachineDisk disk(data.path());
  disk.save(edition);
  EXPECT_EQ(disk.edition(file.secrets.node).text(), edition.text());
  EXPECT_FALSE(disk.edition("other").exists());
  const std::filesystem::path path = data.path() / "fleet.live/fleet.edition";
  std::string bytes = read_whole_file(path);
  ++bytes[bytes.size() / 2];
  replace_file(path, bytes);
  EXPECT_FALSE(disk.edition(file.secrets.node).exists());
}

}  // namespace
}  // namespace duelcast::test
