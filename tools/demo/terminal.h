#pragma once

#include <termios.h>

#include <optional>
#include <string>
#include <vector>

namespace duelcast::tools {

// Standard output: messages, and under them a drawing that is redrawn in place.
class Screen {
 public:
  Screen();

  bool is_terminal() const { return terminal_; }
  // What a drawing may take.
  int columns() const;
  int rows() const;

  void say(const std::string& message);
  void draw(const std::vector<std::string>& lines);
  // Later messages and drawings go below this drawing.
  void keep_drawing() { drawing_.clear(); }

 private:
  void replace(const std::string& above, std::vector<std::string> lines);

  bool terminal_;
  std::vector<std::string> drawing_;
};

// While it lives, keys on a terminal are read at once and not echoed.
class Keyboard {
 public:
  Keyboard();
  Keyboard(const Keyboard&) = delete;
  Keyboard& operator=(const Keyboard&) = delete;
  ~Keyboard();

  // What has come on standard input since the last call.
  static std::string typed();

 private:
  std::optional<termios> saved_;
};

// Text from other people, without the controls that a terminal would obey.
std::string printable(std::string_view text);
// Cut or padded to a number of columns.
std::string fitted(std::string_view text, int columns, bool centred = false);

}  // namespace duelcast::tools
