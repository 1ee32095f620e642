// Machines' calls over real sockets, and what they keep on disk. Their rules are tested in tests/joining.
#include <fmt/format.h>
#include <gmock/gmock.h>
#include <unistd.h>

#include "app/machine/machine_disk.h"
#include "base/files.h"
#include "base/temp_folder.h"
#include "fleet/fleet_plan.h"
#include "fleet/joining/post.h"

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
