#include <absl/cleanup/cleanup.h>
#include <fcntl.h>
#include <fmt/format.h>
#include <sys/file.h>
#include <sys/stat.h>

#include <cmath>

#include "base/files.h"
#include "commands/options.h"
#include "common/feeds/sender_cost.h"
#include "contracts/placement/homes.h"
#include "fleet/capacity.h"
#include "fleet/carry.h"
#include "fleet/edge_urls.h"
#include "fleet/edit_checks.h"
#include "fleet/fleet_edits.h"
#include "fleet/handshake_cost.h"
#include "fleet/joining/later_copy.h"
#include "fleet/joining/live_visit.h"
#include "fleet/joining/travelling_files.h"
#include "fleet/machine_list.h"
#include "fleet/zone_loss.h"

namespace duelcast {
namespace {

// One event loop reads all their RTMP, and takes about half a core for so many.
constexpr size_t kMostSenders = 150;

struct FleetOptions {
  std::filesystem::path path;
  std::string region;
  bool no_battles = false;
  std::vector<std::string> machines;
  std::filesystem::path machines_file;
  FleetShape shape{.cell_size = 5, .shards = 5, .lanes = 5};
  WantedLoad load;
  std::string codec;
  std::string proxy;
  std::vector<std::string> drain;
  std::vector<std::string> undrain;
  std::vector<std::string> remove;
  std::vector<std::pair<std::string, std::string>> replace;
  bool carry_folders = false;
  bool unchecked = false;
  bool plain = false;
  bool joinable = false;
  bool edit = false;
  bool renew = false;
  bool without_writer = false;
};

// Those of the region that have a node which is not draining. The file has no sizes, so they count as alike.
std::vector<FleetMachine> machines_in(const FleetFile& file, const std::string& region) {
  std::vector<FleetMachine> machines;
  for (const NodeEntry& node : file.nodes) {
    if (node.machine.empty() || file.drains(node) || node.member.region != region) continue;
    if (std::ranges::count(machines, node.machine, &FleetMachine::name) == 0)
      machines.push_back({node.machine, node.address, 1, node.member.zone, region});
  }
  return machines;
}

// Nodes that the operator adds must not go with a machine that an autoscaler stops.
std::vector<FleetMachine> machines_that_stay(const FleetFile& file, const std::string& region) {
  std::vector<FleetMachine> machines = machines_in(file, region);
  std::erase_if(machines, [&](const FleetMachine& machine) {
    const auto entry = file.machines.find(machine.name);
    return entry != file.machines.end() && !entry->second.stays();
  });
  return machines;
}

// Their cores are 0 if none are given.
std::vector<FleetMachine> named_machines(const FleetOptions& options, const FleetFile& file) {
  std::vector<std::string> names = options.machines;
  if (!options.machines_file.empty())
    std::ranges::copy(read_machine_names(options.machines_file), std::back_inserter(names));
  std::vector<FleetMachine> machines;
  machines.reserve(names.size());
  for (const std::string& name : names)
    machines.emplace_back(parse_machine(name, file)).region = options.region;
  check_machine_names(machines, file);
  const auto unsized = std::ranges::count(machines, 0U, &FleetMachine::cores);
  if (unsized != 0 && unsized != std::ssize(machines))
    throw Refusal(Code::malformed, "give the cores of every machine, or of none");
  return machines;
}

// Gives the region to which new nodes go. The nodes of a fleet without regions join the one that is named.
std::string agree_on_region(const CLI::App& command, const FleetOptions& options, FleetFile& file) {
  const std::set<std::string> regions = file.regions();
  const auto given = [&](const char* flag) { return command.count(flag) > 0; };
  if (given("--region") && !is_plain_name(options.region))
    throw Refusal(Code::malformed, fmt::format("--region must be {}", kPlainName));
  if (!given("--region")) {
    const std::array regional = {"--machines", "--machines-file", "--proxy",       "--edges",      "--relays",
                                 "--mixers",   "--ingests",       "--stage-cells", "--tally-cells"};
    if (regions.size() > 1 && (options.load.is_given() || std::ranges::any_of(regional, given)))
      throw Refusal(Code::malformed,
                    fmt::format("that needs a --region: {}, or a new one", fmt::join(regions, ", ")));
    return regions.size() == 1 ? *regions.begin() : "";
  }
  if (!regions.contains("")) return options.region;
  for (const FleetMachine& machine : named_machines(options, file)) {
    if (std::ranges::count(file.nodes, machine.name, &NodeEntry::machine) > 0) continue;
    throw Refusal(
        Code::malformed,
        "the fleet has no regions yet: first name that of its present machines, with --region alone");
  }
  for (NodeEntry& node : file.nodes) node.member.region = options.region;
  if (const auto proxy = file.proxies.extract("")) file.proxies[options.region] = proxy.mapped();
  return options.region;
}

// Of a machine that has joined, only its own word counts.
void agree_on_lasting(const FleetFile& file, std::vector<FleetMachine>& machines) {
  for (FleetMachine& machine : machines) {
    const auto entry = file.machines.find(machine.name);
    machine.lasting = entry == file.machines.end() || entry->second.lasting;
  }
}

// A machine that the file has already takes the zone that is named, or else keeps its own.
void agree_on_zones(FleetFile& file, std::vector<FleetMachine>& machines) {
  for (NodeEntry& node : file.nodes) {
    const auto machine = std::ranges::find(machines, node.machine, &FleetMachine::name);
    if (machine == machines.end()) continue;
    if (machine->zone.empty()) machine->zone = node.member.zone;
    node.member.zone = machine->zone;
  }
}

WantedLoad load_on(const FleetFile& file, const FleetOptions& options) {
  WantedLoad load = options.load;
  if (file.client_tls) load.handshake_ms = handshake_ms(file.client_tls->cert);
  return load;
}

// A count that is given wins over the estimate. With neither, an existing file keeps what it has.
FleetShape wanted_shape(const CLI::App& command, const FleetOptions& options, const FleetFile& file,
                        std::vector<FleetMachine> machines) {
  const uint32_t smallest = machines.empty() ? 1 : std::ranges::min(machines, {}, &FleetMachine::cores).cores;
  for (const FleetMachine& old : machines_in(file, options.region)) {
    if (std::ranges::count(machines, old.name, &FleetMachine::name) == 0)
      machines.push_back({old.name, old.address, smallest, old.zone});
  }
  const bool is_new =
      file.nodes.empty() || (!options.region.empty() && !file.regions().contains(options.region));
  const bool estimate = options.load.is_given();
  const auto edges = command.count("--edges") > 0 ? std::optional(options.shape.edges) : std::nullopt;
  const FleetShape estimated =
      shape_for(load_on(file, options), file.settings, machines, options.shape, edges);
  FleetShape shape = options.shape;
  for (const auto& [flag, count] : {std::pair{"--edges", &FleetShape::edges},
                                    {"--relays", &FleetShape::relays},
                                    {"--mixers", &FleetShape::mixers},
                                    {"--stage-cells", &FleetShape::stage_cells},
                                    {"--tally-cells", &FleetShape::tally_cells},
                                    {"--ingests", &FleetShape::ingests}}) {
    if (command.count(flag) == 0) shape.*count = estimate || is_new ? estimated.*count : 0;
  }
  const bool only_serves = !is_new && !options.region.empty() && file.cells_in(options.region).empty() &&
                           command.count("--stage-cells") == 0;
  if (options.no_battles || only_serves) shape.mixers = shape.stage_cells = shape.tally_cells = 0;
  return shape;
}

void print_summary(const FleetFile& file, const std::filesystem::path& path) {
  const FleetPtr fleet = file.fleet();
  std::set<std::string> machines;
  for (const NodeEntry& node : file.nodes) machines.insert(node.address);
  std::vector<std::string> counts;
  for (const Role role : kAllRoles) {
    const size_t count = fleet->with_role(role).size();
    if (count > 0 || role != Role::ingest) counts.push_back(fmt::format("{} {}", count, name_of(role)));
  }
  fmt::print("Wrote {}: {} nodes on {} machines ({})\n", path.string(), file.nodes.size(), machines.size(),
             fmt::join(counts, ", "));
  for (const Homes::Region& region : fleet->homes().regions()) {
    if (region.name.empty()) continue;
    fmt::print("Region {}: {} machines, {} edges{}\n", region.name, region.machines,
               region.with_role(Role::edge).size(),
               region.with_role(Role::stage).empty() ? ", and no battles of its own" : "");
  }
}

void print_needs(const FleetFile& file, const WantedLoad& load, const std::string& region) {
  if (load.viewers == 0) return;
  std::set<std::string> homes;
  for (const NodeEntry& node : file.nodes) {
    if (node.member.region == region && node.member.role == Role::edge) homes.insert(node.address);
  }
  const FleetShape shape = shape_of(file, region);
  if (homes.empty() || shape.stage_cells == 0) return;
  const Needs needs = needs_of(load, file.settings, shape, homes.size());
  std::vector<std::string> cores;
  cores.reserve(needs.cores.size());
  for (const auto& [role, busy] : needs.cores) cores.push_back(fmt::format("{:.1f} {}", busy, name_of(role)));
  fmt::print(
      "That load keeps about these cores busy: {}. A machine with edges sends {:.0f} Mbit/s on average.\n",
      fmt::join(cores, ", "),
      (needs.viewers_mbit_per_s + needs.between_machines_mbit_per_s) / static_cast<double>(homes.size()));
}

void print_threads(const FleetFile& file, double threads, const std::string& region) {
  const size_t mixers = shape_of(file, region).mixers;
  const uint32_t each = file.settings.mixer_threads;
  fmt::print("H.264 at that load needs {} mixing threads, each with a core. The {} has {}.\n", threads,
             region.empty() ? "fleet" : "region",
             each == kShareOfCores
                 ? fmt::format("{} mixers, which use the cores that other nodes leave", mixers)
                 : std::to_string(mixers * each));
}

void print_zones(const Fleet& fleet, const WantedLoad& load, const std::string& region) {
  if (fleet.members().empty() || fleet.members().begin()->second.zone.empty()) return;
  const std::vector<std::string> weaknesses = zone_weaknesses(fleet);
  for (const std::string& weakness : weaknesses) fmt::print("Warning: {}.\n", weakness);
  if (!weaknesses.empty() || !fleet.homes().find_region(region)) return;
  const Settings& settings = fleet.settings();
  const double room = static_cast<double>(edges_after_zone_loss(fleet, region)) *
                      std::min<double>(settings.edge_viewers,
                                       std::floor(1000.0 * settings.edge_mbit_per_s / load.viewer_kbit));
  fmt::print("{} the loss of any one zone, its edges have room for {} viewers at {} kbit/s.\n",
             room < load.viewers ? "Warning: that is too few. After" : "After", room, load.viewer_kbit);
}

// Gives what is left for the operator to do.
std::string steps_for_unreleased(const std::vector<std::string>& failures, bool unchecked) {
  if (failures.empty()) return "";
  const std::string steps = fmt::format(
      "{}\nStop the service on each old machine that has one of these, and run `duelcast inspect --release "
      "FOLDER --to NEW_MACHINE` on their folders there, before you copy them. Rename its fleet file too.",
      fmt::join(failures, "\n"));
  if (!unchecked) throw std::runtime_error("the file is written, but " + steps);
  return steps + "\n";
}

// Gives what the operator must do for it.
std::string add_tls(FleetFile& file, const std::vector<FleetMachine>& machines,
                    const std::filesystem::path& folder) {
  if (std::ranges::all_of(machines, is_loopback, &FleetMachine::address)) return "";
  file.client_tls = {folder / "edge.crt", folder / "edge.key"};
  file.link_tls_from_secret = file.join.has_value();
  if (file.join) {
    return "It asks for TLS, so put the edges' edge.crt and edge.key beside it. To send keys, tokens and "
           "votes in "
           "the clear instead, remove it and run this with --plain.\n";
  }
  file.link_tls = {folder / "node.crt", folder / "node.key", folder / "fleet-ca.crt"};
  return "It asks for TLS, so no node starts until edge.crt, edge.key, node.crt, node.key and fleet-ca.crt "
         "lie "
         "beside it. To send keys, tokens and votes in the clear instead, remove it and run this with "
         "--plain.\n";
}

// Only if the size of every machine is known.
void check_cores(const FleetFile& file, const std::vector<FleetMachine>& machines, double media_cores,
                 const std::string& region) {
  double cores = 0;
  for (const FleetMachine& machine : machines) cores += machine.cores;
  double needed = media_cores;
  for (const NodeEntry& node : file.nodes) {
    if ((node.member.draining && node.member.cell == 0) || node.member.region != region) continue;
    if (cores == 0 || std::ranges::count(machines, node.machine, &FleetMachine::name) == 0) return;
    needed += node.member.role == Role::mixer ? 0 : 1;
  }
  if (needed > cores)
    throw Refusal(Code::malformed,
                  fmt::format("that load needs {} cores, and the machines have {}", needed, cores));
}

void save_if_readable(const FleetFile& file, const std::filesystem::path& path) {
  const std::filesystem::path trial = path.string() + ".trial";
  const absl::Cleanup remove_trial = [&] { std::filesystem::remove(trial); };
  file.save(trial);
  FleetFile::load(trial);
  file.save(path);
}

// Makes edits of one fleet file take turns. An edit replaces that file, so the lock is on another beside it.
class EditLock {
 public:
  explicit EditLock(const std::filesystem::path& fleet)
      : path_(weakly_canonical(absolute(fleet)).concat(".lock")) {
    // The edit before this one deletes the file that this one has waited for.
    for (struct stat locked{}; locked.st_nlink == 0;) {
      const int descriptor = file_.emplace(path_, O_RDWR | O_CREAT).descriptor();
      if (flock(descriptor, LOCK_EX) != 0 || fstat(descriptor, &locked) != 0)
        throw std::system_error(errno, std::generic_category(), "cannot lock " + path_.string());
    }
  }
  ~EditLock() { unlink(path_.c_str()); }

