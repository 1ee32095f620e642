// A segment's way from an edge to a viewer.
#include <fmt/format.h>

#include "common/sends/sides.h"
#include "common/whole_core.h"
#include "load/interfaces.h"
#include "parts.h"
#include "phone_path.h"

namespace duelcast::bench {
namespace {

constexpr size_t kFullBytes = 62'500;

// The probe sends bursts of 16 KB on a path of 40 ms. The edge has the kernel's default.
void set_bursts(bool for_edge) {
  load::write_setting("/proc/sys/net/ipv4/tcp_tso_rtt_log", for_edge ? "9" : "14");
}

void compare(const std::string& name, const Case& setup, const WholeCore& core, Meters meters,
             Report& report) {
  meters["cpu_us"] = [&](pid_t server) { return core.cpu_s(server) * 1e6; };
  meters["process_us"] = process_us;
  std::vector<Cost> costs;
  with_edge(setup, [&](Side edge, const Pass& pass) {
    with_bare(setup, Bare::evenly, [&](const Side& probe) {
      edge.on_turn = set_bursts;
      costs = measure({edge, probe}, setup.viewers, pass, meters);
    });
  });
  if (std::min(costs[0].delivered_share, costs[1].delivered_share) < 0.95)
    throw std::runtime_error("a side fell behind");
  for (const auto& [figure, windows] : costs[0].each_segment) {
    report[fmt::format("{}_{}", figure, name)] = median(windows);
    report[fmt::format("probe_{}_{}", figure, name)] = median(costs[1].each_segment.at(figure));
  }
  report["over_probe_" + name] = median_ratio(costs[0].cpu_us(), costs[1].cpu_us());
}

}  // namespace

void thin_sends(Report& report) { compare("thin", {media_with(2'000)}, WholeCore(), {}, report); }

void tls_sends(Report& report) {
  compare("tls", {media_with(kFullBytes), 2'000, true}, WholeCore(), {}, report);
}

void phone_sends(Report& report) {
  PhonePath path;
  compare("tls_phone", {media_with(kFullBytes), 500, true, PhonePath::kSource},
          WholeCore([&] { path.interrupt(); }),
          {{"bursts_out", [&](pid_t) { return path.bursts_out(); }},
           {"packets_in", [&](pid_t) { return path.packets_in(); }}},
          report);
}

}  // namespace duelcast::bench
