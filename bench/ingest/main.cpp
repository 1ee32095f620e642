// usage: ingest_bench [SENDERS]
#include <absl/strings/str_split.h>
#include <fmt/format.h>

#include <list>
#include <thread>

#include "common/cluster.h"
#include "common/process.h"
#include "common/report.h"

namespace duelcast::bench {
namespace {

constexpr size_t kSenders = 50;
constexpr Duration kWarmUp = 10s;
constexpr Duration kMeasured = 30s;

std::vector<std::string> ffmpeg(const std::string& arguments) {
  return absl::StrSplit("ffmpeg -nostdin -y -v error " + arguments, ' ');
}

// A scene that pans, with a camera's grain, as OBS encodes it by default.
void make_film() {
  const Process encoder(ffmpeg(fmt::format(
      "-f lavfi -i "
      "testsrc2=s=1400x800:r=30,gblur=sigma=1,crop=1280:720:60+60*sin(t):40+40*cos(t),noise=c0s=6:"
      "c0f=t -f lavfi -i anoisesrc=c=pink:a=0.2 -t {} -c:v libx264 -preset veryfast -b:v 2500k -maxrate "
      "2500k "
      "-bufsize 2500k -nal-hrd cbr -g 250 -c:a aac -b:a 160k -ac 2 film.mkv",
      to_seconds(kWarmUp + kMeasured + 10s))));
  while (encoder.running()) std::this_thread::sleep_for(100ms);
}

double metric(Cluster& cluster, const std::string& node, const std::string& name) {
  const std::string text = cluster.nodes().admin_get(node, "/metrics");
  const std::string line = "\nduelcast_" + name + " ";
  return std::stod(text.substr(text.find(line) + line.size(), 30));
}

// Two senders for each battle, one over RTMP and one over SRT.
void measure_node(Report& report, size_t count) {
  Cluster cluster({.edges = 1, .relays = 1, .mixers = 1, .cell_size = 1, .ingests = 1},
                  {.ingest_senders = static_cast<uint32_t>(count)});
  if (const double limit = metric(cluster, "ingest0", "ingest_sender_limit");
      limit < static_cast<double>(count))
    throw std::runtime_error(fmt::format("these cores take {} senders: name a smaller number", limit));
  const std::vector<std::string> urls = cluster.file().node("ingest0").sender_urls(false);
  std::list<Process> senders;
  for (size_t number = 0; number < count; ++number) {
    const auto host = [](size_t n) { return fmt::format(R"({{"id": "h{0}", "room": "r{0}"}})", n); };
    const bool first = number % 2 == 0;
    if (first) {
      cluster.create_battles(1, fmt::format(R"({{"hosts": [{}, {}], "media": {{"codec": "h264"}}}})",
                                            host(number), host(number + 1)));
    }
    const Grant grant{.room = fmt::format("r{}", number), .host = fmt::format("h{}", number)};
    const std::string token =
        sign_token(cluster.file().secrets.keys.tokens[0], {TokenRole::host, grant, std::time(nullptr) + 600});
    senders.emplace_back(
        ffmpeg(first ? fmt::format("-re -i film.mkv -c copy -f flv {}/{}", urls[0], token)
                     : fmt::format("-re -i film.mkv -c copy -f mpegts {}?streamid={}", urls[1], token)));
  }
  std::this_thread::sleep_for(kWarmUp);
  const auto read = [&] {
    return Report{{"cores_per_sender", metric(cluster, "ingest0", "cpu_seconds")},
                  {"chunks", metric(cluster, "ingest0", "chunks_saved_total")},
                  {"sound_gaps", metric(cluster, "ingest0", "ingest_sound_gaps_total")},
                  {"frames_left_out", metric(cluster, "ingest0", "ingest_frames_left_out_total")},
                  {"missed_cuts", metric(cluster, "stage0", "stage_held_tiles_total")}};
  };
  const Report before = read();
  std::this_thread::sleep_for(kMeasured);
  for (const auto& [key, value] : read()) report[key] = value - before.at(key);
  report["cores_per_sender"] /= to_seconds(kMeasured) * static_cast<double>(count);
  report["senders"] = metric(cluster, "ingest0", "ingest_senders_on_air");
  report["resident_mb_per_sender"] =
      metric(cluster, "ingest0", "resident_bytes") / 1e6 / static_cast<double>(count);
  if (report["senders"] != static_cast<double>(count)) throw std::runtime_error("a sender is off the air");
}

// As many at once, in real time, with the encoders' settings of a chunk. They read a file and send nothing.
void measure_ffmpeg(Report& report, size_t count) {
  std::list<Process> converters;
  for (size_t number = 0; number < count; ++number) {
    converters.emplace_back(ffmpeg(
        "-re -threads 1 -i film.mkv -c:v libx264 -threads 1 -preset superfast -tune zerolatency -g 15 "
        "-b:v 2375k -maxrate 2375k -bufsize 1187k -c:a libopus -application lowdelay -b:a 64k -ac 1 -f "
        "null -"));
  }
  const auto cpu_s = [&] {
    double sum = 0;
    for (const Process& converter : converters) sum += cpu_s_of(converter.pid());
    return sum;
  };
  std::this_thread::sleep_for(kWarmUp);
  const double before = cpu_s();
  std::this_thread::sleep_for(kMeasured);
  report["ffmpeg_cores_per_sender"] = (cpu_s() - before) / to_seconds(kMeasured) / static_cast<double>(count);
}

Report measure(size_t count) {
  Report report;
  make_film();
  measure_node(report, count);
  measure_ffmpeg(report, count);
  report["cpu_over_ffmpegs"] = report["cores_per_sender"] / report["ffmpeg_cores_per_sender"];
  const double faults = report["sound_gaps"] + report["frames_left_out"] + report["missed_cuts"];
  report["passed"] = faults == 0 && report["cpu_over_ffmpegs"] <= 1 ? 1 : 0;
  return report;
}

}  // namespace
}  // namespace duelcast::bench

int main(int argc, char** argv) {
  using namespace duelcast::bench;
  return run_main([&] { return measure(argc > 1 ? std::stoul(argv[1]) : kSenders); });
}
