// Marks a test of a bug that is still open. See tests/bugs/README.md.
#pragma once

#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

#include <functional>
#include <iostream>

namespace duelcast {

// A bug that shows only by chance is looked for in up to `most` plays. Sanitizers leave no time for that.
constexpr uint64_t plays_to_show([[maybe_unused]] uint64_t most, [[maybe_unused]] uint64_t sanitized) {
#ifdef __SANITIZE_ADDRESS__
  return sanitized;
#else
  return most;
#endif
}

inline void expect_known_bug(const std::function<void()>& check, std::string_view reason) {
  testing::TestPartResultArray results;
  {
    const testing::ScopedFakeTestPartResultReporter reporter(&results);
    check();
  }
  std::string failures;
  for (int i = 0; i < results.size(); ++i) {
    if (results.GetTestPartResult(i).failed()) failures += results.GetTestPartResult(i).message();
  }
  if (failures.empty())
    GTEST_SKIP() << "KNOWN BUG DID NOT SHOW (if it is fixed, remove its mark): " << reason;
  ASSERT_NE(failures.find(reason), std::string::npos) << "It failed for another reason:\n" << failures;
  std::cout << "known bug: " << reason << '\n';
}

}  // namespace duelcast

// The statement must fail, with a message that contains `reason`.
#define EXPECT_KNOWN_BUG(statement, reason) ::duelcast::expect_known_bug([&] { statement; }, reason)
