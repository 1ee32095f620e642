#include "fleet/fleet_file.h"

#include <absl/strings/escaping.h>
#include <fmt/format.h>

#include "base/crypto.h"
#include "base/hash.h"

namespace duelcast {
namespace {

std::string url_of(std::string_view scheme, std::string_view address, uint16_t port) {
  if (address.find(':') != std::string_view::npos) return fmt::format("{}://[{}]:{}", scheme, address, port);
  return fmt::format("{}://{}:{}", scheme, address, port);
}

const std::string& address_for_clients(const NodeEntry& node) {
  const bool everywhere = node.client_address == "0.0.0.0" || node.client_address == "::";
  return node.client_address.empty() || everywhere ? node.address : node.client_address;
}

std::string new_secret() { return absl::BytesToHexString(random_bytes(32)); }

}  // namespace

std::string NodeEntry::place_hash() const {
  return fmt::format("{:08x}", static_cast<uint32_t>(hash64(place())));
}

std::string NodeEntry::admin_url() const { return url_of("http", address, admin_port); }

std::string NodeEntry::default_client_url(bool tls) const {
  return url_of(tls ? "https" : "http", address_for_clients(*this), client_port);
}

std::vector<std::string> NodeEntry::sender_urls(bool tls) const {
  const std::string& host = address_for_clients(*this);
  std::vector<std::string> urls;
  if (rtmp_port != 0) urls.push_back(url_of("rtmp", host, rtmp_port) + "/live");
  if (rtmps_port != 0 && tls) urls.push_back(url_of("rtmps", host, rtmps_port) + "/live");
  if (srt_port != 0) urls.push_back(url_of("srt", host, srt_port));
  return urls;
}

const std::string& NodeEntry::call_address() const {
  return public_address.empty() ? address_for_clients(*this) : public_address;
}

bool NodeEntry::same_process(const NodeEntry& other) const {
  const auto fixed = [](const NodeEntry& node) {
    return std::tie(node.member.role, node.member.cell, node.address, node.link_port, node.admin_port,
                    node.client_port, node.client_address, node.rtmp_port, node.rtmps_port, node.srt_port,
                    node.call_port);
  };
  return fixed(*this) == fixed(other);
}

Secrets Secrets::generate() { return {new_secret(), {{new_secret()}, {{"key1", new_secret()}}}}; }

FleetPtr FleetFile::fleet() const {
  std::vector<Member> members;
  members.reserve(nodes.size());
  for (const NodeEntry& node : nodes) {
    Member& member = members.emplace_back(node.member);
    member.machine = node.machine_or_address();
    member.address = node.address;
    member.draining = drains(node);
  }
  return std::make_shared<Fleet>(members, cells, settings, removed.highest);
}

bool FleetFile::drains(const NodeEntry& node) const {
  const auto machine = machines.find(node.machine);
  return node.member.draining ||
         (machine != machines.end() && machine->second.state != MachineState::serving);
}

bool FleetFile::may_be_down(const NodeEntry& node) const {
  const auto machine = machines.find(node.machine);
  const bool is_awaited =
      machine != machines.end() && machine->second.state == MachineState::leaving && machine->second.stays();
  return node.member.cell == 0 && (node.member.draining || (drains(node) && !is_awaited));
}

const NodeEntry* FleetFile::find(std::string_view name) const {
  const auto found =
      std::ranges::find(nodes, name, [](const NodeEntry& node) -> auto& { return node.member.name; });
  return found == nodes.end() ? nullptr : &*found;
}

const NodeEntry& FleetFile::node(std::string_view name) const {
  const NodeEntry* found = find(name);
  if (found == nullptr)
    throw Refusal(Code::malformed, fmt::format("the fleet has no node named \"{}\"", name));
  return *found;
}

std::vector<std::string> FleetFile::edge_urls() const {
  std::vector<std::string> urls;
  for (const NodeEntry& node : nodes) {
    if (node.member.role == Role::edge) urls.push_back(node.member.url);
  }
  return urls;
}

uint16_t FleetFile::unused_number() const {
  std::set<uint16_t> used;
  for (const auto& [name, machine] : machines) used.insert(machine.number);
  uint16_t number = 1;
  while (used.contains(number)) ++number;
  return number;
}

std::set<std::string> FleetFile::regions() const {
  std::set<std::string> names;
  for (const NodeEntry& node : nodes) names.insert(node.member.region);
  return names;
}

std::set<CellNumber> FleetFile::cells_in(std::string_view region) const {
  std::set<CellNumber> numbers;
  for (const NodeEntry& node : nodes) {
    if (node.member.cell != 0 && node.member.region == region) numbers.insert(node.member.cell);
  }
  return numbers;
}

void check_change(const Fleet& before, const Fleet& after) {
  for (const auto& [number, cell] : before.cells()) {
    const Cell* kept = after.find_cell(number);
    if (kept != nullptr &&
        (kept->role != cell.role || kept->logs != cell.logs || kept->members != cell.members)) {
      throw Refusal(
          Code::malformed,
          fmt::format("cell {} cannot change its role, logs or members: add a cell instead", number));
    }
  }
}

}  // namespace duelcast
