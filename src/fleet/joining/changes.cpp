#include "fleet/joining/changes.h"

#include <absl/container/flat_hash_set.h>
#include <absl/strings/ascii.h>
#include <fmt/ranges.h>
#include <spdlog/spdlog.h>

#include <boost/asio/ip/address.hpp>

#include "fleet/fleet_edits.h"
#include "fleet/machine_list.h"
#include "fleet/mixer_size.h"
#include "runtime/node/mixing_threads.h"

namespace duelcast::joining {
namespace {

// Of a node's 64 characters. The rest are for its role and number.
constexpr size_t kLongestPrefix = 50;
// Enough to tell whether a region's edges are all behind one proxy.
constexpr size_t kSampleEdges = 8;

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

void make_public(NodeEntry& node, const std::string& name, bool tls) {
  if (name.empty() || (node.member.role != Role::edge && node.member.role != Role::ingest)) return;
  node.client_address = boost::asio::ip::make_address(node.address).is_v6() ? "::" : "0.0.0.0";
  if (node.member.role == Role::edge)
    node.member.url = NodeEntry{.address = name, .client_port = node.client_port}.default_client_url(tls);
  boost::system::error_code is_a_name;
  boost::asio::ip::make_address(name, is_a_name);
  if (node.member.role == Role::ingest && !is_a_name) node.public_address = name;
}

bool is_host(const std::string& name) {
  boost::system::error_code is_a_name;
  boost::asio::ip::make_address(name, is_a_name);
  return !is_a_name ||
         std::ranges::all_of(name, [](char c) { return absl::ascii_isalnum(c) || std::strchr("-._", c); });
}

// Makes changes in a fleet file. Each throws Refusal if it cannot be made.
class Drafter {
 public:
  Drafter(const Edition& edition, FleetFile start, const Inspector& inspect)
      : file(std::move(start)), edition_(edition), inspect_(inspect) {
    for (const NodeEntry& node : file.nodes) note(node);
    for (const auto& [name, machine] : file.machines) numbers_.insert(machine.number);
  }

  void grant(const Wish& wish) {
    const Page* page = edition_.find(wish.name);
    if (const std::string why = why_refused(edition_, wish); !why.empty())
      throw Refusal(Code::malformed, why);
    const bool is_new = page == nullptr || page->address != wish.address;
    if (page == nullptr) {
      add_nodes(wish);
    } else if (is_new) {
      move_machine(file, wish.name, {wish.name, wish.address, 1, wish.zone.empty() ? page->zone : wish.zone});
    }
    for (NodeEntry& node : is_new ? std::span(file.nodes) : std::span<NodeEntry>()) {
      if (node.machine == wish.name) make_public(node, wish.public_name, file.client_tls.has_value());
    }
    MachineEntry& entry = file.machines[wish.name];
    if (entry.number == 0) entry = {.number = new_number(), .planned = page != nullptr};
    entry.lasting |= wish.lasting || (page != nullptr && page->has_members);
    if (is_new || wish.state != MachineState::joining)
      entry.state = is_new ? MachineState::joining : wish.state;
  }

  void silence(const std::string& name) { file.machines.at(name).state = MachineState::silent; }

  void forget(const std::string& name) {
    std::erase_if(file.nodes, [&](const NodeEntry& node) { return node.machine == name; });
    file.machines.erase(name);
  }

  void reseat_members_of(const std::string& name) {
    for (NodeEntry& node : file.nodes) {
      if (node.machine != name || node.member.cell == 0) continue;
      std::optional<NodeEntry> moved = on_a_spare(node);
      if (moved && can_spare_seat(node)) node = std::move(*moved);
    }
  }

  FleetFile file;

 private:
  void note(const NodeEntry& node) {
    ids_.insert(node.member.id());
    std::vector<NodeEntry>& samples = sample_edges_[node.member.region];
    if (node.member.role == Role::edge && samples.size() < kSampleEdges) samples.push_back(node);
  }

  uint16_t new_number() {
    while (numbers_.contains(++last_number_)) {
    }
    return last_number_;
  }

  // Nodes go by a hash of their names, and in a large fleet some would collide.
  std::string new_name(std::string machine, Role role) {
    machine.resize(std::min(machine.size(), kLongestPrefix));
    std::ranges::replace_if(machine, std::not_fn(absl::ascii_isalnum), '-');
    // `duelcast node` would take it for an option.
    machine.erase(0, machine.find_first_not_of('-'));
    if (machine.empty()) machine = "machine";
    for (size_t number = 0;; ++number) {
      std::string name = fmt::format("{}-{}{}", machine, name_of(role), number);
      if (ids_.insert(node_id(name)).second) return name;
    }
  }

