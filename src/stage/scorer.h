#pragma once

#include "stage/term.h"

namespace duelcast::stage {

// A leader's dealings with the tally: it gathers the lanes' counts for the cuts, seals closed battles and
// proposes their finals.
class Scorer : public Observer {
 public:
  explicit Scorer(Term& term);
  ~Scorer() override;

  void on_reports(const LogId& lane, std::span<const LaneReport> reports);
  // Proposes what the lanes have reported since the battle's last cut.
  void propose_counts(uint64_t serial);
  bool stale(const Battle& battle) const;

  void on_change(const Staged& staged) override;

 private:
  // A battle without a final.
  struct Score {
    LanePoints most;
    // Whether `most` is ahead of the log.
    bool rose = false;
    // By lane: its last word.
    std::vector<std::optional<LaneReport>> ends;
    bool sealing = false;
    bool proposed = false;
  };

  void try_final(uint64_t serial, Score& score);

  Term& term_;
  absl::flat_hash_map<uint64_t, Score> scores_;
  uint64_t& lost_;
};

}  // namespace duelcast::stage
