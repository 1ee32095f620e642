// What one viewer receives of one battle: consecutive indexes, each in the layout then in force.
//
// A run has a slot every segment duration, at first in the phase of its join, and then soon after the
// segments come. A switch is decided here alone: the old layout goes on until the new one's segment for the
// next unsent index is in hand. An index that has become too old to show goes as a bridge, until the run is
// nearly live again.
//
// A join, a switch and the way back from a bridge all land on plain segments. A viewer that can play chains
// moves to its layout's chain at the start of the next group.
//
// run.cpp has its life from the Join to the end, and each of the other run_*.cpp one of its jobs.
#pragma once

#include "edge/sending/outlet.h"
#include "edge/sending/slot_drift.h"
#include "edge/viewers/audience.h"
#include "edge/viewers/place.h"
#include "edge/viewers/run_log.h"
#include "edge/viewers/size_choice.h"

namespace duelcast {

class Run {
 public:
  // `wake` is set whenever `step` has something new to look at. `watching` if the connection has had a run,
  // and `ticket` is the one that it has waited with, or null.
  Run(Audience& audience, Outlet& outlet, Timer& wake, const protocol::Join& join, bool watching,
      const WaitingLine::Ticket* ticket);
  Run(const Run&) = delete;
  Run& operator=(const Run&) = delete;

  // The stage's answer about the battle.
  void open(const Result<Battles::Held>& battle, const Grant& grant);
  // A run belongs to the token that joined, and then to each later one that opens its battle.
  void give_to(const Grant& grant);
  void offer_to(const Grant& grant);
  // While that holds, no Joined is sent, and so no first segment.
  void withhold(bool withheld);
  // Takes a Join that `goes_on`. Its Joined goes with a later segment.
  void go_on(uint16_t request);
  // Its terms then ask for a report of each segment.
  void ask_for_reports(bool asks) { asks_for_reports_ = asks; }
  void tap(const protocol::Switch& request);
  // The battle is now known well enough to judge that tap's layout, unless the stage has failed with this
  // code.
  void vouch_for_tap(uint16_t number, Code code);
  // Does nothing if none is open.
  void answer_tap(Code code);
  // True if `step` has something new to look at. Most reports change nothing before the next slot.
  bool take(Time now, const protocol::Report& report);
  // Sends what is due, and returns when to look again.
  Time step(Time now);
  void prefetch_parts(Prefetching::Reach reach) const;
  // Answers whatever is open. A run that has begun says RunEnded, unless the viewer itself has left it.
  void end(Code code, bool by_viewer = false);
  // Ends it as `overloaded`, so that others stay live. Its connection stays open for its votes.
  void turn_out();
  // Its viewer's rank, in 256ths of the edge's. See Seniority. It may be `beyond_seats` of its link.
  void set_standing(uint8_t standing, bool beyond_seats) {
    standing_ = standing;
    beyond_seats_ = beyond_seats;
  }

  const BattleId& battle_id() const { return join_.battle; }
  uint64_t token() const { return token_; }
  // Whether its battle bans that grant's viewer, or the one to whom the run belongs.
  bool bans(const Grant& grant) const {
    return battle_ && (grant.banned_in(battle()) || (!host_ && battle().bans(person_)));
  }
  bool of_host() const { return host_ != nullptr; }
  bool of_spectator() const { return of_spectator_; }
  // See LinkSeats::has_hit.
  bool is_hit_by_losses() const { return audience_.overload.link().has_hit(outlet_.steering().lost_at()); }
  bool has_tap() const { return tap_.has_value(); }
  // It has an open tap that another edge could still serve.
  bool tap_fits_a_move(Time now) const;
  bool over() const { return over_; }
  // Its Join was refused as `overloaded`.
  bool turned_away() const { return turned_away_; }
  // What it asked for, if its viewer was told to wait in line.
  std::optional<WaitingLine::Wish> wish() const;
  bool takes_dates() const { return join_.takes_dates; }
  // Null until the stage has answered.
  const Battles::Held& held_battle() const { return battle_; }
  // Its viewer seemed gone, and others have taken its place.
  bool displaced() const { return displaced_; }
  bool started() const { return started_; }
  std::optional<Index> next_index() const { return next_; }
  // How old the cut of its last segment is.
  Duration behind(Time now) const;
  Time joined_at() const { return joined_at_; }
  // Whether what is queued can wait for the next segment.
  bool sends_soon(Time now) const;
  // Whether it does so however long that takes, so that an answer needs no wake-up.
  bool carries_messages() const {
    return started_ && !over_ && audience_.overload.gives_up(Comfort::single_writes);
  }
  // How long the first segment of a write waits for the second.
  Duration pair_wait() const { return paired_ ? media().segment() : 0us; }
  // The longest silence that the viewer expects.
  Duration hold_after() const;
  // Whether this edge has no way to the run's pictures or to the news of its end, which another may have.
  bool stranded(Time now) const;

 private:
  using Need = delivery::Need;
  using Occasion = SizeChoice::Occasion;

  // Segments in flight are looked at this often in a period, when the next one depends on them.
  static constexpr int kLooksInPeriod = 8;

  class Feed : public delivery::Reader {
   public:
    explicit Feed(Run& run) : run_(run) {}
    Layout layout() const { return stream()->rendition().layout.plain(); }
    bool chained() const { return stream()->rendition().layout.chained(); }

