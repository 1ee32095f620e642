// A whole fleet on this machine, each node a process with its own 127.x.y.z address.
#pragma once

#include <sys/types.h>

#include "fleet/fleet_plan.h"

namespace duelcast {

class Children;

// Any thread may use it, one at a time. Nodes die with the thread that started them, so that thread must
// last.
class LocalCluster {
 public:
  struct Options {
    // Holds fleet.toml, a log file for each node, and the stage and tally nodes' data folders.
    std::filesystem::path folder;
    std::filesystem::path binary = "/proc/self/exe";
    // The rest applies only if the folder has no fleet yet.
    FleetShape shape;
    // The nodes name no machine, so each mixer would take all the cores for its own.
    Settings settings{.mixer_threads = 1};
    std::optional<TlsFiles> client_tls;
    std::optional<TlsFiles> link_tls;
    std::optional<Webhook> webhook;
    // TLS to clients and between nodes, with a self-signed certificate in the folder.
    bool own_tls = false;
    // Adds and places the nodes, in place of `shape`.
    std::function<void(FleetFile&)> lay_out;
    // In place of all those.
    std::optional<FleetFile> planned;

    // A fleet file in place of the folder's, and the nodes of it that run here.
    std::filesystem::path fleet;
    std::vector<std::string> only;
    // As for Children.
    bool own_groups = false;
  };

  // The fleet that a folder with none would get.
  static FleetFile plan(const Options& options);

  // Starts every node, founds the cells if the fleet is new, and returns once all are ready. With `only`, it
  // starts those and returns at once.
  explicit LocalCluster(const Options& options);
  // Kills the nodes. The folder stays.
  ~LocalCluster();

  const FleetFile& file() const { return file_; }
  const std::filesystem::path& fleet_path() const { return fleet_path_; }
  const std::string& address(const std::string& name) const { return file_.node(name).address; }
  // Exists only for stage and tally nodes. It may be copied, replaced or removed while the node is down.
  std::filesystem::path data_folder(const std::string& name) const;
  std::filesystem::path log_path(const std::string& name) const;

  // 0 if the node is down.
  pid_t pid(const std::string& name);
  // SIGKILL. Returns once the process is gone.
  void kill(const std::string& name);
  // SIGTERM, which drains. Returns the exit status once the process is gone.
  int stop(const std::string& name);
  // Returns at once, and does nothing if the node runs.
  void start(const std::string& name);
  // Starts the nodes that died by themselves, each at most once a second.
  void restart_dead();
  // SIGSTOP or SIGCONT.
  void pause(const std::string& name, bool paused = true);
  // Waits until every node that should run is ready. Throws, saying who waits for what, if one has died by
  // itself or the limit passes.
  void wait_until_ready(Duration limit = 60s);
  // The body of a node's answer to a GET on its admin port, such as "/metrics". Throws if there is none.
  std::string admin_get(const std::string& name, const std::string& target, Duration limit = 2s) const;

 private:
  std::filesystem::path folder_;
  std::filesystem::path fleet_path_;
  FleetFile file_;
  std::unique_ptr<Children> children_;
};

}  // namespace duelcast
