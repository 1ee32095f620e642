// What a machine and the operator's commands work out by themselves. Every loopback address is this
// machine's.
#include <gmock/gmock.h>

#include <boost/json.hpp>
#include <latch>

#include "app/file_watch.h"
#include "app/machine/patient_disk.h"
#include "app/machine/whereabouts.h"
#include "base/files.h"
#include "base/temp_folder.h"
#include "fleet/admin_client.h"
#include "fleet/edit_checks.h"
#include "fleet/fleet_edits.h"
#include "runtime/net/usable_cores.h"

namespace duelcast::test {
namespace {

using testing::HasSubstr;
using testing::ThrowsMessage;

FleetFile plan_on(const std::vector<FleetMachine>& machines) {
  FleetFile file{.secrets = Secrets::generate(), .join = Joining()};
  grow(file, {.edges = machines.size(), .cell_size = 1});
  place_on_machines(file, machines);
  return file;
}

joining::Edition edition_of(const std::string& name, const std::string& address) {
  return joining::Edition::given(plan_on({{name, address}}), "fleet.toml");
}

TEST(Whereabouts, AMachineKnowsItselfByItsAddressOrAnotherFormOfItsHostName) {
  EXPECT_EQ(own_name(edition_of("127.0.0.2", "127.0.0.2"), "m1"), "127.0.0.2");
  EXPECT_EQ(own_name(edition_of("m1.corp.example", "127.0.0.2"), "m1"), "m1.corp.example");
  EXPECT_EQ(own_name(edition_of("m1", "127.0.0.2"), "m1.corp.example"), "m1");
  EXPECT_EQ(own_name(edition_of("m10", "127.0.0.2"), "m1"), "m1");
  EXPECT_EQ(own_name(edition_of("m1.other.example", "192.0.2.1"), "m1"), "m1");
}

TEST(Whereabouts, ANewMachineTakesAnAddressOfTheFleetsKind) {
  EXPECT_EQ(own_address(edition_of("m1", "127.0.0.2"), "new", {"::1", "127.0.0.3"}), "127.0.0.1");
}

TEST(UsableCores, AreNoMoreThanTheMachineWasGiven) {
  const size_t all = net::usable_cores();
  net::limit_usable_cores(1);
  EXPECT_EQ(net::usable_cores(), 1U);
  net::limit_usable_cores(0);
  EXPECT_EQ(net::usable_cores(), all);
}

TEST(Reports, OfAnotherNodeOrMachineAreNone) {
  const NodeEntry node{.member = {.name = "stage0", .role = Role::stage}, .machine = "m1"};
  const auto error_in = [&](const std::string& body) {
    return report_of(node, HttpAnswer{200, body})["error"];
  };
  EXPECT_EQ(error_in(R"({"name": "stage0", "machine": "m1"})"), nullptr);
  EXPECT_EQ(error_in(R"({"name": "tally2", "machine": "m2"})"), "tally2 answers there");
  EXPECT_EQ(error_in(R"({"name": "stage0", "machine": "m2"})"), "that of m2 answers there");
  EXPECT_EQ(error_in("{}"), "another program answers there");
}

TEST(EditsOfMachines, ThatTheyWouldUndoOrRefuseAreRefused) {
  FleetFile before = plan_on({{"m1", "127.0.0.1"}, {"m2", "127.0.0.2", 1, "", "", /*lasting=*/false}});
  for (NodeEntry& node : before.nodes) node.member.zone = "a";
  before.machines["m2"] = {.number = 2};
  FleetFile after = before;
  for (NodeEntry& node : after.nodes) node.member.zone = "";
  EXPECT_THAT([&] { check_with_machines(before, after); }, ThrowsMessage<Refusal>(HasSubstr("--zone")));
  after = before;
  set_draining(after, "m2", true);
  remove_drained(after, "m2");
  EXPECT_THAT([&] { check_with_machines(before, after); },
              ThrowsMessage<Refusal>(HasSubstr("m2 still runs")));
  before.machines["m2"].state = MachineState::leaving;
  EXPECT_NO_THROW(check_with_machines(before, after));
}

TEST(FailingDisks, HoldAMachineUpOnlyOnce) {
  PatientDisk disk;
  EXPECT_FALSE(disk.write([] { throw std::runtime_error("it is full"); }));
  EXPECT_TRUE(disk.write([] {}));
  const auto thawed = std::make_shared<std::latch>(1);
  EXPECT_FALSE(disk.write([thawed] { thawed->wait(); }));
  EXPECT_FALSE(disk.write([] { ADD_FAILURE() << "it could overtake the write that hangs"; }));
  thawed->count_down();
}

TEST(FailingDisks, LetAnotherFileStandInForAsLongAsItExists) {
  const TempFolder folder;
  replace_file(folder / "fleet.toml", "");
  setenv(kStandInVariable, (folder / "other.toml").c_str(), 1);
  FileWatch watch(folder / "fleet.toml");
  unsetenv(kStandInVariable);
  replace_file(folder / "other.toml", "");
  EXPECT_TRUE(watch.poll());
  EXPECT_EQ(watch.path(), folder / "other.toml");
  remove(folder / "other.toml");
  EXPECT_TRUE(watch.poll());
  EXPECT_EQ(watch.path(), folder / "fleet.toml");
}

}  // namespace
}  // namespace duelcast::test
