// Records that have the size and shape of those of the peak, with 31,250 viewers and six parts a machine.
#pragma once

#include "load/juror.h"
#include "load/random.h"

namespace duelcast::bench {

class MadeUpRun {
 public:
  static constexpr uint32_t kPartsEach = 6;

  // In a collapse, every viewer passes through four parts, is sent bridges, dials in vain and misses a close.
  MadeUpRun(uint32_t machines, bool collapsed);

  const load::Scenario& scenario() const { return scenario_; }
  const load::Docket& docket() const { return docket_; }
  const std::vector<load::Notice>& notices() const { return notices_; }
  // With a `judge`, it has only what goes to that machine. One machine's copy of one segment differs from all
  // others.
  load::PartRecord record_of(uint32_t part, std::optional<uint32_t> judge = {}) const;

 private:
  void add_pictures(uint32_t part, load::BattleNumber battle, uint32_t viewers, load::Random& random,
                    load::PartRecord& record) const;
  void add_actions(uint32_t part, load::BattleNumber battle, uint32_t viewers, load::Random& random,
                   load::PartRecord& record) const;
  void add_dials(uint32_t part, std::optional<uint32_t> judge, load::PartRecord& record) const;

  bool collapsed_;
  load::Scenario scenario_;
  load::Docket docket_;
  std::vector<load::Notice> notices_;
  // By part: how many viewers of each battle it has had.
  std::vector<std::map<load::BattleNumber, uint32_t>> audiences_;
};

}  // namespace duelcast::bench
