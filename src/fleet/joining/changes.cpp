#include "fleet/joining/changes.h"

#include <absl/container/flat_hash_set.h>
#include <absl/strings/ascii.h>
#include <fmt/ranges.h>
#include <spdlog/spdlog.h>

#include <boost/asio/ip/address.hpp>

#include "fleet/edge_urls.h"
#include "fleet/fleet_edits.h"
#include "fleet/joining/spares.h"
#include "fleet/machine_list.h"
#include "fleet/mixer_size.h"
#include "runtime/node/mixing_threads.h"

namespace duelcast::joining {
namespace {

// Of a node's 64 characters. The rest are for its role and number.
constexpr size_t kLongestPrefix = 50;

// A relay takes little of a core, and the cores that no edge has are the mixers'.
std::vector<Role> roles_for(const Wish& wish, const FleetFile& file) {
  if (wish.role == Role::ingest) return {Role::ingest};
  const uint32_t percent = !wish.role ? file.join.value().edge_percent : wish.role == Role::edge ? 100 : 0;
  const uint32_t edges = percent == 0 ? 0 : std::max(1U, wish.cores * percent / 100);
  const uint32_t given = file.settings.mixer_threads;
  const uint32_t threads = given == kShareOfCores ? kMostMixerThreads : given;
  const uint32_t mixers = percent == 100 ? 0 : std::max(1U, (wish.cores - edges + threads / 2) / threads);
  std::vector<Role> roles(edges, Role::edge);
  if (edges > 0) roles.push_back(Role::relay);
  roles.insert(roles.end(), mixers, Role::mixer);
  return roles;
}

bool is_address(const std::string& name) {
  boost::system::error_code is_a_name;
  boost::asio::ip::make_address(name, is_a_name);
  return !is_a_name;
}

bool is_host(const std::string& name) {
  return is_address(name) ||
         std::ranges::all_of(name, [](char c) { return absl::ascii_isalnum(c) || std::strchr("-._", c); });
}

// What the names of a machine's own nodes begin with.
std::string prefix_of(std::string machine) {
  machine.resize(std::min(machine.size(), kLongestPrefix));
  std::ranges::replace_if(machine, std::not_fn(absl::ascii_isalnum), '-');
  // `duelcast node` would take it for an option.
  machine.erase(0, machine.find_first_not_of('-'));
  return (machine.empty() ? "machine" : machine) + "-";
}

// Makes changes in a fleet file. Each throws Refusal if it cannot be made.
class Drafter {
 public:
  Drafter(const Edition& edition, FleetFile start) : file(std::move(start)), edition_(edition) {
    for (const NodeEntry& node : file.nodes) ids_.insert(node.member.id());
    for (const auto& [name, machine] : file.machines) numbers_.insert(machine.number);
    for (const std::string& region : file.regions()) shared_urls_[region] = shared_url(file, region);
  }

  // It changes only what follows from the options that differ from the last wish's.
  void grant(const Wish& wish) {
    const Page* page = edition_.find(wish.name);
    if (const std::string why = why_refused(edition_, wish); !why.empty())
      throw Refusal(Code::malformed, why);
    const bool is_new = page == nullptr || page->address != wish.address;
    MachineEntry& entry = file.machines[wish.name];
    // It has run since before version 3, and the operator may have edited its edges since it got its name.
    const bool is_inherited = entry.number != 0 && !is_new && !file.asked.contains(wish.name);
    if (entry.number == 0) entry = {.number = new_number(), .planned = page != nullptr};
    const Asked had = last_asked(wish, is_new);
    const Asked asked = wish.asked(had);
    if (page != nullptr && is_new) move_machine(file, wish.name, {wish.name, wish.address, 1, page->zone});
    const bool is_resized = !entry.planned && (had.cores != asked.cores || had.role != asked.role);
    if (page == nullptr || is_resized) plan_nodes(wish, asked, page);
    for (NodeEntry& node : file.nodes) {
      if (node.machine != wish.name) continue;
      if (had.zone != asked.zone && !asked.zone.empty()) node.member.zone = asked.zone;
      const bool is_edge = node.member.role == Role::edge;
      if (is_edge && is_inherited && !node.member.url.ends_with(fmt::format(":{}", node.client_port)))
        continue;
      if (had.public_name != asked.public_name || (!is_edge && had.public_address != asked.public_address))
        lead_clients_to(node, asked);
    }
    if (had.lasting && !entry.planned) entry.lasting = false;
    entry.lasting |= wish.lasting || (page != nullptr && page->has_members);
    if (is_new || wish.state != MachineState::joining)
      entry.state = is_new ? MachineState::joining : wish.state;
    if (wish.folder != 0) file.asked[wish.name] = asked;
  }

