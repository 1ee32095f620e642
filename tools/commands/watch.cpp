#include "commands/access.h"
#include "demo/watcher.h"

namespace duelcast {
namespace {

constexpr const char* kKeys = "0-5 big  g grid  l leader  +/- size  a-f vote  q quit";

struct WatchOptions {
  Access access;
  std::string layout;
};

void press(tools::Watcher& watcher, char key) {
  const Layout layout = watcher.wanted_layout();
  if (key >= '0' && key <= '5') watcher.switch_to({seat_focus(key - '0'), layout.size});
  if (key >= 'a' && key <= 'f') watcher.vote_for(key - 'a');
  if (key == 'g') watcher.switch_to({kGridFocus, layout.size});
  if (key == 'l') watcher.switch_to({kLeaderFocus, layout.size});
  if (key == '+' && layout.rung() + 1 < kRungs)
    watcher.switch_to({layout.focus, static_cast<Size>(layout.size + 1)});
  if (key == '-' && layout.rung() > 0) watcher.switch_to({layout.focus, static_cast<Size>(layout.size - 1)});
}

// Until the run is over or the user quits. Keys wait for the first picture.
void follow_keys(tools::Gateway& gateway, tools::Watcher& watcher) {
  const tools::Keyboard keyboard;
  while (!gateway.run_until([&] { return watcher.end().has_value(); }, 20ms)) {
    if (std::ferror(stdout) != 0) throw std::runtime_error("cannot write to the output");
    if (watcher.totals().segments == 0) continue;
    for (const char key : tools::Keyboard::typed()) {
      if (key == 'q') return;
      press(watcher, key);
    }
  }
}

void watch(const WatchOptions& options) {
  const Layout layout =
      options.layout.empty() ? Layout{protocol::kOwnRoomFocus, 1} : parse_layout(options.layout);
  const auto gateway = options.access.connect();
  tools::Screen screen;
  const auto token_for = [&](const BattleId& battle) { return options.access.token({}, battle); };
  tools::Watcher watcher(*gateway, screen, options.access.battle(), token_for, layout, kKeys);
  try {
    follow_keys(*gateway, watcher);
  } catch (const tools::Interrupted&) {
    return watcher.quit();
  }
  watcher.quit();
  if (!watcher.end()) return;
  if (watcher.end()->code != Code::ended) throw Refusal(watcher.end()->code, watcher.end()->message);
  screen.say("The battle has ended.");
}

}  // namespace

void add_watch(CLI::App& app) {
  CLI::App& command = *app.add_subcommand("watch", "Watch a battle in the terminal");
  command.footer(std::string("Keys: ") + kKeys);
  auto options = std::make_shared<WatchOptions>();
  options->access.add_options(command);
  command.add_option("--layout", options->layout,
                     "Such as seat0.portrait2; by default the token's room is big");
  command.callback([options] { watch(*options); });
}

}  // namespace duelcast
