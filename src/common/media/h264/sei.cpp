#include "common/media/h264/sei.h"

#include <bit>
#include <cstdint>

namespace duelcast::h264 {
namespace {

constexpr size_t kBufferingType = 0;
constexpr size_t kTimingType = 1;
constexpr size_t kRecoveryType = 6;
// The standard's longest.
constexpr size_t kMaxTimingBytes = 40;

// Within a unit, a 3 follows two zeros wherever they could begin a start code.
bool ends_in_two_zeros(std::string_view bytes) { return bytes.ends_with(std::string_view("\0\0", 2)); }

std::string unescaped(std::string_view unit) {
  std::string plain;
  for (size_t at = 0; at < unit.size(); ++at) {
    if (unit[at] != 3 || !ends_in_two_zeros(unit.substr(0, at))) plain += unit[at];
  }
  return plain;
}

std::string escaped(std::string_view plain) {
  std::string unit;
  for (const char byte : plain) {
    if (static_cast<uint8_t>(byte) <= 3 && ends_in_two_zeros(unit)) unit += '\3';
    unit += byte;
  }
  return unit;
}

// A message's type or size is the sum of the bytes up to the first that is not 255.
size_t take_number(std::string_view& rest) {
  size_t sum = 0;
  for (uint8_t byte = 255; byte == 255 && !rest.empty(); rest.remove_prefix(1)) sum += byte = rest[0];
  return sum;
}

}  // namespace

std::optional<std::string> timing_unit(std::string_view unit) {
  const std::string plain = unescaped(unit.substr(1, unit.find_last_not_of('\0')));
  std::optional<std::string> timing;
  bool behind_others = false;
  for (std::string_view rest = plain; rest != "\x80";) {
    const size_t type = take_number(rest);
    const size_t size = take_number(rest);
    if (rest.empty() || size > rest.size()) return std::nullopt;
    if (!timing && type == kTimingType && size > 0 && size <= kMaxTimingBytes) {
      timing =
          escaped(std::string{'\6', kTimingType, static_cast<char>(size)}.append(rest, 0, size) + '\x80');
      if (!behind_others) break;
    }
    // Their sizes may be wrong, so what follows counts only if the whole unit adds up.
    behind_others |= type != kBufferingType;
    rest.remove_prefix(size);
  }
  return timing;
}

std::optional<size_t> recovery_count(std::string_view unit) {
  const std::string plain = unescaped(unit.substr(1));
  for (std::string_view rest = plain; !rest.empty();) {
    const size_t type = take_number(rest);
    const size_t size = take_number(rest);
    if (size > rest.size()) break;
    if (type == kRecoveryType) {
      // The message begins with the count, which is below 2^16, in Exp-Golomb code.
      uint64_t bits = 0;
      for (size_t at = 0; at < 8; ++at) bits = bits << 8 | (at < size ? static_cast<uint8_t>(rest[at]) : 0);
      if (const int zeros = std::countl_zero(bits); zeros <= 16) return (bits >> (63 - 2 * zeros)) - 1;
    }
    rest.remove_prefix(size);
  }
  return std::nullopt;
}

}  // namespace duelcast::h264