  void silence(const std::string& name) { file.machines.at(name).state = MachineState::silent; }

  void forget(const std::string& name) {
    std::erase_if(file.nodes, [&](const NodeEntry& node) { return node.machine == name; });
    file.machines.erase(name);
    file.asked.erase(name);
  }

  void reseat(const std::string& member) {
    NodeEntry& node = *std::ranges::find(file.nodes, member, [](auto& each) { return each.member.name; });
    std::optional<NodeEntry> moved = on_a_spare(file, node);
    if (!moved) return;
    const NodeEntry old = std::exchange(node, std::move(*moved));
    if (std::ranges::count(file.nodes, old.machine, &NodeEntry::machine) > 0) return;
    // A machine is listed by its nodes, and this one is to be a spare if it returns.
    const Member& seat = old.member;
    add_nodes({Role::relay}, {old.machine, old.address, 1, seat.zone, seat.region}, seat.draining);
  }

  FleetFile file;

 private:
  // Where the file does not say, its nodes are taken to fit the machine's size, and to lack the rest. A
  // wish or a file that cannot keep the options applies them only at a new address.
  Asked last_asked(const Wish& wish, bool is_new) const {
    const bool is_kept = wish.folder != 0 && file.version >= 3;
    if (const auto had = file.asked.find(wish.name); is_kept && had != file.asked.end()) return had->second;
    return is_kept || is_new ? Asked{wish.cores, wish.role} : wish.asked();
  }

  void lead_clients_to(NodeEntry& node, const Asked& asked) {
    if (node.member.role != Role::edge && node.member.role != Role::ingest) return;
    const std::string& name = asked.public_name;
    const bool tls = file.client_tls.has_value();
    const char* everywhere = boost::asio::ip::make_address(node.address).is_v6() ? "::" : "0.0.0.0";
    node.client_address = name.empty() ? "" : everywhere;
    if (node.member.role == Role::ingest) {
      const std::string& address = is_address(name) ? name : asked.public_address;
      if (name.empty() || !address.empty()) node.public_address = address;
    } else if (name.empty()) {
      node.member.url = url_for(node, shared_urls_[node.member.region], tls);
    } else {
      node.member.url = NodeEntry{.address = name, .client_port = node.client_port}.default_client_url(tls);
    }
  }

  uint16_t new_number() {
    while (numbers_.contains(++last_number_)) {
    }
    return last_number_;
  }

  // Nodes go by a hash of their names, and in a large fleet some would collide.
  std::string new_name(const std::string& machine, Role role) {
    for (size_t number = 0;; ++number) {
      std::string name = fmt::format("{}{}{}", prefix_of(machine), name_of(role), number);
      if (ids_.insert(node_id(name)).second) return name;
    }
  }

  // In place of those that it has got for its earlier size. It stays drained if they were.
  void plan_nodes(const Wish& wish, const Asked& asked, const Page* page) {
    const std::string prefix = prefix_of(wish.name);
    std::set<bool> drains;
    std::erase_if(file.nodes, [&](const NodeEntry& node) {
      if (node.machine != wish.name || node.member.cell != 0 || !node.member.name.starts_with(prefix))
        return false;
      ids_.erase(node.member.id());
      drains.insert(node.member.draining);
      return true;
    });
    const size_t kept = file.nodes.size();
    add_nodes(roles_for(wish, file),
              {wish.name, wish.address, wish.cores, page != nullptr ? page->zone : wish.zone,
               page != nullptr ? page->region : wish.region},
              drains == std::set{true});
    for (NodeEntry& node : std::span(file.nodes).subspan(kept)) lead_clients_to(node, asked);
  }

