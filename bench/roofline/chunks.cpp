// A chunk's way from its host to the stage's memory and a mixer.
#include <fmt/format.h>

#include <deque>
#include <regex>
#include <set>

#include "base/files.h"
#include "client/viewer.h"
#include "common/cluster.h"
#include "common/media/synthetic/frames.h"
#include "common/process.h"
#include "common/whole_core.h"
#include "demo/feeder.h"
#include "hop.h"
#include "parts.h"

namespace duelcast::bench {
namespace {

constexpr size_t kBattles = 60;
constexpr auto kSpec = R"({"hosts": [{"id": "a", "room": "a"}, {"id": "b", "room": "b"}],
  "media": {"segment_ms": 500, "rungs_kbit": [200, 500, 1200, 2500], "mix_cpu_ms": 0}})";
// The stage's memory has stopped growing by then.
constexpr Duration kFill = Settings::kShortestCutWindow + 4s;
constexpr Duration kWindow = 8s;

// As `duelcast fleet` plans it, with a loopback address for each machine.
FleetFile plan(size_t count) {
  std::vector<FleetMachine> machines;
  for (size_t number = 1; number <= count; ++number)
    machines.push_back({fmt::format("m{}", number), fmt::format("127.9.0.{}", number)});
  FleetFile file{.settings = {.mixer_threads = 1, .cut_window = Settings::kShortestCutWindow},
                 .secrets = Secrets::generate()};
  grow(file, shape_for({}, file.settings, machines, {.cell_size = 5, .shards = 5, .lanes = 5}, count));
  place_on_machines(file, machines);
  return file;
}

double bytes_between_machines() {
  const Process list({"sh", "-c", "ss -tinHO src 127.9.0.0/16 dst 127.9.0.0/16 >sockets"});
  while (list.running()) std::this_thread::sleep_for(1ms);
  static const std::regex socket(R"((127\.9[.\d]+):\d+ +(127\.9[.\d]+):.*? bytes_sent:(\d+))");
  const std::string text = read_whole_file("sockets");
  double bytes = 0;
  for (std::sregex_iterator at(text.begin(), text.end(), socket), end; at != end; ++at)
    bytes += (*at)[1] == (*at)[2] ? 0 : std::stod((*at)[3]);
  return bytes;
}

// It makes a mixer take the battle's chunks.
class Watcher : client::ViewerListener {
 public:
  Watcher(tools::Gateway& gateway, const BattleId& battle, const std::string& token)
      : socket_(gateway.network(), "/v1/watch", token),
        viewer_(socket_, gateway.find_edges(battle, token), tools::random_number(), *this) {
    socket_.drive(viewer_);
    viewer_.join(client::steady_now(), battle, {}, {});
  }

  bool watching() const { return viewer_.watching(); }

 private:
  client::WebSocket socket_;
  client::Viewer viewer_;
};

struct EachChunk {
  size_t bytes = 0;
  double cpu_us = 0;
  double crossings = 0;
};

EachChunk feed(size_t machines) {
  pin(0, Core::all);
  Cluster cluster = Cluster::of(plan(machines));
  tools::Gateway& gateway = cluster.gateway();
  const Keys& keys = cluster.file().secrets.keys;
  std::deque<tools::Feeder> hosts;
  std::deque<Watcher> viewers;
  for (const BattleId& battle : cluster.create_battles(kBattles, kSpec)) {
    for (const char* host : {"a", "b"})
      hosts.emplace_back(gateway, battle, tools::own_token(keys, battle, host));
    viewers.emplace_back(gateway, battle, tools::own_token(keys, battle));
  }
  double chunks = 0;
  double cpu_s = 0;
  double crossed = 0;
  for (const auto& [span, sign] : {std::pair(kFill, -1.0), {kWindow, 1.0}}) {
    gateway.run_until([] { return false; }, span);
    for (const tools::Feeder& host : hosts) chunks += sign * static_cast<double>(host.saved_chunks());
    crossed += sign * bytes_between_machines();
    for (const auto& [role, seconds] : cluster.cpu_s()) cpu_s += role == Role::tally ? 0 : sign * seconds;
  }
  const Media& media = hosts[0].feed().value().media;
  if (!std::ranges::all_of(viewers, &Watcher::watching) ||
      chunks < 0.9 * static_cast<double>(hosts.size() * (kWindow / media.segment())))
    throw std::runtime_error("the fleet fell behind");
  const size_t bytes = synthetic::make_chunk(media, 0, 0, media.frames_in(0), 0).chunk.size();
  return {bytes, cpu_s * 1e6 / chunks, crossed / chunks / static_cast<double>(bytes)};
}

// To an edge, a leader that takes its digest, two more members and a mixer. The members keep it for seconds.
double probe_us(size_t bytes) {
  constexpr size_t kChunks = 5000;
  constexpr size_t kKept = 2000;
  const std::string chunk(bytes, 1);
  std::string passing = chunk;
  std::string memory(kKept * bytes, 1);
  Hop hop;
  std::set<uint64_t> digests;
  const double before = cpu_s_of(getpid());
  for (size_t copies = 0; copies < 3 * kChunks;) {
    const auto keep = [&](std::string_view copy) {
      return hop.carry(copy, &memory[copies++ % kKept * bytes]);
    };
    const std::string_view led = keep(hop.carry(chunk, passing.data()));
    digests.insert(hash64(led));
    keep(led);
    keep(led);
    hop.carry(led, passing.data());
  }
  return (cpu_s_of(getpid()) - before) * 1e6 / kChunks;
}

}  // namespace

void chunks(Report& report) {
  const EachChunk ours = feed(5);
  const double probe = probe_us(ours.bytes);
  report["cpu_us_chunk"] = ours.cpu_us;
  report["probe_cpu_us_chunk"] = probe;
  report["over_probe_chunk"] = ours.cpu_us / probe;
}

void crossings(Report& report) { report["feed_crossings"] = feed(40).crossings; }

}  // namespace duelcast::bench
