// Hosts' feeds on their way to the stage, from an edge or an ingest node.
#pragma once

#include <deque>
#include <set>

#include "common/battles/routes.h"
#include "contracts/model/grant.h"
#include "runtime/node/supply.h"

namespace duelcast::stage {

class FeedLine;

// Gives the host of that token. Throws Refusal(forbidden) if it is not for one of the battle's.
const Host& host_of(const Grant& grant, const Battle& battle);

// What the feeds of one node share.
class FeedLines {
 public:
  FeedLines(Node& node, Leaders& leaders);

  // Whether no stage answers them. One silent cell among several may be that cell's fault, and does not
  // count.
  bool dry() const;
  // The same for one cell.
  bool dry(CellNumber cell) const;
  // Whether this node has a way to the shard's leader.
  bool reaches(const LogId& shard) { return caller_.exists(shard) && caller_.served(shard); }
  // The shards that its lines feed or try to, with epoch 0.
  std::set<LogId> shards() const;
  // Tells the battle that a connection of the host's encoder has ended.
  void withdraw(const BattleId& battle, const std::string& host, uint64_t connection);
  // Tells the battle of devices that are not connected.
  void tell_of(const BattleId& battle, const std::string& host, const Devices& known);
  // For a chunk that is refused before it gets here.
  void count_refusal() { ++chunks_refused_; }

  // For the caller.
  void resend(const LogId& shard);
  bool needs(const LogId& shard) const;
  void receive(const Answer& answer);
  void receive(const FeedNews& news);
  void receive(const FeedRung& news);
  void receive(const FeedSequel& news);
  void receive(const FeedSpare& news);
  void receive(const FeedIndex& news);
  void receive(const FeedModeration& news);
  void receive(const FeedMixing& news);

 private:
  friend class FeedLine;

  // Null if it has gone.
  FeedLine* note_answer(uint64_t line);

  Node& node_;
  // Of any stage's answers, and of each cell's.
  Supply answers_;
  absl::btree_map<CellNumber, Supply> cells_;
  ShardCaller<FeedRequests, FeedReplies> caller_;
  // By Feed::id.
  absl::btree_map<uint64_t, FeedLine*> lines_;
  uint64_t& chunks_saved_;
  uint64_t& chunks_refused_;
  uint64_t& chunks_superseded_;
};

// One host's feed to one battle. It keeps each chunk until the stage has taken it.
class FeedLine {
 public:
  // See protocol::ChunkAnswer.
  struct Advice {
    Duration spare{};
    std::optional<Index> index{};
  };

  // Nothing in a chunk was captured before these, by a clock of the listener's choice.
  struct Captured {
    Time sound = kLongAgo;
    Time picture = kLongAgo;
  };

  // No call may destroy the line.
  class Listener {
   public:
    virtual ~Listener() = default;
    virtual void on_opened() = 0;
    virtual void on_chunk_answered(uint32_t number, const Error& answer, const Advice& advice) = 0;
    // The highest rung that the host's picture is now needed for.
    virtual void on_rung(size_t rung) = 0;
    // What a moderator has done to the host, as of each chunk.
    virtual void on_moderation(bool /*blanked*/, bool /*muted*/) {}
    // A bar on her has been lifted, here or in the battle that gets a copy, or may have been before the line
    // opened. Gives the first time that is surely later, as Captured states it.
    virtual Time on_lifting(bool of_picture) = 0;
    // As of each chunk, if the battle takes streams.
    virtual void on_mixing(const FeedMixing& /*mixing*/) {}
    virtual void on_ended(const Error& why) = 0;
    // Whether the battle that follows is to get a copy of the feed.
    virtual bool wants_sequel() const { return false; }
    // That battle cannot use the copies until a chunk follows none.
    virtual void on_sequel_needs_key() {}
    // For an encoder's line: what the shard has made of its offer. Says whether the line is to open.
    virtual bool on_offer_answered(const SeatDevices& /*seat*/, const Battle& /*battle*/) { return false; }
  };

  FeedLine(FeedLines& lines, Grant grant, Listener& listener);
  FeedLine(const FeedLine&) = delete;
  FeedLine& operator=(const FeedLine&) = delete;
  ~FeedLine();

  // Once. `since` is that of the device's last feed. Without one, the host chose the device so long ago.
  void start(const BattleId& battle, uint64_t since, uint64_t waited_ms);
  // Before `start`. The line is an encoder's, and opens only if the shard gives it the seat.
  void offer_as(const EncoderDial& dial, Devices known) { offer_ = {grant_.host, dial, std::move(known)}; }
  // Before `start`. See protocol::StartFeed.
  void name_choice(uint64_t choice) { source_.feed.choice = choice; }
  // In place of `start`. The line ends once it has read the battle, and tells as usual if she has no seat
  // there.
  void look_at(const BattleId& battle);
  // Only while it is open. `number` comes back with the answer. A chunk that follows another must have the
  // next number.
  void send(uint32_t number, Bytes chunk, Captured captured);
  // Tells the battle, and the one that gets a copy. The line goes on until it is ended.
  void leave(command::LeaveSeat::How how);
  void end(const Error& why);
  // Only while it is open. It renews `seen_not_voting`.
  void read_battle();
  // In place of a chunk that is kept back, so that no spare takes an encoder for silent.
  void keep_seat();
  // Gives up the chunks that the stage has yet to take.
  void drop_chunks();
  // If it is open: reads the battle again, and ends as displaced unless that is in a voting which had started
  // when she turned away. That time is a Feed::since, or the highest if it is unknown.
  void give_way(uint64_t turned_away);

