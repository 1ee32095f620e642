#pragma once

#include "common/feeds/feed_line.h"
#include "ingest/transcoder/transcoder.h"

namespace duelcast::ingest {

// One host's connection to an ingest node. It feeds every battle in which she is seated.
class Sender : public std::enable_shared_from_this<Sender> {
 public:
  // What the senders of a node share.
  struct Surroundings {
    Node& node;
    stage::FeedLines& lines;
    // From any thread: has the node's thread run it.
    std::function<void(std::function<void()>)> post;
    // Has a worker let go of it, since waiting for its threads would hold up the node.
    std::function<void(std::shared_ptr<void>)> discard;
    // A sender has its first picture, or has ended.
    std::function<void(Sender&)> on_change;
    transcoding::Counts troubles{};
  };

  Sender(Surroundings& surroundings, Grant grant);
  Sender(const Sender&) = delete;
  Sender& operator=(const Sender&) = delete;
  ~Sender();

  void start(std::shared_ptr<Pipe> pipe, const char* format);
  // She may be seated there. It does nothing if that battle is being fed.
  void offer(const BattleId& battle);
  // Once another device has taken one of her seats, this one only finishes the voting that it is on air in.
  // Call it about once a second.
  void give_way_if_displaced();
  // Before her first picture: she had turned from this encoder to another device, and it has dialled again.
  // It then yields to any device that is sending. It does so by staying connected and off the air, since it
  // would only dial once more.
  void note_redial();
  // Another sender of hers outranks this one.
  void displace();
  // Reads her battles again, but for those. Says whether the last readings found none of them voting.
  bool check_no_voting_but_in(const std::vector<BattleId>& excepted);
  void ask_to_move() const;
  void end(const Error& why);

  const Grant& grant() const { return grant_; }
  Time connected() const { return connected_; }
  // Of a host's senders, the one with the highest wins.
  Time rank() const { return redialled_ ? connected_ - std::chrono::years(1) : connected_; }
  // The rank that it holds against her other senders. One that has fallen silent displaces none.
  Time claim() const { return sends() ? rank() : connected_ - std::chrono::years(2); }
  bool sends() const;
  // It does not send, and has not since about then. A later silence may be a stall of her uplink.
  bool fell_silent_by(Time then) const;
  bool redialled() const { return redialled_; }
  // No other device is sending, so this one is hers again.
  void take_as_chosen() { redialled_ &= displaced(); }
  // It is so new a redial that a connection which broke before it may still seem to send.
  bool too_new_to_yield() const;
  // It is the same for all dials with one token, protocol and IP address.
  uint64_t encoder_key() const { return hash64(pipe_->caller(), grant_.token); }
  bool displaced() const { return displaced_.has_value(); }
  bool has_picture() const { return has_picture_; }
  // Why it has ended, once it has.
  const std::optional<Error>& ending() const { return ending_; }
  bool on_air() const;
  bool feeds(const BattleId& battle) const;
  // Those that she feeds or is about to.
  std::vector<BattleId> battles() const;
  // Whether she feeds a battle that she had joined by then, or that has been seen voting.
  bool has_battle_to_finish(Time then) const;

  // When another node last had a later sender with the same `encoder_key`.
  Time twin_heard = kLongAgo;

 private:
  class Airing;
  class Maker;

  Duration silence() const;
  void pulse();
  void take(const transcoding::FirstPicture& news);
  void take(const transcoding::Made& made);
  void take(const transcoding::Counts& counts);
  void take(const Error& why) { end(why); }
  std::shared_ptr<Maker> maker_for(const stage::FeedLine& line);
  void on_feed_ended(const stage::FeedLine& line, const Error& why);

  Surroundings& surroundings_;
  Grant grant_;
  Time connected_;
  // See stage::Feed. 0 before its first feed.
  uint64_t since_ = 0;
  bool has_picture_ = false;
  bool redialled_ = false;
  // When a redial was first offered each battle.
  std::map<BattleId, Time> first_offers_;
  std::optional<Error> displaced_;
  std::optional<Error> ending_;
  std::shared_ptr<Pipe> pipe_;
  std::shared_ptr<Transcoder> transcoder_;
  int unanswered_pulses_ = 0;
  Timer pulse_{surroundings_.node, [this] { pulse(); }};
  uint64_t makers_ = 0;
  std::vector<std::shared_ptr<Airing>> airings_;
};

}  // namespace duelcast::ingest
