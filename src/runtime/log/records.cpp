#include "runtime/log/records.h"

#include <absl/strings/numbers.h>
#include <fmt/format.h>

#include "base/hash.h"

namespace duelcast::raft {
namespace {

struct Prefix {
  uint64_t checksum = 0;
  uint32_t head_size = 0;
  uint32_t body_size = 0;
  static constexpr bool kWireRaw = true;
};

uint64_t checksum(std::string_view head, std::string_view body) { return hash64(body, hash64(head)); }

std::optional<uint64_t> number_after(std::string_view prefix, std::string_view name) {
  uint64_t number = 0;
  if (!name.starts_with(prefix) || !absl::SimpleAtoi(std::string(name.substr(prefix.size())), &number))
    return {};
  return number;
}

void check_version(const std::string& name, std::string_view first_head) {
  const uint16_t version = wire::decode<std::pair<uint8_t, uint16_t>>(first_head).second;
  if (version == kStorageVersion) return;
  throw Refusal(Code::unsupported, fmt::format("{} has storage version {}, and this build reads version {}",
                                               name, version, kStorageVersion));
}

}  // namespace

std::vector<Bytes> frame(std::span<const Record> records) {
  std::vector<Bytes> pieces;
  pieces.reserve(2 * records.size());
  for (const Record& record : records) {
    invariant(record.body.size() <= UINT32_MAX, "a record is under 4 GiB");
    const std::string head = wire::encode(record.head);
    const Prefix prefix{checksum(head, record.body.view()), static_cast<uint32_t>(head.size()),
                        static_cast<uint32_t>(record.body.size())};
    pieces.emplace_back(wire::encode(prefix) + head);
    if (!record.body.empty()) pieces.push_back(record.body);
  }
  return pieces;
}

FileRecords parse(const std::string& name, const Bytes& file) {
  FileRecords parsed;
  Bytes rest = file;
  while (rest.size() >= sizeof(Prefix)) {
    const auto prefix = wire::decode<Prefix>(rest.view());
    const size_t size = sizeof(Prefix) + prefix.head_size + prefix.body_size;
    if (size > rest.size()) break;
    const std::string_view head = rest.view().substr(sizeof(Prefix), prefix.head_size);
    Bytes body = rest.slice(sizeof(Prefix) + prefix.head_size, prefix.body_size);
    if (checksum(head, body.view()) != prefix.checksum) break;
    if (parsed.records.empty()) check_version(name, head);
    parsed.records.push_back({wire::decode<decltype(Record::head)>(head), std::move(body)});
    rest = rest.slice(size);
  }
  parsed.unreadable_bytes = rest.size();
  return parsed;
}

std::string wal_name(uint64_t number) { return fmt::format("wal-{:012}", number); }

std::string snapshot_name(LogNumber log) { return fmt::format("snapshot-{:05}", log); }

std::optional<uint64_t> wal_number(std::string_view name) {
  const auto number = number_after("wal-", name);
  return number && wal_name(*number) == name ? number : std::nullopt;
}

bool is_snapshot_name(std::string_view name) {
  const auto number = number_after("snapshot-", name);
  return number && snapshot_name(*number) == name;
}

}  // namespace duelcast::raft
