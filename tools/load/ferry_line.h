#pragma once

#include <absl/container/flat_hash_map.h>

#include "client/net/polled_socket.h"

namespace duelcast::load {

// The one connection between a Ferry and a Dock. Many viewers get the same segment, so both ends keep the
// recent long pieces, and one that is repeated crosses as its label alone.
class FerryLine {
 public:
  // A piece of a viewer's connection. The first opens it, and an empty one ends it. Its encoding is as long
  // as it is.
  struct Label {
    uint32_t connection = 0;
    uint32_t edge = 0;
    // By the dock's clock: when the piece had not yet come, and when it was read.
    double absent_s = 0;
    double read_s = 0;
    uint32_t size = 0;
    // Where it is kept, or 0. Such a piece without a size is the one kept there.
    uint32_t shelf = 0;
  };

  explicit FerryLine(std::unique_ptr<client::PolledSocket> socket) : socket_(std::move(socket)) {}

  void add(Label label, std::string_view bytes);
  // Gives `take` all that has come. False once the line is gone.
  bool receive(const std::function<void(const Label&, std::string_view)>& take);
  void flush();
  size_t unsent() const { return outgoing_.size(); }

  // Spares the next `receive` of each idle line its system call. A large fleet has hundreds.
  static void find_idle(std::span<FerryLine* const> lines);

 private:
  std::unique_ptr<client::PolledSocket> socket_;
  std::string incoming_;
  std::string outgoing_;
  absl::flat_hash_map<uint32_t, std::string> sent_;
  absl::flat_hash_map<uint32_t, std::string> received_;
  bool idle_ = false;
  bool gone_ = false;
};

}  // namespace duelcast::load
