#pragma once

#include "sim/machines.h"

namespace duelcast::test {

// Fails the test if two members that have applied the same entries of a log have other states.
void expect_members_to_agree(Machines& machines);

}  // namespace duelcast::test
