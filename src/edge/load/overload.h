#pragma once

#include "edge/load/edge_loads.h"
#include "edge/load/jams.h"
#include "edge/load/level.h"
#include "edge/load/link_seats.h"
#include "edge/load/loop_meter.h"
#include "edge/load/shedding.h"

namespace duelcast {

// Gathers an edge's signs of load, and keeps its Level. The rest of the edge asks here what is given up, and
// how much of it.
class Overload {
 public:
  // What it needs to know of the viewers.
  struct Viewers {
    // How long a seated viewer has waited for its turn.
    std::function<Duration()> waited;
    // See Signs::sinking.
    std::function<bool()> sinking;
    // The runs, with those that have lent their places.
    std::function<int64_t()> seated;
    // The runs beyond the link's seats that go on, since they lose no packets.
    std::function<int64_t()> spared;
    // Some have yet to be told that their runs have ended.
    std::function<bool()> telling;
    // Is called after each look at the signs.
    std::function<void()> looked;
  };

  // An edge with fewer runs and connections is not late because of them, so it does not measure its loop.
  static constexpr int64_t kFewRuns = 250;

  Overload(Node& node, EdgeLoads& loads, Viewers viewers);

  Level level() const { return level_; }
  bool gives_up(Comfort comfort) const { return duelcast::gives_up(level_, comfort); }
  // The last time that it did.
  Time gave_up_at(Comfort comfort) const { return gave_up_at_[static_cast<size_t>(comfort)]; }
  // The same for the lone votes of a viewer whose own last packet was lost then.
  Time pooled_at(Time lost_at) const {
    return std::max(gave_up_at(Comfort::lone_votes), std::min(jams_.viewers_jammed_at(), lost_at));
  }
  // When it last handed a viewer on, or refused those who resume.
  Time unseated_at() const { return std::max(loads_.announced_movers_at(), gave_up_at(Comfort::resumes)); }
  const Signs& signs() const { return signs_; }
  const Jams& jams() const { return jams_; }
  bool measuring() const { return look_.pending(); }

  // Whether viewers wait in line. An edge that is only handing them on has them do so for the sake of taps.
  bool takes_turns() const;
  // Whether some of them wait for longer than their players can.
  bool starves() const;
  // How many of its runs it could carry, if it had nothing else to do.
  double carriable() const { return std::min(static_cast<double>(runs_), meter_.most_now()); }
  // The share of the runs that go by seniority. The others share what time is left, so that a passing
  // shortage makes each of them a little late, and costs none its pictures.
  double ranked_share() const;
  // The share of the runs that get two segments in a write, while single writes are given up.
  double paired_share() const { return paired_share_; }
  // How many runs its way to the viewers carries. Those beyond that rest, if the signs say so.
  const LinkSeats& link() const { return link_; }
  // The same with those that are spared.
  double link_seats() const { return link_.seats() + static_cast<double>(spared_); }
  // How many of the runs that are `staying` should go to a neighbour now.
  size_t movers_due(int64_t staying);
  // It is so late that those who go should not wait for their next segment.
  bool sheds_at_once() const;
  // Its loop waits for cores that are all taken. Moves add to that, so only those of a slow round are made.
  bool machine_is_full() const;
  // How many runs must end now.
  size_t endings_due();
  // Whether it has ended so many more than it had to, to gain the time for telling them, and has done that.
  bool has_seats(size_t runs) const;
  // The share of its CPU or link that is in use, as it tells its neighbours. From 1 on it has no room.
  double share_in_use() const;
  // The share of the last second in which the loop was busy, handshakes included.
  double loop_share() const { return meter_.busy_share(); }
  // How long a message that is read now may have lain unread, and how late its answer may be, together. Its
  // socket shows that it has for at least `unread`.
  Duration own_delay(Duration unread) const;

  void count_runs(int64_t runs);
  // Handshakes and requests have taken that share of the loop's time.
  void count_connections(int64_t connections, double handshake_share);
  void note_connection() { jams_.count_connection(); }
  void note_vote() { jams_.count_vote(); }
  // Stalls hit an edge however few its viewers are, so one that does not measure looks for them at each step.
  void note_step() {
    if (!measuring() && (signs_.stalls || node_.cpu().stalls())) review();
  }
  void note_join() { meter_.note_join(); }
  void note_resume();
  void note_tap(Duration unread);
  // See Jams::note_loss.
  void note_loss(Time now, double share);
  void note_write(Duration period, int pictures, bool suits_pairs) {
    meter_.note_write(period, pictures, suits_pairs);
  }
  void note_picture(Duration period) { link_.note_picture(period); }
  void note_fate(Time sent, uint32_t packets, uint32_t resends) { link_.note_fate(sent, packets, resends); }
  void note_pair(Time now) { paired_at_ = now; }

 private:
  bool hands_on() const { return gives_up(Comfort::kept_viewers) && !signs_.rush; }
  bool is_pressed() const;
  double lighter_neighbours() const;
  double counted_share() const;
  double sending_load() const;
  double need() const;
  double share_of_a_run() const;
  std::optional<Duration> patience_with_link() const;
  void review();
  void look();
  void log_trouble();
  void time_shortage(Duration span);
  void pace_pairs(Duration span);

  Node& node_;
  EdgeLoads& loads_;
  Viewers viewers_;
  Level level_ = Level::calm;
  std::array<Time, static_cast<size_t>(Comfort::runs) + 1> gave_up_at_{};
  Signs signs_;
  LoopMeter meter_{node_};
  Jams jams_{node_};
  LinkSeats link_;
  Shedding shedding_;
  int64_t runs_ = 0;
  int64_t connections_ = 0;
  int64_t spared_ = 0;
  double handshake_share_ = 0;
  double paired_share_ = 0;
  // The runs that fitted when it last ended some.
  double seats_ = 0;
  Time paired_at_ = kLongAgo;
  // When it last gave up no viewer to its neighbours, when it was last late with turns and pairs, and when a
  // shortage had last gone on for long.
  Time relieved_at_ = kLongAgo;
  Time pressed_at_ = kLongAgo;
  Time short_at_ = kLongAgo;
  Time needed_time_at_ = kLongAgo;
  // Over the present shortage: the runs that it has carried, the share of its loop that this took, and the
  // share that input took for each connection, each times the seconds.
  struct {
    double carried = 0;
    double sending = 0;
    double input_each = 0;
    double seconds = 0;
  } shortage_;
  Time tapped_at_ = kLongAgo;
  Time sounded_at_ = kLongAgo;
  Time logged_at_ = kLongAgo;
  Level logged_level_ = Level::calm;
  Timer look_{node_, [this] { look(); }};
};

}  // namespace duelcast
