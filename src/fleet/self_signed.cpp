#include "fleet/self_signed.h"

#include <openssl/pem.h>
#include <openssl/x509v3.h>

#include "base/files.h"

namespace duelcast {
namespace {

constexpr long kLifetimeS = 365L * 24 * 3600;

template <class Write>
void write_pem(const std::filesystem::path& path, Write write) {
  const std::unique_ptr<BIO, decltype(&BIO_free)> text(BIO_new(BIO_s_mem()), BIO_free);
  invariant(write(text.get()) == 1, "a certificate and its key can be encoded");
  char* data = nullptr;
  const size_t size = BIO_get_mem_data(text.get(), &data);
  replace_file(path, {data, size});
}

}  // namespace

TlsFiles write_self_signed(const std::filesystem::path& folder, const std::vector<NodeEntry>& nodes) {
  const std::unique_ptr<EVP_PKEY, decltype(&EVP_PKEY_free)> key(EVP_EC_gen("P-256"), EVP_PKEY_free);
  const std::unique_ptr<X509, decltype(&X509_free)> owner(X509_new(), X509_free);
  X509* certificate = owner.get();
  X509_set_version(certificate, X509_VERSION_3);
  ASN1_INTEGER_set(X509_get_serialNumber(certificate), 1);
  X509_gmtime_adj(X509_getm_notBefore(certificate), 0);
  X509_gmtime_adj(X509_getm_notAfter(certificate), kLifetimeS);
  X509_set_pubkey(certificate, key.get());
  X509_NAME* name = X509_get_subject_name(certificate);
  X509_NAME_add_entry_by_txt(name, "CN", MBSTRING_ASC, reinterpret_cast<const unsigned char*>("duelcast"), -1,
                             -1, 0);
  X509_set_issuer_name(certificate, name);

  std::string addresses;
  for (const NodeEntry& node : nodes) addresses += (addresses.empty() ? "IP:" : ",IP:") + node.address;
  X509_EXTENSION* names = X509V3_EXT_conf_nid(nullptr, nullptr, NID_subject_alt_name, addresses.c_str());
  X509_add_ext(certificate, names, -1);
  X509_EXTENSION_free(names);
  invariant(X509_sign(certificate, key.get(), EVP_sha256()) > 0, "a new key can sign");

  TlsFiles files{.cert = folder / "tls.crt", .key = folder / "tls.key", .ca = folder / "tls.crt"};
  write_pem(files.cert, [&](BIO* out) { return PEM_write_bio_X509(out, certificate); });
  write_pem(files.key, [&](BIO* out) { return PEM_write_bio_PrivateKey(out, key.get(), {}, {}, 0, {}, {}); });
  return files;
}

}  // namespace duelcast
