// A local cluster for one measurement, driven as a platform would drive it.
#pragma once

#include "demo/gateway.h"
#include "fleet/local_cluster.h"

namespace duelcast::bench {

// The `duelcast` that lies beside this program, or the one that $DUELCAST_BINARY names.
std::filesystem::path binary();

class Cluster {
 public:
  // Runs in a new folder under the current one.
  explicit Cluster(const FleetShape& shape, const Settings& settings = {}, bool tls = false);
  static Cluster of(const FleetFile& planned);
  Cluster(const Cluster&) = delete;
  Cluster& operator=(const Cluster&) = delete;
  ~Cluster();

  LocalCluster& nodes() { return *nodes_; }
  const FleetFile& file() const { return nodes_->file(); }
  const std::string& platform_key() const { return file().secrets.keys.platform.at(0); }
  tools::Gateway& gateway() { return gateway_; }

  // `spec` is the JSON that creates each.
  std::vector<BattleId> create_battles(size_t count, const std::string& spec);
  // Makes the calls side by side, with the platform's key. Throws if one fails.
  std::vector<boost::json::value> call_all(std::vector<client::HttpRequest> requests);
  // Of the nodes that are running, since each started.
  std::map<Role, double> cpu_s();

 private:
  Cluster(std::filesystem::path folder, LocalCluster::Options options);

  std::filesystem::path folder_;
  std::unique_ptr<LocalCluster> nodes_;
  tools::Gateway gateway_;
};

}  // namespace duelcast::bench
