// The one file that describes a fleet. docs/configuration.md describes its keys.
#pragma once

#include <filesystem>
#include <map>
#include <optional>
#include <set>

#include "base/error.h"
#include "base/time.h"
#include "contracts/placement/fleet.h"
#include "contracts/protocol/tokens.h"

namespace duelcast {

// What nodes, zones, regions and keys may be called.
inline constexpr std::string_view kPlainName = "1 to 64 letters, digits, hyphens or underscores";
bool is_plain_name(std::string_view name);

struct NodeEntry {
  Member member;
  // `duelcast machine` starts the nodes that name it.
  std::string machine;
  // An IP address. The node listens on it and dials from it.
  std::string address = "127.0.0.1";
  uint16_t link_port = 0;
  uint16_t admin_port = 0;
  // Edges only. `member.url` defaults to the node's address and this port.
  uint16_t client_port = 0;
  // Edges and ingest nodes only: the IP address on which clients are served, if not `address`.
  std::string client_address;
  // Ingest nodes only. One that is 0 stays closed, and so does RTMPS's in a fleet without `client_tls`.
  uint16_t rtmp_port = 0;
  uint16_t rtmps_port = 0;
  uint16_t srt_port = 0;
  // For WebRTC, over both UDP and TCP.
  uint16_t call_port = 0;
  // The IP address at which hosts reach `call_port`, if that is not the one on which it listens.
  std::string public_address;
  // The random name of the carry that has moved it to this machine and address with most of its cell, if any.
  std::string carry;

  const std::string& machine_or_address() const { return machine.empty() ? address : machine; }
  // Such as "m1=10.0.0.1".
  std::string place() const { return machine_or_address() + "=" + address; }
  // The file keeps `carry` with this hash of the place, so that a later change of address voids it.
  std::string place_hash() const;
  // Those that it lacks are 0.
  std::array<uint16_t, 7> ports() const {
    return {link_port, admin_port, client_port, rtmp_port, rtmps_port, srt_port, call_port};
  }
  // Such as "http://127.0.0.1:7002".
  std::string admin_url() const;
  std::string default_client_url(bool tls) const;
  // Where an ingest node takes senders, such as "rtmp://127.0.0.1:1935/live".
  std::vector<std::string> sender_urls(bool tls) const;
  // The IP address to which WebRTC's callers are sent.
  const std::string& call_address() const;
  // Whether a running node can go on under the other entry.
  bool same_process(const NodeEntry& other) const;
};

struct Secrets {
  // Proved by both ends of every link, and guards the admin port's commands.
  std::string node;
  Keys keys;

  static Secrets generate();
};

// PEM files.
struct TlsFiles {
  std::filesystem::path cert;
  std::filesystem::path key;
  // Links only: the authority that signed every node's certificate.
  std::filesystem::path ca;
};

struct Webhook {
  std::string url;
  std::string secret;
  // Trusted in place of the system's authorities, if set.
  std::filesystem::path ca;
  // Where changes of who is feeding go, if set. A receiver at `url` may take every post for a final.
  std::string feeds_url;
};

// A running node or an old data folder may still know these, so no new cell or member gets them again.
struct RemovedCells {
  CellNumber highest = 0;
  std::vector<std::string> members;
};

// Lets machines join and leave by themselves. See joining/README.md.
struct Joining {
  // Of a new machine's cores. The rest mix.
  uint32_t edge_percent = 50;
};

// Only a machine that is serving takes new work.
enum class MachineState : uint8_t { serving, joining, leaving, silent };
inline constexpr std::array<std::string_view, 4> kMachineStates = {"serving", "joining", "leaving", "silent"};

// What the fleet's writer knows of a machine that has reported to it.
struct MachineEntry {
  bool stays() const { return lasting || planned; }

  // From 1. It stands for the machine in reports, and goes to another once the machine is forgotten.
  uint16_t number = 0;
  MachineState state = MachineState::serving;
  // Only such a machine has members of cells.
  bool lasting = false;
  // The operator has chosen its nodes, so it is never forgotten.
  bool planned = false;

  bool operator==(const MachineEntry&) const = default;
};

// What a machine has last asked for. Its nodes follow when that changes, so an operator's edit of them stays.
struct Asked {
  uint32_t cores = 1;
  std::optional<Role> role;
  bool lasting = false;
  std::string zone;
  std::string public_name;
  // The IP address of that name.
  std::string public_address;
  // The random name of its data folder. A successor gets another.
  uint64_t folder = 0;

