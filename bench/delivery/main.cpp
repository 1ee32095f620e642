// usage: delivery_bench [small] [large] [tls] [bare-small] [bare-large]
#include "common/finale.h"
#include "common/sends/sides.h"

namespace duelcast::bench {
namespace {

void compare(const std::string& name, const Case& setup, Report& report) {
  std::vector<Cost> costs;
  with_edge(setup, [&](const Side& edge, const Pass& pass) {
    with_nginx(setup, [&](const Side& nginx) { costs = measure({edge, nginx}, setup.viewers, pass); });
  });
  const Cost& ours = costs.at(0);
  const Cost& theirs = costs.at(1);
  if (ours.delivered_share < 0.98) throw std::runtime_error("the edge fell behind");
  report["cpu_us_" + name] = median(ours.cpu_us());
  report["nginx_cpu_us_" + name] = median(theirs.cpu_us());
  report["nginx_delivered_share_" + name] = theirs.delivered_share;
  report["nginx_cpu_ratio_" + name] = median_ratio(theirs.cpu_us(), ours.cpu_us());
  report["bytes_per_viewer_" + name] = ours.bytes_per_viewer;
  if (!setup.tls) report["bytes_per_viewer"] = std::max(report["bytes_per_viewer"], ours.bytes_per_viewer);
}

double bare_cpu_us(const Case& setup, Bare way) {
  double cpu_us = 0;
  with_bare(setup, way, [&](const Side& bare) {
    const Pass sleep = [](Duration span) { std::this_thread::sleep_for(span); };
    cpu_us = median(measure({bare}, setup.viewers, sleep).at(0).cpu_us());
  });
  return cpu_us;
}

void add_floor(const std::string& name, const Case& setup, Report& report) {
  double best = report["bare_write_cpu_us_" + name] = bare_cpu_us(setup, Bare::in_a_row);
  if (name == "large")
    best = std::min(best, report["bare_sendfile_cpu_us_large"] = bare_cpu_us(setup, Bare::from_files));
  if (report.contains("cpu_us_" + name)) report["over_bare_" + name] = report["cpu_us_" + name] / best;
}

Report run(std::span<char* const> words) {
  serve_bare_if_asked(words);
  const Case small{media_with(2'000)};
  const Case large{media_with(62'500)};
  // With more viewers, nginx needs more than a slow core.
  const Case tls{large.media, 2'000, true};
  const Parts parts = {{"small", std::bind_front(compare, "small", small)},
                       {"bare-small", std::bind_front(add_floor, "small", small)},
                       {"large", std::bind_front(compare, "large", large)},
                       {"bare-large", std::bind_front(add_floor, "large", large)},
                       {"tls", std::bind_front(compare, "tls", tls)}};
  return run_parts(parts, words);
}

}  // namespace
}  // namespace duelcast::bench

int main(int argc, char** argv) {
  return duelcast::bench::run_main([&] { return duelcast::bench::run({argv + 1, argv + argc}); });
}
