#pragma once

#include "client/luggage.h"
#include "client/net/ways_abroad.h"
#include "load/bad_link.h"
#include "load/detour.h"
#include "load/viewer_pool.h"

namespace duelcast::load {

// A viewer who follows one rank from battle to battle, on one connection.
class ScriptedViewer final : public client::ViewerListener,
                             private client::Transport,
                             private Prefetching,
                             public std::enable_shared_from_this<ScriptedViewer> {
 public:
  ScriptedViewer(ViewerPool& pool, const Action& arrival);

  // Asks where to connect, and joins.
  void arrive(Time scheduled, client::EdgeNumber edge);
  // Its open votes go to the platform.
  void leave(Time now);
  void tap(Time now, const Action& action);
  void vote(Time now, const Action& action, const VoteId& id);
  bool resend(Time now, const client::Cast& cast);
  void drop(Time now, Time until);
  void dip(Time now, Time until, double ratio);
  void hold_packets(Time now, Time until);
  void give_up_on_final(Time now) { witness_.give_up_on_final(now); }

  bool impaired() const { return link_ && link_->impaired(); }
  // Its rank's last battle is over.
  bool finished() const { return state_ == State::finished; }
  size_t open_votes() const { return viewer_.open_votes() + (detour_ ? detour_->open_votes() : 0); }
  std::optional<ViewerPool::Seen> newest() const;
  void load_ahead(int step) const { socket_.load_ahead(step); }

  // The action that made it, with the slot that it has now.
  const Action& arrival() const { return arrival_; }
  // After it has booked: the edge to whose part it goes, unless it stays after all.
  std::optional<client::EdgeNumber> set_out();
  void carry(client::Luggage& luggage);
  void note_journey(Time now, Duration span);

 private:
  enum class State : uint8_t { arriving, voting, awaiting_final, moving, finished };

  void connect(client::Slot slot, client::EdgeNumber edge) override;
  void send(client::Slot slot, std::string_view message) override { transport().send(slot, message); }
  void disconnect(client::Slot slot) override;
  std::optional<client::EdgeNumber> edge_at(const std::string& url) override {
    return transport().edge_at(url);
  }
  bool carries_to(client::EdgeNumber edge) const override;
  client::Transport& transport() { return socket_; }

  void on_segment(Time now, const client::Arrival& segment) override;
  void on_run_ended(Time now, Code code, std::optional<BattleId> next) override;
  void on_vote_answered(Time now, const client::Cast& cast, VoteAnswer answer) override;
  bool take_resend(Time now, const client::Cast& cast) override;
  void on_bytes(Time now, size_t bytes) override;
  void on_silence(Time now) override;
  void on_connection_lost(Time now, const Error& error) override;

  void prefetch_parts(Reach reach) const override {
    witness_.prefetch_parts(reach);
    reach == Reach::near ? prefetch(*this) : viewer_.prefetch_votes();
  }

  bool can_travel() const;
  BadLink& link();
  bool dropped() const { return link_ && link_->dropped(); }
  // Tells the phone's link of the bitrate, and gives the layout as the protocol names it.
  Layout ask_for(Layout layout);
  bool may_vote(Time now) const;
  // Keeps a tap or a vote for the next picture. Its wait still counts from its scheduled time.
  void hold(const Action& action, const char* incident);
  void join();
  void learn_of_close(Time now);
  void move_on(Time now, uint8_t marks);
  void on_alarm(Time now);
  void receive_from(Time now, std::optional<Outlet> outlet, bool chained = false);
  void note_bridge(Time now);
  void note_watched_abroad(const client::Arrival& segment);
  void log_tap(const check::TimedTap& timed);
  BulkVoter::Parcel parcel_of(const client::Cast& cast) const;

  ViewerPool& pool_;
  Context& context_;
  Region region_;
  Random random_;
  client::WebSocket socket_;
  std::unique_ptr<Phone> phone_;
  check::Witness witness_;
  client::Viewer viewer_;
  client::WaysAbroad abroad_{socket_, viewer_};
  std::unique_ptr<BadLink> link_;
  std::unique_ptr<Detour> detour_;
  client::Alarm alarm_;
  // Since when it has wanted a first segment, across refused joins.
  std::optional<client::Intent> wish_;
  Time move_on_at_ = kNever;
  Time widen_at_ = kNever;
  Time dip_ends_ = kNever;
  BattleNumber battle_;
  Layout layout_;
  State state_ = State::arriving;
  bool automatic_ = false;
  bool served_ = false;
  Index index_ = 0;
  std::optional<Outlet> outlet_;
  // The same, while its segments are not chained.
  std::optional<Outlet> plain_outlet_;
  bool had_picture_ = false;
  Liveness liveness_;
  std::vector<Action> held_;
  // The edge in use at each recent tap, by the tap's scheduled time.
  std::vector<std::pair<Time, Outlet>> tapped_;
  std::optional<std::pair<uint16_t, uint64_t>> lost_;
  // When an edge last sent it away, and how much of the move since then was the generator's own.
  Time moved_at_ = kLongAgo;
  Duration held_up_{};
  bool has_set_out_ = false;
  Action arrival_;
  bool is_guest_ = false;
  // An older attempt that it has brought must not send it back.
  bool unpacking_ = false;
  std::optional<std::pair<client::Slot, client::EdgeNumber>> journey_;
};

}  // namespace duelcast::load