  bool idle() const { return state_ == State::idle; }
  bool open() const { return state_ == State::open; }
  bool over() const { return state_ == State::over; }
  // The stage has owed it an answer for too long. Call it at least once a second.
  bool check_unanswered();
  uint64_t id() const { return source_.feed.id; }
  const BattleId& battle() const { return source_.battle; }
  // It was refused by a battle that can never seat the host again.
  bool barred() const { return barred_; }
  // 0 until it has asked to open. The stage may keep the number even if the line then ends unopened.
  uint64_t since() const { return source_.feed.since; }
  // These hold once it has opened.
  HostNumber host() const { return source_.host; }
  // In any reading of the battle.
  bool seen_voting() const { return seen_voting_; }
  // When the battle was last read, or kLongAgo if it was voting then.
  Time seen_not_voting() const { return seen_not_voting_; }
  const Media& media() const { return media_; }
  // A line that was refused knows these too.
  const std::optional<BattleId>& next() const { return next_; }
  // An earlier connection of its encoder has had the seat.
  bool resumes() const { return resumes_; }
  bool seen_started() const { return seen_started_; }
  // She is blanked or muted. Once the line is over, that also holds if it may have missed the news.
  bool under_a_bar() const { return is_under_a_bar_ || (over() && may_lack_news_); }
  // It is open, and has no way to the stage or no answer.
  bool is_cut_off() const { return open() && (unanswered() || !lines_.reaches(battle().shard)); }
  // That, or it has had no word of its bars since its way was last broken.
  bool may_lack_news() const { return is_cut_off() || (open() && may_lack_news_); }

 private:
  friend class FeedLines;

  enum class State : uint8_t { idle, reading, offering, opening, open, over };
  struct Unsaved {
    uint32_t number = 0;
    uint64_t sequence = 0;
    Bytes chunk;
    ChunkLink link;
    Captured captured;
  };

  class Sequel;

  void resend();
  void copy_to(const BattleId& next, Unsaved chunk);
  void stop_copying();
  void learn(const Liftings& liftings);
  Liftings liftings_before(const Captured& captured) const;
  void on_battle(const Answer& answer);
  void on_news(const FeedNews& news);
  void on_rung(size_t rung);
  // Throws Refusal.
  void admit(const Answer& answer);
  void take_offers_answer(const Answer& answer);
  void open_as(const Battle& battle, const Host& host, uint64_t ticket, uint64_t since);
  uint64_t since_at(uint64_t ticket) const;
  bool may_ignore_wait(const Battle& battle, const Host& host, uint64_t ticket) const;
  bool may_bring_a_bar(const Battle& battle, const Host& host, uint64_t ticket) const;
  void supersede(const std::deque<Unsaved>::iterator& chunk);
  bool is_needed_by_next(const std::deque<Unsaved>::iterator& chunk) const;
  void send_chunks();
  void await_answer();
  bool unanswered() const;

  FeedLines& lines_;
  Listener& listener_;
  Grant grant_;
  State state_ = State::idle;
  step::OpenFeed source_;
  uint64_t asked_since_ = 0;
  uint64_t waited_ms_ = 0;
  bool barred_ = false;
  bool only_looks_ = false;
  std::optional<command::OfferEncoder> offer_;
  std::optional<uint64_t> turned_away_;
  Time seen_not_voting_ = kLongAgo;
  bool seen_voting_ = false;
  Media media_;
  bool seen_started_ = false;
  bool resumes_ = false;
  std::optional<BattleId> next_;
  bool is_under_a_bar_ = false;
  bool may_lack_news_ = false;
  Liftings liftings_;
  // What is captured from then on follows them.
  Captured lifted_;
  // If it may, it sends nothing that was captured before it arrived here.
  bool may_bring_a_bar_ = false;
  Time arrived_ = kLongAgo;
  // What the listener was last told.
  size_t rung_ = kRungs - 1;
  // Both are about the chunk that is answered next.
  Advice advice_;
  std::optional<BattleId> copy_wanted_;
  std::deque<Unsaved> unsaved_;
  uint32_t last_number_ = 0;
  uint64_t last_sequence_ = 0;
  uint64_t superseded_sequence_ = 0;
  uint64_t sent_sequence_ = 0;
  // Of the first request since the stage's last answer.
  Time asked_ = kNever;
  Timer deadline_;
  std::unique_ptr<Sequel> sequel_;
  // The feed of which this one is a copy, if it is one.
  FeedLine* original_ = nullptr;
};

}  // namespace duelcast::stage
