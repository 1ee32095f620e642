#include "demo/terminal.h"

#include <fmt/format.h>
#include <poll.h>
#include <sys/ioctl.h>
#include <unistd.h>

#include <boost/locale/encoding_utf.hpp>

#include "common/media/h264/font.h"

namespace duelcast::tools {
namespace {

using boost::locale::conv::utf_to_utf;

winsize window() {
  winsize size{};
  ioctl(STDOUT_FILENO, TIOCGWINSZ, &size);
  return size.ws_col == 0 ? winsize{.ws_row = 24, .ws_col = 80} : size;
}

bool is_control(char32_t character) {
  const bool sets_direction =
      (character >= 0x2028 && character <= 0x202e) || (character >= 0x2066 && character <= 0x2069);
  return character < 0x20 || (character >= 0x7f && character < 0xa0) || sets_direction;
}

}  // namespace

Screen::Screen() : terminal_(isatty(STDOUT_FILENO) == 1) {}

int Screen::columns() const { return window().ws_col - 1; }
int Screen::rows() const { return window().ws_row - 1; }

void Screen::say(const std::string& message) { replace(message + "\n", drawing_); }
void Screen::draw(const std::vector<std::string>& lines) { replace("", lines); }

void Screen::replace(const std::string& above, std::vector<std::string> lines) {
  std::string out = drawing_.empty() ? "" : fmt::format("\x1b[{}F\x1b[J", drawing_.size());
  out += above;
  for (const std::string& line : lines) out += line + "\n";
  std::fwrite(out.data(), 1, out.size(), stdout);
  std::fflush(stdout);
  drawing_ = std::move(lines);
}

Keyboard::Keyboard() {
  termios settings{};
  if (tcgetattr(STDIN_FILENO, &settings) != 0) return;
  saved_ = settings;
  settings.c_lflag &= ~(ICANON | ECHO);
  tcsetattr(STDIN_FILENO, TCSANOW, &settings);
}

Keyboard::~Keyboard() {
  if (saved_) tcsetattr(STDIN_FILENO, TCSANOW, &*saved_);
}

std::string Keyboard::typed() {
  pollfd input{.fd = STDIN_FILENO, .events = POLLIN};
  if (poll(&input, 1, 0) != 1) return {};
  char keys[16];
  return {keys, static_cast<size_t>(std::max<ssize_t>(0, read(STDIN_FILENO, keys, sizeof keys)))};
}

std::string printable(std::string_view text) {
  std::u32string characters = utf_to_utf<char32_t>(text.begin(), text.end());
  std::erase_if(characters, is_control);
  return utf_to_utf<char>(characters);
}

std::string fitted(std::string_view text, int columns, bool centred) {
  std::string kept;
  int spare = std::max(0, columns);
  for (const char32_t character : utf_to_utf<char32_t>(printable(text))) {
    const std::string bytes = utf_to_utf<char>(std::u32string(1, character));
    // Unifont's glyphs are 0, 8 or 16 dots wide, as terminals give them 0, 1 or 2 columns.
    const int width = static_cast<int>(h264::typeset(bytes).size()) / 8;
    if (width > spare) break;
    kept += bytes;
    spare -= width;
  }
  const int left = centred ? spare / 2 : 0;
  return std::string(left, ' ') + kept + std::string(spare - left, ' ');
}

}  // namespace duelcast::tools
