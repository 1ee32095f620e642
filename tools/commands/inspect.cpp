#include "runtime/log/inspect.h"

#include <fmt/chrono.h>
#include <fmt/format.h>

#include <fstream>
#include <map>
#include <set>

#include "app/replay.h"
#include "base/files.h"
#include "base/wire.h"
#include "commands/commands.h"
#include "common/media/synthetic/frames.h"
#include "contracts/model/segment.h"
#include "contracts/protocol/battle_json.h"
#include "fleet/carry_notes.h"
#include "fleet/machine_list.h"
#include "runtime/log/folder_disk.h"
#include "runtime/log/recovery.h"

namespace duelcast {
namespace {

struct InspectOptions {
  std::filesystem::path path;
  bool all = false;
  bool replay = false;
  bool accept_loss = false;
  bool release = false;
  std::string to;
};

void print_header(const Segment& segment) {
  const CutHeader& header = segment.header;
  std::vector<std::string> seats;
  for (const HostNumber host : header.seating) seats.push_back(host == kNoHost ? "-" : std::to_string(host));
  fmt::print("layout     {}\nindex      {}\nphase      {}{}{}{}\n", to_string(segment.layout), header.index,
             name_of(header.phase), (header.flags & CutHeader::kStale) != 0 ? ", stale" : "",
             (header.flags & CutHeader::kLast) != 0 ? ", last" : "",
             (header.flags & CutHeader::kLost) != 0 ? ", result lost" : "");
  fmt::print("cut_ms     {}\ncountdown  {} segments\nversion    {}\nseating    {}\ncounts     {}\n",
             header.cut_ms, header.countdown, header.version, fmt::join(seats, " "),
             fmt::join(header.counts, " "));
}

std::string describe(const synthetic::MixedTile& tile) {
  static constexpr std::array kStates = {"live", "held", "placeholder", "blanked"};
  if (tile.host == kNoHost) return fmt::format("[seat {} empty]", tile.seat);
  return fmt::format("[host {} {} #{}, {} points]", tile.host, kStates.at(static_cast<size_t>(tile.state)),
                     tile.frame_number, tile.points);
}

void print_video(std::string_view track, bool all) {
  // The second word of a CMAF fragment names its first box.
  if (track.size() >= 8 && (track.substr(4, 4) == "moof" || track.substr(4, 4) == "styp")) {
    fmt::print("  an H.264 CMAF fragment\n");
    return;
  }
  size_t number = 0;
  const size_t frames = synthetic::read_mixed_track(track, [&](const synthetic::MixedFrame& frame) {
    if (number++ > 0 && !all) return;
    fmt::print("  frame {}:", number - 1);
    for (const synthetic::MixedTile& tile : frame.tiles) fmt::print(" {}", describe(tile));
    fmt::print("\n");
  });
  fmt::print("  {} synthetic frames, with good checksums\n", frames);
}

void print_segment(const Bytes& bytes, bool all) {
  wire::Reader reader(bytes);
  if (reader.get<uint8_t>() != Segment::kType) throw Refusal(Code::malformed, "its first byte is not 1");
  const auto segment = reader.get<Segment>();
  if (!segment.layout.exists() || segment.header.phase > Phase::ended) {
    throw Refusal(Code::malformed, "its layout or phase is unknown");
  }
  print_header(segment);
  for (const Track& track : segment.tracks) {
    fmt::print("track      kind {}, {} bytes\n", static_cast<int>(track.kind), track.data.size());
    if (track.kind == TrackKind::video) print_video(track.data.view(), all);
  }
}

// A folder with the files that it had at one moment. They stay readable when a running node removes them.
class OpenedFolder : public FolderDisk {
 public:
  explicit OpenedFolder(const std::filesystem::path& path) : FolderDisk(path, Access::look) {
    do {
      names_ = FolderDisk::list();
      files_.clear();
      for (const std::string& name : names_) files_[name].open(path / name, std::ios::binary);
      // Now, so that it tells of no later file. If it is unreadable, `read` meets that again.
      try {
        ends_ = FolderDisk::read(raft::kEndsName);
      } catch (const std::system_error&) {
        ends_.reset();
      }
    } while (!std::ranges::is_permutation(names_, FolderDisk::list()));
  }

