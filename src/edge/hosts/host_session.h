#pragma once

#include <deque>

#include "common/battles/routes.h"
#include "contracts/model/grant.h"
#include "contracts/protocol/messages.h"
#include "edge/hosts/feed_forwarder.h"
#include "edge/sending/receipts.h"
#include "runtime/http/session.h"
#include "runtime/node/supply.h"

namespace duelcast::stage {

class HostSession;

// What the host connections of one edge share.
class FeedHub {
 public:
  FeedHub(Node& own_node, Leaders& leaders, FeedForwarder::Elsewhere other_edges);

  // An edge that no stage answers welcomes no host.
  bool dry() const;
  void resend(const LogId& shard);
  bool needs(const LogId& shard) const;
  void receive(const Answer& answer);
  void receive(const FeedNews& news);
  void receive(const FeedRung& news);

  Node& node;
  FeedForwarder::Elsewhere elsewhere;
  // Of any stage's answers.
  Supply answers;
  ShardCaller<FeedRequests, FeedReplies> caller;
  // By Feed::id.
  absl::btree_map<uint64_t, HostSession*> sessions;
  uint64_t& chunks_saved;
  uint64_t& chunks_refused;
  uint64_t& chunks_superseded;
};

// One host's connection, as docs/protocol.md describes it.
class HostSession : public Session {
 public:
  HostSession(FeedHub& hub, Socket& socket, Grant grant);
  ~HostSession() override;

  void on_message(std::string_view message) override;
  void on_part() override { receipts_.count_part(); }
  size_t max_message_bytes() const override;

  const BattleId& battle() const { return source_.battle; }
  size_t unsaved() const { return unsaved_.size(); }
  bool feeding() const { return state_ == State::feeding; }
  void resend();
  void on_battle(const Answer& answer);
  void on_news(const FeedNews& news);
  void on_rung(size_t rung);
  void end(Code code, const std::string& message);

 private:
  enum class State : uint8_t { idle, reading, opening, feeding, over };
  struct Unsaved {
    // The host's own number.
    uint32_t number = 0;
    uint64_t sequence = 0;
    Bytes chunk;
  };

  void start(const protocol::StartFeed& request);
  // These throw Refusal.
  void admit(const Battle& battle, uint64_t ticket);
  void check(const Bytes& chunk);
  void forward(protocol::Chunk chunk);
  void supersede(const std::deque<Unsaved>::iterator& chunk);
  void send_chunks();
  void await_answer();
  bool unanswered() const;
  void welcome();
  void say(const auto& message);
  void on_quiet();

  FeedHub& hub_;
  Socket& socket_;
  Grant grant_;
  State state_ = State::idle;
  step::OpenFeed source_;
  protocol::StartFeed request_;
  Media media_;
  // What the host was last told to send for.
  size_t rung_ = kRungs - 1;
  std::deque<Unsaved> unsaved_;
  uint64_t last_sequence_ = 0;
  // The chunks so far are paid for until then, at twice the rate that the battle needs.
  Time paid_until_;
  // Of the first request since the stage's last answer.
  Time asked_ = kNever;
  uint64_t sent_sequence_ = 0;
  Receipts receipts_;
  Timer welcome_;
  Timer quiet_;
  Timer deadline_;
};

}  // namespace duelcast::stage
