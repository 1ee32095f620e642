#pragma once

#include <deque>

#include "stage/lanes/finals.h"
#include "stage/lanes/spills.h"

namespace duelcast::stage {

// When the lanes may drop the vote IDs of a battle that has a final.
Time expiry_of(const Staged& staged, const CellSettings& settings);
// The same, if its ledger did not need them for longer.
Time ids_kept_until(const Staged& staged, const CellSettings& settings);

// A leader's dealings with the tally. It logs the lanes' counts, proposes each closed battle's final, and
// tells the lanes what became of their votes.
class Scorer : public Observer, public LaneWatcher::Listener {
 public:
  struct Uses {
    const CellSettings& settings;
    LaneWatcher& lanes;
    LaneChoice& choice;
    Means& means;
    UsedSerials& serials;
    Leaders& leaders;
    // See step::DoubtCounts.
    bool from_backup;
  };

  Scorer(Term& term, const Uses& uses);
  ~Scorer() override;

  bool stale(const Battle& battle) const;
  // Calls back, mostly at once, when it is known which tally cells work, if the command depends on that.
  void when_informed(const Ask& ask, std::function<void()> then);
  Bars& bars() { return bars_; }
  Spills& spills() { return spills_; }

  void on_reports(const tally::Counts::Group& group, bool urgent, LaneWatcher::Committed committed) override;
  std::optional<std::vector<uint64_t>> unspilled(const tally::Counts::Group& whole) const override;
  void on_barred(const LogId& lane, const Bar& bar) override { bars_.on_barred(lane, bar); }
  void on_sealed(const tally::Sealed& sealed) override { finals_.on_sealed(sealed); }
  void on_outgrown(const tally::Outgrown& outgrown) override { spills_.on_outgrown(outgrown); }
  void on_vacancy(const tally::Vacancy& vacancy) override { spills_.on_vacancy(vacancy); }
  bool doubts(const LogId& lane) const override;
  uint64_t roster_reports() const override { return term_.state.books().roster_reports; }
  void on_lost(const LogId& lane) override;
  LaneOrders review(const tally::Holdings& holdings) override;

  void on_change(const Staged& staged) override;
  void on_counted(const LaneOrders& orders) override;
  void on_retire(const Staged& staged) override;

 private:
  // A report without points for each battle of the lane that is `chosen`.
  std::string blank_reports(const LogId& lane, LaneReport::State state, auto chosen) const;
  void count(step::Count counts, Duration tick, LaneWatcher::Committed committed);
  void lose(const LogId& lane, auto chosen);
  void give_up_removed_lanes();
  // Takes out the reports that may have votes from after a take-down, and gives the seals that drop those.
  LaneOrders withhold_late(const tally::Counts::Group& group, Bytes& reports) const;
  std::string unsaid_reports(const tally::Counts::Group& whole) const;
  void recall_closes(const tally::Counts::Group& whole);
  void recall_take_downs(const tally::Counts::Group& whole);
  void close_sealed(const Bytes& reports);
  void skip_serials(const tally::Holdings& holdings, uint64_t unused);
  LaneOrders abandon(const tally::Holdings& holdings) const;

  Term& term_;
  Uses uses_;
  // This term begins with battles whose counts are in doubt.
  bool doubts_ = false;
  Bars bars_{term_, uses_.lanes};
  Spills spills_{term_, {uses_.lanes, uses_.choice, uses_.means, uses_.serials, uses_.leaders}, bars_};
  Finals finals_{term_, {uses_.lanes, uses_.means}};
  // For each battle in memory, by serial: so many of its lanes are watched.
  absl::flat_hash_map<uint64_t, size_t> battles_;
  // One for each Count step that is not applied yet, with its lane.
  std::deque<std::pair<LogId, LaneWatcher::Committed>> committed_;
  // Runs while a battle may have unheard lanes.
  Timer unheard_timer_{term_.node, [this] { give_up_removed_lanes(); }};
};

}  // namespace duelcast::stage
