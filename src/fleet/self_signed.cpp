#include "fleet/self_signed.h"

#include <fmt/ranges.h>
#include <openssl/pem.h>
#include <openssl/x509v3.h>

#include <set>

#include "base/crypto.h"
#include "base/files.h"

namespace duelcast {
namespace {

constexpr long kLifetimeS = 365L * 24 * 3600;
// Another machine's clock may be behind.
constexpr long kBackdatedS = 24L * 3600;

using Key = std::unique_ptr<EVP_PKEY, decltype(&EVP_PKEY_free)>;

template <class Write>
void write_pem(const std::filesystem::path& path, Write write) {
  const std::unique_ptr<BIO, decltype(&BIO_free)> text(BIO_new(BIO_s_mem()), BIO_free);
  invariant(write(text.get()) == 1, "a certificate and its key can be encoded");
  char* data = nullptr;
  const size_t size = BIO_get_mem_data(text.get(), &data);
  replace_file(path, {data, size});
}

void write_certificate(const std::filesystem::path& path, const Key& key, const std::string& subject,
                       const std::string& issuer, int extension, const std::string& value) {
  const std::unique_ptr<X509, decltype(&X509_free)> owner(X509_new(), X509_free);
  X509* certificate = owner.get();
  X509_set_version(certificate, X509_VERSION_3);
  ASN1_INTEGER_set(X509_get_serialNumber(certificate), subject == issuer ? 1 : 2);
  X509_gmtime_adj(X509_getm_notBefore(certificate), -kBackdatedS);
  X509_gmtime_adj(X509_getm_notAfter(certificate), kLifetimeS);
  X509_set_pubkey(certificate, key.get());
  for (const auto& [name, text] : {std::pair(X509_get_subject_name(certificate), subject),
                                   {X509_get_issuer_name(certificate), issuer}}) {
    X509_NAME_add_entry_by_txt(name, "CN", MBSTRING_ASC, reinterpret_cast<const unsigned char*>(text.c_str()),
                               -1, -1, 0);
  }
  X509_EXTENSION* added = X509V3_EXT_conf_nid(nullptr, nullptr, extension, value.c_str());
  X509_add_ext(certificate, added, -1);
  X509_EXTENSION_free(added);
  invariant(X509_sign(certificate, key.get(), EVP_sha256()) > 0, "a new key can sign");
  write_pem(path, [&](BIO* out) { return PEM_write_bio_X509(out, certificate); });
}

TlsFiles write_for_nodes(const std::filesystem::path& folder, const std::vector<NodeEntry>& nodes,
                         const Key& key, const std::string& issuer) {
  std::set<std::string> addresses;
  for (const NodeEntry& node : nodes) addresses.insert("IP:" + node.address);
  TlsFiles files{.cert = folder / "tls.crt", .key = folder / "tls.key", .ca = folder / "tls.crt"};
  write_certificate(files.cert, key, "duelcast", issuer, NID_subject_alt_name,
                    fmt::to_string(fmt::join(addresses, ",")));
  write_pem(files.key, [&](BIO* out) { return PEM_write_bio_PrivateKey(out, key.get(), {}, {}, 0, {}, {}); });
  return files;
}

// The DER of a P-256 key (RFC 5915), from which OpenSSL works out the public half.
Key key_from(std::string_view secret) {
  using std::string_literals::operator""s;
  const std::string der = "\x30\x31\x02\x01\x01\x04\x20"s + hmac_sha256(secret, "certificate key") +
                          "\xa0\x0a\x06\x08\x2a\x86\x48\xce\x3d\x03\x01\x07"s;
  const auto* bytes = reinterpret_cast<const unsigned char*>(der.data());
  Key key(d2i_PrivateKey(EVP_PKEY_EC, nullptr, &bytes, std::ssize(der)), EVP_PKEY_free);
  invariant(key != nullptr, "a digest makes a key");
  return key;
}

}  // namespace

TlsFiles write_self_signed(const std::filesystem::path& folder, const std::vector<NodeEntry>& nodes) {
  return write_for_nodes(folder, nodes, Key(EVP_EC_gen("P-256"), EVP_PKEY_free), "duelcast");
}

TlsFiles write_from_secret(const std::filesystem::path& folder, const std::vector<NodeEntry>& nodes,
                           std::string_view secret) {
  const std::string authority = "duelcast authority";
  const Key key = key_from(secret);
  TlsFiles files = write_for_nodes(folder, nodes, key, authority);
  files.ca = folder / "tls-ca.crt";
  write_certificate(files.ca, key, authority, authority, NID_basic_constraints, "critical,CA:TRUE");
  return files;
}

}  // namespace duelcast
