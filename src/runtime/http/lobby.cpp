#include "runtime/http/lobby.h"

#include <ranges>
#include <utility>

#include "runtime/http/poller.h"

namespace duelcast::http {

Lobby::Guest::Guest(Lobby& lobby, bool extra) : lobby_(lobby), extra_(extra) {
  if (extra_) ++lobby_.extras_;
}

Lobby::Guest::~Guest() {
  leave();
  if (extra_) --lobby_.extras_;
}

bool Lobby::Guest::try_turn() {
  if (lobby_.spent_ >= Poller::kTurn) return false;
  const auto start = std::chrono::steady_clock::now();
  take_turn(false);
  lobby_.spent_ += std::chrono::steady_clock::now() - start;
  return true;
}

void Lobby::Guest::wait_for_turn(std::chrono::steady_clock::time_point read_until) {
  if (idle_) set_idle(false);
  if (waiting_.is_linked()) return;
  since_ = std::chrono::steady_clock::now();
  read_until_ = read_until;
  // The first in line speaks for all.
  for (Guest& ahead : std::views::reverse(lobby_.line_)) {
    if (ahead.read_until_ <= read_until) break;
    ahead.read_until_ = read_until;
  }
  if (lobby_.line_.empty()) lobby_.want_turn_();
  lobby_.line_.push_back(*this);
}

void Lobby::Guest::hold(size_t bytes) {
  lobby_.bytes_ += bytes - std::exchange(bytes_, bytes);
  if (bytes == 0) return holding_.unlink();
  if (!holding_.is_linked()) lobby_.holding_.push_back(*this);
  while (lobby_.bytes_ > lobby_.most_bytes_) {
    ++lobby_.displaced_;
    Lobby::turn_away(lobby_.holding_.front());
  }
}

void Lobby::Guest::set_idle(bool idle) {
  waiting_.unlink();
  if (std::exchange(idle_, idle)) --lobby_.idle_count_;
  if (!idle) return;
  ++lobby_.idle_count_;
  lobby_.idle_.push_back(*this);
}

void Lobby::Guest::set_progress(Progress progress, bool trusted) {
  if (!extra_) return;
  yielding_.unlink();
  if (progress == Progress::silent)
    (trusted ? lobby_.yielding_to_trusted_ : lobby_.yielding_).push_back(*this);
  if (progress == Progress::under_way && !trusted) lobby_.yielding_to_trusted_.push_front(*this);
  if (progress == Progress::answered) lobby_.yielding_.push_front(*this);
}

void Lobby::Guest::leave() {
  yielding_.unlink();
  lobby_.bytes_ -= std::exchange(bytes_, 0);
  holding_.unlink();
  set_idle(false);
}

Lobby::Lobby(Metrics& metrics, size_t most_bytes, std::function<void()> want_turn)
    : most_bytes_(most_bytes),
      want_turn_(std::move(want_turn)),
      refused_handshakes_(metrics.counter("client_handshakes_refused_total",
                                          "TLS connections closed because no time was left for them.")),
      displaced_(metrics.counter("client_unfinished_dropped_total",
                                 "Connections closed to make room for other unfinished requests.")) {
  metrics.gauge("client_unfinished_bytes", "Memory for unfinished handshakes, requests and responses.",
                [this] { return bytes_; });
}

void Lobby::serve() {
  const auto start = std::chrono::steady_clock::now();
  spent_ = {};
  while (!line_.empty()) {
    Guest& next = line_.front();
    next.waiting_.unlink();
    next.take_turn(start - next.since_ > kLongestWait);
    if (std::chrono::steady_clock::now() - start >= Poller::kTurn) return want_turn_();
  }
}

std::chrono::steady_clock::time_point Lobby::read_until() const {
  return line_.empty() ? std::chrono::steady_clock::time_point::max() : line_.front().read_until_;
}

bool Lobby::make_room() {
  if (idle_.empty()) return false;
  turn_away(idle_.front());
  return true;
}

bool Lobby::make_room_for_extra(bool trusted_one) {
  auto& yielding = yielding_.empty() && trusted_one ? yielding_to_trusted_ : yielding_;
  if (yielding.empty()) return false;
  turn_away(yielding.front());
  return true;
}

void Lobby::turn_away(Guest& guest) {
  guest.leave();
  guest.turn_away();
}

}  // namespace duelcast::http
