#pragma once

#include "stage/commands/namings.h"
#include "stage/lanes/bars.h"

namespace duelcast::stage {

// Where a leader takes commands and chunks. A command goes through the log even if it only reads, so a
// deposed leader cannot answer. Only a stored result, which never changes, is answered without it.
class Desk : public Observer {
 public:
  // May be called at once, and is never called once the term is over.
  using Answered = std::function<void(const Result<const Battle*>&, uint64_t ticket)>;

  struct Uses {
    Replica& replica;
    const CellSettings& settings;
    Archive& archive;
    ChunkStore& chunks;
    LaneChoice& choice;
    UsedSerials& serials;
    Outbox<ClientReplies>& clients;
    Outbox<FeedReplies>& feeds;
  };

  Desk(Term& term, const Uses& uses, Bars& bars);

  // Whether the shard holds so many battles, running or lately ended, that no ID is minted on it.
  static bool full(const ShardState& state);
  // The same for finals that the platform has not taken.
  static bool clogged(const ShardState& state);

  void ask(Ask request, std::function<void(Answer)> send);
  void run(const BattleId& id, command::Command command, Answered answered,
           const std::optional<command::Tag>& seen = {}, std::optional<command::Legacy> passed = {},
           bool reserved = false);
  void list(NodeId from, const List& list);
  void read_gifts(NodeId from, ReadGifts request);
  void add_chunk(const step::AddChunk& chunk);

  void on_answer(uint64_t request, const Result<const Battle*>& result, uint64_t ticket) override;
  void on_feed(const Feed& feed, uint64_t sequence, Code code) override;

 private:
  void add_extras(const Staged& staged, const command::Read& read, Answer& answer) const;
  void search(step::RunCommand step, Answered answered);
  // Fills in what the leader picks for a new battle, or throws Refusal.
  void admit(step::RunCommand& step, const BattleSpec& spec);
  void propose(step::RunCommand step, Answered answered);
  // For a command on a battle that does not exist.
  bool drain_forbids(const step::RunCommand& step) const;
  void turn_away(step::RunCommand create, Answered answered);
  Result<const Battle*> confirm_take_down(const Battle& battle) const;
  bool draining() const;
  LogRoom room() const;
  void tell_room();

  Term& term_;
  Uses uses_;
  Bars& bars_;
  absl::flat_hash_map<uint64_t, Answered> waiting_;
  Namings namings_;
  uint64_t last_request_ = 0;
  // Counts the battles that were given lanes.
  uint64_t turn_ = term_.state.books().last_serial;
  // When the shard last had a tally cell for new battles.
  Time had_tally_ = term_.began;
  uint64_t& refused_;
  Timer timer_;
};

}  // namespace duelcast::stage
