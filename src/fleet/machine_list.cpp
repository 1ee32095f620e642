#include "fleet/machine_list.h"

#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>
#include <absl/strings/strip.h>
#include <arpa/inet.h>
#include <fmt/format.h>

#include <boost/asio/io_context.hpp>
#include <boost/asio/ip/tcp.hpp>

#include "base/files.h"

namespace duelcast {
namespace {

namespace ip = boost::asio::ip;

// Addresses reach each other only if they are of one kind.
std::pair<bool, bool> kind_of(const ip::address& address) { return {address.is_loopback(), address.is_v6()}; }

ip::address look_up(const std::string& host, const FleetFile& file) {
  boost::asio::io_context io;
  boost::system::error_code error;
  ip::make_address(host, error);
  // The resolver would take 192.168.1.010 for octal, and 8 for 0.0.0.8.
  if (in_addr lenient{}; error && inet_aton(host.c_str(), &lenient) != 0) {
    throw Refusal(
        Code::malformed,
        fmt::format("machine \"{}\" is no host name, and no address like 192.168.1.10, without leading zeros",
                    host));
  }
  const auto found = ip::tcp::resolver(io).resolve(host, "0", {}, error);
  if (error)
    throw Refusal(Code::malformed, fmt::format("cannot find machine \"{}\": {}", host, error.message()));
  const auto rank = [&](const auto& entry) {
    const auto kind = kind_of(entry.endpoint().address());
    return std::pair(!file.nodes.empty() && kind != kind_of(ip::make_address(file.nodes[0].address)), kind);
  };
  const auto before = [&](const auto& a, const auto& b) { return rank(a) < rank(b); };
  return std::min_element(found.begin(), found.end(), before)->endpoint().address();
}

}  // namespace

FleetMachine parse_machine(const std::string& text, const FleetFile& file) {
  const std::vector<std::string> zoned = absl::StrSplit(text, absl::MaxSplits('/', 1));
  const std::string zone = zoned.size() > 1 ? zoned[0] : "";
  if (zoned.size() > 1 && (!is_plain_name(zone) || zoned[1].empty())) {
    throw Refusal(Code::malformed,
                  fmt::format("machine \"{}\" must be ZONE/MACHINE, with a zone of {}", text, kPlainName));
  }
  const std::vector<std::string> sized = absl::StrSplit(zoned.back(), absl::MaxSplits('@', 1));
  uint32_t cores = 0;
  if (sized.size() > 1 && (!absl::SimpleAtoi(sized[1], &cores) || cores == 0))
    throw Refusal(Code::malformed, fmt::format("machine \"{}\" needs a number of cores after the @", text));
  const std::pair<std::string, std::string> parts = absl::StrSplit(sized[0], absl::MaxSplits('=', 1));
  if (parts.first.empty()) throw Refusal(Code::malformed, fmt::format("machine \"{}\" has no name", text));
  return {parts.first, look_up(parts.second.empty() ? parts.first : parts.second, file).to_string(), cores,
          zone};
}

std::vector<std::string> read_machine_names(const std::filesystem::path& path) {
  const std::string text = read_whole_file(path);
  absl::string_view rest = text;
  absl::ConsumePrefix(&rest, "\xEF\xBB\xBF");
  std::vector<std::string> names;
  for (const absl::string_view line : absl::StrSplit(rest, absl::ByAnyChar("\r\n"))) {
    for (const auto name :
         absl::StrSplit(line.substr(0, line.find('#')), absl::ByAnyChar(" ,\t"), absl::SkipEmpty()))
      names.emplace_back(name);
  }
  return names;
}

void check_machine_names(std::span<const FleetMachine> machines, const FleetFile& file) {
  std::set<std::pair<std::string, std::string>> known;
  for (const NodeEntry& node : file.nodes) known.emplace(node.machine, node.address);
  for (const FleetMachine& machine : machines) {
    const auto other = known.lower_bound({machine.name, ""});
    if (other != known.end() && other->first == machine.name &&
        !known.contains({machine.name, machine.address})) {
      throw Refusal(Code::malformed, fmt::format("machine \"{}\" cannot be at both {} and {}", machine.name,
                                                 other->second, machine.address));
    }
    known.emplace(machine.name, machine.address);
  }
}

std::vector<std::string> addresses_of(const std::string& host) {
  boost::asio::io_context io;
  boost::system::error_code unknown;
  std::vector<std::string> addresses;
  if (host.empty()) return addresses;
  for (const auto& entry : ip::tcp::resolver(io).resolve(host, "0", {}, unknown))
    addresses.push_back(entry.endpoint().address().to_string());
  return addresses;
}

bool is_loopback(const std::string& address) { return ip::make_address(address).is_loopback(); }

bool can_link(const std::string& address, const std::string& other) {
  return kind_of(ip::make_address(address)) == kind_of(ip::make_address(other));
}

std::string unlinkable_nodes(const FleetFile& file) {
  for (const NodeEntry& node : file.nodes) {
    const NodeEntry& first = file.nodes[0];
    if (can_link(node.address, first.address)) continue;
    return fmt::format("{} at {} and {} at {}", first.member.name, first.address, node.member.name,
                       node.address);
  }
  return {};
}

}  // namespace duelcast
