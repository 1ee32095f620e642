#pragma once

#include <map>

#include "common/votes/batch_sender.h"
#include "common/votes/batch_window.h"
#include "common/votes/fair_room.h"

namespace duelcast {

// Passes other nodes' batches on, merged by lane and shard.
class BatchMerger {
 public:
  // Gets the answers to one batch, or none if it has been given up. `held` is as in Answers.
  using Done = std::function<void(std::span<const VoteAnswer>, Duration held)>;

  // The edges' windows keep it far lower.
  static constexpr size_t kRoom = 2'000'000;
  // Of one way that has the room to itself.
  static constexpr size_t kMaxWaitingVotes = kWayShare.open_part(kRoom);

  BatchMerger(Node& node, Leaders& leaders);

  // `slow` is as in Votes. If the merger is full, `done` gets Verdict::retry at once.
  void add(const tally::Line& line, std::string_view batch, size_t votes, tally::Start start, bool slow,
           Done done);
  // Whether a batch of that line has been unanswered for so long.
  bool is_slow(const tally::Line& line, Duration span = World::kLinkSilence) const;
  // The spilled battles with a batch that is so old, and that no other node has.
  std::vector<Poll> without_way(Duration span) const;
  size_t waiting() const { return room_.used(); }

 private:
  struct Share {
    size_t votes;
    Done done;
  };
  struct Batch {
    std::string bytes;
    size_t votes = 0;
    std::vector<Share> shares;
    tally::Start start = tally::Start::merged;
    bool slow = false;
  };

  void send(const tally::Line& line, Batch& batch);

  Node& node_;
  FairRoom room_{kRoom};
  // Each unanswered batch's request, by when it was sent.
  std::multimap<std::pair<tally::Line, Time>, uint64_t> under_way_;
  BatchSender sender_;
  BatchWindow<Batch> window_;
};

}  // namespace duelcast
