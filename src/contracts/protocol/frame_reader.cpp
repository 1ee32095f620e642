#include "contracts/protocol/frame_reader.h"

#include <fmt/format.h>

#include <bit>
#include <cstring>
#include <utility>

#include "base/error.h"

namespace duelcast {
namespace {

constexpr size_t kMaxControlBytes = 125;

size_t length_bytes(uint8_t second_byte) {
  const unsigned length = second_byte & 0x7fU;
  return length == 127 ? 8 : length == 126 ? 2 : 0;
}

// As far as the bytes so far tell.
size_t header_size(std::string_view start) {
  if (start.size() < 2) return 2;
  const auto second = static_cast<uint8_t>(start[1]);
  return 2 + length_bytes(second) + (second >= 0x80 ? 4 : 0);
}

std::span<char> take(std::span<char>& input, size_t most) {
  const std::span<char> taken = input.first(std::min(most, input.size()));
  input = input.subspan(taken.size());
  return taken;
}

// Leaves `mask` turned for the bytes that follow.
std::string_view unmask(std::span<char> bytes, uint32_t& mask) {
  if (mask != 0) {
    const uint64_t wide = uint64_t{mask} << 32U | mask;
    size_t at = 0;
    for (uint64_t word = 0; at + sizeof word <= bytes.size(); at += sizeof word) {
      std::memcpy(&word, &bytes[at], sizeof word);
      word ^= wide;
      std::memcpy(&bytes[at], &word, sizeof word);
    }
    for (; at < bytes.size(); ++at, mask = std::rotr(mask, 8)) bytes[at] ^= static_cast<char>(mask);
  }
  return {bytes.data(), bytes.size()};
}

void require(bool holds, const char* problem) {
  if (!holds) throw Refusal(Code::malformed, problem);
}

}  // namespace

struct FrameReader::Header {
  Opcode opcode = Opcode::binary;
  bool final = true;
  uint32_t mask = 0;
  uint64_t unread = 0;

  bool control() const { return opcode >= Opcode::close; }
};

struct FrameReader::Partial {
  std::string header_bytes;
  std::optional<Header> frame;
  // Set from a message's first frame until it is whole.
  std::optional<Opcode> opcode;
  std::string message;
  // A control frame may come between a message's fragments.
  std::string control;

  bool idle() const { return header_bytes.empty() && !frame && !opcode; }
};

FrameReader::FrameReader(From from) : from_(from) {}
FrameReader::FrameReader(FrameReader&&) noexcept = default;
FrameReader& FrameReader::operator=(FrameReader&&) noexcept = default;
FrameReader::~FrameReader() = default;

std::optional<FrameReader::Message> FrameReader::next(std::span<char>& input, size_t max_message_bytes) {
  if (partial_ && partial_->idle()) partial_.reset();
  const std::string_view bytes(input.data(), input.size());
  if (const size_t size = header_size(bytes); !partial_ && size <= bytes.size()) {
    Header header = parse(bytes, max_message_bytes);
    if (header.final && header.unread <= bytes.size() - size) {
      take(input, size);
      return Message{header.opcode, unmask(take(input, header.unread), header.mask)};
    }
  }
  while (!input.empty()) {
    if (!partial_) partial_ = std::make_unique<Partial>();
    if (auto message = continue_frame(input, max_message_bytes)) return message;
  }
  return std::nullopt;
}

FrameReader::Header FrameReader::parse(std::string_view bytes, size_t max_message_bytes) const {
  const auto first = static_cast<uint8_t>(bytes[0]);
  const auto second = static_cast<uint8_t>(bytes[1]);
  const size_t extra = length_bytes(second);
  Header header{static_cast<Opcode>(first & 0x0fU), first >= 0x80, 0, extra == 0 ? second & 0x7fU : 0};
  for (const char byte : bytes.substr(2, extra))
    header.unread = header.unread << 8U | static_cast<uint8_t>(byte);
  const bool masked = second >= 0x80;
  if (masked) std::memcpy(&header.mask, &bytes[2 + extra], sizeof header.mask);

  require((first & 0x70U) == 0, "a WebSocket frame has a reserved bit set");
  require((first & 0x07U) <= 2, "a WebSocket frame has an unknown opcode");
  require(masked == (from_ == From::client),
          "a WebSocket client must mask its frames, and a server must not");
  if (header.control()) {
    require(header.final && header.unread <= kMaxControlBytes,
            "a WebSocket control frame must be whole, and at most 125 bytes");
    return header;
  }
  const bool open = partial_ && partial_->opcode;
  require(open == (header.opcode == Opcode::continuation), "a WebSocket fragment is out of order");
  const size_t earlier = open ? partial_->message.size() : 0;
  if (header.unread > max_message_bytes || earlier > max_message_bytes - header.unread) {
    throw Refusal(Code::too_large, fmt::format("a message may have at most {} bytes", max_message_bytes));
  }
  return header;
}

std::optional<FrameReader::Message> FrameReader::continue_frame(std::span<char>& input,
                                                                size_t max_message_bytes) {
  Partial& partial = *partial_;
  if (!partial.frame) {
    std::string& bytes = partial.header_bytes;
    const std::span<char> more = take(input, header_size(bytes) - bytes.size());
    bytes.append(more.data(), more.size());
    if (bytes.size() < header_size(bytes)) return std::nullopt;
    partial.frame = parse(std::exchange(bytes, {}), max_message_bytes);
    partial.control.clear();
    if (!partial.frame->control() && !partial.opcode) {
      partial.opcode = partial.frame->opcode;
      partial.message.reserve(partial.frame->unread);
    }
  }

  Header& frame = *partial.frame;
  const std::string_view piece = unmask(take(input, frame.unread), frame.mask);
  (frame.control() ? partial.control : partial.message).append(piece);
  frame.unread -= piece.size();
  if (frame.unread > 0) return std::nullopt;

  const Header done = *std::exchange(partial.frame, std::nullopt);
  if (done.control()) return Message{done.opcode, partial.control};
  if (!done.final) return std::nullopt;
  return Message{*std::exchange(partial.opcode, std::nullopt), partial.message};
}

}  // namespace duelcast
