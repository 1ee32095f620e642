// Checks and times one viewer as it goes. Pass it to client::Viewer as the witness, and it needs nothing more
// than the few calls at the top. Close the viewer at the end of the run, so that open taps and joins count.
#pragma once

#include "check/meter.h"
#include "check/own_link.h"
#include "check/player.h"
#include "check/recorder.h"
#include "client/viewer.h"

namespace duelcast::check {

class Witness final : public client::ViewerListener {
 public:
  explicit Witness(Recorder& recorder) : recorder_(recorder) {}

  // The client that it is the witness of, which tells the edge in use and the countdown that it shows.
  void follow(const client::Viewer& client) { client_ = &client; }
  // `path` is null if nothing is known below TCP.
  void set_path(const Path* path, Duration round_trip);
  // Where it lives. Call it before the first join.
  void set_region(uint8_t region) { sides_ = {region, region}; }
  // This viewer is slow or stalls now and then, so its figures are reported apart. That excuses nothing.
  void set_impaired() { impaired_ = true; }
  // It reads no faster than this.
  void set_slow(uint32_t bytes_per_s) { link_.set_speed(bytes_per_s); }
  // It does not read, or has dropped off the network.
  void set_stalled(Time now, bool stalled);
  // Its packets are held until then.
  void hold(Time now, Time until);
  // Its link slows down to this, and recovers.
  void begin_dip(Time now, uint32_t bytes_per_s);
  void end_dip(Time now) { link_.end_dip(now); }
  // For an owner that groups taps later, with Timings::add_tap: it gets all but `impaired` and `in_outage`.
  void divert_taps(std::function<void(const TimedTap&)> take) { diverted_ = std::move(take); }
  // It has waited in vain for the final.
  void give_up_on_final(Time now);

  // Its client took no further vote, as too many were unanswered.
  void on_vote_skipped(Time now);

  void prefetch_parts(Prefetching::Reach reach) const;

  // For a vote that goes on without this viewer.
  Standing standing(const client::Cast& cast) const;
  // In the battle that it last joined.
  Sides sides() const { return sides_; }
  // When the countdown in its picture reaches zero, if no further segment comes.
  Time countdown_ends() const { return countdown_ends_; }
  // How long after its cut the last segment came, less the least such time in this run.
  Duration behind_by() const { return age_ - least_age_; }

  void on_join(Time now, const BattleId& battle, Layout layout, client::Intent intent) override;
  void on_joined(Time now, Layout layout, const Media& media) override;
  void on_segment(Time now, const client::Arrival& segment) override;
  void on_ignored(Time now, const client::Arrival& segment) override;
  void on_final(Time now, const protocol::Final& final) override;
  void on_run_ended(Time now, Code code, std::optional<BattleId> next) override;
  void on_tap(Time now, const client::Tap& tap) override;
  void on_switched(Time now, const client::Tap& tap, Code code) override;
  void on_vote(Time now, const client::Cast& cast) override;
  void on_vote_answered(Time now, const client::Cast& cast, VoteAnswer answer) override;
  void on_bytes(Time now, size_t bytes) override;
  // They count for the bitrate, but are no sign of life of the run's edge.
  void on_second_bytes(Time now, size_t bytes) override {
    take_bytes(now, bytes);
    second_heard_ = now;
  }
  void on_connection_lost(Time now, const Error& error) override;

  // See Luggage. It must have joined, and have no path.
  void carry(auto& luggage) {
    luggage(battle_, media_, link_, meter_, player_, connection_, former_, second_heard_, timely_, stalls_,
            joining_, last_index_, chain_, switching_, answered_, last_segment_, last_picture_, last_live_,
            resumed_, on_time_at_, countdown_ends_, last_wait_, voter_, age_, least_age_, read_at_, unread_,
            rate_, metered_rate_, unmetered_bytes_, round_trip_ms_, newest_tap_, sides_, layout_,
            top_rung_asked_, last_vote_timely_, screen_behind_, impaired_, bridging_, awaits_final_,
            saw_last_);
    battle_record_ = &recorder_.record().battles[battle_];
  }

 private:
  struct Connection {
    client::EdgeNumber edge = 0;
    // Its first and last messages.
    Time since = kNever;
    Time heard = Time::min();
    Time lost = kNever;
    bool served = false;
  };
  struct Stall {
    Time began;
    // When the link's trouble before it had ended.
    Time sound_since;
  };
  struct Blackout {
    // It is now while the blackout lasts.
    Time ended;
    // When this viewer would be live again after any other interruption of that length.
    Time limit;
  };
  // An unbroken series of votes that were tapped while the countdown showed time, on one edge.
  struct TimelyVotes {
    uint64_t battle = 0;
    Time from = kNever;
    Time until = Time::min();
    client::EdgeNumber edge = 0;
    bool screen_behind = false;
  };

