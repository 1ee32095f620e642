#pragma once

#include "contracts/frozen/log1.h"
#include "runtime/log/records.h"

namespace duelcast::raft {

// A record of version 1 in today's form. Old snapshots have dropped their admissions, so none is kept: the
// first election by all writes the first roll.
Record thaw(const frozen::log1::Head& head, Bytes body);

}  // namespace duelcast::raft
