#include "runtime/node/remote_traffic.h"

#include <fmt/format.h>

#include <algorithm>
#include <array>
#include <cstring>

#include "contracts/messages/basics.h"
#include "runtime/node/fleet_format.h"

namespace duelcast {
namespace {

// A message's type, from which on the types are of that kind.
struct Stretch {
  uint16_t first;
  std::string_view kind;
};
constexpr auto kStretches = std::to_array<Stretch>(
    {{0, "pings"},           {1, "other"},   {100, "logs"},  {120, "cells"},         {200, "battles"},
     {210, "cuts"},          {220, "feeds"}, {230, "cells"}, {240, "chunk_copies"},  {242, "battles"},
     {260, "cells"},         {300, "votes"}, {310, "lanes"}, {400, "subscriptions"}, {411, "segments"},
     {412, "subscriptions"}, {440, "other"}, {500, "loads"}, {510, "news"},          {520, "other"}});

size_t stretch_of(std::string_view message) {
  uint16_t type = 0;
  std::memcpy(&type, message.data(), std::min(message.size(), sizeof type));
  const auto number = static_cast<uint16_t>(type & ~(FleetFormat::kTypeBits | kNotice | kReply));
  // The calls of a close share their numbers with the chunks' messages.
  const bool is_call = (number == 240 || number == 241) && (type & (kNotice | kReply)) != 0;
  const auto after = std::ranges::upper_bound(kStretches, is_call ? 242 : number, {}, &Stretch::first);
  return static_cast<size_t>(after - kStretches.begin()) - 1;
}

}  // namespace

RemoteTraffic::RemoteTraffic(Metrics& metrics) {
  for (const auto& [first, kind] : kStretches) {
    by_kind_.push_back({&metrics.counter(fmt::format(R"(link_remote_bytes_total{{kind="{}"}})", kind),
                                         "Bytes sent to nodes on other machines"),
                        &metrics.counter(fmt::format(R"(link_remote_writes_total{{kind="{}"}})", kind),
                                         "Writes to nodes on other machines, by their first message")});
  }
}

void RemoteTraffic::count_message(std::string_view message, bool begins_write) {
  count(stretch_of(message), sizeof(uint32_t) + message.size(), begins_write);
}

void RemoteTraffic::count_signal(bool begins_write) { count(0, sizeof(uint32_t), begins_write); }

void RemoteTraffic::count(size_t kind, size_t bytes, bool begins_write) {
  *by_kind_[kind].bytes += bytes;
  *by_kind_[kind].writes += begins_write ? 1 : 0;
}

}  // namespace duelcast
