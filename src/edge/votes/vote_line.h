// An edge's votes for one line to a lane. A window bounds those under way. The rest wait here, and their
// battles take turns.
//
// A line that gets no answer for some seconds has *stalled*, and hands its votes back. Its batches stay under
// way, and the first answer ends the stall. A viewer's vote stays here even then, and is sent again until it
// has a lasting answer.
#pragma once

#include <absl/container/btree_map.h>
#include <absl/functional/function_ref.h>

#include "base/window.h"
#include "common/votes/batch_sender.h"
#include "contracts/messages/vote_batch.h"
#include "edge/votes/ticket_queue.h"

namespace duelcast {

class VoteLine {
 public:
  using Ticket = HeldVotes::Ticket;
  // Hears of a battle whose votes have gone back to their senders.
  using Returned = std::function<void(const Poll&)>;

  // What the lines of one edge share.
  struct Context {
    Node& node;
    HeldVotes& held;
    BatchSender& sender;
    Returned returned;
    // The battles whose viewers' votes are kept, and whether each has spilled.
    absl::flat_hash_map<Poll, bool> kept{};
    uint64_t& answered_votes =
        node.metrics().counter("edge_lane_votes_total", "Votes that lanes have answered.");
    uint64_t& waited_ms = node.metrics().counter("edge_lane_wait_milliseconds_total",
                                                 "How long those were under way, without their waits here.");
    uint64_t& held_ms = node.metrics().counter("edge_stage_wait_milliseconds_total",
                                               "The part of that in which lanes waited for a stage.");
  };

  VoteLine(Context& context, const tally::Line& line);

  // Votes that were cast `alone` have a turn of their own, so the platform's do not hold up viewers.
  void add(uint64_t serial, Ticket ticket, const Vote& vote, bool alone, Time now) {
    if (!queues_.empty() || open_.writer.size() >= room_) return enqueue(serial, ticket, alone);
    open_.add({line_.pair.shard, serial}, ticket, vote, now);
  }
  // Sends what was added and fits the window.
  void flush();
  // Call it a few times a second.
  void check_for_stall();
  // The same. Gives the kept votes whose pause is over, by serial. They must be queued again.
  absl::btree_map<uint64_t, std::vector<Ticket>> take_rested();
  void requeue(uint64_t serial, std::vector<Ticket> tickets);

  bool stalled() const { return stalled_; }
  // For how long batches have been under way without any answer.
  Duration silence() const;
  // The paused ones count too.
  size_t queued(uint64_t serial) const;
  // Those of all battles that wait for the window.
  size_t queued() const;
  // Those of all battles that are under way, queued or paused.
  size_t votes() const;
  // When the battle's oldest vote here arrived, or kNever.
  Time oldest(uint64_t serial) const;
  bool empty() const {
    return flights_.empty() && open_.tickets.empty() && queues_.empty() && paused_.empty();
  }
  Time heard() const { return heard_; }

 private:
  struct Batch {
    // The first of some votes in a row for one battle.
    struct Run {
      uint64_t serial;
      Time arrived;
      size_t place;
    };

    void add(const Poll& poll, Ticket ticket, const Vote& vote, Time arrived) {
      if (runs.empty() || runs.back().serial != poll.serial || arrived < runs.back().arrived)
        runs.push_back({poll.serial, arrived, tickets.size()});
      writer.add(poll, vote);
      tickets.push_back(ticket);
    }

    uint64_t serial_at(size_t place) const {
      return std::prev(std::ranges::upper_bound(runs, place, {}, &Run::place))->serial;
    }

    BatchWriter writer;
    std::vector<Ticket> tickets;
    std::vector<Run> runs;
  };
  struct Flight {
    Batch batch;
    Window::Ticket sent;
    // By place. Empty unless some votes have been handed back for good.
    std::vector<bool> dropped;
  };
  // One battle's kept votes that got no lasting answer.
  struct Paused {
    Time until;
    Time oldest = kNever;
    std::vector<Ticket> tickets{};
  };
  // A battle's serial, and whether the votes were cast alone.
  using Turn = std::pair<uint64_t, bool>;

  void enqueue(uint64_t serial, Ticket ticket, bool alone);
  void send(Batch batch);
  void send_queued();
  void land(const tally::Answers& given);
  // Tells the vote's senders to retry, and says whether it is kept.
  bool hand_back(uint64_t serial, Ticket ticket);
  void pause(uint64_t serial, Ticket ticket);
  void hand_back_queued(absl::FunctionRef<bool(uint64_t serial, Ticket)> hand_back);
  void stall();

  Context& context_;
  tally::Line line_;
  Window window_;
  // The window's, which each vote would otherwise work out.
  size_t room_ = window_.room();
  Batch open_;
  // None is empty.
  absl::btree_map<Turn, TicketQueue> queues_;
  Turn last_turn_;
  absl::btree_map<uint64_t, Paused> paused_;
  // By request, which is also by age.
  absl::btree_map<uint64_t, Flight> flights_;
  Time heard_ = context_.node.now();
  bool stalled_ = false;
  // When an overdue batch was last seen with any node, and with its cell.
  Time taken_ = kLongAgo;
  Time at_cell_ = kLongAgo;
};

}  // namespace duelcast
