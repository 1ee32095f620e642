// A record as it leaves its process.
#pragma once

#include "check/record.h"

namespace duelcast::check {

// For a battle whose segments no other record holds. It drops the hashes that nothing can be compared with,
// and the indexes that cannot break a promise unless one that is kept does.
void prune_unshared(BattleRecord& battle);

// It leaves out what only a Recorder needs, and lays the rest out to compress well.
std::string encode_record(Record record);
// Throws Refusal for another version or damaged bytes.
Record decode_record(std::string_view bytes);

}  // namespace duelcast::check