  std::vector<std::string> list() override { return names_; }
  Bytes read(const std::string& name) override {
    if (name == raft::kEndsName && ends_) return *ends_;
    std::ifstream& file = files_[name];
    // That gives the cause.
    if (!file.is_open()) return FolderDisk::read(name);
    file.seekg(0);
    return Bytes(std::string(std::istreambuf_iterator<char>(file), {}));
  }

 private:
  std::vector<std::string> names_;
  std::map<std::string, std::ifstream> files_;
  std::optional<Bytes> ends_;
};

bool has_logs(const std::filesystem::path& folder) {
  std::error_code unreadable;
  for (const auto& entry : std::filesystem::directory_iterator(folder, unreadable)) {
    const std::string name = entry.path().filename();
    if (raft::wal_number(name) || raft::is_snapshot_name(name)) return true;
  }
  return false;
}

// A machine's folder would pass for an empty node's.
void check_for_nodes(const std::filesystem::path& folder) {
  if (has_logs(folder)) return;
  std::set<std::string> nodes;
  for (const auto& entry : std::filesystem::directory_iterator(folder)) {
    if (has_logs(entry)) nodes.insert(entry.path());
  }
  if (!nodes.empty()) {
    throw Refusal(Code::malformed, fmt::format("{} holds the folders of nodes, so name one of them: {}",
                                               folder.string(), fmt::join(nodes, ", ")));
  }
}

void release(const std::filesystem::path& folder, const std::string& to) {
  if (!has_logs(folder)) throw Refusal(Code::malformed, fmt::format("{} has no logs", folder.string()));
  const FleetMachine machine = parse_machine(to, {});
  const std::string place = NodeEntry{.machine = machine.name, .address = machine.address}.place();
  FolderDisk disk(folder, FolderDisk::Access::repair);
  CarryNotes(folder).release_for(disk, place);
  fmt::print("released {}: it now runs only on {}\n", folder.string(), place);
}

void inspect(const InspectOptions& options) {
  if (is_directory(options.path)) {
    check_for_nodes(options.path);
    if (options.accept_loss) {
      FolderDisk disk(options.path, FolderDisk::Access::repair);
      fmt::print("gave up the lost entries of {} logs\n", raft::accept_loss(disk));
    }
    if (options.release) return release(options.path, options.to);
    OpenedFolder folder(options.path);
    fmt::print("{}", describe_logs(folder, options.all));
    if (options.replay)
      fmt::print("{}", replay_logs(folder, exists(options.path / "results") ? Role::stage : Role::tally));
    return;
  }
  const Bytes bytes(read_whole_file(options.path));
  try {
    print_segment(bytes, options.all);
  } catch (const Refusal& refusal) {
    throw Refusal(Code::malformed,
                  fmt::format("{} is not a sound segment: {}", options.path.string(), refusal.what()));
  }
}

}  // namespace

void add_inspect(CLI::App& app) {
  CLI::App& command = *app.add_subcommand("inspect", "Decode a segment file, or a node's data folder");
  auto options = std::make_shared<InspectOptions>();
  command.add_option("path", options->path, "The file or folder")->required();
  command.add_flag("--all", options->all, "List every frame, or every log entry");
  command.add_flag("--replay", options->replay,
                   "Apply a folder's logs in memory, and give a digest of each state");
  command.add_flag("--accept-loss", options->accept_loss,
                   "Let a stopped node go on without the entries that its damaged disk has lost");
  CLI::Option* to = command.add_option("--to", options->to, "The new machine, as --replace names it");
  to->needs(
      command
          .add_flag("--release", options->release,
                    "Let a stopped node's folder be carried, after --carry-folders could not tell that node")
          ->needs(to));
  command.callback([options] { inspect(*options); });
}

}  // namespace duelcast