   private:
    void on_change() override;
    Index oldest_wanted() const override;
    Run& run_;
  };
  struct Tap {
    uint16_t number = 0;
    Layout layout;
    Time made;
    Time refuse_at;
    bool vouched = false;
    // The mixers have refused a larger automatic size.
    bool smallest = false;
  };

  const Battle& battle() const { return *battle_->battle; }
  const Media& media() const { return battle().spec.media; }
  uint32_t bits_per_s(Layout layout) const { return media().rung_bits_per_s[layout.rung()]; }
  Code admit(Layout layout) const;
  void end_in(Layout layout, Code code);
  void end_joined(Layout layout);
  void follow(Layout layout, Need need);
  Need need_to_go_on() const { return next_ ? Need::running : Need::joining; }
  bool can_shrink(Layout layout, bool automatic) const;
  bool resumes_in_stride() const;
  protocol::Joined joined(Layout layout) const { return {join_.request, layout, media(), join_.takes_dates}; }
  bool waits_out_trouble() const { return next_ || in_outage_; }
  Time rests_until() const;
  static bool holds_chained(const delivery::Stored& segment);
  bool chain_is_due() const;
  void enter_chain();
  void mind_chain();
  void await_region(Time now);
  void fetch_bridges(Time now, Duration span);
  void open_bridges(Time now, Index from);
  Layout choose(Occasion occasion, Layout asked) const;
  bool aim_at(Layout layout, Need need);
  void leave_time_to_refuse(Duration unread);
  Time refuse_at() const;
  void settle_target(Time now);
  void heed_path(Time now);
  void step_down(Time now);
  void resize();
  Code obstacle(Index index) const;
  const delivery::Stored* picture_of(Index index) const;
  Duration oldest_picture(Duration age_on_arrival) const;
  Duration oldest_on_long_path() const;
  Time cut_at(Index index) const;
  Time too_old_at(Index index) const;
  bool suits_pairs() const;
  void mind_load(Time now);
  void note_miss(Time now);
  Time send_due(Time now);
  size_t bytes_behind(Index index, const Feed& from, size_t bytes) const;
  Time advance(Time now);
  void renew_slot(Time now, Index index);
  Time wait_for_target(Index index, const delivery::Stored& old) const;
  Time due_at(size_t bytes) const;
  Time try_picture(Time now, Index index);
  Time try_bridge(Time now, Index index);
  Time ask_for_bridges(Time now);
  Time expect_bridges(Time now);
  Time try_send(Time now, Index index, const delivery::Stored& segment, Feed& from, Time due);
  std::string answers_before(const Feed& from, const delivery::Stored& segment) const;
  bool pooled(Time now) const;
  protocol::Terms terms_at(Time now, size_t rung) const;
  Time allowed_at(const Feed& from, size_t bytes) const;
  Time hold_up(Time now);
  void send(Time now, Index index, const delivery::Stored& segment, Feed& from, std::string_view prefix);
  void note_wait(Duration waited);
  void meter(Index index, bool picture, size_t bytes);
  void move_slot(Time now, Index index, bool picture);
  void sent_picture(Time now, bool switching);

  Audience& audience_;
  Outlet& outlet_;
  Timer& wake_;
  protocol::Join join_;
  Time joined_at_;
  Battles::Held battle_;
  std::unique_ptr<RunLog> log_;
  // Of the token to which it belongs. `host_` is null for a viewer's, and may not be in the battle yet.
  uint64_t token_ = 0;
  uint64_t person_ = 0;
  std::unique_ptr<const std::string> host_;
  // The layout of an open tap, or of a step of the automatic size.
  Feed target_{*this};
  std::optional<Tap> tap_;
  // Open from the first bridge until the next picture.
  Feed bridge_{*this};
  // Open from the last cut of a group until the run has reached the next, which starts at that index.
  Feed chain_{*this};
  Index chain_from_ = 0;
  // The segments are ahead of this edge's copy of the battle.
  Time awaits_news_since_ = kNever;
  Time bridging_since_;
  // These four are together, as each new segment has them read for all its viewers.
  Feed current_{*this};
  std::optional<Index> next_;
  // When the next segment is to go, or kNever if it is overdue.
  Time next_send_ = kNever;
  // Media::group while the run could move to a chain, and otherwise 0.
  uint8_t group_to_enter_ = 0;
  // The last segment was chained, so the next may go on from it.
  bool linked_ = false;
  Time slot_;
  SlotDrift drift_;
  // When a player with the usual buffer runs out, if the next segment has not come.
  Time needed_at_;
  Time held_up_since_ = kNever;
  // When it was last told to Overload as one that misses pictures for lost packets.
  Time missed_at_ = kLongAgo;
  // Of the last segment or Hold that Overload knows of.
  Time counted_beat_;
  SizeChoice size_;
  Place place_{audience_.places};
  // Its place among those who stop pooling their votes.
  uint8_t turn_;
  uint8_t standing_ = UINT8_MAX;
  Newcomer newcomer_;
  // See WaitingLine::Ticket.
  std::optional<NodeId> referred_to_;
  bool waited_;
  bool owes_joined_ = true;
  bool owes_date_ = join_.takes_dates;
  bool started_ = false;
  bool beyond_seats_ = false;
  bool withheld_ = false;
  bool asks_for_reports_ = false;
  bool of_spectator_ = false;
  // It gets two segments in each write.
  bool paired_ = false;
  bool over_ = false;
  bool turned_away_ = false;
  bool in_line_ = false;
  bool displaced_ = false;
  // It was asked for while no edge nearby had pictures. Refused, it would only go from door to door.
  bool in_outage_ = false;
};

}  // namespace duelcast