  // They are planned in a file of their own, since the plan of a large fleet takes long.
  void add_nodes(const std::vector<Role>& roles, const FleetMachine& machine, bool draining) {
    FleetFile plan{.client_tls = file.client_tls};
    std::ranges::copy_if(file.nodes, std::back_inserter(plan.nodes),
                         [&](const NodeEntry& node) { return node.machine == machine.name; });
    const auto present = std::ssize(plan.nodes);
    for (const Role role : roles) {
      plan.nodes.push_back({{.name = new_name(machine.name, role), .role = role, .region = machine.region}});
      plan.nodes.back().member.draining = draining;
    }
    place_on_machines(plan, {machine});
    file.nodes.insert(file.nodes.end(), plan.nodes.begin() + present, plan.nodes.end());
  }

  const Edition& edition_;
  absl::flat_hash_set<NodeId> ids_;
  absl::flat_hash_set<uint16_t> numbers_;
  uint16_t last_number_ = 0;
  // By region.
  std::map<std::string, std::optional<SharedUrl>> shared_urls_;
};

using Step = std::function<void(Drafter&)>;

// Makes as many of the steps as leave a valid file, so that one which cannot be made holds up no other.
void take_steps(std::span<const Step> steps, const Edition& edition, FleetFile& file, Diff& diff) {
  try {
    Drafter drafter(edition, file);
    for (const Step& step : steps) step(drafter);
    diff = Diff::to(drafter.file, edition);
    file = std::move(drafter.file);
  } catch (const Refusal& refusal) {
    if (steps.size() < 2) return spdlog::warn("cannot change the fleet: {}", refusal.what());
    take_steps(steps.first(steps.size() / 2), edition, file, diff);
    take_steps(steps.subspan(steps.size() / 2), edition, file, diff);
  }
}

}  // namespace

std::string why_refused(const Edition& edition, const Wish& wish) {
  if (wish.name.empty() || !std::ranges::all_of(wish.name, absl::ascii_isgraph))
    return "a machine's name must be printable ASCII without spaces, and not empty";
  if (!is_host(wish.public_name))
    return "--public-name must be a host name or an address, with no port or path";
  const Page& any = *edition.pages.front();
  if (!can_link(wish.address, any.address)) {
    return fmt::format("{} could not reach {} at {}: give it an --address of that kind", wish.address,
                       any.name, any.address);
  }
  if (any.zone.empty() && !wish.zone.empty()) return "the fleet has no zones, so leave out --zone";
  if (!wish.zone.empty() && !is_plain_name(wish.zone)) return fmt::format("--zone must be {}", kPlainName);
  if (const Page* page = edition.find(wish.name)) {
    if (wish.region.empty() || wish.region == page->region) return "";
    return fmt::format("the name {} is in use in another region", wish.name);
  }
  if (!any.zone.empty() && wish.zone.empty()) return "the fleet has zones, so this machine needs a --zone";
  std::set<std::string> regions;
  for (const Shared<Page>& page : edition.pages) {
    if (page->region == wish.region) return "";
    regions.insert(page->region);
  }
  if (any.region.empty()) return "the fleet has no regions, so leave out --region";
  return fmt::format("this machine needs one of the fleet's regions as --region: {}",
                     fmt::join(regions, ", "));
}

Diff draft(const Edition& edition, const Changes& changes, std::span<const Seat> lives) {
  std::vector<Step> steps;
  steps.reserve(changes.size());
  for (const std::string& name : changes.silent)
    steps.emplace_back([&](Drafter& next) { next.silence(name); });
  for (const std::string& name : changes.forgotten)
    steps.emplace_back([&](Drafter& next) { next.forget(name); });
  for (const Wish& wish : changes.wishes) steps.emplace_back([&](Drafter& next) { next.grant(wish); });
  for (const std::string& name : changes.movable)
    steps.emplace_back([&](Drafter& next) { next.reseat(name); });
  Diff diff{.keepers = edition.keepers};
  if (!steps.empty()) {
    FleetFile file = edition.file();
    take_steps(steps, edition, file, diff);
  }
  diff.name_lives(lives);
  diff.follow(edition.stamp);
  return diff;
}

}  // namespace duelcast::joining
