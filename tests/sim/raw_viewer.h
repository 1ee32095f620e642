// A viewer's socket that a test drives message by message, with no client and no network.
#pragma once

#include "sim/machines.h"

namespace duelcast::test {

// The edge must outlive it.
class RawViewer final : private Socket, private TokenChecker {
 public:
  RawViewer(Machines& machines, client::EdgeNumber edge, const Grant& grant)
      : session_(
            machines.edge(node_id("edge" + std::to_string(edge)))->edge.open_viewer(*this, grant, this)) {}
  ~RawViewer() override { session_.reset(); }

  void say(const auto& message) {
    try {
      if (!closed_) session_->on_message(protocol::encode(message));
    } catch (const Refusal&) {
      closed_ = true;
    }
  }
  void join(const BattleId& battle, protocol::Visit visit, protocol::Join::Stance stance = {}) {
    say(protocol::Join{.battle = battle, .visit = visit, .stance = stance});
  }
  void show_token(const Grant& grant) {
    next_ = grant;
    say(protocol::NewToken{"token"});
  }
  bool closed() const { return closed_; }

  // It must not call this socket.
  std::function<void(uint8_t type, std::string_view fields)> on_message = [](uint8_t, std::string_view) {};
  std::string pass;

 private:
  void send(std::string_view frames, const SharedFrame* /*shared*/) override {
    constexpr uint8_t kBinary = 0x82;
    while (frames.size() >= 2) {
      const size_t size = static_cast<uint8_t>(frames[1]);
      // Only a segment is longer, and nothing follows it.
      if (size > 125) return;
      const std::string_view message = frames.substr(2, size);
      if (static_cast<uint8_t>(frames[0]) == kBinary && !message.empty()) take(message[0], message.substr(1));
      frames.remove_prefix(2 + message.size());
    }
  }
  void take(uint8_t type, std::string_view fields) {
    if (type == protocol::Pass::kType) pass = wire::decode<protocol::Pass>(fields).bytes;
    on_message(type, fields);
  }
  size_t unsent() override { return 0; }
  Ending ending() const override { return Ending::broken; }
  void close() override { closed_ = true; }
  Grant check_viewer(std::string_view /*token*/) const override { return next_; }
  bool holds(uint64_t /*key*/) const override { return true; }

  Grant next_;
  bool closed_ = false;
  std::unique_ptr<Session> session_;
};

}  // namespace duelcast::test
