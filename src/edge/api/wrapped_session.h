#pragma once

#include "runtime/http/session.h"

namespace duelcast::api {

// Passes every call on. What must last as long as a socket's session derives from it.
class WrappedSession : public Session {
 public:
  explicit WrappedSession(std::unique_ptr<Session> session) : session_(std::move(session)) {}

  void expect_message(int step) const final { expect_message_for(session_.get(), step); }
  void on_message(std::string_view message) final { session_->on_message(message); }
  void on_part() final { session_->on_part(); }
  void on_pong(uint16_t payload) final { session_->on_pong(payload); }
  size_t max_message_bytes() const final { return session_->max_message_bytes(); }

 private:
  std::unique_ptr<Session> session_;
};

}  // namespace duelcast::api
