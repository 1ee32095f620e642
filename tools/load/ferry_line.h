#pragma once

#include "client/net/polled_socket.h"

namespace duelcast::load {

// The one connection between a Ferry and a Dock.
class FerryLine {
 public:
  // Some bytes of a viewer's connection. The first open it, and none end it.
  struct Label {
    uint32_t connection = 0;
    uint32_t edge = 0;
    // See Carrier::Ready.
    uint32_t waited_us = 0;
    uint32_t size = 0;
  };

  explicit FerryLine(std::unique_ptr<client::PolledSocket> socket) : socket_(std::move(socket)) {}

  void add(Label label, std::string_view bytes);
  // Gives `take` all that has come. False once the line is gone.
  bool receive(const std::function<void(const Label&, std::string_view)>& take);
  void flush();
  size_t unsent() const { return outgoing_.size(); }

 private:
  std::unique_ptr<client::PolledSocket> socket_;
  std::string incoming_;
  std::string outgoing_;
  bool gone_ = false;
};

}  // namespace duelcast::load
