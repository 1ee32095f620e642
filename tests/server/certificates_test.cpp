#include "fleet/certificates.h"

#include <gmock/gmock.h>

#include "server/command.h"

namespace duelcast::test {
namespace {

TEST(Certificates, TheAuthorityThatSignedIsWatchedAndNotItsSuccessor) {
  const TempFolder folder;
  const Ran made = shell(fmt::format(
      R"(set -e; cd '{0}'
openssl req -x509 {1} -subj /CN=fleet -keyout old.key -out old.crt -days 10
openssl req -x509 {1} -subj /CN=fleet -keyout new.key -out new.crt -days 3650
openssl req {1} -subj /CN=node -keyout node.key -out node.csr
for ca in old new; do openssl x509 -req -in node.csr -CA $ca.crt -CAkey $ca.key -days 365 -out by-$ca.crt; done
cat old.crt new.crt > ca.crt)",
      (folder / "").string(), "-newkey ec -pkeyopt ec_paramgen_curve:P-256 -nodes"));
  ASSERT_EQ(made.status, 0) << made.output;
  const WallMs later = (std::chrono::system_clock::now().time_since_epoch() + 11 * 24h) / 1ms;
  const auto notice_with = [&](const std::string& cert) {
    const FleetFile file{.link_tls = TlsFiles{folder / cert, folder / "node.key", folder / "ca.crt"}};
    return first_expiry(file, Role::stage, later).value().notice(later);
  };
  EXPECT_THAT(notice_with("by-old.crt"), testing::HasSubstr("ca.crt expired"));
  EXPECT_EQ(notice_with("by-new.crt"), "");
}

}  // namespace
}  // namespace duelcast::test
