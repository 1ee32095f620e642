#include "runtime/net/record_key.h"

#ifdef __x86_64__
#define NO_COMPAT_IMB_API_053
#include <intel-ipsec-mb.h>
#endif
#include <openssl/hmac.h>
#include <openssl/ssl.h>

#include <algorithm>
#include <atomic>
#include <string>
#include <utility>

#include "base/error.h"

namespace duelcast::net {
namespace {

const uint8_t* octets(std::string_view bytes) { return reinterpret_cast<const uint8_t*>(bytes.data()); }

}  // namespace

void RecordKey::set_secret(std::span<const uint8_t> secret) {
  static std::atomic<uint64_t> serials = 0;
  invariant(secret.size() == 32 || secret.size() == 48, "a traffic secret has the size of its hash");
  wipe_cipher();
  std::ranges::copy(secret, secret_.begin());
  secret_bytes_ = secret.size();
  expand_label("tls13 key", {key_.data(), secret_bytes_ == 48 ? 32U : 16U});
  expand_label("tls13 iv", iv_);
  serial_ = ++serials;
  sequence_ = 0;
}

void RecordKey::update() {
  Wiped<48> next{};
  expand_label("tls13 traffic upd", {next.data(), secret_bytes_});
  set_secret({next.data(), secret_bytes_});
}

// HKDF-Expand-Label with no context, for at most one block.
void RecordKey::expand_label(std::string_view label, std::span<uint8_t> into) const {
  std::string info{0, static_cast<char>(into.size()), static_cast<char>(label.size())};
  info.append(label).append({0, 1});
  Wiped<48> block{};
  invariant(HMAC(secret_bytes_ == 48 ? EVP_sha384() : EVP_sha256(), secret_.data(), secret_bytes_,
                 octets(info), info.size(), block.data(), nullptr) != nullptr,
            "there is memory for a TLS key");
  std::copy_n(block.begin(), into.size(), into.begin());
}

std::array<uint8_t, 12> RecordKey::next_nonce() {
  std::array<uint8_t, 12> nonce = iv_;
  for (size_t at = 0; at < sizeof sequence_; ++at) nonce[nonce.size() - 1 - at] ^= sequence_ >> (8 * at);
  ++sequence_;
  return nonce;
}

#ifdef __x86_64__

namespace {

// OpenSSL 3.0 has no code for the wide AES instructions, and takes four times as long.
const IMB_MGR* aes_library() {
  static const IMB_MGR* const kLibrary = [] {
    IMB_ARCH found = IMB_ARCH_NONE;
    IMB_MGR* made = __builtin_cpu_supports("aes") ? alloc_mb_mgr(0) : nullptr;
    if (made != nullptr) init_mb_mgr_auto(made, &found);
    return found >= IMB_ARCH_SSE ? made : nullptr;
  }();
  return kLibrary;
}

}  // namespace

struct RecordKey::Cipher {
  alignas(64) gcm_key_data tables;
  uint64_t serial;
  aes_gcm_init_t begin;
  aes_gcm_enc_dec_update_t encrypt;
  aes_gcm_enc_dec_finalize_t end;
  aes_gcm_enc_dec_t decrypt;
};

bool RecordKey::usable() { return aes_library() != nullptr; }

// Making a key's 1 KB of tables anew is as quick as loading them from memory, so a thread keeps only the
// last.
RecordKey::Cipher& RecordKey::last_cipher() {
  thread_local Cipher last{};
  return last;
}

void RecordKey::wipe_cipher() const {
  if (has_secret() && last_cipher().serial == serial_) explicit_bzero(&last_cipher(), sizeof(Cipher));
}

const RecordKey::Cipher& RecordKey::cipher() const {
  Cipher& last = last_cipher();
  if (std::exchange(last.serial, serial_) == serial_) return last;
  const IMB_MGR& aes = *aes_library();
  const bool wide = secret_bytes_ == 48;
  // A short key would leave the last rounds of a long one.
  std::ranges::fill(last.tables.expanded_keys, 0);
  (wide ? aes.gcm256_pre : aes.gcm128_pre)(key_.data(), &last.tables);
  last.begin = wide ? aes.gcm256_init : aes.gcm128_init;
  last.encrypt = wide ? aes.gcm256_enc_update : aes.gcm128_enc_update;
  last.end = wide ? aes.gcm256_enc_finalize : aes.gcm128_enc_finalize;
  last.decrypt = wide ? aes.gcm256_dec : aes.gcm128_dec;
  return last;
}

size_t RecordKey::seal(char* into, uint8_t type, std::span<const std::string_view> pieces) {
  size_t length = 1 + kTagBytes;
  for (const std::string_view piece : pieces) length += piece.size();
  const std::array<uint8_t, kHeadBytes> head = {
      SSL3_RT_APPLICATION_DATA, 3, 3, static_cast<uint8_t>(length >> 8U), static_cast<uint8_t>(length)};
  uint8_t* at = std::ranges::copy(head, reinterpret_cast<uint8_t*>(into)).out;
  const Cipher& aes = cipher();
  gcm_context_data state{};
  aes.begin(&aes.tables, &state, next_nonce().data(), head.data(), head.size());
  for (const std::string_view piece : pieces) {
    aes.encrypt(&aes.tables, &state, at, octets(piece), piece.size());
    at += piece.size();
  }
  aes.encrypt(&aes.tables, &state, at, &type, 1);
  aes.end(&aes.tables, &state, at + 1, kTagBytes);
  return kHeadBytes + length;
}

bool RecordKey::open(char* into, std::string_view record) {
  if (record.size() < kHeadBytes + kTagBytes) return false;
  const size_t size = record.size() - kHeadBytes - kTagBytes;
  const uint8_t* head = octets(record);
  const Cipher& aes = cipher();
  gcm_context_data state{};
  std::array<uint8_t, kTagBytes> tag{};
  aes.decrypt(&aes.tables, &state, reinterpret_cast<uint8_t*>(into), head + kHeadBytes, size,
              next_nonce().data(), head, kHeadBytes, tag.data(), tag.size());
  return CRYPTO_memcmp(tag.data(), head + kHeadBytes + size, tag.size()) == 0;
}

#else

bool RecordKey::usable() { return false; }
void RecordKey::wipe_cipher() const {}
size_t RecordKey::seal(char*, uint8_t, std::span<const std::string_view>) { std::abort(); }
bool RecordKey::open(char*, std::string_view) { std::abort(); }

#endif

}  // namespace duelcast::net
