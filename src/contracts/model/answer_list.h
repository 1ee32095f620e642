// How a batch's answers are encoded: a list of verdicts and hosts, and then the position and points of each
// answer with `other_points`.
#pragma once

#include <span>

#include "base/wire.h"
#include "contracts/model/vote.h"

namespace duelcast {

using OtherPoints = std::vector<std::pair<uint64_t, uint32_t>>;

inline void write_answers(wire::Writer& writer, std::span<const VoteAnswer> answers) {
  std::string pairs(2 * answers.size(), 0);
  OtherPoints others;
  for (size_t i = 0; i < answers.size(); ++i) {
    pairs[2 * i] = static_cast<char>(answers[i].verdict);
    pairs[2 * i + 1] = static_cast<char>(answers[i].host);
    if (answers[i].other_points) others.emplace_back(i, answers[i].points);
  }
  writer.put<uint64_t>(answers.size());
  writer.put_raw(pairs.data(), pairs.size());
  writer.put(others);
}

inline void read_answers(wire::Reader& reader, std::vector<VoteAnswer>& answers) {
  const std::string_view pairs = reader.take(2 * std::min<uint64_t>(reader.get<uint64_t>(), UINT32_MAX));
  answers.resize(pairs.size() / 2);
  for (size_t i = 0; i < answers.size(); ++i) {
    answers[i] = {static_cast<Verdict>(pairs[2 * i]), static_cast<HostNumber>(pairs[2 * i + 1])};
  }
  if (reader.rest().empty()) return;
  for (const auto& [position, points] : reader.get<OtherPoints>()) {
    if (position >= answers.size()) continue;
    answers[position].other_points = true;
    answers[position].points = points;
  }
}

}  // namespace duelcast