 private:
  std::filesystem::path path_;
  std::optional<OpenFile> file_;
};

// By the operator's editor. The draft lies beside the file, so that relative paths mean the same.
FleetFile edited_by_hand(const FleetFile& file, const std::filesystem::path& path) {
  const std::filesystem::path draft = path.string() + ".edit";
  const absl::Cleanup remove_draft = [&] { std::filesystem::remove(draft); };
  file.save(draft);
  setenv("DUELCAST_DRAFT", draft.c_str(), 1);
  // NOLINTNEXTLINE(bugprone-command-processor): the variable holds a command for the shell, as it does for
  // git.
  if (std::system(R"(eval "${EDITOR:-vi}" '"$DUELCAST_DRAFT"')") != 0)
    throw std::runtime_error("the editor has failed, so nothing was done");
  return FleetFile::load(draft);
}

// None for a plain file, and for one whose machines the operator says do not run.
std::unique_ptr<joining::Visit> visit_fleet(const FleetFile& copy, const FleetOptions& options) {
  try {
    return copy.join ? joining::visit_fleet(copy, options.path) : nullptr;
  } catch (const Refusal& refusal) {
    if (options.unchecked) return nullptr;
    throw std::runtime_error(fmt::format(
        "{}. For a fleet that has never run or is lost, give --unchecked, which edits only this copy",
        refusal.what()));
  }
}

// Only an edit changes the head, so a copy of the same edit with another head was changed by hand.
void keep_changes_by_hand(const FleetFile& copy, const joining::Visit& visit,
                          const std::filesystem::path& path) {
  if (!visit.has_another_head(copy)) return;
  const std::string kept = path.string() + ".old";
  replace_file(kept, read_whole_file(path));
  fmt::print(
      "Warning: the fleet LACKS changes that were made to this copy by hand. They are kept in {}. Make them "
      "with --edit.\n",
      kept);
}

// With the files that are to travel. Throws Refusal if machines could not pass the edit on, or use those.
joining::Head checked_head(const joining::Visit& visit, const FleetFile& before, const FleetFile& after,
                           const FleetOptions& options) {
  if (!after.join || after.secrets.node != before.secrets.node) {
    throw Refusal(
        Code::malformed,
        "machines need [join] and the node secret to pass an edit on, so a change of either needs a "
        "restart of all on the new file");
  }
  if (after.version != before.version)
    throw Refusal(Code::malformed, "only `duelcast finalize` changes the version of a running fleet's file");
  const auto checked = [&](const joining::Head& known, bool unchecked) {
    joining::Head head = joining::head_of(after, options.path, known);
    joining::check_new_files(visit.fetched(), after, head, joining::wall_clock_ms(), unchecked);
    return head;
  };
  if (options.renew) return checked({}, options.unchecked);
  try {
    // The edit that the fleet has lost may have been a renewal.
    if (visit.is_behind_copy()) return checked({}, /*unchecked=*/false);
  } catch (const Refusal& refusal) {
    fmt::print("The fleet keeps its own certificates: {}.\n", refusal.what());
  }
  return checked(*visit.fetched().head, options.unchecked);
}

// Gives what the operator must know of it.
std::string put_in_force(joining::Visit& visit, const FleetFile& before, const FleetFile& after,
                         const FleetOptions& options) {
  joining::Head head = checked_head(visit, before, after, options);
  const bool was_behind = visit.is_behind_copy();
  if (!cells_moved_away(before, after).empty()) {
    if (!options.without_writer) visit.expect_writer();
    // So that a repeat finishes the carry, should this command end before the fleet has it.
    FleetFile pending = after;
    pending.edit = visit.date_copy();
    pending.save(options.path);
  }
  // Members that have the edit are no longer there to release their folders.
  const std::vector<std::string> unreleased = stop_for_carrying(before, after);
  const joining::Edition& outcome = visit.submit(after, std::move(head), options.without_writer);
  outcome.file(options.path).save(options.path);
  return joining::fetch_files(outcome, absolute(options.path).parent_path()) +
         (was_behind ? "This copy had a later edit than the fleet, and the fleet now has that.\n" : "") +
         steps_for_unreleased(unreleased, options.unchecked);
}

// The same where no fleet is in reach.
std::string write_copy(const FleetFile& before, FleetFile after, const FleetOptions& options) {
  const auto parts = [&](const FleetFile& file) {
    return std::pair(file.head_text(absolute(options.path).parent_path()), file.machine_texts());
  };
  const bool is_edit = after.join && parts(after) != parts(before);
  after.edit = is_edit ? FleetFile::next_edit(before.edit, joining::wall_clock_ms()) : before.edit;
  save_if_readable(after, options.path);
  return steps_for_unreleased(stop_for_carrying(before, after), options.unchecked) +
         (is_edit && before.join ? "No machine has this edit. Once one starts on this file, or this command "
                                   "reaches one, the fleet "
                                   "DROPS any edit that the file lacks.\n"
                                 : "");
}

std::string next_steps(bool is_first_to_join, bool is_live, const std::string& new_cells) {
  const std::string founding = "run `duelcast found" + new_cells + "`";
  if (is_live) return new_cells.empty() ? "The fleet has it." : "The fleet has it. Now " + founding + ".";
  return fmt::format(
      "{}{}.",
      is_first_to_join ? "Start one machine on it, and have the others join that one"
                       : "Copy it to every machine",
      new_cells.empty() ? "" : (is_first_to_join ? ", then " : ", start the nodes, then ") + founding);
}

void write_fleet(const CLI::App& command, FleetOptions options) {
  const EditLock lock(options.path);
  FleetFile file =
      exists(options.path) ? FleetFile::load(options.path) : FleetFile{.secrets = Secrets::generate()};
  const std::unique_ptr<joining::Visit> visit = visit_fleet(file, options);
  if (!visit && (options.renew || options.without_writer))
    throw Refusal(Code::malformed, "--renew and --without-writer are for a running fleet that has [join]");
  const FleetFile before = visit ? visit->file() : file;
  if (visit) keep_changes_by_hand(file, *visit, options.path);
  if (visit) file = visit->is_behind_copy() ? joining::with_edits_of(file, before) : before;
  const bool resumes_carry = is_carried_already(before, file);
  const auto is_replaced = [&](const auto& pair) {
    const FleetMachine fresh = parse_machine(pair.second, file);
    return std::ranges::count(file.nodes, fresh.name + "=" + fresh.address, &NodeEntry::place) > 0;
  };
  if (resumes_carry && (options.edit || !std::ranges::all_of(options.replace, is_replaced))) {
    throw Refusal(Code::malformed,
                  "this copy has a carry that is not in force: first finish it with --carry-folders alone");
  }
  if (resumes_carry) options.replace.clear();
  if (options.edit) file = edited_by_hand(file, options.path);
  if (file.join) note_proxies(file);
  if (options.joinable && !file.join) file.join.emplace();
  options.region = agree_on_region(command, options, file);
  if (options.no_battles && file.cells.empty())
    throw Refusal(Code::malformed, "the first region needs battles of its own");
  std::string notes;
  for (const auto& [old, fresh] : options.replace) {
    notes += replace_machine(file, old, parse_machine(fresh, file));
    if (visit && std::ranges::count(file.nodes, old, &NodeEntry::machine) == 0)
      notes += fmt::format("If {} runs, it joins again as a new machine, so stop its service.\n", old);
  }
  for (const std::string& name : options.drain) set_draining(file, name, true);
  for (const std::string& name : options.undrain) set_draining(file, name, false);
  const size_t edges_before = file.edge_urls().size();
  const std::vector<FleetMachine> named = named_machines(options, file);
  std::vector<FleetMachine> machines = named.empty() ? machines_that_stay(file, options.region) : named;
  for (FleetMachine& machine : machines) machine.cores = std::max(machine.cores, 1U);
  const std::string tls_note = file.nodes.empty() && !options.plain
                                   ? add_tls(file, machines, absolute(options.path).parent_path())
                                   : "";
  agree_on_zones(file, machines);
  agree_on_lasting(file, machines);
  const double threads = std::ceil(mixing_threads(options.load, file.settings));
  // One thread mixes synthetic segments on its event loop, which is cheaper.
  if (file.nodes.empty() && options.load.codec == CodecKind::synthetic) file.settings.mixer_threads = 1;
  const double cores_of_a_sender = sender_cores(options.load.transcoded_percent / 100);
  if (!named.empty() && named[0].cores > 0) {
    const size_t cores = std::ranges::min(named, {}, &FleetMachine::cores).cores;
    options.load.node_callers = caller_room(cores);
    if (file.nodes.empty() && options.load.senders > 0) {
      file.settings.ingest_senders =
          std::min(kMostSenders, static_cast<size_t>(static_cast<double>(cores) / cores_of_a_sender));
    }
  }
  grow(file, wanted_shape(command, options, file, machines), machines, options.region);
  std::string new_cells;
  for (const Cell& cell : file.cells) {
    if (std::ranges::count(before.cells, cell.number, &Cell::number) == 0)
      new_cells += fmt::format(" {}", cell.number);
  }
  place_on_machines(file, machines);
  if (file.edge_urls().size() > edges_before && command.count("--relays") == 0)
    add_missing_relays(file, machines);
  for (const std::string& name : options.remove) remove_drained(file, name);
  if (!options.proxy.empty()) put_behind_proxy(file, options.proxy, options.region);
  notes += settle_edit(before, file, options.carry_folders);
  const FleetPtr fleet = file.fleet();
  const double ingest_cores =
      options.load.senders * cores_of_a_sender + options.load.callers / kCallersPerCore;
  if (options.load.is_given()) check_cores(file, named, threads + std::ceil(ingest_cores), options.region);
  if (!options.unchecked) {
    check_with_machines(before, file);
    if (!resumes_carry) check_with_nodes(before, file);
  }
  options.unchecked |= resumes_carry;
  const std::string outcome =
      visit ? put_in_force(*visit, before, file, options) : write_copy(before, file, options);

  print_summary(file, options.path);
  print_needs(file, load_on(file, options), options.region);
  print_zones(*fleet, options.load, options.region);
  for (const std::string& role : roles_out_of_service(file))
    fmt::print("Warning: no {} takes new work.\n", role);
  if (threads > 0 && options.load.codec == CodecKind::h264) print_threads(file, threads, options.region);
  for (const FleetMachine& machine : machines) {
    if (std::ranges::count(file.nodes, machine.address, &NodeEntry::address) > 0) continue;
    fmt::print("No node is needed on {}\n", machine.name);
  }
  fmt::print("{}{}{}{}\n", tls_note, outcome, notes,
             next_steps(file.join && (before.join || before.nodes.empty()), visit != nullptr, new_cells));
}

}  // namespace

void add_fleet(CLI::App& app) {
  CLI::App& command =
      *app.add_subcommand("fleet", "Write a fleet file for a list of machines, or change one");
  auto options = std::make_shared<FleetOptions>();
  command.add_option("file", options->path, "The fleet file")->required();
  command
      .add_option(
          "--machines", options->machines,
          "Where new nodes go: host names, addresses or NAME=ADDRESS, each after ZONE/ if there are zones, "
          "and with @CORES if they differ")
      ->delimiter(',');
  command.add_option("--machines-file", options->machines_file,
                     "The same, one a line, with # before comments");
  auto* region =
      command.add_option("--region", options->region,
                         "The region that the machines, the counts, the load and the proxy are for");
  command
      .add_flag("--no-battles", options->no_battles,
                "That region gets only edges and relays, for other regions' battles")
      ->needs(region);
  command.add_flag("--plain", options->plain, "Gives a new fleet beyond loopback no TLS");
  command.add_flag("--joinable", options->joinable,
                   "Lets machines join and leave by themselves. Later edits then go to the running fleet");
  command.add_option("--proxy", options->proxy,
                     "The public address under which each edge has its name as a path");
  const auto add_load = [&](const std::string& name, double& value, const std::string& help) {
    return command.add_option(name, value, help)
        ->check(CLI::Range(0.0, 1e8))
        ->capture_default_str()
        ->group("Wanted load");
  };
  add_load("--viewers", options->load.viewers, "Viewers at once");
  add_load("--battles", options->load.battles, "Battles at once");
  add_load("--votes-per-s", options->load.votes_per_s, "Votes a second at the peak");
  add_load("--senders", options->load.senders, "Hosts who are connected over RTMP or SRT at once");
  add_load("--transcoded-percent", options->load.transcoded_percent,
           "Those of them whose video cannot pass through")
      ->check(CLI::Range(0.0, 100.0));
  add_load("--callers", options->load.callers, "Hosts who are in the hosts' call at once");
  add_load("--viewer-kbit", options->load.viewer_kbit, "A viewer's mean bitrate");
  add_load("--feed-kbit", options->load.feed_kbit, "A host's bitrate");
  add_load("--mix-cpu-ms", options->load.mix_cpu_ms, "CPU for one second of one synthetic rendition");
  command.add_option("--segment-ms", options->load.segment_ms, "The battles' segment length")
      ->check(CLI::Range(250, 1000))
      ->capture_default_str()
      ->group("Wanted load");
  command.add_option("--codec", options->codec, "The battles' codec: h264, or synthetic with --mix-cpu-ms")
      ->check(CLI::IsMember({"h264", "synthetic"}))
      ->group("Wanted load");
  add_shape_options(command, options->shape);
  command.get_option("--no-battles")->excludes("--battles", "--mixers", "--stage-cells", "--tally-cells");
  const auto add_edit = [&](const std::string& name, auto& value, const std::string& help) {
    return command.add_option(name, value, help)->group("Changes");
  };
  add_edit("--drain", options->drain,
           "Nodes, machines or cell numbers that take no new work; node:, machine: or cell: may come first")
      ->delimiter(',');
  add_edit("--undrain", options->undrain, "The same, taking work again")->delimiter(',');
  add_edit("--remove", options->remove, "The same, once drained and idle")->delimiter(',');
  add_edit("--replace", options->replace, "OLD NEW: moves a dead machine's nodes to a new one");
  command
      .add_flag(
          "--carry-folders", options->carry_folders,
          "Lets --replace move most members of a cell. It STOPS that cell, and you then copy their folders")
      ->group("Changes");
  command
      .add_flag("--unchecked", options->unchecked,
                "Makes an edit even if it could lose data or turn clients away, as for a cell that is dead")
      ->group("Changes");
  const auto add_switch = [&](const std::string& name, bool& value, const std::string& help) {
    command.add_flag(name, value, help)->group("Changes");
  };
  add_switch("--edit", options->edit, "Opens the file in $EDITOR, and takes what you save");
  add_switch("--renew", options->renew, "Sends the certificates beside the file to a fleet that has [join]");
  add_switch("--without-writer", options->without_writer,
             "Edits a fleet that has [join] though most machines of its first stage cell are gone for good");
  command.callback([&command, options] {
    if (options->codec.empty() ? command.count("--mix-cpu-ms") > 0 : options->codec == "synthetic")
      options->load.codec = CodecKind::synthetic;
    write_fleet(command, *options);
  });
}

}  // namespace duelcast
