#pragma once

#include "fleet/joining/courier.h"
#include "runtime/http/http_server.h"

namespace duelcast {

// A joined machine's port for probes, autoscalers, Prometheus and proxies: /healthz, /readyz, /metrics,
// /targets and /edges. No answer needs the fleet's writer.
class MachinePort {
 public:
  // `waiting_for` gives why the machine is not ready, or an empty text.
  MachinePort(boost::asio::io_context& io, const std::string& address, const joining::Courier& courier,
              joining::Surroundings& world, std::function<std::string()> waiting_for);

 private:
  void handle(const HttpRequest& request, const Respond& respond);
  // Of the newest edition. A large one takes long to read, so that is done once, and on another thread.
  void with_file(const std::function<void(const FleetFile&)>& use);

  const joining::Courier& courier_;
  joining::Surroundings& world_;
  std::function<std::string()> waiting_for_;
  joining::Stamp read_;
  FleetFile file_;
  std::vector<std::function<void(const FleetFile&)>> readers_;
  HttpServer server_;
};

}  // namespace duelcast
