#include "fleet/joining/travelling_files.h"

#include <gmock/gmock.h>

#include "base/files.h"
#include "fleet/fleet_plan.h"
#include "fleet/joining/live_visit.h"
#include "server/command.h"

namespace duelcast::test {
namespace {

using testing::HasSubstr;

class TravellingFiles : public testing::Test {
 protected:
  TravellingFiles() {
    issue(-10, 80);
    FleetFile plan{.secrets = Secrets::generate(),
                   .client_tls = TlsFiles{folder / "edge.crt", folder / "edge.key"},
                   .join = Joining()};
    grow(plan, {.cell_size = 1});
    place_on_machines(plan, {{"m1", "10.0.0.1"}});
    plan.save(path);
    file = FleetFile::load(path);
    in_force = joining::Edition::given(file, path);
  }

  // With a new key. `openssl ca` is the only command that takes a start in the past.
  void issue(int from_days, int until_days, const std::string& address = "10.0.0.1") {
    replace_file(folder / "ca.conf",
                 "[ca]\ndefault_ca=a\n[a]\ndatabase=index\nnew_certs_dir=.\nserial=serial\n"
                 "default_md=sha256\ncopy_extensions=copy\npolicy=p\n[p]\nCN=supplied\n");
    const Ran ran = shell(fmt::format(
        "cd '{}' && : >index && openssl req -newkey ec -pkeyopt ec_paramgen_curve:P-256 -nodes -keyout "
        "edge.key "
        "-subj /CN=edge -addext subjectAltName=IP:{} -out request && openssl ca -batch -notext -config "
        "ca.conf "
        "-selfsign -keyfile edge.key -rand_serial -in request -out edge.crt "
        "-startdate $(date -ud '{} days' +%Y%m%d%H%M%SZ) -enddate $(date -ud '{} days' +%Y%m%d%H%M%SZ)",
        folder.path().string(), address, from_days, until_days));
    EXPECT_EQ(ran.status, 0) << ran.output;
  }

  std::string refusal(bool unchecked = false) const {
    try {
      joining::check_new_files(in_force, file, joining::head_of(file, path), joining::wall_clock_ms(),
                               unchecked);
      return "";
    } catch (const Refusal& refusal) {
      return refusal.what();
    }
  }

  const std::string& fleets(const std::string& name) const { return in_force.head->files.at(name); }

  TempFolder folder;
  std::filesystem::path path = folder / "fleet.toml";
  FleetFile file;
  joining::Edition in_force;
};

TEST_F(TravellingFiles, ARenewalIsRefusedIfANodeOrAClientWouldRefuseIt) {
  issue(-1, 10);
  EXPECT_EQ(refusal(), "");
  replace_file(folder / "edge.key", fleets("edge.key"));
  EXPECT_THAT(refusal(/*unchecked=*/true), HasSubstr("cannot use the TLS key edge.key"));
  issue(-5, -1);
  EXPECT_THAT(refusal(), HasSubstr("a certificate in edge.crt expired"));
  issue(1, 90);
  EXPECT_THAT(refusal(), HasSubstr("is not valid before"));
  issue(-1, 90, "10.0.0.2");
  EXPECT_THAT(refusal(), HasSubstr("is not for 10.0.0.1"));
  issue(-20, 70);
  EXPECT_THAT(refusal(), HasSubstr("is older than"));
  EXPECT_EQ(refusal(/*unchecked=*/true), "");
}

TEST_F(TravellingFiles, OneThatHasExpiredInTheFleetHoldsUpNoOtherEdit) {
  issue(-5, -1);
  in_force = joining::Edition::given(file, path);
  file.settings.edge_viewers = 1;
  EXPECT_EQ(refusal(), "");
}

TEST_F(TravellingFiles, AMachineKeepsItsOwnWhereThoseBesideTheGivenFileAreMissingOrOlder) {
  const TempFolder live;
  joining::fetch_files(in_force, live.path());
  const auto at_start = [&] {
    return joining::head_of(file, path,
                            joining::kept_files(file, live / "fleet.toml", joining::wall_clock_ms()));
  };
  remove(folder / "edge.key");
  EXPECT_EQ(at_start(), *in_force.head);
  issue(-20, 70);
  EXPECT_EQ(at_start(), *in_force.head);
  issue(-1, 90);
  EXPECT_EQ(at_start(), joining::head_of(file, path));
}

TEST_F(TravellingFiles, ACopyGetsThoseThatItLacksOrHasOlderAndKeepsNewOnes) {
  remove(folder / "edge.key");
  joining::fetch_files(in_force, folder.path());
  EXPECT_EQ(read_whole_file(folder / "edge.key"), fleets("edge.key"));

  issue(-20, 70);
  const std::string old_key = read_whole_file(folder / "edge.key");
  joining::fetch_files(in_force, folder.path());
  EXPECT_EQ(joining::head_of(file, path), *in_force.head);
  EXPECT_EQ(read_whole_file(folder / "edge.key.old"), old_key);

  issue(-1, 90);
  const joining::Head renewed = joining::head_of(file, path);
  joining::fetch_files(in_force, folder.path());
  EXPECT_EQ(joining::head_of(file, path), renewed);
}

}  // namespace
}  // namespace duelcast::test