  bool operator==(const Asked&) const = default;
};

// Throws Refusal if running nodes cannot go from the one to the other.
void check_change(const Fleet& before, const Fleet& after);

struct FleetFile {
  static constexpr int kVersion = 3;
  // A comment keeps `edit`, so that 0.11.0 reads the file too.
  static constexpr const char* kEditComment = "# Edit ";

  // 0.11.0 reads up to version 2, which lacks `asked` and `proxies`. So a file keeps that version until the
  // upgrade is finalized. Version 1, with comments in place of the keys `carry` and `retiring`, is only read.
  int version = kVersion;
  // Only with `join`: when the operator's last edit in this copy was made, or 0 if it does not say. It is in
  // tenths of a second since 1970, and rises with each edit whatever the clock says.
  uint64_t edit = 0;
  std::vector<NodeEntry> nodes;
  std::vector<Cell> cells;
  Settings settings;
  Secrets secrets;
  std::optional<TlsFiles> client_tls;
  std::optional<TlsFiles> link_tls;
  // In place of `link_tls`: both ends of a link derive their key from the node secret.
  bool link_tls_from_secret = false;
  std::optional<Joining> join;
  // By name. Only with `join`.
  std::map<std::string, MachineEntry> machines;
  std::map<std::string, Asked> asked;
  // By region, and only with `join`: what comes before a new edge's name in its URL.
  std::map<std::string, std::string> proxies;
  std::optional<Webhook> webhook;
  // Where the hypervisor shows a VM's generation ID. With it, a member that is reverted with its memory gives
  // up its vote. It is unset by default, as no path serves all hypervisors. Set it wherever a VM with a
  // cell's member can be reverted. See journal/bugs/reverted-vm.md.
  std::filesystem::path vm_generation_file;
  RemovedCells removed;
  // The cells that were drained by their own number. Only edits go by this.
  std::set<CellNumber> retiring;
  // How the file that was loaded wrote each path.
  std::map<std::filesystem::path, std::string> spellings;

  // Throws Refusal(malformed) that names the file, the line and the cause, and never a secret. Relative
  // paths in the file count from its folder. Logs a warning for each zone that the fleet cannot do without.
  static FleetFile load(const std::filesystem::path& path);
  // Reads what a file at `path` might hold. It checks each table, but not that they make a fleet.
  static FleetFile parse(const std::string& text, const std::filesystem::path& path);
  // For an edit after that one.
  static uint64_t next_edit(uint64_t edit, WallMs now) { return std::max(edit + 1, now / 100); }
  // The text of a file in that folder which has `join`: its edit, its head, and then each machine's part.
  static std::string edit_line(uint64_t edit);
  std::string head_text(const std::filesystem::path& folder) const;
  std::map<std::string, std::string> machine_texts() const;
  // Replaces the file atomically and durably. A new file is readable by its owner only.
  void save(const std::filesystem::path& path) const;

  // For a fleet that is finalized. Returns whether the file had an earlier version. The operator's comments
  // stay, unless the file has some that must become keys.
  static bool raise_version(const std::filesystem::path& path);

  // Equal for files that say the same, within one release. It leaves out the version and paths, which depend
  // on where a copy lies, and gives no secret away. With `join`, it also leaves out the nodes that are in no
  // cell, since some are always coming or going.
  std::string digest() const;

  // Throws Refusal as Fleet's constructor does.
  FleetPtr fleet() const;
  // Throws Refusal for an unknown name.
  const NodeEntry& node(std::string_view name) const;
  // Null for an unknown name.
  const NodeEntry* find(std::string_view name) const;
  // By the operator's word, or because its machine is not serving.
  bool drains(const NodeEntry& node) const;
  // Nobody counts on it: it is in no cell, and drains. A machine that was to stay is awaited after a clean
  // stop, which may be the first half of a restart.
  bool may_be_down(const NodeEntry& node) const;
  std::vector<std::string> edge_urls() const;
  // For a MachineEntry.
  uint16_t unused_number() const;
  // A fleet without any has the one with an empty name.
  std::set<std::string> regions() const;
  std::set<CellNumber> cells_in(std::string_view region) const;
  void check_change(const FleetFile& next) const { duelcast::check_change(*fleet(), *next.fleet()); }
};

}  // namespace duelcast
