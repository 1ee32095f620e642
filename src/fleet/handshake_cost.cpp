#include "fleet/handshake_cost.h"

#include <openssl/err.h>
#include <openssl/pem.h>

#include <array>

namespace duelcast {
namespace {

// By the key's bits: P-256, the larger curves, and RSA.
constexpr auto kCosts =
    std::to_array<std::pair<int, double>>({{256, 0.6}, {521, 2}, {2048, 1}, {3072, 3}, {4096, 6.5}});

}  // namespace

double handshake_ms(const std::filesystem::path& certificate) {
  const std::unique_ptr<BIO, decltype(&BIO_free)> file(BIO_new_file(certificate.c_str(), "r"), BIO_free);
  std::string no_prompt;
  const std::unique_ptr<X509, decltype(&X509_free)> leaf(
      file ? PEM_read_bio_X509_AUX(file.get(), nullptr, nullptr, no_prompt.data()) : nullptr, X509_free);
  const EVP_PKEY* key = leaf ? X509_get0_pubkey(leaf.get()) : nullptr;
  ERR_clear_error();
  const int bits = key != nullptr ? EVP_PKEY_get_bits(key) : 2048;
  for (const auto& [most_bits, ms] : kCosts) {
    if (bits <= most_bits) return ms;
  }
  return kCosts.back().second;
}

}  // namespace duelcast
