#pragma once

#include <gtest/gtest.h>

#include <deque>
#include <map>

#include "client/client.h"

namespace duelcast::test {

// A transport that the test plays the edge of, with the clock.
class FakeTransport : public client::Transport {
 public:
  void connect(client::Slot slot, client::EdgeNumber edge) override {
    attempts.push_back(edge);
    newest = slot;
    EXPECT_TRUE(in_use.emplace(slot, edge).second) << "the slot is free";
    sent.clear();
  }
  void send(client::Slot /*slot*/, std::string_view message) override { sent.emplace_back(message); }
  void disconnect(client::Slot slot) override { EXPECT_EQ(in_use.erase(slot), 1); }
  std::optional<client::EdgeNumber> edge_at(const std::string& url) override { return std::stoi(url); }
  bool carries_to(client::EdgeNumber /*edge*/) const override { return carries; }

  // The oldest message that the client has sent, which must be of this type.
  template <class Message>
  Message take() {
    if (sent.empty() || sent.front()[0] != Message::kType)
      throw std::logic_error("the client sent something else");
    const std::string message = std::move(sent.front());
    sent.pop_front();
    return wire::decode<Message>(std::string_view(message).substr(1));
  }

  void pass(client::Client& client, Duration span) {
    const Time end = now + span;
    while (client.next_wake() <= end) client.on_wake(now = std::max(now, client.next_wake()));
    now = end;
  }

  // Lets time pass until the client tries an edge, and opens that connection.
  void accept(client::Client& client) {
    while (attempts.size() == accepted_ || !in_use.contains(newest)) pass(client, 1ms);
    accepted_ = attempts.size();
    client.on_open(now, newest);
  }

  // On the newest connection.
  template <class Message>
  void say(client::Client& client, const Message& message) {
    client.on_message(now, newest, protocol::encode(message));
  }

  Time now{1h};
  std::vector<client::EdgeNumber> attempts;
  std::deque<std::string> sent;
  std::map<client::Slot, client::EdgeNumber> in_use;
  client::Slot newest = 0;
  bool carries = false;

 private:
  size_t accepted_ = 0;
};

inline client::Edges four_edges() {
  return std::make_shared<const std::vector<client::EdgeNumber>>(
      std::vector<client::EdgeNumber>{7, 8, 9, 10});
}

inline constexpr BattleId kBattle{{1, 1, 0}, 42};

}  // namespace duelcast::test
