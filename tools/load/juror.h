// One machine's share of the verdict. Each battle is judged on one machine, which is sent all that the others
// saw of it, so that no machine's work grows with the fleet. journal/verdict.md has the figures.
#pragma once

#include "check/judge.h"
#include "load/part_record.h"

namespace duelcast::load {

// What a run's jurors agree on before it starts.
struct Docket {
  RunIdentity run;
  std::vector<PlannedBattle> plan;
  // Both by battle. The edge is that of the part which owns it.
  std::vector<BattleId> ids;
  std::vector<uint32_t> home_edges;

  // The machines with edges. Each judges the battles of its edges.
  std::set<std::string> judges() const { return {run.edge_machines.begin(), run.edge_machines.end()}; }
};

// By a battle's ID, what stage nodes have logged of its late close.
using LateCloses = std::map<std::string, std::vector<std::string>>;

// What some of the jurors have found. It merges in any order.
struct Judgement {
  // Those whose records they took.
  std::vector<uint32_t> parts;
  check::Findings findings;
  RegionalTaps regional;
  PartNotes notes;
  LateCloses late_closes{};

  void merge(const Judgement& other);
  std::string pack() const;
  static Judgement unpack(std::string_view bytes);
};

// Its calls come in this order.
class Juror {
 public:
  Juror(const Docket& docket, std::string machine) : docket_(docket), machine_(std::move(machine)) {}

  // For each of this machine's parts. Throws Refusal for a record of another run.
  void add(PartRecord part);
  // Gives up what other machines judge. Each of the other judges gets a parcel, even an empty one.
  std::map<std::string, std::string> deal();
  // It uses all cores, since the top battle's judge gets much of every machine.
  void receive(const std::vector<std::string>& parcels);
  // Gives up what bears on the battles of all machines: the outages, and when edges turned clients away.
  check::Record common();
  // `common` is that of all jurors, merged.
  Judgement judge(check::Record common, const std::vector<Notice>& notices);

 private:
  const Docket& docket_;
  std::string machine_;
  std::vector<uint32_t> parts_;
  PartRecord own_;
};

}  // namespace duelcast::load
