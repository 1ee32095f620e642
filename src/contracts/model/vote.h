#pragma once

#include "contracts/model/ids.h"

namespace duelcast {

// Why an edge would refuse a vote of which another copy may count, or may have counted. The vote goes to its
// lane all the same, which refuses it unless it has counted. The numbers are stored.
enum class Objection : uint8_t {
  none = 0,
  // It came in the lobby, or its voter is banned. No later copy counts.
  not_allowed = 1,
  // Its host was not seated. Vote::host is then the number of hosts, and no copy counts for a later one.
  no_host = 2,
  // Its token's room was not in the battle. No later copy counts under that room.
  other_room = 3,
  // Nobody can be its host. The refusal is not stored, since it binds no copy for another.
  impossible_host = 4,
};

struct Vote {
  static constexpr uint16_t kUnlimited = UINT16_MAX;

  VoteId id;
  HostNumber host = 0;
  // 0 for a free vote, which is worth one point. Otherwise the points of a gift.
  uint32_t gift = 0;
  // Only on the way to the tally, for a free vote in a battle with a limit for each viewer: so many of that
  // viewer's votes may count from here on. Its `id.low` then stands for the viewer. See vote_names.h.
  uint16_t quota = kUnlimited;
  // These two are also only for the tally, and only in battles that were created in format 10 or later.
  Objection objection = Objection::none;
  // Stands for a viewer and its token's room, if there is an objection or the room is a guest's. Otherwise 0.
  uint32_t sender = 0;

  bool limited() const { return quota != kUnlimited; }
  uint64_t points() const { return gift == 0 ? 1 : gift; }
};

// The numbers and names are public: see docs/protocol.md.
enum class Verdict : uint8_t {
  counted = 0,
  already_counted = 1,
  closed = 2,
  // The IDs are forgotten, so the vote may or may not be in the final.
  expired = 3,
  // Not an answer: the vote may or may not be saved. Send it again under the same ID.
  retry = 4,
  unknown_host = 5,
  unknown_battle = 6,
  forbidden = 7,
  rate_limited = 8,
  // The battle has used up its room for IDs, so this one is not in the final, and never will be.
  full = 9,
};

constexpr Verdict verdict_on(Objection objection) {
  const bool to_host = objection == Objection::no_host || objection == Objection::impossible_host;
  return to_host ? Verdict::unknown_host : Verdict::forbidden;
}

struct VoteAnswer {
  Verdict verdict = Verdict::retry;
  // Whom the vote counts for, if it is counted or already counted.
  HostNumber host = kNoHost;
  // The ID was first counted with `points`, and not with those of this vote. 0 means that they are not known.
  bool other_points = false;
  uint32_t points = 0;

  // A viewer is told only the verdict and the host. See answer_list.h for the rest.
  void write(auto& writer) const { writer.put(std::pair(verdict, host)); }
  void read(auto& reader) {
    reader.get(verdict);
    reader.get(host);
  }
  bool saved() const { return verdict == Verdict::counted || verdict == Verdict::already_counted; }
  bool operator==(const VoteAnswer&) const = default;
};

}  // namespace duelcast
