#pragma once

#include "common/feeds/feed_line.h"
#include "contracts/protocol/messages.h"
#include "edge/hosts/feed_forwarder.h"
#include "edge/hosts/freshness.h"
#include "edge/sending/receipts.h"
#include "runtime/http/session.h"

namespace duelcast::stage {

class HostSession;

// What the host connections of one edge share.
class FeedHub {
 public:
  FeedHub(Node& own_node, Leaders& leaders, FeedForwarder::Elsewhere other_edges)
      : node(own_node), elsewhere(std::move(other_edges)), lines(node, leaders) {}

  Node& node;
  FeedForwarder::Elsewhere elsewhere;
  FeedLines lines;
  // By Feed::id.
  absl::btree_map<uint64_t, HostSession*> sessions;
};

// One host's connection, as docs/protocol.md describes it.
class HostSession : public Session, FeedLine::Listener {
 public:
  HostSession(FeedHub& hub, Socket& socket, Grant grant);
  ~HostSession() override;

  void on_message(std::string_view message) override;
  void on_pong(uint16_t payload) override;
  void on_part() override { receipts_.count_part(); }
  size_t max_message_bytes() const override;

  const BattleId& battle() const { return line_.battle(); }
  bool feeding() const { return line_.open(); }
  void end(Code code, const std::string& message) { line_.end({code, message}); }

 private:
  void on_opened() override;
  void on_chunk_answered(uint32_t number, const Error& answer, const FeedLine::Advice& advice) override;
  void on_rung(size_t rung) override;
  void on_moderation(bool blanked, bool muted) override;
  Time on_lifting(bool of_picture) override;
  void on_mixing(const FeedMixing& mixing) override;
  void on_sequel_needs_key() override;
  void on_ended(const Error& why) override;
  bool wants_sequel() const override { return true; }

  void start(const protocol::StartFeed& request);
  // Throws Refusal.
  void check(const Bytes& chunk);
  void forward(protocol::Chunk chunk);
  void hold(protocol::Chunk chunk, Time captured);
  void release();
  void welcome();
  void say(const auto& message);
  void on_quiet();

  FeedHub& hub_;
  Socket& socket_;
  FeedLine line_;
  // The chunks so far are paid for until then, at twice the rate that the battle needs.
  Time paid_until_;
  Time welcomed_ = kNever;
  // The arrival of the last chunk, or else the feed's start.
  Time last_chunk_;
  Freshness freshness_;
  std::optional<protocol::Chunk> held_;
  Time held_captured_;
  // Of the next chunk.
  std::string parts_;
  // Of the ping that the held chunk or the last mark waits for.
  uint16_t ping_ = 0;
  Time pinged_;
  std::optional<protocol::Moderation> told_moderation_;
  Receipts receipts_;
  Timer welcome_;
  Timer quiet_;
  Timer idle_;
  Timer release_;
};

}  // namespace duelcast::stage
