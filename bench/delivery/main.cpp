// usage: delivery_bench [edge-small] [nginx-small] [bare-small] [edge-large] [nginx-large] [bare-large]
#include "common/finale.h"
#include "sides.h"

namespace duelcast::bench {
namespace {

void add_parts(Parts& parts, const std::string& size, const Media& media) {
  const std::string ours = "cpu_us_" + size;
  parts.emplace_back("edge-" + size, [=](Report& report) {
    const Cost cost = measure_edge(media);
    report[ours] = cost.cpu_us_per_segment;
    report["bytes_per_viewer_" + size] = cost.bytes_per_viewer;
    report["bytes_per_viewer"] = std::max(report["bytes_per_viewer"], cost.bytes_per_viewer);
  });
  parts.emplace_back("nginx-" + size, [=](Report& report) {
    const Cost cost = measure_nginx(media);
    report["nginx_cpu_us_" + size] = cost.cpu_us_per_segment;
    report["nginx_delivered_share_" + size] = cost.delivered_share;
    if (report.contains(ours)) report["nginx_cpu_ratio_" + size] = cost.cpu_us_per_segment / report[ours];
  });
  parts.emplace_back("bare-" + size, [=](Report& report) {
    double best = report["bare_write_cpu_us_" + size] = measure_bare(media, false).cpu_us_per_segment;
    if (size == "large") {
      best =
          std::min(best, report["bare_sendfile_cpu_us_large"] = measure_bare(media, true).cpu_us_per_segment);
    }
    if (report.contains(ours)) report["over_bare_" + size] = report[ours] / best;
  });
}

Report run(std::span<char* const> words) {
  if (words.size() == 4 && std::string_view(words[0]) == "serve") {
    serve_bare(std::stoi(words[1]), words[2], std::string_view(words[3]) == "sendfile");
  }
  Parts parts;
  add_parts(parts, "small", media_with(2'000));
  add_parts(parts, "large", media_with(62'500));
  return run_parts(parts, words);
}

}  // namespace
}  // namespace duelcast::bench

int main(int argc, char** argv) {
  return duelcast::bench::run_main([&] { return duelcast::bench::run({argv + 1, argv + argc}); });
}
