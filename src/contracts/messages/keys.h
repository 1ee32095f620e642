// An edge asks which keys a stage member's fleet file has. See KeyInquiry.
#pragma once

#include <vector>

#include "base/format.h"
#include "contracts/messages/basics.h"

namespace duelcast {

struct AskKeys {
  static constexpr uint16_t kType = 42 | kNotice;
  static constexpr Format kSince = 12;
  uint64_t round = 0;
};
struct KeysTold {
  static constexpr uint16_t kType = 43 | kReply;
  static constexpr Format kSince = 12;
  uint64_t round = 0;
  // See names_of.
  std::vector<uint64_t> names;
};

}  // namespace duelcast
