#include "load/firewall.h"

#include <fmt/format.h>
#include <spdlog/spdlog.h>

#include "load/interfaces.h"

namespace duelcast::load {
namespace {

constexpr const char* kNoTable = "add table ip duelcast\ndelete table ip duelcast\n";
constexpr const char* kEmptyChains =
    "add chain ip duelcast in { type filter hook input priority 0; }\nflush chain ip duelcast in\n"
    "add chain ip duelcast out { type filter hook output priority 0; }\nflush chain ip duelcast out\n";
// Even an empty one is run for every packet.
constexpr const char* kNoChains = "delete chain ip duelcast in\ndelete chain ip duelcast out\n";

uint32_t group_of(const NodeEntry& node) { return static_cast<uint32_t>(node.member.id()); }

}  // namespace

// A packet that comes in does not show whose it is, so each node's own connections are noted as it makes
// them.
Firewall::Firewall(const FleetFile& fleet, std::string machine)
    : fleet_(fleet), machine_(std::move(machine)) {
  std::string script = kNoTable;
  script += "add table ip duelcast\n";
  script +=
      "add chain ip duelcast dial\nadd chain ip duelcast note { type filter hook output priority -1; }\n";
  script += "add rule ip duelcast note tcp flags & (syn | ack) == syn jump dial\n";
  for (const NodeEntry& node : fleet.nodes) {
    if (machine_.empty() || node.machine != machine_) continue;
    script += fmt::format(
        "add set ip duelcast by{0} {{ type ipv4_addr . inet_service . inet_service; flags dynamic; }}\n"
        "add rule ip duelcast dial meta skgid {0} add @by{0} {{ ip daddr . tcp dport . tcp sport }}\n",
        group_of(node));
  }
  run_nft(script);
}

Firewall::~Firewall() {
  try {
    run_nft(kNoTable);
  } catch (const std::exception& error) {
    spdlog::error("the nftables table duelcast is left: {}", error.what());
  }
}

void Firewall::cut(const std::vector<Cut>& cuts) {
  std::string rules;
  for (const Cut& cut : cuts) {
    rules += machine_.empty()
                 ? rules_by_address(cut)
                 : rules_by_socket(cut.first, cut.second) + rules_by_socket(cut.second, cut.first);
  }
  if (rules != rules_) run_nft(kEmptyChains + (rules.empty() ? kNoChains : rules));
  rules_ = rules;
}

std::string Firewall::rules_by_address(const Cut& cut) const {
  return fmt::format(
      "add rule ip duelcast in ip saddr {0} ip daddr {1} drop\n"
      "add rule ip duelcast in ip saddr {1} ip daddr {0} drop\n",
      fleet_.node(cut.first).address, cut.second.empty() ? "0.0.0.0/0" : fleet_.node(cut.second).address);
}

// For the connections that the node makes to the peer, or for all that it makes or accepts.
std::string Firewall::rules_by_socket(const std::string& name, const std::string& peer) const {
  if (name.empty() || fleet_.node(name).machine != machine_) return "";
  const NodeEntry& node = fleet_.node(name);
  std::string rules;
  for (const auto& [chain, far, near] : {std::tuple("in", 's', 'd'), std::tuple("out", 'd', 's')}) {
    std::string only;
    if (peer.empty()) {
      rules += fmt::format("add rule ip duelcast {0} ip {1}addr {2} tcp {1}port {{ {3}, {4}, {5} }} drop\n",
                           chain, near, node.address, node.link_port, node.admin_port, node.client_port);
    } else {
      only = fmt::format("ip {0}addr {1} tcp {0}port {2}", far, fleet_.node(peer).address,
                         fleet_.node(peer).link_port);
    }
    rules += fmt::format("add rule ip duelcast {0} {1} ip {2}addr . tcp {2}port . tcp {3}port @by{4} drop\n",
                         chain, only, far, near, group_of(node));
  }
  return rules;
}

}  // namespace duelcast::load
