#include "ingest/ports/srt_handshake.h"

#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>
#include <dlfcn.h>
#include <fmt/format.h>
#include <sys/socket.h>

#include <algorithm>
#include <array>
#include <cstring>
#include <span>

#include "ingest/webrtc/octets.h"

namespace duelcast::ingest {
namespace {

using webrtc::number_at, webrtc::part_of;

// The places and numbers of draft-sharabayko-srt.
constexpr std::string_view kHandshakeStart{"\x80\0", 2};
constexpr size_t kHeadBytes = 16;
constexpr size_t kWindowAt = kHeadBytes + 16;
constexpr size_t kExtensionsAt = kHeadBytes + 48;
constexpr uint32_t kFilterExtension = 7;

// libsrt's default is 8,192 packets.
constexpr uint32_t kLargestWindow = 1U << 18U;
// Of a filter's matrix. Usual ones have 10 to 20 columns and rows.
constexpr int kLongestSide = 100;

struct Kept {
  std::array<char, 1500> bytes;
  size_t size = 0;
};
thread_local Kept kept;

// libsrt receives a packet's head and its body apart.
void keep_handshake(std::span<const iovec> parts, ssize_t count) {
  if (parts.size() != 2 || parts[0].iov_len != kHeadBytes || std::cmp_less(count, kHeadBytes)) return;
  const std::string_view head(static_cast<const char*>(parts[0].iov_base), kHeadBytes);
  if (!head.starts_with(kHandshakeStart)) return;
  kept.size = std::min({static_cast<size_t>(count), kHeadBytes + parts[1].iov_len, kept.bytes.size()});
  head.copy(kept.bytes.data(), kHeadBytes);
  std::memcpy(&kept.bytes[kHeadBytes], parts[1].iov_base, kept.size - kHeadBytes);
}

// Each four letters are sent in reverse.
std::string text_of(std::string_view words) {
  std::string text(words);
  for (size_t at = 0; at + 4 <= text.size(); at += 4) std::reverse(&text[at], &text[at + 4]);
  std::erase(text, '\0');
  return text;
}

// Such as "fec,cols:10,rows:5".
bool is_small_filter(const std::string& filter) {
  const std::vector<std::string> words = absl::StrSplit(filter, absl::ByAnyChar(",:"));
  return std::ranges::all_of(words, [](const std::string& word) {
    int number = 0;
    const bool has_digit = word.find_first_of("0123456789") != std::string::npos;
    return !has_digit ||
           (absl::SimpleAtoi(word, &number) && number >= -kLongestSide && number <= kLongestSide);
  });
}

}  // namespace

std::optional<std::string> excess_in_handshake(std::string_view packet) {
  if (number_at(packet, kWindowAt, 4) > kLargestWindow)
    return fmt::format("SRT's flow window is over {} packets", kLargestWindow);
  for (size_t at = kExtensionsAt; at < packet.size(); at += 4 + 4 * number_at(packet, at + 2, 2)) {
    if (number_at(packet, at, 2) == kFilterExtension &&
        !is_small_filter(text_of(part_of(packet, at + 4, 4 * number_at(packet, at + 2, 2)))))
      return fmt::format("SRT's packet filter has over {} columns or rows", kLongestSide);
  }
  return std::nullopt;
}

std::string_view last_srt_handshake() { return {kept.bytes.data(), kept.size}; }

}  // namespace duelcast::ingest

// The dynamic linker gives libsrt this one in the place of the C library's.
extern "C" ssize_t recvmsg(int socket, msghdr* message,
                           int flags) {  // NOLINT(readability-inconsistent-declaration-parameter-name)
  static const auto real = reinterpret_cast<decltype(&recvmsg)>(dlsym(RTLD_NEXT, "recvmsg"));
  const ssize_t count = real(socket, message, flags);
  duelcast::ingest::keep_handshake({message->msg_iov, message->msg_iovlen}, count);
  return count;
}
