#include <fmt/format.h>

#include "commands/access.h"
#include "demo/feeder.h"

namespace duelcast {
namespace {

struct HostOptions {
  Access access;
  std::string id;
  std::string video;
};

void host(const HostOptions& options) {
  if (options.id.empty() && !options.access.has_token()) {
    throw Refusal(Code::malformed, "give the host's ID with --as, or its token with --token");
  }
  auto video = options.video.empty() ? nullptr : std::make_unique<tools::VideoFile>(options.video);
  const auto gateway = options.access.connect();
  tools::Feeder feeder(*gateway, options.access.battle(), options.access.token(options.id), std::move(video));
  try {
    gateway->run_until([&] { return feeder.feed() || feeder.end(); });
    if (feeder.feed()) fmt::print("Feeding as host {}. Ctrl-C stops.\n", feeder.feed()->host);
    std::fflush(stdout);
    gateway->run_until([&] { return feeder.end().has_value(); });
    if (feeder.end()->code != Code::ended) throw Refusal(feeder.end()->code, feeder.end()->message);
    fmt::print("The battle has ended. {} chunks were taken.\n", feeder.saved_chunks());
  } catch (const tools::Interrupted&) {
    fmt::print("Stopped. {} chunks were taken.\n", feeder.saved_chunks());
  }
}

}  // namespace

void add_host(CLI::App& app) {
  CLI::App& command = *app.add_subcommand("host", "Send a host's picture to a battle");
  auto options = std::make_shared<HostOptions>();
  options->access.add_options(command);
  command.add_option("--as", options->id, "The host's ID, unless --token names it");
  command.add_option("--video", options->video,
                     "For an H.264 battle: a video to loop in place of the test picture");
  command.callback([options] { host(*options); });
}

}  // namespace duelcast
