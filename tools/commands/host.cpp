#include <absl/cleanup/cleanup.h>
#include <fmt/format.h>
#include <spdlog/spdlog.h>

#include <boost/url/parse.hpp>
#include <set>

#include "commands/access.h"
#include "contracts/protocol/battle_json.h"
#include "demo/feeder.h"
#include "fleet/fleet_file.h"
#include "ingest/media/live_source.h"
#include "ingest/ports/srt_port.h"

namespace duelcast {
namespace {

struct HostOptions {
  Access access;
  std::string id;
  std::string video;
  std::string listen;
  std::string key;
};

constexpr Duration kAskAgain = 1s;

// Takes the newest SRT sender that knows the key.
struct Listener {
  Listener(const boost::asio::ip::udp::endpoint& endpoint, const std::string& key)
      : port(
            endpoint, [key](std::string_view /*stream_id*/) { return key; },
            [this](const std::string& /*stream_id*/, std::shared_ptr<ingest::Pipe> pipe) {
              senders.add(std::make_unique<ingest::Demuxer>(std::move(pipe), nullptr));
            },
            [](const std::string& why) { spdlog::warn("refused a sender: {}", why); }) {}

  ingest::LiveSource senders;
  ingest::SrtPort port;
};

boost::asio::ip::udp::endpoint listening_address(const std::string& address) {
  const auto url = boost::urls::parse_uri(address);
  if (!url || url->scheme() != "srt" || url->has_query() || url->port_number() == 0 ||
      url->port() != std::to_string(url->port_number()))
    throw Refusal(Code::malformed, "--listen takes srt://ADDRESS:PORT. For RTMP, use an ingest node");
  boost::asio::io_context io;
  const std::string host = url->host_address().empty() ? "0.0.0.0" : url->host_address();
  return *boost::asio::ip::udp::resolver(io).resolve(host, std::string(url->port())).begin();
}

std::shared_ptr<ingest::Source> open_video(const HostOptions& options) {
  if (options.listen.empty()) return options.video.empty() ? nullptr : ingest::open_source(options.video);
  const auto endpoint = listening_address(options.listen);
  // A sender gives it in an address, where FFmpeg reads + as a space, ends at & and decodes no escapes.
  if (options.key.size() < 10 || !is_plain_name(options.key))
    throw Refusal(Code::malformed,
                  "--listen needs a --key of 10 to 64 letters, digits, hyphens or underscores");
  av_log_set_level(AV_LOG_ERROR);
  const auto listener = std::make_shared<Listener>(endpoint, options.key);
  fmt::print("Waiting for a sender at {}?passphrase=KEY\n", options.listen);
  std::fflush(stdout);
  listener->senders.await_picture(true);
  return {listener, &listener->senders};
}

// What a host keeps from one battle to the next.
struct Evening {
  std::shared_ptr<ingest::Source> video;
  uint64_t chunks = 0;
  uint64_t since = 0;
  Time chosen = client::steady_now();
  Time barred_until = kLongAgo;
  // The last battle that it has fed.
  std::optional<BattleId> fed;
  // Those that have ended, since their `next` may form a ring.
  std::set<BattleId> passed;
  // Of the last of those.
  bool taken_down = false;
};

// Until the battle has ended, which it may have already.
void feed(tools::Gateway& gateway, const BattleId& battle, const std::string& token, Evening& evening) {
  tools::Feeder feeder(gateway, battle, token, evening.video, evening.since, evening.chosen,
                       evening.barred_until);
  const absl::Cleanup count = [&] {
    evening.chunks += feeder.saved_chunks();
    evening.since = feeder.since();
    evening.barred_until = feeder.barred_until();
  };
  gateway.run_until([&] { return feeder.feed() || feeder.end(); });
  if (feeder.feed()) {
    evening.fed = battle;
    fmt::print("Feeding as host {}. Ctrl-C stops.\n", feeder.feed()->host);
  }
  std::fflush(stdout);
  gateway.run_until([&] { return feeder.end().has_value(); });
  if (feeder.end()->code != Code::ended) throw Refusal(feeder.end()->code, feeder.end()->message);
}

std::optional<BattleId> next_after(tools::Gateway& gateway, const BattleId& battle, const std::string& token,
                                   Evening& evening) {
  evening.taken_down = false;
  // An edge's copy may not have ended yet.
  for (;; gateway.run_until([] { return false; }, kAskAgain / 10)) {
    try {
      const Battle ended =
          battle_from_json(gateway.call({.target = tools::battle_path(battle), .bearer = token}));
      evening.taken_down = ended.taken_down;
      if (ended.phase == Phase::ended) return ended.next;
    } catch (const Refusal& refusal) {
      if (is_transient(refusal.code())) continue;
      if (refusal.code() == Code::unauthorized) {
        throw Refusal(refusal.code(), fmt::format("the battle has ended, and no next one can be followed: {}",
                                                  refusal.what()));
      }
      fmt::print("No next battle can be followed: {}\n", refusal.what());
      return std::nullopt;
    }
  }
}

void host(const HostOptions& options) {
  if (options.id.empty() && !options.access.has_token()) {
    throw Refusal(Code::malformed, "give the host's ID with --as, or its token with --token");
  }
  // A listener waits for its sender, so mistakes are named first.
  const BattleId first = options.access.battle();
  Evening evening{open_video(options)};
  const auto gateway = options.access.connect();
  try {
    for (std::optional<BattleId> battle = first; battle;) {
      try {
        const std::string token = options.access.token(options.id, battle);
        feed(*gateway, *battle, token, evening);
        evening.passed.insert(*battle);
        battle = next_after(*gateway, *battle, token, evening);
        if (battle && evening.passed.contains(*battle)) break;
      } catch (const Refusal& refusal) {
        // A next battle may be named before it is created, and need not seat this host.
        const bool followed = battle != first;
        if (followed && refusal.code() == Code::forbidden && evening.fed != battle) break;
        // A listener's first call waits for its sender, so nobody is there to start it again.
        const bool unattended = followed || !options.listen.empty();
        if (is_transient(refusal.code()) ? !unattended : !followed || refusal.code() != Code::unknown_battle)
          throw;
        gateway->run_until([] { return false; }, kAskAgain);
      }
    }
    fmt::print("The battle {}. {} chunks were taken.\n", evening.taken_down ? "was taken down" : "has ended",
               evening.chunks);
  } catch (const tools::Interrupted&) {
    fmt::print("Stopped. {} chunks were taken.\n", evening.chunks);
  }
}

}  // namespace

void add_host(CLI::App& app) {
  CLI::App& command =
      *app.add_subcommand("host", "Send a host's picture and sound to a battle, and to those that follow it");
  auto options = std::make_shared<HostOptions>();
  options->access.add_options(command);
  command.add_option("--as", options->id, "The host's ID, unless --token names it");
  auto* video =
      command.add_option("--video", options->video,
                         "For an H.264 battle: a file to loop or a stream, in place of the test picture");
  command.add_option("--listen", options->listen, "Take the video from OBS or ffmpeg at srt://ADDRESS:PORT")
      ->excludes(video);
  command.add_option("--key", options->key, "The passphrase that a sender must give")
      ->envname("DUELCAST_STREAM_KEY");
  command.callback([options] { host(*options); });
}

}  // namespace duelcast