  // It is planned in a file of its own, since the plan of a large fleet takes long.
  void add_nodes(const Wish& wish) {
    FleetFile plan{.nodes = sample_edges_[wish.region], .client_tls = file.client_tls};
    std::erase_if(plan.nodes, [&](const NodeEntry& sample) { return sample.address == wish.address; });
    const auto samples = std::ssize(plan.nodes);
    for (const Role role : roles_for(wish, file))
      plan.nodes.push_back({{.name = new_name(wish.name, role), .role = role, .region = wish.region}});
    place_on_machines(plan, {{wish.name, wish.address, wish.cores, wish.zone, wish.region}});
    file.nodes.insert(file.nodes.end(), plan.nodes.begin() + samples, plan.nodes.end());
  }

  // The lasting machine that has the fewest members, in the member's own zone if there is one.
  std::optional<NodeEntry> on_a_spare(const NodeEntry& member) const {
    std::map<std::string, size_t> members;
    for (const NodeEntry& node : file.nodes) members[node.machine] += node.member.cell != 0 ? 1 : 0;
    std::vector<const Page*> spares;
    for (const Shared<Page>& page : edition_.pages) {
      const auto entry = file.machines.find(page->name);
      if (page->entry.lasting && page->entry.state == MachineState::serving && entry != file.machines.end() &&
          entry->second == page->entry && page->region == member.member.region)
        spares.push_back(&*page);
    }
    std::ranges::stable_sort(spares, {}, [&](const Page* page) {
      return std::pair(page->zone != member.member.zone, members[page->name]);
    });
    for (const Page* spare : spares) {
      FleetFile plan;
      std::ranges::copy_if(file.nodes, std::back_inserter(plan.nodes), [&](const NodeEntry& node) {
        return &node != &member && (node.machine == spare->name || node.member.cell == member.member.cell);
      });
      const auto is_drained = [&](const NodeEntry& node) {
        return node.machine == spare->name && node.member.draining;
      };
      if (std::ranges::any_of(plan.nodes, is_drained)) continue;
      const Member& old = member.member;
      plan.nodes.push_back({{.name = old.name, .role = old.role, .cell = old.cell, .region = old.region}});
      try {
        place_on_machines(plan, {{spare->name, spare->address, 1, spare->zone, spare->region}});
        return plan.nodes.back();
      } catch (const Refusal&) {
        // It has a member of that cell, or would give its zone a majority.
        continue;
      }
    }
    return std::nullopt;
  }

  // A majority has the cell's data, and the last member that was moved has caught up.
  bool can_spare_seat(const NodeEntry& member) const {
    const CellHealth health = inspect_(file, member.member.cell);
    size_t size = 0;
    for (const NodeEntry& node : file.nodes) {
      if (node.member.cell != member.member.cell) continue;
      ++size;
      const auto entry = file.machines.find(node.machine);
      const bool is_away = entry != file.machines.end() && entry->second.state >= MachineState::leaving;
      if (!is_away && !health.caught_up.contains(node.member.name)) return false;
    }
    return !health.running.contains(member.member.name) && 2 * health.caught_up.size() > size;
  }

  const Edition& edition_;
  const Inspector& inspect_;
  absl::flat_hash_set<NodeId> ids_;
  absl::flat_hash_set<uint16_t> numbers_;
  uint16_t last_number_ = 0;
  // By region.
  std::map<std::string, std::vector<NodeEntry>> sample_edges_;
};

using Step = std::function<void(Drafter&)>;

// Makes as many of the steps as leave a valid file, so that one which cannot be made holds up no other.
void take_steps(std::span<const Step> steps, const Edition& edition, const Inspector& inspect,
                FleetFile& file, Diff& diff) {
  try {
    Drafter drafter(edition, file, inspect);
    for (const Step& step : steps) step(drafter);
    diff = Diff::to(drafter.file, edition);
    file = std::move(drafter.file);
  } catch (const Refusal& refusal) {
    if (steps.size() < 2) return spdlog::warn("cannot change the fleet: {}", refusal.what());
    take_steps(steps.first(steps.size() / 2), edition, inspect, file, diff);
    take_steps(steps.subspan(steps.size() / 2), edition, inspect, file, diff);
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

Diff draft(const Edition& edition, const Changes& changes, std::span<const Seat> lives,
           const Inspector& inspect) {
  std::vector<Step> steps;
  steps.reserve(changes.size());
  for (const std::string& name : changes.silent)
    steps.emplace_back([&](Drafter& next) { next.silence(name); });
  for (const std::string& name : changes.forgotten)
    steps.emplace_back([&](Drafter& next) { next.forget(name); });
  for (const Wish& wish : changes.wishes) steps.emplace_back([&](Drafter& next) { next.grant(wish); });
  for (const std::string& name : changes.lost)
    steps.emplace_back([&](Drafter& next) { next.reseat_members_of(name); });
  Diff diff{.keepers = edition.keepers};
  if (!steps.empty()) {
    FleetFile file = edition.file();
    take_steps(steps, edition, inspect, file, diff);
  }
  diff.name_lives(lives);
  diff.follow(edition.stamp);
  return diff;
}

}  // namespace duelcast::joining
