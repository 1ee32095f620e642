#pragma once

#include "ingest/node/bars.h"
#include "ingest/node/output.h"

namespace duelcast::ingest {

// One host's connection to an ingest node. It offers itself to every battle in which she is seated, and feeds
// those that give it her seat. See common/feeds/devices.h.
class Sender final : ChunkSource::Listener {
 public:
  // What the senders of a node share.
  struct Surroundings {
    Node& node;
    stage::FeedLines& lines;
    // A sender has its first picture, or has ended.
    std::function<void(Sender&)> on_change;
    ChunkCounts counts{node.metrics()};
  };

  Sender(Surroundings& surroundings, Grant grant, SenderProtocol protocol,
         std::unique_ptr<ChunkSource> source);
  Sender(const Sender&) = delete;
  Sender& operator=(const Sender&) = delete;
  ~Sender() override;

  void start() { source_->open(*this); }
  // What her desks or a shard know of her devices.
  void learn(const Devices& known);
  // She may be seated there. It does nothing if that battle is being fed.
  void offer(const BattleId& battle);
  // Call it about once a second. An encoder that she has left only finishes the voting that it is on air in.
  void look_after();
  // Reads her battles again, but for those. Says whether the last readings found none of them voting.
  bool check_no_voting_but_in(const std::vector<BattleId>& excepted);
  void ask_to_move();
  void end(const Error& why);

  const Grant& grant() const { return grant_; }
  const ChunkSource* source() const { return source_.get(); }
  // With its own encoder among them, once it has a picture.
  const Devices& known() const { return known_; }
  bool has_picture() const { return has_picture_; }
  bool is_left() const;
  // Another device of hers has the seat, or has had it since this one.
  bool stands_by() const { return is_spare_ || is_left(); }
  // Why it has ended, once it has.
  const std::optional<Error>& ending() const { return ending_; }
  double transcoded_share() const { return transcoded_share_.value(); }
  bool on_air() const;
  bool feeds(const BattleId& battle) const;
  // It feeds that battle, and no bar in another keeps her out of it.
  bool airs_in(const BattleId& battle);
  // Those that she feeds or is about to.
  std::vector<BattleId> battles() const;
  // Whether she feeds a battle that she had joined by then, or that has been seen voting.
  bool has_battle_to_finish(Time then) const;

 private:
  class Airing;

  void on_first_picture() override;
  void on_chunk(uint64_t output, const ChunkSource::Chunk& chunk) override;
  void on_ended(const Error& why) override { end(why); }

  bool is_time_to_offer(const BattleId& battle);
  // Says whether it has the seat.
  bool take_verdict(const SeatDevices& seat, const Battle& battle);
  void give_way();
  void note_bar(const stage::FeedLine& line, Duration may_last = {});
  void note_doubts();
  void apply_bars();
  void read_battles();
  void end_if_replaced();
  std::shared_ptr<Output> output_for(const stage::FeedLine& line);
  std::shared_ptr<Output> new_output(const Media& media);
  void on_feed_ended(const stage::FeedLine& line, const Error& why);

  Surroundings& surroundings_;
  const Grant grant_;
  const SenderProtocol protocol_;
  const EncoderDial dial_;
  const Time connected_;
  // See stage::Feed. 0 before its first feed.
  uint64_t since_ = 0;
  bool has_picture_ = false;
  Devices known_;
  // Those that she had when it dialled, if her desks told in time.
  Devices earlier_;
  // It was not among them at its first picture.
  bool is_new_ = false;
  // This connection has had her seat, or was to have the next.
  bool was_chosen_ = false;
  // By the last shard that it asked.
  bool is_spare_ = false;
  bool moving_ = false;
  std::map<BattleId, Time> next_offers_;
  Bars bars_;
  // Until then, she may have left this encoder without its knowing.
  Time offers_from_ = kLongAgo;
  std::optional<Error> ending_;
  std::unique_ptr<ChunkSource> source_;
  uint64_t outputs_ = 0;
  TranscodedShare transcoded_share_;
  std::vector<std::shared_ptr<Airing>> airings_;
};

}  // namespace duelcast::ingest
