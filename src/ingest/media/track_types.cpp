// By ISO/IEC 13818-1, sections 2.4.3 and 2.4.4.
#include "ingest/media/track_types.h"

extern "C" {
#include <libavutil/crc.h>
}

namespace duelcast::ingest {
namespace {

// It reads 0 past the end.
size_t byte_at(std::string_view bytes, size_t at) {
  return at < bytes.size() ? static_cast<uint8_t>(bytes[at]) : 0;
}

size_t low_bits_at(std::string_view bytes, size_t at, int count) {
  return (byte_at(bytes, at) << 8 | byte_at(bytes, at + 1)) & ((size_t{1} << count) - 1);
}

}  // namespace

void TrackTypes::read(std::string_view bytes) {
  constexpr size_t kPacketBytes = 188;
  constexpr char kSync = 0x47;
  unread_ += bytes;
  size_t at = unread_.find(kSync);
  for (; at != std::string::npos && at + kPacketBytes <= unread_.size();
       at = unread_.find(kSync, at + kPacketBytes))
    read_packet(std::string_view(unread_).substr(at, kPacketBytes));
  unread_.erase(0, at);
}

void TrackTypes::read_packet(std::string_view packet) {
  constexpr size_t kProgramMap = 2;
  const bool starts_a_unit = (byte_at(packet, 1) & 0x40) != 0;
  const bool has_adaptation = (byte_at(packet, 3) & 0x20) != 0;
  const size_t payload = has_adaptation ? 5 + byte_at(packet, 4) : 4;
  const size_t table = payload + 1 + byte_at(packet, payload);
  if (starts_a_unit && byte_at(packet, table) == kProgramMap)
    read_table(packet.substr(table, 3 + low_bits_at(packet, table + 1, 12)));
}

void TrackTypes::read_table(std::string_view table) {
  constexpr size_t kEntryBytes = 5;
  constexpr size_t kChecksumBytes = 4;
  const auto* bytes = reinterpret_cast<const uint8_t*>(table.data());
  if (av_crc(av_crc_get_table(AV_CRC_32_IEEE), UINT32_MAX, bytes, table.size()) != 0) return;
  for (size_t at = 12 + low_bits_at(table, 10, 12); at + kEntryBytes + kChecksumBytes <= table.size();
       at += kEntryBytes + low_bits_at(table, at + 3, 12)) {
    const size_t type = byte_at(table, at);
    const size_t first_type = types_.try_emplace(low_bits_at(table, at + 1, 13), type).first->second;
    changed_ |= type != first_type;
  }
}

}  // namespace duelcast::ingest
