#include "base/files.h"
#include "fleet/certificates.h"
#include "server/cluster.h"

namespace duelcast::test {
namespace {

using testing::HasSubstr;

constexpr int64_t kDayS = 24L * 3600;

TEST(Expiry, IsNoticedTwoWeeksAheadOrInTheLastQuarterOfAShortLife) {
  const Expiry usual{"edge.crt", 0, 90 * kDayS};
  EXPECT_EQ(usual.notice(75 * kDayS * 1000), "");
  EXPECT_EQ(usual.notice(77 * kDayS * 1000), "a certificate in edge.crt expires at 1970-04-01 00:00 UTC");
  EXPECT_THAT(usual.notice(91 * kDayS * 1000), HasSubstr("expired at"));
  const Expiry brief{"edge.crt", 0, kDayS};
  EXPECT_EQ(brief.notice(kDayS * 700), "");
  EXPECT_THAT(brief.notice(kDayS * 800), HasSubstr("expires at"));
}

class FaultyNodes : public ClusterTest {
 protected:
  // `openssl ca` is the only command that takes a start in the past.
  std::string certificate(int from_days, int until_days) {
    replace_file(folder / "ca.conf",
                 "[ca]\ndefault_ca=a\n[a]\ndatabase=index\nnew_certs_dir=.\nserial=serial\n"
                 "default_md=sha256\npolicy=p\n[p]\nCN=supplied\n");
    const Ran ran = shell(fmt::format(
        "cd '{}' && : >index && openssl req -new -key edge.key -subj /CN=edge -out request && "
        "openssl ca -batch -notext -config ca.conf -selfsign -keyfile edge.key -rand_serial -in request -out "
        "made "
        "-startdate $(date -ud '{} days' +%Y%m%d%H%M%SZ) -enddate $(date -ud '{} days' +%Y%m%d%H%M%SZ)",
        folder.path().string(), from_days, until_days));
    EXPECT_EQ(ran.status, 0) << ran.output;
    return read_whole_file(folder / "made");
  }

  void expect_status(int exit_status, const std::string& text) {
    Ran ran;
    EXPECT_TRUE(eventually([&] {
      ran = command("status");
      return ran.status == exit_status && ran.output.find(text) != std::string::npos;
    })) << ran.output;
  }

  std::string metrics_of(const std::string& node) { return cluster->admin_get(node, "/metrics"); }

  SelfSigned files = make_self_signed(folder, "edge");
};

TEST_F(FaultyNodes, ACertificateIsReportedBeforeAndAfterItsEndUntilItIsRenewed) {
  start();
  const std::string lasting = certificate(-1, 90);
  const std::string ending = certificate(-80, 10);
  replace_file(files.cert, ending);
  replace_file(folder / "ca.crt", ending + certificate(-90, -1) + lasting);
  FleetFile file = cluster->file();
  file.link_tls = {files.cert, files.key, folder / "ca.crt"};
  file.save(cluster->fleet_path());
  expect_status(0, "edge.crt expires at");
  EXPECT_TRUE(eventually(
      [&] { return metrics_of("edge0").find("duelcast_certificate_expiring 1") != std::string::npos; }));
  EXPECT_THAT(read_whole_file(options.folder / "edge0.log"), HasSubstr("edge.crt expires at"));

  replace_file(files.cert, lasting + certificate(-90, -1));
  expect_status(1, "faulty");
  expect_status(1, "edge.crt expired at");

  replace_file(files.cert, lasting + certificate(1, 100));
  expect_status(1, "edge.crt is not valid before");

  replace_file(files.cert, lasting);
  expect_status(0, "ready");
  EXPECT_THAT(metrics_of("edge0"), HasSubstr("duelcast_certificate_expiring 0"));
}

TEST_F(FaultyNodes, LinksTakeAnIntermediateAuthorityAndNoCertificateThatPeersWouldRefuse) {
  const auto issue = [&](const std::string& name, const std::string& signer, const std::string& extension) {
    const Ran ran = shell(fmt::format(
        "cd '{0}' && openssl req -x509 -key edge.key -subj /CN={1} -days 90 -out {1}.crt -addext {2} {3}",
        folder.path().string(), name, extension,
        signer.empty() ? "" : "-CAkey edge.key -CA " + signer + ".crt"));
    EXPECT_EQ(ran.status, 0) << ran.output;
    return read_whole_file(folder / (name + ".crt"));
  };
  const std::string authority = "basicConstraints=critical,CA:TRUE";
  issue("root", "", authority);
  issue("issuer", "root", authority);
  const std::string good = issue("node", "issuer", "basicConstraints=CA:FALSE");
  start();
  FleetFile file = cluster->file();
  file.link_tls = {folder / "node.crt", files.key, folder / "issuer.crt"};
  file.save(cluster->fleet_path());

  for (const auto& [bad, cause] :
       {std::pair{issue("other", "root", authority), "would refuse it as a server's"},
        {issue("web", "issuer", "extendedKeyUsage=serverAuth"), "as a client's"}}) {
    replace_file(folder / "node.crt", bad);
    expect_status(1, cause);
    replace_file(folder / "node.crt", good);
    expect_status(0, "ready");
  }
}

TEST_F(FaultyNodes, AMixerWhoseEncoderDiffersSaysSo) {
  replace_file(folder / "other.cpp", R"(#include <dlfcn.h>
    extern "C" int x264_param_default_preset(void* settings, const char*, const char* tune) {
      return ((int (*)(void*, const char*, const char*))dlsym(RTLD_NEXT, __func__))(settings, "veryfast", tune);
    })");
  const std::string library = folder / "other.so";
  ASSERT_EQ(
      shell(fmt::format("c++ -shared -fPIC '{}' -o '{}'", (folder / "other.cpp").string(), library)).status,
      0);
  start();
  EXPECT_THAT(metrics_of("mixer0"), HasSubstr("duelcast_mixer_declines_h264 0"));
  cluster.reset();

  setenv("LD_PRELOAD", library.c_str(), 1);
  setenv("ASAN_OPTIONS", "verify_asan_link_order=0", 1);
  start();
  unsetenv("LD_PRELOAD");
  unsetenv("ASAN_OPTIONS");
  expect_status(1, "H.264 battles are declined");
  EXPECT_THAT(metrics_of("mixer0"), HasSubstr("duelcast_mixer_declines_h264 1"));
}

}  // namespace
}  // namespace duelcast::test
