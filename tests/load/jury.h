// The jurors' steps, without a network.
#pragma once

#include "check/packing.h"
#include "load/juror.h"

namespace duelcast::load {

// The parts are given by machine.
inline Judgement judge_on(const std::map<std::string, std::vector<PartRecord>>& machines,
                          const Docket& docket, const std::vector<Notice>& notices) {
  std::map<std::string, Juror> jurors;
  std::multimap<std::string, std::string> parcels;
  for (const auto& [name, parts] : machines) {
    Juror& juror = jurors.try_emplace(name, docket, name).first->second;
    for (const PartRecord& part : parts) juror.add(part);
    parcels.merge(juror.deal());
  }
  for (const auto& [judge, parcel] : parcels) {
    if (jurors.contains(judge)) jurors.at(judge).receive({parcel});
  }
  check::Record common;
  for (auto& [name, juror] : jurors) common.merge(check::decode_record(check::encode_record(juror.common())));
  Judgement all;
  for (auto& [name, juror] : jurors) all.merge(Judgement::unpack(juror.judge(common, notices).pack()));
  return all;
}

inline Judgement judge_alone(const std::vector<PartRecord>& parts, const Docket& docket,
                             const std::vector<Notice>& notices) {
  Juror juror(docket, "");
  for (const PartRecord& part : parts) juror.add(part);
  return juror.judge({}, notices);
}

}  // namespace duelcast::load
