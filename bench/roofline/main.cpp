// usage: roofline_bench [PART...]
#include "common/finale.h"
#include "common/sends/sides.h"
#include "load/private_network.h"
#include "parts.h"

namespace duelcast::bench {
namespace {

Report run(std::span<char* const> words) {
  serve_bare_if_asked(words);
  const load::PrivateNetwork network;
  const Parts parts = {
      {"thin", thin_sends},
      {"tls", tls_sends},
      {"phone", phone_sends},
      {"lone-vote", lone_votes},
      {"batched-vote", batched_votes},
      {"chunk", chunks},
      {"crossings", crossings},
  };
  return run_parts(parts, words);
}

}  // namespace
}  // namespace duelcast::bench

int main(int argc, char** argv) {
  return duelcast::bench::run_main([&] { return duelcast::bench::run({argv + 1, argv + argc}); });
}
