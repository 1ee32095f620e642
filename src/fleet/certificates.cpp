#include "fleet/certificates.h"

#include <fmt/chrono.h>
#include <openssl/err.h>
#include <openssl/pem.h>
#include <openssl/x509v3.h>

#include <utility>

namespace duelcast {
namespace {

constexpr int64_t kNoticeS = 14L * 24 * 3600;

int64_t seconds_of(const ASN1_TIME* time) {
  std::tm parts{};
  ASN1_TIME_to_tm(time, &parts);
  return timegm(&parts);
}

using Parsed = std::unique_ptr<X509, decltype(&X509_free)>;

std::vector<Parsed> certificates_in(const std::filesystem::path& path) {
  std::vector<Parsed> all;
  const std::unique_ptr<BIO, decltype(&BIO_free)> file(BIO_new_file(path.c_str(), "r"), BIO_free);
  std::string no_prompt;
  while (X509* certificate =
             file ? PEM_read_bio_X509_AUX(file.get(), nullptr, nullptr, no_prompt.data()) : nullptr)
    all.emplace_back(certificate, X509_free);
  // The end of the file counts as an error.
  ERR_clear_error();
  return all;
}

Expiry expiry_of(const Parsed& certificate, const std::filesystem::path& path) {
  return {path, seconds_of(X509_get0_notBefore(certificate.get())),
          seconds_of(X509_get0_notAfter(certificate.get()))};
}

bool vouches_for(const Parsed& authority, const Parsed& certificate) {
  const bool vouches = X509_cmp(authority.get(), certificate.get()) == 0 ||
                       X509_verify(certificate.get(), X509_get0_pubkey(authority.get())) == 1;
  ERR_clear_error();
  return vouches;
}

// Other authorities may be listed beside it, and so may its own renewal.
std::optional<Expiry> expiry_of_own_authority(const TlsFiles& files, WallMs now) {
  const std::vector<Parsed> chain = certificates_in(files.cert);
  std::optional<Expiry> best;
  for (const Parsed& authority : certificates_in(files.ca)) {
    if (std::ranges::none_of(chain, [&](const Parsed& own) { return vouches_for(authority, own); })) continue;
    const Expiry expiry = expiry_of(authority, files.ca);
    if (!best || expiry.reach(now) > best->reach(now)) best = expiry;
  }
  return best;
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
  const auto add_all = [&](const std::filesystem::path& path) {
    for (const Parsed& certificate : certificates_in(path)) all.push_back(expiry_of(certificate, path));
  };
  if (file.client_tls && (role == Role::edge || role == Role::ingest)) add_all(file.client_tls->cert);
  if (file.link_tls) {
    add_all(file.link_tls->cert);
    if (const auto authority = expiry_of_own_authority(*file.link_tls, now)) all.push_back(*authority);
  }
  if (all.empty()) return std::nullopt;
  return std::ranges::min(all, {}, [now](const Expiry& each) { return each.reach(now); });
}

bool is_earlier(const std::filesystem::path& file, const std::filesystem::path& other) {
  const std::vector<Parsed> ours = certificates_in(file);
  const std::vector<Parsed> theirs = certificates_in(other);
  if (ours.empty() || theirs.empty()) return false;
  return expiry_of(ours.front(), file).from_s < expiry_of(theirs.front(), other).from_s;
}

bool is_for_host(const std::filesystem::path& file, const std::string& host) {
  const std::vector<Parsed> chain = certificates_in(file);
  return !chain.empty() && (X509_check_ip_asc(chain.front().get(), host.c_str(), 0) == 1 ||
                            X509_check_host(chain.front().get(), host.data(), host.size(), 0, nullptr) == 1);
}

}  // namespace duelcast
