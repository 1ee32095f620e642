// Seeded mutation fuzzing. DUELCAST_FUZZ_SCALE multiplies the rounds, and DUELCAST_FUZZ_SEED picks others.
#pragma once

#include <functional>
#include <string>
#include <vector>

namespace duelcast::test {

// Gives `parse` the samples, and then mutants of them and of the mutants that it accepted. It may only return
// or throw Refusal. Fails the test, with the input, if it does anything else or a check in it fails, and also
// if it refuses a sample or accepts every mutant.
void fuzz(std::vector<std::string> samples, size_t rounds,
          const std::function<void(const std::string&)>& parse);

}  // namespace duelcast::test
