#include "runtime/log/records.h"

#include <absl/strings/numbers.h>
#include <fmt/format.h>

#include "base/hash.h"
#include "runtime/log/thaw.h"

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

struct Framed {
  std::string_view head;
  Bytes body;

  size_t size() const { return sizeof(Prefix) + head.size() + body.size(); }
};

std::optional<Framed> framed_at(const Bytes& file, size_t offset) {
  const std::string_view rest = file.view().substr(offset);
  if (rest.size() < sizeof(Prefix)) return {};
  const auto prefix = wire::decode<Prefix>(rest);
  if (sizeof(Prefix) + prefix.head_size + prefix.body_size > rest.size()) return {};
  Framed framed{rest.substr(sizeof(Prefix), prefix.head_size),
                file.slice(offset + sizeof(Prefix) + prefix.head_size, prefix.body_size)};
  if (checksum(framed.head, framed.body.view()) != prefix.checksum) return {};
  return framed;
}

// The size of the file if there is none.
size_t next_mark(const Bytes& file, size_t from) {
  static const std::string start = wire::encode(uint32_t{0}, decltype(Record::head)(MarkHead{})).substr(0, 5);
  constexpr size_t kStartAt = offsetof(Prefix, body_size);
  const std::string_view bytes = file.view();
  for (size_t found = from + kStartAt; (found = bytes.find(start, found)) != std::string_view::npos;
       ++found) {
    const size_t offset = found - kStartAt;
    if (bytes.substr(found + start.size()).starts_with(wire::encode(uint64_t{offset})) &&
        framed_at(file, offset))
      return offset;
  }
  return file.size();
}

uint16_t version_of(const std::string& name, std::string_view first_head) {
  const auto [type, version] = wire::decode<std::pair<uint8_t, uint16_t>>(first_head);
  // A file that accepts a loss has only a mark.
  if (type != 0) return kStorageVersion;
  if (version >= frozen::log1::kVersion && version <= kStorageVersion) return version;
  throw Refusal(Code::unsupported,
                fmt::format("{} has storage version {}, and this build reads up to version {}: the upgrade "
                            "to a later release has been finalized, so install that one",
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
  uint16_t version = kStorageVersion;
  for (size_t offset = 0; offset < file.size();) {
    auto framed = framed_at(file, offset);
    if (!framed) {
      const std::string_view rest = file.view().substr(offset);
      offset = next_mark(file, offset);
      parsed.end_unknown = offset == file.size() && rest.find(kBadPage) != std::string_view::npos;
      (offset == file.size() && !parsed.end_unknown ? parsed.torn : parsed.damaged) = true;
      continue;
    }
    if (offset == 0) version = version_of(name, framed->head);
    parsed.end = offset += framed->size();
    parsed.records.push_back(
        version != frozen::log1::kVersion
            ? Record{wire::decode<decltype(Record::head)>(framed->head), std::move(framed->body)}
            : thaw(wire::decode<frozen::log1::Head>(framed->head), std::move(framed->body)));
  }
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
  return number && snapshot_name(*number) == name && name != kBarName;
}

}  // namespace duelcast::raft
