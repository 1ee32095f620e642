#pragma once

#include "stage/term.h"

namespace duelcast::stage {

// A leader's dealings with the tally: it logs the lanes' counts, seals closed battles and
// proposes their finals.
class Scorer : public Observer {
 public:
  explicit Scorer(Term& term);
  ~Scorer() override;

  void on_reports(const tally::Counts::Group& group, bool urgent, std::function<void()> committed);
  bool stale(const Battle& battle) const;

  void on_change(const Staged& staged) override;

 private:
  // A battle without a final.
  struct Score {
    // By lane: its last word.
    std::vector<std::optional<LaneReport>> ends;
    bool sealing = false;
    bool proposed = false;
  };

  void note_end(const LogId& lane, const LaneReport& report);
  void try_final(uint64_t serial, Score& score);

  Term& term_;
  absl::flat_hash_map<uint64_t, Score> scores_;
  uint64_t& lost_;
};

}  // namespace duelcast::stage