  void begin_interruption(Time now);
  void take_picture(Time now, const client::Arrival& segment, IndexRecord& index);
  void take_bridge(Time now, IndexRecord& index);
  void check_order(const client::Arrival& segment);
  void check_chain(const client::Arrival& segment);
  void check_switch(Time now, const client::Arrival& segment, Time displayed);
  void check_answer(Time now, const client::Tap& tap, Code code);
  void check_way_back(Time now);
  void plead(Plea plea, Time from, Time until);
  void time_segment(Time now, Player::Showing showing, const IndexRecord& index);
  void time_join(Time now, Code code);
  void time_tap(const TimedTap& answered);
  void time_taps_displayed_by(Time by);
  void note_silence(Time now);
  void note_late_read(Promise promise);
  void take_bytes(Time now, size_t bytes);
  void meter();
  bool low_rung() const;
  Vantage vantage() const { return {sides_, round_trip_ms_, low_rung()}; }
  Sides sides_in(const BattleId& battle) const;
  void note_region(const BattleId& id, BattleRecord& battle, Time now) const;
  Timings& own_timings() { return recorder_.record().timings_of(sides_); }
  bool own_interruption(Time from) const;
  Time link_failure_after(Time from) const;
  // The part of a wait that counts for the service bar, if any does.
  std::optional<Duration> timed(Time from, Time until) const;
  // The same, and it counts a wait that is left out.
  std::optional<Duration> count_timed(Time from, Time until);
  std::optional<Blackout> last_blackout(Time now) const;
  bool blackout_backlog(Time now) const;
  bool blackout_excuses(const client::Tap& tap, Time now) const;
  Scores& scores() { return recorder_.record().scores; }
  // These two add where and when it happened.
  void violate(Promise promise, std::string example);
  void expect(Promise promise, bool holds, auto describe) {
    ++scores()[promise].checked;
    if (!holds) [[unlikely]] {
      violate(promise, describe());
    }
  }
  void note_voter_silent();
  bool may_be_silent(Time now) const;
  void vote_in_other(const BattleId& battle, Time now);

  // What a viewer on a path needs for the short windows, once that has lost a packet.
  struct Packets {
    Meter meter;
    std::vector<Piece> unmetered;
  };

  Recorder& recorder_;
  const client::Viewer* client_ = nullptr;
  BattleId battle_;
  BattleRecord* battle_record_ = nullptr;
  // The last battle in which it voted without watching.
  BattleRecord* other_record_ = nullptr;
  std::optional<Media> media_;
  OwnLink link_;
  Meter meter_;
  std::unique_ptr<Packets> packets_;
  Player player_;
  // The newest, and the last one that was lost after it had brought a segment.
  Connection connection_;
  Connection former_;
  Time second_heard_ = Time::min();
  std::vector<TimelyVotes> timely_;
  std::vector<Stall> stalls_;
  std::optional<client::Intent> joining_;
  std::optional<Index> last_index_;
  // Of the last segment, if that was chained: its layout, and the link that a synthetic one asks of the next.
  std::optional<std::pair<Layout, uint32_t>> chain_;
  std::optional<client::Tap> switching_;
  // Taps are timed once their segments have been displayed, or the run has ended.
  std::vector<TimedTap> answered_;
  std::function<void(const TimedTap&)> diverted_;
  // The arrivals of the last segment, the last real one and the last live one.
  Time last_segment_;
  Time last_picture_;
  Time last_live_;
  // The arrival of the first segment after the last blackout.
  Time resumed_;
  // A fault from before this cannot explain a bridge.
  Time on_time_at_;
  Time countdown_ends_ = Time::min();
  // The end of the last wait for a picture that only a fault can explain.
  WallMs last_wait_ = 0;
  // Taken from its first vote's ID.
  uint64_t voter_ = 0;
  Duration age_{};
  Duration least_age_{};
  // When the last message was read, and how long it may have lain unread.
  Time read_at_;
  Duration unread_{};
  Rate rate_;
  Rate metered_rate_;
  uint32_t unmetered_bytes_ = 0;
  uint16_t round_trip_ms_ = 0;
  uint16_t newest_tap_ = 0;
  Sides sides_;
  Layout layout_;
  // Since a segment last came with no tap open.
  uint8_t top_rung_asked_ = 0;
  bool last_vote_timely_ = false;
  // Its own link has put its screen over 4 s behind.
  bool screen_behind_ = false;
  bool impaired_ = false;
  bool bridging_ = false;
  bool awaits_final_ = false;
  bool saw_last_ = false;
};

}  // namespace duelcast::check
