#include "app/machine/machine_disk.h"

#include <spdlog/spdlog.h>

#include "base/files.h"

namespace duelcast {
namespace {

constexpr const char* kEditionName = "fleet.edition";
constexpr const char* kVoteName = "fleet.vote";
constexpr const char* kClaimName = "fleet.claim";
// Nothing here has changed since that format, and the release before this one must read it.
constexpr Format kUnchangedSince = 11;

void write_if_other(const std::filesystem::path& path, std::string_view text) {
  create_directories(path.parent_path());
  if (!exists(path) || read_whole_file(path) != text) replace_file(path, text);
}

template <class Value>
void write_checked(const std::filesystem::path& path, const Value& value) {
  const std::string body = wire::encode(kUnchangedSince, value);
  create_directories(path.parent_path());
  replace_file(path, wire::encode(hash64(body)) + body);
}

template <class Value>
Value read_checked(const std::filesystem::path& path) {
  if (!exists(path)) return {};
  try {
    const std::string bytes = read_whole_file(path);
    wire::Reader reader(bytes);
    if (const auto checksum = reader.get<uint64_t>(); checksum != hash64(reader.rest()))
      throw Refusal(Code::malformed, "it is damaged");
    return reader.in_format(reader.get<Format>()).template get<Value>();
  } catch (const Refusal& refusal) {
    spdlog::warn("goes on without {}: {}", path.string(), refusal.what());
    return {};
  }
}

}  // namespace

joining::Edition MachineDisk::edition(std::string_view secret) const {
  auto edition = read_checked<joining::Edition>(folder_ / kEditionName);
  if (!edition.exists() || FleetFile::parse(edition.head->text, fleet_file()).secrets.node == secret)
    return edition;
  spdlog::warn("goes on without {}: its fleet has another secret", (folder_ / kEditionName).string());
  return {};
}

joining::Vote MachineDisk::vote() const { return read_checked<joining::Vote>(folder_ / kVoteName); }

void MachineDisk::save(const joining::Edition& edition) const {
  write_checked(folder_ / kEditionName, edition);
}

void MachineDisk::save(const joining::Vote& vote) const { write_checked(folder_ / kVoteName, vote); }

joining::Claim MachineDisk::claim() const { return read_checked<joining::Claim>(folder_ / kClaimName); }

void MachineDisk::save(const joining::Claim& claim) const { write_checked(folder_ / kClaimName, claim); }

void MachineDisk::forget_edition() const {
  std::error_code stays;
  for (const char* name : {kEditionName, kVoteName, kClaimName}) remove(folder_ / name, stays);
}

void publish(const joining::Edition& edition, const joining::Page& own,
             const std::filesystem::path& fleet_file) {
  for (const auto& [name, contents] : edition.head->files)
    write_if_other(fleet_file.parent_path() / name, contents);
  write_if_other(fleet_file, edition.text(&own));
}

}  // namespace duelcast
