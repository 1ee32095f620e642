#include "app/supervisor.h"

#include <spdlog/spdlog.h>

#include "app/file_watch.h"
#include "app/node_process.h"
#include "fleet/children.h"
#include "fleet/fleet_file.h"

namespace duelcast {
namespace {

using Clock = std::chrono::steady_clock;

constexpr Duration kPeriod = 100ms;

class Supervisor {
 public:
  Supervisor(const std::filesystem::path& fleet, std::string machine, const std::filesystem::path& data)
      : path_(fleet),
        machine_(std::move(machine)),
        watch_(path_),
        file_(FleetFile::load(path_)),
        children_({"/proc/self/exe", fleet, data}) {
    if (std::ranges::count(file_.nodes, machine_, &NodeEntry::machine) == 0) {
      throw Refusal(Code::malformed,
                    fmt::format("no node in {} has machine = \"{}\"", path_.string(), machine_));
    }
  }

  void run() {
    const StopSignals stop([this] {
      watch_.force();
      for (const std::string& name : children_.wanted()) children_.signal(name, SIGHUP);
    });
    do {
      if (watch_.poll()) watch_.attempt([this] { reload(); });
      see_off_leavers();
      start_newcomers();
      children_.restart_dead();
    } while (!stop.wait(kPeriod));
    for (const std::string& name : children_.wanted()) drain(name);
    while (!leaving_.empty() && !stop.wait(kPeriod)) see_off_leavers();
  }

 private:
  void reload() {
    FleetFile next = FleetFile::load(path_);
    file_.check_change(next);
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
  FileWatch watch_;
  FleetFile file_;
  Children children_;
  // Draining nodes, and when each is killed.
  std::map<std::string, Clock::time_point> leaving_;
};

}  // namespace

void run_machine(const std::filesystem::path& fleet, const std::string& machine,
                 const std::filesystem::path& data) {
  // Until it is handled. Nodes inherit this, so it cannot end one that is starting either.
  std::signal(SIGHUP, SIG_IGN);
  Supervisor(fleet, machine, data).run();
}

}  // namespace duelcast
