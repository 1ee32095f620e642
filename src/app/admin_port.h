#pragma once

#include <set>

#include "fleet/certificates.h"
#include "runtime/http/http_server.h"
#include "runtime/node/node.h"

namespace duelcast {

// A node's port for operators: /metrics, /healthz, /readyz, /status, and POST /found, /finalize and /carry.
class AdminPort : public Part {
 public:
  AdminPort(boost::asio::io_context& io, Node& node, const boost::asio::ip::tcp::endpoint& endpoint);

  // Gets the note that releases the node's folder. See fleet/carry.h.
  std::function<void(std::string_view)> on_carry;
  // The cells that must not be removed for this node's sake.
  std::function<std::set<CellNumber>()> needed_cells;

  // Guards /found, /finalize and /carry.
  void set_secret(std::string secret) { secret_ = std::move(secret); }
  // Why the fleet file on disk is not the one in force, or empty.
  void set_fleet_trouble(std::string trouble) { fleet_trouble_ = std::move(trouble); }
  void set_fleet_digest(std::string digest) { fleet_digest_ = std::move(digest); }
  // Of the certificates in force.
  void set_expiry(std::optional<Expiry> expiry);
  // What a node that runs cannot do, or empty.
  void set_fault(std::string fault) { fault_ = std::move(fault); }
  void on_drain() override { stopping_ = true; }

 private:
  void handle(const HttpRequest& request, const Respond& respond);
  void found(const HttpRequest& request, const Respond& respond);
  void finalize(const HttpRequest& request);
  void carry(const HttpRequest& request);
  uint64_t total_load(std::string_view battle) const;
  boost::json::object all_loads() const;
  boost::json::array loads(const std::string& battles) const;
  std::vector<std::string> waits() const;
  boost::json::object status(const HttpRequest& request) const;
  void sample_cpu();
  void check_expiry();

  std::string secret_;
  // New in each run, and a disk can be emptied only between two. So a replayed proof founds nothing.
  std::string challenge_;
  std::string fleet_trouble_;
  std::string fleet_digest_ = "0";
  std::string fault_;
  std::optional<Expiry> expiry_;
  std::string expiry_notice_;
  bool stopping_ = false;
  Timer sampler_;
  Time sampled_;
  double sampled_cpu_s_ = 0;
  double cores_ = 0;
  HttpServer server_;
};

}  // namespace duelcast
