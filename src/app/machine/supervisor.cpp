#include "app/machine/supervisor.h"

#include <spdlog/spdlog.h>
#include <unistd.h>

#include "app/file_watch.h"
#include "app/node_process.h"
#include "fleet/children.h"
#include "fleet/fleet_edits.h"

namespace duelcast {
namespace {

using Clock = std::chrono::steady_clock;

constexpr Duration kPeriod = 100ms;

class Supervisor {
 public:
  Supervisor(const std::filesystem::path& fleet, std::string machine, const std::filesystem::path& data)
      : path_(fleet),
        machine_(std::move(machine)),
        data_(data),
        watch_(path_),
        children_({"/proc/self/exe", fleet, data}) {}

  void run() {
    file_ = FleetFile::load(path_);
    if (std::ranges::count(file_.nodes, machine_, &NodeEntry::machine) == 0) {
      throw Refusal(Code::malformed,
                    fmt::format("no node in {} has machine = \"{}\"", path_.string(), machine_));
    }
    MachineDisk(data_).forget_edition();
    const StopSignals stop([this] { hang_up(); });
    keep_nodes();
    while (!stop.wait(kPeriod)) keep_nodes();
    stop_nodes(stop);
  }

  void run(JoinOptions options) {
    const StopSignals stop([this] { hang_up(); });
    while (std::optional<joining::Edition> edition = take_part(options, stop))
      options.fetched = std::move(*edition);
  }

 private:
  // Gives an edition if it must start over.
  std::optional<joining::Edition> take_part(const JoinOptions& options, const StopSignals& stop) {
    boost::asio::io_context io;
    Membership membership(io, options, data_);
    machine_ = membership.name();
    watch_.force();
    Membership::Standing standing;
    for (bool leaving = false; !standing.has_left && standing.refusal.empty();
         standing = membership.standing()) {
      if (standing.starts_over) return leaving ? std::nullopt : standing.starts_over;
      if (standing.may_run) keep_nodes();
      if (!stop.wait(kPeriod)) continue;
      if (std::exchange(leaving, true)) return std::nullopt;
      spdlog::info("leaves the fleet");
      membership.leave();
    }
    stop_nodes(stop);
    if (!standing.refusal.empty()) throw Refusal(Code::malformed, "cannot join: " + standing.refusal);
    membership.retire();
    return std::nullopt;
  }

  void hang_up() {
    watch_.force();
    for (const std::string& name : children_.wanted()) children_.signal(name, SIGHUP);
  }

  void keep_nodes() {
    if (watch_.poll()) watch_.attempt([this] { reload(); });
    see_off_leavers();
    start_newcomers();
    children_.restart_dead();
  }

  void stop_nodes(const StopSignals& stop) {
    for (const std::string& name : children_.wanted()) drain(name);
    while (!leaving_.empty() && !stop.wait(kPeriod)) see_off_leavers();
  }

  // A member that the fleet moves here copies its cell's data. A folder from an earlier stay would keep it
  // out.
  void set_old_folders_aside(const FleetFile& next) const {
    for (const NodeEntry& node : next.nodes) {
      if (node.machine != machine_ || node.member.cell == 0 || !node.carry.empty()) continue;
      const NodeEntry* before = file_.find(node.member.name);
      const std::filesystem::path folder = data_ / node.member.name;
      if (before == nullptr || before->machine == machine_ || !exists(folder) ||
          std::ranges::count(cells_moved_away(file_, next), node.member.cell) > 0)
        continue;
      const std::string aside = fmt::format("{}.before-{}", folder.string(), std::time(nullptr));
      std::filesystem::rename(folder, aside);
      spdlog::warn("{} returns to this machine, so its earlier folder is now {}", node.member.name, aside);
    }
  }

  void reload() {
    FleetFile next = FleetFile::load(watch_.path());
    file_.check_change(next);
    if (next.join) set_old_folders_aside(next);
    for (const std::string& name : children_.wanted()) {
      const NodeEntry* node = next.find(name);
      if (node == nullptr || node->machine != machine_ || !node->same_process(file_.node(name))) drain(name);
    }
    file_ = std::move(next);
  }

  void start_newcomers() {
    const std::vector<std::string> running = children_.wanted();
    for (const NodeEntry& node : file_.nodes) {
      const std::string& name = node.member.name;
      if (node.machine == machine_ && !leaving_.contains(name) && std::ranges::count(running, name) == 0) {
        children_.try_to_start(name);
      }
    }
  }

  void drain(const std::string& name) {
    children_.dismiss(name, SIGTERM);
    leaving_[name] = Clock::now() + kDrainLimit + 5s;
  }

  void see_off_leavers() {
    std::erase_if(leaving_, [this](const auto& leaver) { return children_.pid(leaver.first) == 0; });
    for (const auto& [name, deadline] : leaving_) {
      if (Clock::now() > deadline) children_.signal(name, SIGKILL);
    }
  }

  std::filesystem::path path_;
  std::string machine_;
  std::filesystem::path data_;
  FileWatch watch_;
  FleetFile file_;
  Children children_;
  // Draining nodes, and when each is killed.
  std::map<std::string, Clock::time_point> leaving_;
};

}  // namespace

void run_machine(const std::filesystem::path& fleet, const std::string& machine,
                 const std::filesystem::path& data) {
  Supervisor(fleet, machine, data).run();
}

void run_machine(const JoinOptions& options, const std::filesystem::path& data) {
  // In memory, where the system has a folder for that.
  const std::filesystem::path spare = access("/dev/shm", W_OK) == 0 ? "/dev/shm" : "/tmp";
  setenv(kStandInVariable, (spare / fmt::format("duelcast-{:x}/fleet.toml", joining::new_life())).c_str(), 1);
  Supervisor(MachineDisk(data).fleet_file(), options.self.name, data).run(options);
}

}  // namespace duelcast
