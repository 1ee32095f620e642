#include "ingest/webrtc/stun.h"

#include <libdeflate.h>
#include <openssl/hmac.h>

#include "base/crypto.h"
#include "ingest/webrtc/octets.h"

namespace duelcast::webrtc {
namespace {

constexpr uint32_t kBindingRequest = 0x0001;
constexpr uint32_t kBindingSuccess = 0x0101;
constexpr uint32_t kCookie = 0x2112'a442;
constexpr size_t kStunHead = 20;
constexpr size_t kProofBytes = 20;
constexpr uint32_t kFingerprintMask = 0x5354'554e;

enum Attribute : uint16_t {
  kUsername = 0x06,
  kIntegrity = 0x08,
  kMappedAddress = 0x20,
  kFingerprint = 0x8028
};

// Both checksums cover a head whose length already counts their own attribute.
std::string with_room_for(std::string_view message, size_t value_bytes) {
  std::string whole(message.substr(0, 2));
  append(whole, message.size() - kStunHead + 4 + value_bytes, 2);
  return whole.append(message.substr(4));
}

std::string proof_of(std::string_view message, const std::string& password) {
  const std::string covered = with_room_for(message, kProofBytes);
  std::string proof(kProofBytes, 0);
  HMAC(EVP_sha1(), password.data(), static_cast<int>(password.size()),
       reinterpret_cast<const uint8_t*>(covered.data()), covered.size(),
       reinterpret_cast<uint8_t*>(proof.data()), nullptr);
  return proof;
}

void add_attribute(std::string& message, Attribute type, std::string_view value) {
  message = with_room_for(message, value.size());
  append(message, type, 2);
  append(message, value.size(), 2);
  message += value;
}

bool proves(std::string_view packet, const IceSecrets& secrets) {
  if (number_at(packet, 0, 2) != kBindingRequest || number_at(packet, 4, 4) != kCookie) return false;
  bool is_named = false;
  for (size_t at = kStunHead; at + 4 <= packet.size(); at += 4 + padded(number_at(packet, at + 2, 2))) {
    const uint32_t type = number_at(packet, at, 2);
    const std::string_view value = part_of(packet, at + 4, number_at(packet, at + 2, 2));
    if (value.size() != number_at(packet, at + 2, 2)) return false;
    if (type == kUsername) is_named = value.starts_with(secrets.name + ":");
    if (type == kIntegrity)
      return is_named && same_secret(value, proof_of(packet.substr(0, at), secrets.password));
  }
  return false;
}

}  // namespace

std::optional<std::string> answer_check(std::string_view packet, const IceSecrets& secrets,
                                        const PeerAddress& from) {
  if (!proves(packet, secrets)) return std::nullopt;
  // The cookie and the transaction's ID, which also mask the address.
  const std::string_view mask = packet.substr(4, 16);
  std::string answer;
  append(answer, kBindingSuccess << 16U, 4);
  answer += mask;

  std::string address;
  append(address, from.ip.size() == 4 ? 1 : 2, 2);
  append(address, from.port ^ kCookie >> 16U, 2);
  for (size_t place = 0; place < from.ip.size(); ++place)
    append(address, number_at(from.ip, place, 1) ^ number_at(mask, place, 1), 1);
  add_attribute(answer, kMappedAddress, address);
  add_attribute(answer, kIntegrity, proof_of(answer, secrets.password));

  const std::string covered = with_room_for(answer, 4);
  std::string checksum;
  append(checksum, libdeflate_crc32(0, covered.data(), covered.size()) ^ kFingerprintMask, 4);
  add_attribute(answer, kFingerprint, checksum);
  return answer;
}

}  // namespace duelcast::webrtc
