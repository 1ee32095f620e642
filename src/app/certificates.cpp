#include "app/certificates.h"

#include <fmt/chrono.h>
#include <openssl/err.h>
#include <openssl/pem.h>

#include <utility>

namespace duelcast {
namespace {

constexpr int64_t kNoticeS = 14L * 24 * 3600;

int64_t seconds_of(const ASN1_TIME* time) {
  std::tm parts{};
  ASN1_TIME_to_tm(time, &parts);
  return timegm(&parts);
}

std::vector<Expiry> expiries_in(const std::filesystem::path& path) {
  std::vector<Expiry> all;
  const std::unique_ptr<BIO, decltype(&BIO_free)> file(BIO_new_file(path.c_str(), "r"), BIO_free);
  std::string no_prompt;
  while (X509* certificate =
             file ? PEM_read_bio_X509_AUX(file.get(), nullptr, nullptr, no_prompt.data()) : nullptr) {
    all.push_back(
        {path, seconds_of(X509_get0_notBefore(certificate)), seconds_of(X509_get0_notAfter(certificate))});
    X509_free(certificate);
  }
  // The end of the file counts as an error.
  ERR_clear_error();
  return all;
}

}  // namespace

bool Expiry::valid(WallMs now) const {
  return std::cmp_less_equal(from_s, now / 1000) && std::cmp_less_equal(now / 1000, until_s);
}

std::string Expiry::notice(WallMs now) const {
  if (std::cmp_greater(from_s, now / 1000))
    return fmt::format("a certificate in {} is not valid before {:%F %R} UTC", file.string(),
                       fmt::gmtime(from_s));
  if (until_s - static_cast<int64_t>(now / 1000) > std::min(kNoticeS, (until_s - from_s) / 4)) return "";
  return fmt::format("a certificate in {} {} at {:%F %R} UTC", file.string(),
                     valid(now) ? "expires" : "expired", fmt::gmtime(until_s));
}

std::optional<Expiry> first_expiry(const FleetFile& file, Role role, WallMs now) {
  std::vector<Expiry> all;
  if (file.client_tls && (role == Role::edge || role == Role::ingest))
    all = expiries_in(file.client_tls->cert);
  if (file.link_tls) {
    std::ranges::copy(expiries_in(file.link_tls->cert), std::back_inserter(all));
    // An old authority may be listed beside its successor.
    std::vector<Expiry> authorities = expiries_in(file.link_tls->ca);
    std::erase_if(authorities,
                  [now](const Expiry& each) { return std::cmp_greater(each.from_s, now / 1000); });
    if (!authorities.empty()) all.push_back(std::ranges::max(authorities, {}, &Expiry::until_s));
  }
  const auto urgency = [now](const Expiry& each) { return std::pair(each.valid(now), each.until_s); };
  return all.empty() ? std::nullopt : std::optional(std::ranges::min(all, {}, urgency));
}

}  // namespace duelcast
