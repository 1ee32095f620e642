#pragma once

#include <array>
#include <cstdint>
#include <cstring>
#include <span>
#include <string_view>

namespace duelcast::net {

// Protects one direction's TLS 1.3 records with AES-GCM (RFC 8446, 5.2, 5.3, 7.2 and 7.3).
class RecordKey {
 public:
  static constexpr size_t kHeadBytes = 5;
  static constexpr size_t kTagBytes = 16;
  // To a record's content, with its type.
  static constexpr size_t kAddedBytes = kHeadBytes + 1 + kTagBytes;

  // Whether `seal` and `open` may be called. They need x86-64 with AES instructions.
  static bool usable();

  ~RecordKey() { wipe_cipher(); }

  // A traffic secret of 32 bytes is for AES-128 with SHA-256, and one of 48 for AES-256 with SHA-384.
  void set_secret(std::span<const uint8_t> secret);
  bool has_secret() const { return secret_bytes_ != 0; }
  // Goes on to the next secret.
  void update();
  // Under this secret.
  uint64_t records() const { return sequence_; }
  void skip_record() { ++sequence_; }

  // Writes one record whose content is the pieces, and returns its size.
  size_t seal(char* into, uint8_t type, std::span<const std::string_view> pieces);
  // Writes what lies between the record's head and its tag. If it returns false, that is forged.
  bool open(char* into, std::string_view record);

 private:
  struct Cipher;
  template <size_t kSize>
  struct Wiped : std::array<uint8_t, kSize> {
    ~Wiped() { explicit_bzero(this->data(), kSize); }
  };

  void expand_label(std::string_view label, std::span<uint8_t> into) const;
  static Cipher& last_cipher();
  const Cipher& cipher() const;
  void wipe_cipher() const;
  std::array<uint8_t, 12> next_nonce();

  // No other key of this process has it.
  uint64_t serial_ = 0;
  uint64_t sequence_ = 0;
  Wiped<32> key_{};
  std::array<uint8_t, 12> iv_{};
  uint8_t secret_bytes_ = 0;
  Wiped<48> secret_{};
};

}  // namespace duelcast::net
