#pragma once

#include "stage/commands/announcer.h"
#include "stage/commands/feed_announcer.h"
#include "stage/commands/reserver.h"
#include "stage/commands/usage_meter.h"
#include "stage/commands/watchers.h"
#include "stage/cuts/cutter.h"
#include "stage/hosts/seat_announcer.h"
#include "stage/results/janitor.h"
#include "stage/results/rewind.h"

namespace duelcast::stage {

// The duties of a shard's leader. They live for one term, and keep nothing that the next leader needs.
class Leader {
 public:
  // See step::DoubtCounts.
  Leader(Services& services, LogNumber log, const ShardState& state, CutServer& cuts, bool from_backup)
      : services_(services), term_(services, log, state), cuts_(cuts), from_backup_(from_backup) {
    for (const auto& [serial, staged] : state.battles()) {
      for (Observer* observer : observers_) observer->on_change(staged);
    }
  }

  std::span<Observer* const> observers() const { return observers_; }
  Scorer& scorer() { return scorer_; }

  // Takes one item of a batch of requests. `replies` is the outbox for that kind of client.
  template <class Request, class Replies>
  void take(NodeId from, Request request, Outbox<Replies>& replies) {
    if (auto& farewell = callers_[{from, Replies::kType}]; !farewell) {
      farewell = [from, &replies, shard = term_.shard] { replies.send(from, NotLeader{shard}); };
    }
    if constexpr (std::is_same_v<Request, Ask>) {
      scorer_.when_informed(request, [=, this, &replies] {
        const bool reads = std::holds_alternative<command::Read>(request.command);
        desk_.ask(request, [this, reads, from, &replies](Answer answer) {
          if (reads && answer.battle) answer.battle->close_awaits = cutter_.close_awaits(answer.battle->id);
          replies.send(from, std::move(answer));
        });
      });
    } else if constexpr (std::is_same_v<Request, List>) {
      desk_.list(from, request);
    } else if constexpr (std::is_same_v<Request, ReadGifts>) {
      desk_.read_gifts(from, std::move(request));
    } else if constexpr (std::is_same_v<Request, step::OpenFeed>) {
      term_.propose(request);
    } else if constexpr (std::is_same_v<Request, step::AddChunk>) {
      desk_.add_chunk(request);
    } else if constexpr (std::is_same_v<Request, roster::Report>) {
      request.way.push_back(from);
      cutter_.take(request);
    } else if constexpr (std::is_same_v<Request, Used>) {
      usage_.take(from, std::move(request));
    } else {
      watchers_.take(from, request);
    }
  }

  void take(const CallPost::Address& from, const calls::Mark& mark) { cutter_.take(from, mark); }
  void inquire(const BattleId& id) { watchers_.inquire(id); }
  void forget(NodeId peer) {
    watchers_.forget(peer);
    callers_.erase(callers_.lower_bound({peer, 0}), callers_.upper_bound({peer, UINT16_MAX}));
  }
  size_t stuck_finals() const { return announcer_.stuck(); }
  // Has every client of this term ask again, which it would not do if this node were elected again.
  void resign() {
    for (const auto& [caller, farewell] : callers_) farewell();
  }

 private:
  // Each duty gets only those that it uses.
  Services& services_;
  Term term_;
  CutServer& cuts_;
  bool from_backup_;
  Scorer scorer_{term_,
                 {services_.settings, services_.lanes, services_.choice, services_.means, services_.serials,
                  services_.leaders, from_backup_}};
  Janitor janitor_{term_, {services_.settings, services_.archive}};
  Rewind rewind_{term_, {services_.replica, services_.archive}};
  Announcer announcer_{term_, {services_.notifier, services_.archive}};
  FeedAnnouncer feed_announcer_{term_, {services_.notifier, services_.announces_feeds}};
  SeatAnnouncer seat_announcer_{term_.node, term_.state};
  UsageMeter usage_{term_, services_.usage};
  Reserver reserver_{term_, services_.other_shards};
  Desk desk_{term_,
             {services_.replica, services_.settings, services_.archive, services_.chunks, services_.choice,
              services_.serials, services_.clients, services_.feeds},
             scorer_.bars()};
  Watchers watchers_{term_, {services_.clients, services_.feeds}, desk_, cuts_};
  Cutter cutter_{term_,
                 {services_.chunks,
                  services_.rosters,
                  services_.feeds,
                  {services_.archive, services_.choice, services_.lanes, services_.calls, services_.time,
                   services_.edges_asked}},
                 scorer_,
                 watchers_,
                 cuts_};
  std::array<Observer*, 10> observers_{&scorer_, &cutter_,   &janitor_,        &announcer_, &feed_announcer_,
                                       &desk_,   &watchers_, &seat_announcer_, &usage_,     &reserver_};
  // By node and kind of client, until its session ends.
  std::map<std::pair<NodeId, uint16_t>, std::function<void()>> callers_;
};

}  // namespace duelcast::stage
