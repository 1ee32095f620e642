#pragma once

#include <set>

#include "base/budget.h"
#include "ingest/call/capture_clock.h"
#include "ingest/call/circle.h"
#include "ingest/call/line.h"
#include "ingest/node/gate.h"

namespace duelcast::call {

Secret new_secret(Node& node);

// One connection in a call: a host's, or a moderator's that only listens. It goes on to each battle that
// follows. Both the speaker's node and the listener's apply a moderator's bars, so either one is enough.
class Caller final : Line::Listener {
 public:
  // What a caller needs of its node.
  class Owner {
   public:
    virtual ~Owner() = default;
    // The circle lasts for as long as a caller holds it.
    virtual std::shared_ptr<Circle> circle_of(const BattleId& battle) = 0;
    virtual void pass_on(Circle& circle, const Said& said) = 0;
    virtual void pass_back(const Circle& circle, const Circle::Speaker& speaker, const Wish& wish) = 0;
    // Has the battle's callers reviewed at the end of this turn.
    virtual void review_soon(const BattleId& battle) = 0;
    virtual const ingest::Gate& gate() const = 0;
  };

  // The edge gets an Answer in any case. Without an edge it is a *stand-in*: the voice of a feed, which is
  // heard whenever no other of its host's is.
  Caller(Node& node, Owner& owner, NodeId edge, const Dial& dial, ingest::Pass pass, OpenLine open_line);
  Caller(const Caller&) = delete;
  Caller& operator=(const Caller&) = delete;

  // A review takes these three steps for all of a battle's callers. The first may move it or end it.
  void check_seat();
  std::optional<Voice> voice() const;
  void route();

  void take(NodeId edge, const Ask& ask);
  // One of her own packets. `due` is by her device's CaptureClock.
  void say(const Packet& packet, Time due);
  void hear(const Said& said);
  void heed(uint64_t voice, Wish wish);
  void end(const Error& why);

  const Secret& secret() const { return secret_; }
  const std::optional<Grant>& grant() const { return grant_; }
  Circle& circle() const { return *circle_; }
  Time dialled() const { return dialled_; }
  bool has_ended() const { return has_ended_; }
  bool is_stand_in() const { return is_stand_in_; }
  bool is_connected() const { return is_connected_; }
  bool speaks() const { return speaks_; }

 private:
  struct Slot {
    // Empty while it is free.
    std::string host;
    Circle::Speaker speaker;
    // By kind: the voice that may be played, or 0, and the count of its changes.
    std::array<uint64_t, 2> voices{};
    std::array<uint32_t, 2> runs{};
    Liftings liftings{};
  };
  // One kind of her own packets.
  struct Track {
    // She is the voice of her host, and this kind is not barred.
    bool may_send = false;
    // In this battle.
    uint64_t liftings = 0;
    // A packet that was due sooner may have been captured under a bar.
    Time lifted = kLongAgo;
  };
  struct Waiting {
    NodeId edge = NodeId::none;
    uint64_t request = 0;
  };

  void on_answered(const Line::Terms& terms) override;
  void on_connected() override;
  void on_packet(const Packet& packet) override { say(packet, clock_.take(packet, node_.now())); }
  void on_wish(uint8_t slot, const Wish& wish) override;
  void on_ended(const Error& why) override { end(why); }

  void enter(std::shared_ptr<Circle> circle);
  // These throw Refusal.
  void follow(const Battle& battle);
  void admit(const Battle& battle);
  void note_bars(const Host& host);
  void open_tracks(const Host& host);
  void close_tracks();
  std::vector<Guest> deal_slots(const Battle& battle);
  static void connect(Slot& slot, Kind kind, uint64_t voice);
  void answer(Answer answer);

  Node& node_;
  Owner& owner_;
  const ingest::Pass pass_;
  const std::optional<Grant>& grant_ = pass_.grant;
  const uint64_t feed_;
  const bool is_stand_in_;
  const uint64_t id_ = node_.world().random() | 1U;
  const Time dialled_ = node_.now();
  const Secret secret_ = new_secret(node_);
  Rank rank_;
  std::string offer_;
  OpenLine open_line_;
  std::shared_ptr<Circle> circle_;
  // Held so that its battle and its nodes are known before the move.
  std::shared_ptr<Circle> next_;
  Time entered_;
  // The battles that it has left since it last had a seat, whose `next` may form a ring.
  std::set<BattleId> passed_;
  std::unique_ptr<Line> line_;
  bool is_answered_ = false;
  bool is_connected_ = false;
  bool sends_ = false;
  bool is_seated_ = false;
  bool is_displaced_ = false;
  bool has_ended_ = false;
  // It is the voice of its host.
  bool speaks_ = false;
  std::array<Track, 2> tracks_{};
  // A stand-in goes by its feed's.
  CaptureClock clock_{node_.now()};
  Budget sending_;
  Time keyframe_asked_ = kLongAgo;
  std::vector<Slot> slots_;
  State state_;
  uint64_t revision_ = 0;
  // The dial until it is answered, and then an Ask.
  std::optional<Waiting> waiting_;
  Timer deadline_;
};

}  // namespace duelcast::call
