#include "ingest/webrtc/rtcp.h"

#include <algorithm>

#include "ingest/webrtc/octets.h"
#include "ingest/webrtc/sdp.h"

namespace duelcast::webrtc::rtcp {
namespace {

enum Type : uint8_t { kSenderReport = 200, kReceiverReport = 201, kTransport = 205, kPayload = 206 };
// The subtypes of the last two.
constexpr uint32_t kNack = 1;
constexpr uint32_t kReportRequest = 5;
constexpr uint32_t kArrivals = 15;
constexpr uint32_t kPictureLoss = 1;

// Arrivals count from a whole number of the first, in steps of the second.
constexpr Duration kCoarse = 64ms;
constexpr Duration kFine = 250us;
constexpr size_t kMostArrivals = 2048;

// Each entry names a packet, and has a bit for each of the 16 after it.
Lost read_lost(std::string_view part) {
  Lost lost{number_at(part, 8, 4), {}};
  for (size_t at = 12; at + 4 <= part.size(); at += 4) {
    auto sequence = static_cast<uint16_t>(number_at(part, at, 2));
    for (uint32_t bits = number_at(part, at + 2, 2) << 1U | 1U; bits != 0; bits >>= 1U, ++sequence) {
      if ((bits & 1U) != 0) lost.sequences.push_back(sequence);
    }
  }
  return lost;
}

// A chunk says how many bytes the step of each packet has, where 0 means that it has not come. It has a run
// of equal sizes, or 14 sizes of one bit, or 7 of two.
void read_sizes(uint32_t chunk, std::vector<uint8_t>& sizes) {
  if (chunk >> 15U == 0) return sizes.resize(sizes.size() + (chunk & 0x1fffU), chunk >> 13U);
  const int bits = chunk >> 14U == 3 ? 2 : 1;
  for (int shift = 14 - bits; shift >= 0; shift -= bits) sizes.push_back(chunk >> shift & (2 * bits - 1));
}

Arrivals read_arrivals(std::string_view part) {
  Arrivals arrivals{static_cast<uint16_t>(number_at(part, 12, 2)), {}};
  const size_t count = number_at(part, 14, 2);
  std::vector<uint8_t> sizes;
  size_t at = 20;
  for (; count <= kMostArrivals && sizes.size() < count && at < part.size(); at += 2)
    read_sizes(number_at(part, at, 2), sizes);
  sizes.resize(std::min(sizes.size(), count));
  Duration time = number_at(part, 16, 3) * kCoarse;
  for (const uint8_t size : sizes) {
    if (size > 2 || at + size > part.size()) break;
    time += (size == 2 ? static_cast<int16_t>(number_at(part, at, 2)) : int64_t{number_at(part, at, size)}) *
            kFine;
    at += size;
    arrivals.times.push_back(size == 0 ? std::nullopt : std::optional(time));
  }
  return arrivals;
}

std::string with_head(Type type, uint32_t subtype, std::string body) {
  body.resize(padded(body.size()));
  std::string part;
  append(part, 0x80U | subtype, 1);
  append(part, type, 1);
  append(part, body.size() / 4 + 1, 2);
  append(part, kOwnSource, 4);
  return part + body;
}

}  // namespace

std::vector<Message> read(std::string_view packet) {
  std::vector<Message> messages;
  while (packet.size() >= 8) {
    const std::string_view part = packet.substr(0, 4 + 4 * number_at(packet, 2, 2));
    packet.remove_prefix(part.size());
    const uint32_t subtype = number_at(part, 0, 1) & 31U;
    const uint32_t type = number_at(part, 1, 1);
    if (type == kSenderReport && part.size() >= 28) {
      const uint64_t ntp = uint64_t{number_at(part, 8, 4)} << 32U | number_at(part, 12, 4);
      messages.emplace_back(SenderReport{number_at(part, 4, 4), ntp, number_at(part, 16, 4)});
    }
    if (type == kTransport && subtype == kNack) messages.emplace_back(read_lost(part));
    if (type == kTransport && subtype == kArrivals) messages.emplace_back(read_arrivals(part));
    if (type == kPayload && subtype == kPictureLoss)
      messages.emplace_back(KeyframeWanted{number_at(part, 8, 4)});
  }
  return messages;
}

std::string write(std::span<const Reception> receptions) {
  std::string body;
  for (const Reception& each : receptions) {
    append(body, each.source, 4);
    append(body, each.loss, 1);
    append(body, std::min(each.lost, 0x7f'ffffU), 3);
    append(body, each.highest, 4);
    // No sender acts on the jitter.
    append(body, 0, 4);
    append(body, each.last_ntp >> 16U, 4);
    append(body, each.since_last * 65'536 / 1s, 4);
  }
  return with_head(kReceiverReport, receptions.size(), std::move(body));
}

std::string write(const Lost& lost) {
  std::string body;
  append(body, lost.source, 4);
  for (const uint16_t sequence : lost.sequences) append(body, uint32_t{sequence} << 16U, 4);
  return with_head(kTransport, kNack, std::move(body));
}

std::string write(const KeyframeWanted& wish) {
  std::string body;
  append(body, wish.source, 4);
  return with_head(kPayload, kPictureLoss, std::move(body));
}

std::string write(const ReportWanted& wish) {
  std::string body;
  append(body, wish.source, 4);
  return with_head(kTransport, kReportRequest, std::move(body));
}

std::string write(const Arrivals& arrivals, uint32_t source, uint8_t serial) {
  const auto& times = arrivals.times;
  const int64_t start =
      **std::ranges::find_if(times, [](const auto& time) { return time.has_value(); }) / kCoarse;
  std::string body;
  append(body, source, 4);
  append(body, arrivals.first, 2);
  append(body, times.size(), 2);
  append(body, start, 3);
  append(body, serial, 1);
  std::string steps;
  int64_t clock = start * kCoarse / kFine;
  for (size_t first = 0; first < times.size(); first += 7) {
    uint32_t chunk = 3;
    for (size_t place = first; place < first + 7; ++place) {
      const bool has_come = place < times.size() && times[place];
      const int64_t step = has_come ? *times[place] / kFine - clock : 0;
      const uint32_t size = !has_come ? 0 : step >= 0 && step < 256 ? 1 : 2;
      append(steps, step, size);
      clock += step;
      chunk = chunk << 2U | size;
    }
    append(body, chunk, 2);
  }
  return with_head(kTransport, kArrivals, body + steps);
}

}  // namespace duelcast::webrtc::rtcp
